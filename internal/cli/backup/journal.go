package backup

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// CheckAccess returns the node's cluster ID, or an error unless the node serves and the caller may read every key.
func (s Source) CheckAccess(ctx context.Context) (clusterID string, err error) {
	// At cursor 0 there are no IDs. Unlike a read of keys, this call does not depend on their TTLs.
	if _, err := s.fetchRequestIDs(ctx, s.Node, &api.ExportRequestIDsRequest{Options: s.newReadOptions(s.ClusterID, false)}); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	nodeStatus, err := s.Node.GetStatus(ctx, &api.GetStatusRequest{})
	if err == nil && nodeStatus.ClusterId == "" {
		err = status.Error(codes.Unavailable, "the node has no cluster ID yet")
	}
	return cmp.Or(s.ClusterID, nodeStatus.GetClusterId()), err
}

// FetchSavedEnd returns a cursor and an index that cover every change that was saved before the call. An earlier release gives the index 0.
func (s Source) FetchSavedEnd(ctx context.Context) (cursor, index uint64, _ error) {
	if _, err := s.fetchRequestIDs(ctx, s.Node, &api.ExportRequestIDsRequest{Options: s.newReadOptions(s.ClusterID, true)}); err != nil {
		return 0, 0, err
	}
	nodeStatus, err := s.Node.GetStatus(ctx, &api.GetStatusRequest{})
	return nodeStatus.GetCursor(), nodeStatus.GetBatchIndex(), err
}

// StreamJournal passes the batches after position to receive, until either side fails.
// A live node applies a batch several times a second, so s.Timeout also bounds the wait for each response.
func (s Source) StreamJournal(ctx context.Context, position batch.Position, receive func(*api.StreamJournalResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &api.StreamJournalRequest{ClusterId: s.ClusterID, Position: batch.AppendPosition(nil, position)}
	stream, err := callWithTimeout(s.Timeout, cancel, func() (api.Tidemark_StreamJournalClient, error) { return s.Node.StreamJournal(ctx, request) })
	for err == nil {
		var response *api.StreamJournalResponse
		response, err = callWithTimeout(s.Timeout, cancel, stream.Recv)
		if err == nil {
			err = receive(response)
		}
	}
	if status.Code(err) == codes.Unimplemented {
		return ErrEarlierRelease
	}
	return err
}
