package service

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// SupportsLeases reports whether the cluster's format version has leases.
func (s *Service) SupportsLeases() bool {
	return s.options.Store.GetHead().FormatVersion >= batch.FormatVersion2
}

// checkLeaseRequest leaves the lease's owner to the writer, since this node may not know the lease yet.
func (s *Service) checkLeaseRequest(caller auth.Access, request *peerpb.LeaseRequest) error {
	if _, isFixed := lease.ParseFixedID(request.Id); isFixed || !request.AffectsKeys() {
		return nil
	}
	return caller.CheckLeasedKeys(s.scanLeased(request.Id))
}

func (s *Service) scanLeased(id int64) iter.Seq[kv.Record] {
	return func(yield func(kv.Record) bool) { s.options.Store.ScanLeased(id, id, yield) }
}

// ListLeasedKeys returns the keys of a lease in the node's newest state, in order. The caller must be allowed to read each.
func (v View) ListLeasedKeys(id int64) (keys [][]byte, err error) {
	for record := range v.service.scanLeased(id) {
		if err := v.access.CheckRead(kv.Range{Key: record.Key}); err != nil {
			return nil, access.HideKeys(err, "a key of the lease")
		}
		if err := v.ReserveMemory(1, len(record.Key)); err != nil {
			return nil, err
		}
		keys = append(keys, record.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys, nil
}

// HasActiveLease reports whether the lease is active in the node's newest state.
func (v View) HasActiveLease(id int64) bool {
	granted, _ := lease.FindGranted(v.service.options.Store.GetHead().State, id)
	return granted.IsActive()
}

// ListLeases returns the active leases that the caller may use, in the node's newest state.
func (v View) ListLeases() (leases []lease.Lease, err error) {
	for granted := range lease.ListGranted(v.service.options.Store.GetHead().State) {
		if !granted.IsActive() || !v.access.OwnsLease(granted.Owner) {
			continue
		}
		if err := v.ReserveMemory(1, 0); err != nil {
			return nil, err
		}
		leases = append(leases, granted)
	}
	return leases, nil
}

// WaitForRevocation waits until the last key of a lease is deleted, after this node has seen its revocation.
func (s *Service) WaitForRevocation(ctx context.Context, id int64) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for {
		changed := s.options.Store.GetChangeChannel()
		// An active lease is a later one with the same ID.
		if granted, exists := lease.FindGranted(s.options.Store.GetHead().State, id); !exists || granted.IsActive() {
			return nil
		}
		select {
		case <-changed:
		case <-s.GetStopChannel():
			return s.CheckServing()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
