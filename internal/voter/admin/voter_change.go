package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// A voter that has just started needs one round of answers to learn that it lacks no history.
const (
	historyCheckTimeout  = time.Second
	historyCheckInterval = 100 * time.Millisecond
)

// requestReplacement repeats a request that is refused because of the history, for up to historyCheckTimeout.
func (s *Server) requestReplacement(ctx context.Context, request *peerpb.ReplaceVoterRequest, slot config.Slot) error {
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	for {
		err := s.Voter.ReplaceVoter(request.OldName, slot, request.ExpectedVersion, request.AbandonsHistory)
		if !errors.Is(err, consensus.ErrHistoryNotCopied) || !clock.Sleep(ctx, historyCheckInterval) {
			return err
		}
	}
}

// ChangeVoters returns once the first record of the change is saved. Any later writer completes it.
func (s *Server) ChangeVoters(ctx context.Context, request *peerpb.ChangeVotersRequest) (*peerpb.ChangeVotersResponse, error) {
	if request.ExpectedVersion == nil {
		return nil, status.Error(codes.InvalidArgument, "expected_version is not set")
	}
	change := consensus.VoterChange{
		RemovesOthers: request.RemovesOthers, RemovedName: request.RemovedName,
		WaivesRollbackTolerance: request.WaivesRollbackTolerance, AbandonsHistory: request.AbandonsHistory,
	}
	for _, slot := range request.Slots {
		change.Slots = append(change.Slots, config.Slot{Name: slot.Name, Region: slot.Region, Address: slot.Address})
	}
	changeCount, err := s.Voter.ChangeVoters(request.ClusterName, change, request.ExpectedVersion)
	s.Logger.Info("administrator changes the voters", "name", auth.GetClient(ctx).Name, "change", fmt.Sprintf("%+v", change), "error", err)
	if err != nil {
		return nil, s.convertError(err)
	}
	epoch := request.ExpectedVersion.Epoch
	head, err := s.waitForHead(ctx, func(head *store.Head) bool { return head.Epoch > epoch || head.Membership.ChangeCount >= changeCount })
	if err != nil {
		return nil, err
	}
	if head.Epoch > epoch {
		// It has no redirect, which would deny any effect: the next writer may have saved the record.
		return nil, status.Error(codes.Unavailable, "the writer changed during the change of the voters")
	}
	response := &peerpb.ChangeVotersResponse{ChangeCount: changeCount}
	for _, voter := range head.Membership.Voters {
		response.Addresses = append(response.Addresses, voter.Address)
	}
	return response, nil
}
