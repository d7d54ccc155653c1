package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

const (
	// responseAllowance is left of a call's deadline, so that the client receives the names of the unconfirmed nodes.
	// It covers a round trip from another region, and the queues of a busy node.
	responseAllowance = time.Second
	// maxFleetRegionCount bounds the work of one confirmation.
	maxFleetRegionCount = 64
)

func (s *Service) isAdministrator(ctx context.Context) bool {
	return s.options.Permissions == nil || auth.GetIdentity(ctx).Role == auth.RoleAdministrator
}

// FleetOptions limits a confirmation.
type FleetOptions struct {
	// Regions, if not empty, selects the nodes that count.
	Regions []string
	// Timeout, if not 0, ends the wait before the caller's deadline does.
	Timeout time.Duration
	// AcceptsExpired is as in roster.Target.
	AcceptsExpired bool
}

// FleetRequest asks for a confirmation.
type FleetRequest struct {
	FleetOptions
	// ClusterID, if set, must be the node's.
	ClusterID string
	Cursor    uint64
	// IsCursorOnly omits the barrier that makes the confirmation cover everything saved before the call.
	IsCursorOnly bool
	// Keys, if not empty, selects the mirrors and agents that count: those that hold a key in one of the ranges.
	Keys []kv.Range
	// IgnoresAgents is as in roster.Target.
	IgnoresAgents bool
}

// WaitFleet waits until no node can answer a read from before request.Cursor (I13).
// An error refuses the request. A timeout is reported in the result.
func (s *Service) WaitFleet(ctx context.Context, request FleetRequest) (roster.Result, error) {
	if err := s.checkCluster(request.ClusterID); err != nil {
		return roster.Result{}, err
	}
	if _, err := s.getReportRecipient(ctx, request.FleetOptions); err != nil {
		return roster.Result{}, err
	}
	grant, err := s.options.Admission.WaitingReads.TryAcquire(admission.GetCall(ctx).GetClient(), 1)
	if err != nil {
		return roster.Result{}, err
	}
	defer grant.Release()
	ctx, cancel := context.WithTimeout(ctx, s.getFleetTimeout(ctx, request.Timeout))
	defer cancel()
	agent, target := s.options.Roster, roster.Target{Cursor: request.Cursor, Regions: request.Regions, AcceptsExpired: request.AcceptsExpired}
	target.Keys, target.IgnoresAgents, target.MayRead = newKeySet(request.Keys), request.IgnoresAgents, s.options.Permissions.GetAccess(ctx).CanRead
	if !request.IsCursorOnly {
		target.Index, err = agent.PassBarrier(ctx)
		if err != nil {
			return agent.NewFailure(target, fmt.Errorf("the node cannot pass a barrier: %w", err)), nil
		}
	}
	if s.waitForCursor(ctx, target.Cursor) != nil {
		return agent.NewFailure(target, fmt.Errorf("the node is at cursor %d and has not reached %d", s.options.Store.GetHead().Cursor, target.Cursor)), nil
	}
	return agent.Confirm(ctx, target), nil
}

// newKeySet returns nil for no range. It sorts ranges, so that each is added at the end.
func newKeySet(ranges []kv.Range) *kv.RangeSet {
	if len(ranges) == 0 {
		return nil
	}
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Key, b.Key) })
	keys := new(kv.RangeSet)
	for _, added := range ranges {
		keys.AddRange(added)
	}
	return keys
}

// ConfirmWrite completes a transaction with WriteRequest.WaitFleet that was saved at cursor. It waits for the mirrors of the keys in any branch.
func (s *Service) ConfirmWrite(ctx context.Context, cursor uint64, transaction *txn.Transaction, options FleetOptions) roster.Result {
	request := FleetRequest{FleetOptions: options, Cursor: cursor, IsCursorOnly: true}
	txn.VisitOperations(transaction, func(operation *txn.Operation) { request.Keys = append(request.Keys, operation.GetRange()) })
	result, err := s.WaitFleet(ctx, request)
	if err != nil {
		result.Err = err
	}
	return result
}

func (s *Service) getFleetTimeout(ctx context.Context, requested time.Duration) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return cmp.Or(requested, s.options.Roster.GetWaitTimeout())
	}
	remaining := time.Until(deadline)
	timeout := remaining - min(responseAllowance, remaining/4)
	return min(cmp.Or(requested, timeout), timeout)
}

// CheckRegionCount fails with ErrInvalid if Regions exceeds its limit.
func (o FleetOptions) CheckRegionCount() error {
	if len(o.Regions) > maxFleetRegionCount {
		return fmt.Errorf("%w: it names %d regions; the limit is %d", ErrInvalid, len(o.Regions), maxFleetRegionCount)
	}
	return nil
}

func (s *Service) getReportRecipient(ctx context.Context, options FleetOptions) (string, error) {
	if err := s.options.Permissions.GetAccess(ctx).CheckFleetWait(); err != nil {
		return "", err
	}
	if err := options.CheckRegionCount(); err != nil {
		return "", err
	}
	recipient, err := "", errors.New("the node belongs to no fleet")
	if s.options.Roster != nil {
		recipient, err = s.options.Roster.GetRecipient(options.Regions)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w: %w", ErrInvalid, ErrCannotConfirm, err)
	}
	return recipient, nil
}

// ErrCannotConfirm depends on the node's state, so another node may have accepted the same write.
var ErrCannotConfirm = errors.New("the fleet cannot confirm it")
