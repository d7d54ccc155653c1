package continuous

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// maxClockDifference allows for the permitted error of two clocks, and for an upload.
const maxClockDifference = 15 * time.Second

// checkTimeIsUnique returns an error if a batch or a snapshot after restored has a time up to target. The writer's clock
// has then stepped back, and nothing tells whether it was wrong before or after that step.
//
// The search ends at the first snapshot that follows target also by the follower's clock. Batches that it cannot read may hide a step,
// which is harmless only if the store's clock shows that the writer's was right when it passed target.
func (r repository) checkTimeIsUnique(ctx context.Context, c *catalog, target time.Time, restored batch.Position) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	last, endIndex := restored, uint64(math.MaxUint64)
	recordState := func(position batch.Position, writerTime time.Time) {
		if position.Index > last.Index && !writerTime.IsZero() && !writerTime.After(target) {
			last = position
		}
	}
	for _, snapshot := range c.snapshots {
		if snapshot.Position.Index > restored.Index && snapshot.Time.After(target) && snapshot.UploadTime.After(target) {
			endIndex = snapshot.Position.Index
			break
		}
		recordState(snapshot.Position, snapshot.Time)
	}
	journal := slices.DeleteFunc(slices.Clone(c.journal), func(object journalObject) bool {
		return object.lastIndex <= restored.Index || object.firstIndex > endIndex
	})
	readIndex, isClockConfirmed := restored.Index, false
	for batches, err := range r.readJournal(ctx, journal, c.clusterID) {
		if isDamage(err) {
			break
		} else if err != nil {
			return err
		}
		for _, next := range batches {
			recordState(next.GetPosition(), next.GetTime())
		}
		newest := batches[len(batches)-1]
		if readIndex == restored.Index && batches[0].GetIndex() == journal[0].firstIndex {
			isClockConfirmed = newest.GetTime().Sub(time.Unix(journal[0].storeTime, 0)).Abs() <= maxClockDifference
		}
		if batches[0].GetIndex() <= readIndex+1 {
			readIndex = max(readIndex, newest.GetIndex())
		}
	}
	if last.Index == restored.Index {
		if readIndex >= min(endIndex, c.getEndIndex()) || isClockConfirmed {
			return nil
		}
		return fmt.Errorf("the writer's clock passed %s at cursor %d, but the store's clock does not confirm that, and batch %d is missing or corrupt, "+
			"so it may have stepped back; select a state with --to-cursor", formatTime(target), restored.Cursor, readIndex+1)
	}
	return fmt.Errorf("the writer's clock has stepped back, so it passed %s more than once: first at cursor %d, and last at cursor %d; select a state with --to-cursor",
		formatTime(target), restored.Cursor, last.Cursor)
}

// checkTimeWasNotPassed returns an error if a batch before start has a time after target. A gap can keep a restore from starting before it.
func (r repository) checkTimeWasNotPassed(ctx context.Context, c *catalog, target time.Time, start manifest) error {
	if !start.UploadTime.After(target) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	journal := slices.DeleteFunc(slices.Clone(c.journal), func(object journalObject) bool {
		return object.firstIndex > start.Position.Index || time.Unix(object.storeTime, 0).Add(maxClockDifference).Before(target)
	})
	for batches, err := range r.readJournal(ctx, journal, c.clusterID) {
		if err != nil {
			return fmt.Errorf("the writer's clock may have passed %s before cursor %d, so select a state with --to-cursor: %w", formatTime(target), start.Position.Cursor, err)
		}
		for _, next := range batches {
			if next.GetIndex() <= start.Position.Index && next.GetTime().After(target) {
				return fmt.Errorf("the writer's clock has stepped back, so it passed %s more than once: first at cursor %d, and again after cursor %d; select a state with --to-cursor",
					formatTime(target), next.GetPreviousCursor(), start.Position.Cursor)
			}
		}
	}
	return nil
}
