package service

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

// journalPollInterval lets one response carry many batches, and is short enough that the store still has them in memory.
const journalPollInterval = 100 * time.Millisecond

// StreamJournal sends the saved batches after position, and the cursor of the latest purge, until ctx ends or the node
// is stale and has no further batch. A receiver that stalls holds one response and retains no history (I10).
func (s *Service) StreamJournal(ctx context.Context, clusterID string, position batch.Position, send func([]batch.Batch, uint64) error) error {
	options := ReadOptions{ClusterID: clusterID}
	if _, err := s.checkBackupAccess(ctx, options); err != nil {
		return err
	}
	grant, err := s.options.Admission.Backups.TryAcquire(admission.GetCall(ctx).GetClient(), 1)
	if err != nil {
		return err
	}
	defer grant.Release()
	for ctx.Err() == nil {
		headIndex := s.options.Store.GetHead().Index
		batches, readError := s.options.Store.ReadSubscribedBatches(position.Index, backupPageSize)
		// This check follows the read, so the caller's grants are at least as new as the batches.
		header, err := s.checkBackupAccess(ctx, options)
		switch {
		case err != nil:
			return err
		case readError != nil:
			return readError
		case len(batches) == 0 && header.IsStale():
			return fmt.Errorf("%w: it is stale: %s", ErrUnavailable, header.StaleReason)
		case len(batches) > 0:
			if err := batches[0].CheckFollows(position); err != nil {
				return fmt.Errorf("%w: %w", ErrInvalid, err)
			}
			if err := send(batches, s.options.Store.GetHead().GetPurgeCursor()); err != nil {
				return err
			}
			position = batches[len(batches)-1].GetPosition()
		}
		if position.Index >= headIndex {
			clock.Sleep(ctx, journalPollInterval)
		}
	}
	return ctx.Err()
}

// exportJournalState is ExportClusterState without the adjustments that would make the state differ from the journal's.
func (s *Service) exportJournalState(ctx context.Context, options ReadOptions) (ExportedState, error) {
	if _, err := s.checkBackupAccess(ctx, options); err != nil {
		return ExportedState{}, err
	}
	header, head, _ := s.observeSafeHead(s.GetServingState())
	state := ExportedState{Header: header, Head: head, Time: s.options.Clock.GetWallTime()}
	if batches, _ := s.options.Store.ReadBatches(head.Index-1, 0); len(batches) > 0 && !batches[0].GetTime().IsZero() {
		state.Time = batches[0].GetTime()
	}
	for change := range head.State.ListChanges() {
		state.Rows = clusterstate.AppendChange(state.Rows, change)
	}
	return state, nil
}
