package service

import (
	"context"
	"iter"
)

// ExportRequestIDs returns the chunks of the request IDs that a backup at options.MinCursor holds.
// A replica keeps no IDs, and returns the addresses of the voters instead.
func (s *Service) ExportRequestIDs(ctx context.Context, options ReadOptions) (chunks iter.Seq[[]byte], voterAddresses []string, err error) {
	if _, err := s.checkBackupAccess(ctx, options); err != nil {
		return nil, nil, err
	}
	if s.options.Store.TracksRequests() {
		return s.options.Store.ExportRetainedRequests(options.MinCursor), nil, nil
	}
	for _, voter := range s.options.Store.GetHead().Membership.Voters {
		voterAddresses = append(voterAddresses, voter.Address)
	}
	return nil, voterAddresses, nil
}
