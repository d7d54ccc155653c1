package client

import (
	"cmp"
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// WaitForChange returns the first view that has another state than previous, which may be the zero value. A renewal of the lease is a new state too.
// It waits while the Mirror refuses a read of all its keys, or cannot tell whether the TTL of a changed key has passed. It fails only with ctx's error or ErrClosed.
func (m *Mirror) WaitForChange(ctx context.Context, previous View) (View, error) {
	view, err := m.WaitForView(ctx, previous)
	for err == nil && view.state.CheckChangedTTLs(previous.getRecords(), view.readTime) != nil {
		view, err = m.WaitForView(ctx, view)
	}
	return view, err
}

// WaitForView is WaitForChange for a caller that handles ErrTTLUnknown itself, by calling View.GetTTL for each changed key.
func (m *Mirror) WaitForView(ctx context.Context, previous View) (View, error) {
	for {
		changed := m.changed.GetChannel()
		view := m.takeView()
		if view.state.IsClosed() {
			return View{}, ErrClosed
		}
		if view.state != previous.state && view.state.GetWholeRefusal(view.readTime) == nil {
			return view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return View{}, context.Cause(ctx)
		}
	}
}

// ListChanges returns, in key order, the net change of each key since previous, which is a view
// of the same cluster or the zero value. Its cost follows the number of changes.
// It includes the keys whose TTL is unknown, so take v from WaitForChange, which returns no view with such a change.
func (v View) ListChanges(previous View) []Event { return listEvents(v, previous.getRecords()) }

func (v View) getRecords() *recordset.Set {
	if v.state == nil {
		return new(recordset.Set)
	}
	return &v.state.Records
}

// GetTTL returns what remains of the TTL of a key from ListChanges, or 0 if it has none. exists is false once the TTL has passed.
// Unlike Get, it answers beyond a staleness bound, so that a copy of the key can end on time. Its only error is ErrTTLUnknown.
func (v View) GetTTL(key string) (remainingTTL time.Duration, exists bool, _ error) {
	return v.state.GetTTL(key, v.readTime)
}

// CheckExpiry reports whether a key that ListChanges(previous) lists as deleted has reached the end of its TTL. Its only error is ErrTTLUnknown.
func (v View) CheckExpiry(key string, previous View) (hasExpired bool, _ error) {
	return v.state.CheckExpiry(cmp.Or(v.getRecords().GetRecord(key), previous.getRecords().GetRecord(key)), v.readTime)
}

// HasExpired reports whether the TTL of the record that key has in earlier is known to have passed, even if a put has since replaced that record.
func (v View) HasExpired(key string, earlier View) bool {
	record := earlier.getRecords().GetRecord(key)
	return record != nil && v.state.HasExpired(record, v.readTime)
}

// GetStaleness returns a duration such that v has every write that was saved that long before v was taken.
// isKnown is false if the Mirror has had no such proof, which needs AllowStale.
func (v View) GetStaleness() (_ time.Duration, isKnown bool) { return v.state.GetStaleness(v.readTime) }

// GetStalenessBound returns the cluster's shortest max-staleness that covers a key of the Mirror, or 0.
func (v View) GetStalenessBound() time.Duration { return v.state.GetStalenessBound() }
