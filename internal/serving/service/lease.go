package service

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxSmallLeaseKeyCount is the number of keys that each keep-alive checks.
	maxSmallLeaseKeyCount = 16
	// allowedRenewalsSize holds 65,000 leases in each generation of the cache.
	allowedRenewalsSize = 32 << 20
)

// renewal is all that decides whether the keys of a lease allow a keep-alive.
type renewal struct {
	id int64
	// generation covers keys that are attached later, possibly by another caller or through another node.
	generation uint64
	caller     identity.Client
	policy     access.Policy
}

// checkLeaseRequest leaves the lease's owner to the writer, since this node may not know the lease yet.
func (s *Service) checkLeaseRequest(ctx context.Context, caller auth.Access, request *peerpb.LeaseRequest) error {
	if s.options.Permissions == nil || lease.IsTTLDeadline(request.Id) || !request.AffectsKeys() {
		return nil
	}
	checkKeys := func() (struct{}, int, error) {
		return struct{}{}, 0, caller.CheckLeasedKeys(s.scanLeased(ctx, request.Id))
	}
	policy, isRenewal := s.options.Permissions.GetPolicy(), request.Action == peerpb.LeaseAction_LEASE_ACTION_RENEW
	if isRenewal {
		request.CheckedGrantsHash = policy.Grants.GetHash()
	}
	var err error
	if isRenewal && s.isLargeLease(request.Id) {
		_, err = s.allowedRenewals.getValue(renewal{request.Id, s.options.Store.GetLeaseGeneration(request.Id), caller.GetClient(), policy}, checkKeys)
	} else {
		_, _, err = checkKeys()
	}
	return err
}

func (s *Service) isLargeLease(id int64) bool {
	keyCount := 0
	s.options.Store.ScanLeased(id, id, func(kv.Record) bool {
		keyCount++
		return keyCount <= maxSmallLeaseKeyCount
	})
	return keyCount > maxSmallLeaseKeyCount
}

// scanLeased iterates over the keys of a lease in the node's newest state, as bulk work of the call in ctx.
func (s *Service) scanLeased(ctx context.Context, id int64) iter.Seq[kv.Record] {
	return func(yield func(kv.Record) bool) {
		work := admission.StartBulkWork(ctx)
		defer work.Finish()
		s.options.Store.ScanLeased(id, id, func(record kv.Record) bool {
			work.AddCost(recordCost + len(record.Key))
			return yield(record)
		})
	}
}

// ListLeasedKeys returns the keys of a lease in the node's newest state, in order. The caller must be allowed to read each.
func (v View) ListLeasedKeys(id int64) (keys [][]byte, err error) {
	for record := range v.service.scanLeased(v.ctx, id) {
		isExpired, err := v.isExpired(record.Lease)
		if err != nil {
			return nil, err
		}
		if isExpired {
			continue
		}
		if err := v.checkRange(kv.Range{Key: record.Key}); err != nil {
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

// HasLease reports whether the lease exists in the node's newest state. For clients it does until its last key is deleted.
func (v View) HasLease(id int64) bool {
	_, exists := lease.FindGranted(v.service.options.Store.GetHead().State, id)
	return exists
}

// ListLeases returns the leases that the caller may use, in the node's newest state.
func (v View) ListLeases() (leases []lease.Lease, err error) {
	for granted := range lease.ListGranted(v.service.options.Store.GetHead().State) {
		if !v.access.OwnsLease(granted.Owner) {
			continue
		}
		if err := v.ReserveMemory(1, 0); err != nil {
			return nil, err
		}
		leases = append(leases, granted)
	}
	return leases, nil
}

// IsLeaseEnding reports whether the lease is inactive, but may still have keys in the node's newest state.
func (s *Service) IsLeaseEnding(id int64) bool {
	granted, exists := lease.FindGranted(s.options.Store.GetHead().State, id)
	return exists && !granted.IsActive()
}

// GetLeaseTTL returns the TTL with which the lease was granted, or 0 if the node's newest state lacks it.
func (s *Service) GetLeaseTTL(id int64) time.Duration {
	granted, _ := lease.FindGranted(s.options.Store.GetHead().State, id)
	return time.Duration(granted.TTL) * time.Millisecond
}

// GetResultAge returns the time since the node last saw that one of its requests had reached the writer.
func (s *Service) GetResultAge() time.Duration { return s.options.Forwarder.GetResultAge() }

// listEndedLeases returns the leases whose end a client could conclude from result.
func listEndedLeases(request *forward.Request, result forward.Result) (ids []int64) {
	isRevoked := result.Err == nil && request.Lease.GetAction() == peerpb.LeaseAction_LEASE_ACTION_REVOKE
	if !isRevoked && !errors.Is(result.Err, forward.ErrLeaseNotFound) {
		return nil
	}
	if request.Lease != nil {
		return []int64{request.Lease.Id}
	}
	txn.VisitOperations(request.Transaction, func(operation *txn.Operation) { ids = append(ids, operation.Lease) })
	return ids
}

// waitForRevocation waits until the last key is deleted of each lease in ids that this node has seen end.
func (s *Service) waitForRevocation(ctx context.Context, ids []int64) error {
	if len(ids) == 0 {
		return nil
	}
	for {
		changed := s.options.Store.GetChangeChannel()
		if !slices.ContainsFunc(ids, s.IsLeaseEnding) {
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
