package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// A node reports a write to other keys only when asked, so WaitForCursor asks at intervals that grow between these bounds.
const minProgressDelay, maxProgressDelay = 10 * time.Millisecond, 250 * time.Millisecond

// MirrorUpdate is one step of Mirror.Watch.
type MirrorUpdate struct {
	// View is the state after Events. Its reads fail as those of the Mirror did at that time.
	View
	// Events holds, in key order, the net change of each key since the previous update. In the first update it holds every
	// record. A deletion has the Cursor of View. The end of a TTL is an event once the key's deletion is saved.
	Events []Event
	// Refusal is set while the Mirror refuses reads, or cannot tell whether the TTL of a changed key has passed. Such an update has no events.
	// Stop using derived data until it is nil.
	Refusal error
}

// Watch yields the Mirror's records, and then an update whenever they change, and whenever the Mirror becomes
// stale or live, or begins or ceases to refuse reads. It reports even a stale period that has already ended.
//
// Nothing queues for a slow caller: its next update leads to the newest state. Use Client.Watch for every single change.
// A confirmation does not wait for the caller to handle an update, so read the Mirror itself to enforce a policy.
//
// The sequence ends with ctx's error or ErrClosed.
func (m *Mirror) Watch(ctx context.Context) iter.Seq2[MirrorUpdate, error] {
	return func(yield func(MirrorUpdate, error) bool) {
		var last MirrorUpdate
		var delivered recordset.Set
		staleCount := m.state.Load().StaleCount
		for {
			changed := m.changed.GetChannel()
			update := MirrorUpdate{View: m.takeView()}
			if update.state.IsClosed() {
				yield(MirrorUpdate{}, ErrClosed)
				return
			}
			state := update.state
			hasMissedStalePeriod := state.StaleCount != staleCount && !update.Stale && !last.Stale
			if hasMissedStalePeriod {
				update.Stale, update.StaleReason = true, state.LastStaleReason
			}
			staleCount = state.StaleCount
			update.Refusal = state.GetWholeRefusal(update.readTime)
			if update.Refusal == nil {
				update.Refusal = state.CheckChangedTTLs(&delivered, update.readTime)
			}
			if update.Refusal == nil {
				update.Events = listEvents(update.View, &delivered)
				delivered = state.Records
			}
			if update.differsFrom(last) && !yield(update, nil) {
				return
			}
			last = update
			if hasMissedStalePeriod {
				continue
			}
			select {
			case <-changed:
			case <-ctx.Done():
				yield(MirrorUpdate{}, context.Cause(ctx))
				return
			}
		}
	}
}

func (u MirrorUpdate) differsFrom(last MirrorUpdate) bool {
	return last.state == nil || len(u.Events) > 0 || u.Stale != last.Stale || u.ClusterID != last.ClusterID || (u.Refusal == nil) != (last.Refusal == nil)
}

func listEvents(view View, delivered *recordset.Set) (events []Event) {
	for key, record := range view.state.Records.ListChanges(delivered) {
		if record == nil || view.state.HasExpired(record, view.readTime) {
			events = append(events, Event{Key: key, Cursor: view.Cursor, Deleted: true})
		} else {
			events = append(events, Event{Key: key, Cursor: record.Version, Value: record.Value})
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return strings.Compare(a.Key, b.Key) })
	return events
}

// WaitForCursor returns a view at cursor or later. Use it to read a write of your own, or one whose cursor another process has sent.
func (m *Mirror) WaitForCursor(ctx context.Context, cursor uint64) (View, error) {
	pollDelay := minProgressDelay
	var poll <-chan time.Time
	for {
		changed := m.changed.GetChannel()
		view, err := m.GetView()
		if err == nil && view.Cursor >= cursor {
			return view, nil
		}
		if err != nil && !mirror.IsTemporary(err) {
			return View{}, err
		}
		if err == nil {
			err = fmt.Errorf("the mirror is at cursor %d, expected at least %d", view.Cursor, cursor)
			if poll == nil {
				m.runStep(m.machine.RequestProgress)
				poll, pollDelay = time.After(pollDelay), min(pollDelay*3/2, maxProgressDelay)
			}
		}
		select {
		case <-changed:
		case <-poll:
			poll = nil
		case <-ctx.Done():
			return View{}, fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}
