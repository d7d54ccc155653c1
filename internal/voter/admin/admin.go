// Package admin serves and calls the operator's commands.
package admin

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

var (
	retryableErrors = []error{consensus.ErrNotWriter, consensus.ErrSuccessorNotReady, consensus.ErrChangeInProgress,
		voter.ErrNotRunning, voter.ErrMembershipChanged}
)

// Server implements peerpb.AdminServer. A voter that cannot carry out a request redirects the caller.
type Server struct {
	peerpb.UnimplementedAdminServer
	Store     *store.Reader
	Forwarder *forward.Forwarder
	Voter     *voter.Voter
	// Permissions is nil without TLS.
	Permissions *auth.Permissions
	// Network connects to voters.
	Network transport.Network
	Logger  *slog.Logger
}

// Register adds the Admin service to server.
func (s *Server) Register(server grpc.ServiceRegistrar) { peerpb.RegisterAdminServer(server, s) }

// ListVoters returns this voter's view of all slots.
func (s *Server) ListVoters(context.Context, *peerpb.ListVotersRequest) (*peerpb.ListVotersResponse, error) {
	saved, view := s.Store.GetHead().Membership, s.Voter.GetStatus()
	response := &peerpb.ListVotersResponse{Observer: view.Name, Epoch: view.Epoch, Writer: view.Writer, Problem: view.StaleReason}
	response.Warnings = s.Voter.ListConfigurationWarnings()
	holderNames := s.Voter.ListUniqueHistoryHolders()
	if saved != nil && !view.CatchingUp { // During a catch-up, view can be older than saved.
		response.ChangeCount, response.IsChanging = saved.ChangeCount, saved.IsChanging()
	}
	for _, slot := range view.Voters {
		response.IsChanging = response.IsChanging || slot.Transition != ""
		if slot.State == consensus.StateMissing {
			slot.Address = slot.RecordedAddress
		}
		response.Voters = append(response.Voters, &peerpb.VoterSlot{
			Name: slot.Name, Region: slot.Region, Address: slot.Address, State: string(slot.State), Transition: string(slot.Transition),
			CopiesHistory: slot.CopiesHistory, LacksHistorySpace: slot.LacksHistorySpace, HasUniqueHistory: slices.Contains(holderNames, slot.Name),
		})
	}
	return response, nil
}

// HandOver moves the writer.
func (s *Server) HandOver(ctx context.Context, request *peerpb.HandOverRequest) (*peerpb.EpochChange, error) {
	successor, epoch, err := s.Voter.HandOver(request.Successor, request.ExpectedVersion)
	s.Logger.Info("administrator moves the writer", "name", auth.GetClient(ctx).Name, "successor", successor, "error", err)
	if err != nil {
		return nil, s.convertError(err)
	}
	change, err := s.waitForEpoch(ctx, epoch)
	if err == nil && change.Writer != successor {
		return nil, status.Errorf(codes.Aborted, "%s became the writer, not %s", change.Writer, successor)
	}
	return change, err
}

// GetMembershipVersion returns the condition for the caller's next attempt of HandOver, ReplaceVoter or ForceQuorum on this voter.
func (s *Server) GetMembershipVersion(context.Context, *peerpb.GetMembershipVersionRequest) (*peerpb.MembershipVersion, error) {
	return s.Voter.GetMembershipVersion(), nil
}

// ReplaceVoter gives a slot to another voter. A repeat succeeds, because the caller may have missed the first answer.
func (s *Server) ReplaceVoter(ctx context.Context, request *peerpb.ReplaceVoterRequest) (*peerpb.ReplaceVoterResponse, error) {
	slot := config.Slot{Name: request.Replacement.GetName(), Region: request.Replacement.GetRegion(), Address: request.Replacement.GetAddress()}
	err := s.requestReplacement(ctx, request, slot)
	s.Logger.Info("administrator replaces a voter", "name", auth.GetClient(ctx).Name, "old_name", request.OldName, "new_name", slot.Name, "error", err)
	if err != nil {
		// Only the writer refuses, so only its membership can show that the replacement has been made.
		err = s.convertError(err)
		if status.Code(err) != codes.FailedPrecondition || !isReplaced(s.Voter.GetStatus(), request.OldName, slot) {
			return nil, err
		}
	}
	// The writer checked the request against its log. An earlier head may not have OldName yet.
	last := s.Voter.GetStatus().Last
	head, err := s.waitForHead(ctx, func(head *store.Head) bool {
		if head.Index < last.Index {
			return false
		}
		// The writer drops the request while the other slots have no quorum. A refusal may pass.
		return !head.Membership.HasVoter(request.OldName) || errors.Is(s.Voter.ReplaceVoter(request.OldName, slot, nil, request.AbandonsHistory), consensus.ErrNotWriter)
	})
	switch {
	case err != nil:
		return nil, err
	case !head.Membership.HasVoter(request.OldName) && slices.ContainsFunc(head.Membership.Voters, func(member batch.Voter) bool {
		return member.PreviousName == request.OldName && config.Slot{Name: member.Name, Region: member.Region, Address: member.Address} == slot
	}):
		return &peerpb.ReplaceVoterResponse{}, nil
	case head.Membership.HasVoter(request.OldName) || head.Epoch > last.Epoch: // A later epoch may exclude the record that added OldName.
		// It has no redirect, which would deny any effect: the next writer may save a record that this one has ordered.
		return nil, status.Errorf(codes.Unavailable, "the writer changed during the replacement of %s", request.OldName)
	}
	return nil, status.Errorf(codes.Aborted, "a concurrent change has replaced %s, but not by %s in %s at %s", request.OldName, slot.Name, slot.Region, slot.Address)
}

func isReplaced(view consensus.Status, oldName string, replacement config.Slot) (hasReplacement bool) {
	for _, slot := range view.Voters {
		if slot.Name == oldName {
			return false
		}
		hasReplacement = hasReplacement ||
			slot.PreviousName == oldName && config.Slot{Name: slot.Name, Region: slot.Region, Address: slot.RecordedAddress} == replacement
	}
	return hasReplacement && oldName != ""
}

// ForceQuorum holds a cold start without the voters that are absent.
func (s *Server) ForceQuorum(ctx context.Context, request *peerpb.ForceQuorumRequest) (*peerpb.EpochChange, error) {
	absentNames, epoch, err := s.Voter.ForceQuorum(request.ChosenVoter, request.ExpectedVersion)
	s.Logger.Info("administrator forces a quorum", "name", auth.GetClient(ctx).Name, "absent_voters", absentNames, "error", err)
	if lostData, hasLostData := errors.AsType[*consensus.LostDataError](err); hasLostData && len(lostData.IntactAddresses) > 0 {
		return nil, newRedirectError(err, lostData.IntactAddresses)
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	change, err := s.waitForEpoch(ctx, epoch)
	if err != nil {
		return nil, err
	}
	// After a power loss, only the next batch proves to a single voter that the forced record is saved.
	index := s.Store.GetHead().Index
	if _, err := s.waitForHead(ctx, func(head *store.Head) bool { return head.Index > index }); err != nil {
		return nil, err
	}
	change.AbsentVoters = absentNames
	return change, nil
}

// convertError returns a redirect if another voter or a later attempt may succeed, and otherwise a refusal.
func (s *Server) convertError(err error) error {
	if !slices.ContainsFunc(retryableErrors, func(retryable error) bool { return errors.Is(err, retryable) }) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	addresses := peerpb.NewAdminRedirect(s.Store.GetHead().Membership).Addresses
	if len(addresses) == 0 && errors.Is(err, consensus.ErrNotWriter) { // With TLS, a new voter receives no batch until it has a slot.
		for _, slot := range s.Voter.GetStatus().Voters {
			addresses = append(addresses, slot.Address)
		}
	}
	return newRedirectError(err, addresses)
}

func newRedirectError(cause error, addresses []string) error {
	unavailable, err := status.New(codes.Unavailable, cause.Error()).WithDetails(&peerpb.AdminRedirect{Addresses: addresses})
	if err != nil {
		return err
	}
	return unavailable.Err()
}

// waitForEpoch returns once the journal has reached epoch or a later one.
func (s *Server) waitForEpoch(ctx context.Context, epoch uint64) (*peerpb.EpochChange, error) {
	head, err := s.waitForHead(ctx, func(head *store.Head) bool { return head.Epoch >= epoch })
	if err != nil {
		return nil, err
	}
	return &peerpb.EpochChange{Epoch: head.Epoch, Writer: head.Membership.GetWriter().Name}, nil
}

// waitForHead returns the first head that has a membership and satisfies isReached.
func (s *Server) waitForHead(ctx context.Context, isReached func(*store.Head) bool) (*store.Head, error) {
	for {
		changed := s.Store.GetChangeChannel()
		if head := s.Store.GetHead(); head.Membership != nil && isReached(head) {
			return head, nil
		}
		select {
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		case <-changed:
		}
	}
}
