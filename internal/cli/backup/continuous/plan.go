package continuous

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// Target selects the state to restore. At most one field is set, and the zero value selects the newest state.
type Target struct {
	// Cursor selects the last state with that cursor, so later changes of permissions count until the next change of a key.
	Cursor uint64
	// Time selects the state before the first batch with a later time. The restore fails if the writer's clock then returns to Time.
	Time time.Time
}

func (t Target) String() string {
	if t.Cursor != 0 {
		return fmt.Sprint("cursor ", t.Cursor)
	}
	return formatTime(t.Time)
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func (t Target) isNewest() bool { return t.Cursor == 0 && t.Time.IsZero() }

// isBefore reports whether the target precedes the state with cursor and writerTime, which may be zero.
func (t Target) isBefore(cursor uint64, writerTime time.Time) bool {
	return t.Cursor != 0 && t.Cursor < cursor || !t.Time.IsZero() && t.Time.Before(writerTime)
}

// plan is the objects that a restore reads.
type plan struct {
	snapshot manifest
	journal  []journalObject
	// endIndex is the highest that any object of the backup names.
	endIndex uint64
	// missingIndex, if not 0, is that of a batch whose absence keeps the plan from starting earlier.
	missingIndex uint64
	// nextSnapshot is the first one after the target, or nil.
	nextSnapshot *manifest
}

// planRestore starts at the newest snapshot up to target, or at an earlier one if the
// journal between them is complete, has at most historySize bytes, and is needed for historyAge.
func (c *catalog) planRestore(target Target, historySize int64, historyAge time.Duration) (plan, error) {
	switch {
	case len(c.damagedManifests) > 0:
		return plan{}, fmt.Errorf("%w; delete it to restore from the other snapshots", c.damagedManifests[slices.Min(slices.Collect(maps.Keys(c.damagedManifests)))])
	case len(c.snapshots) == 0:
		return plan{}, errors.New("it holds no complete snapshot")
	case c.headError != nil && target.isNewest():
		return plan{}, fmt.Errorf("the end of the backup is unknown, so pass --to-cursor or --to-time: %w", c.headError)
	}
	p := plan{endIndex: c.getEndIndex()}
	count := slices.IndexFunc(c.snapshots, func(snapshot manifest) bool { return target.isBefore(snapshot.Position.Cursor, snapshot.Time) })
	switch {
	case count == 0:
		return p, fmt.Errorf("%v precedes the oldest snapshot, which has cursor %d at %s", target, c.snapshots[0].Position.Cursor, formatTime(c.snapshots[0].Time))
	case count < 0:
		count = len(c.snapshots)
	default:
		p.nextSnapshot = &c.snapshots[count]
	}
	p.snapshot = c.snapshots[count-1]
	newestIndex, historyStart := p.snapshot.Position.Index, p.snapshot.Time.Add(-historyAge)
	for _, earlier := range slices.Backward(c.snapshots[:count-1]) {
		chain, endIndex := c.findChain(earlier.Position.Index)
		chain = slices.DeleteFunc(chain, func(object journalObject) bool { return object.firstIndex > newestIndex })
		if endIndex < newestIndex && historySize >= 0 {
			p.missingIndex = endIndex + 1
		}
		// If the follower's clock had passed the target by this snapshot, the writer's may have too, and then have stepped back.
		mayFollowTarget := !target.Time.IsZero() && p.snapshot.UploadTime.After(target.Time)
		if endIndex < newestIndex || !mayFollowTarget && (sumSizes(chain) > historySize || p.snapshot.Time.Before(historyStart)) {
			break
		}
		p.snapshot = earlier
	}
	p.journal, _ = c.findChain(p.snapshot.Position.Index)
	return p, nil
}

// checkEnd returns an error unless the state at the end of p.journal, which has position and writerTime, is that of target.
func (p plan) checkEnd(target Target, position batch.Position, writerTime time.Time) error {
	end := fmt.Sprintf("cursor %d at %s", position.Cursor, formatTime(writerTime))
	switch {
	case target.Cursor == position.Cursor, target.Time.Equal(writerTime):
		return nil
	case p.nextSnapshot != nil:
		return fmt.Errorf("%v is in a gap: the batches after index %d are missing, so the backup has no state between %s and cursor %d at %s",
			target, position.Index, end, p.nextSnapshot.Position.Cursor, formatTime(p.nextSnapshot.Time))
	case position.Index < p.endIndex:
		return fmt.Errorf("the object with batch %d is missing, although the backup reached batch %d; the last restorable state is %s, which --to-cursor %d selects",
			position.Index+1, p.endIndex, end, position.Cursor)
	case !target.isNewest():
		return fmt.Errorf("%v is after the end of the backup, which has %s", target, end)
	}
	return nil
}
