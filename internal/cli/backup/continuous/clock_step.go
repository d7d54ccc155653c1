package continuous

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// checkTimeIsUnique returns an error if a batch or a snapshot after restored has a time up to target. The writer's clock
// has then stepped back, and nothing tells whether it was wrong before or after that step.
//
// The search ends at the first snapshot that follows target also by the follower's clock, or at a damaged object.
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
	for batches, err := range r.readJournal(ctx, journal, c.clusterID) {
		if isDamage(err) {
			break
		} else if err != nil {
			return err
		}
		for _, next := range batches {
			recordState(next.GetPosition(), next.GetTime())
		}
	}
	if last.Index == restored.Index {
		return nil
	}
	return fmt.Errorf("the writer's clock has stepped back, so it passed %s more than once: first at cursor %d, and last at cursor %d; select a state with --to-cursor",
		formatTime(target), restored.Cursor, last.Cursor)
}
