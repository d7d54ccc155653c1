package delivery

import (
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// Tracker turns the views of a mirror into snapshots. The zero value is ready to use, by one goroutine.
type Tracker struct {
	// AllowStale makes each snapshot count as current, unless a staleness bound covers it.
	AllowStale bool

	view     client.View
	snapshot Snapshot
	// expiryTimes holds, for each key with a TTL, when to ask the mirror about it again.
	expiryTimes map[string]time.Time
	nextExpiry  time.Time
	// hasTTL is true for the keys of expiryTimes for which a view has shown the remaining TTL.
	hasTTL map[string]bool
	// omittedCount is the number of keys of snapshot that the last result of OmitExpiredKeys lacks, or 0 after a later view.
	omittedCount int
}

// GetNextExpiry returns the time at which ApplyView needs a new view because a TTL ends, or the zero time.
func (t *Tracker) GetNextExpiry() time.Time { return t.nextExpiry }

// ApplyView returns the snapshot of view, which was taken no earlier than startTime.
func (t *Tracker) ApplyView(view client.View, startTime time.Time) *Snapshot {
	isChanged := view.ClusterID != t.view.ClusterID
	if isChanged {
		t.view, t.snapshot.Records, t.expiryTimes = client.View{}, recordset.Set{}, map[string]time.Time{}
		t.hasTTL = map[string]bool{}
	}
	isChanged, t.omittedCount = isChanged || t.omittedCount > 0, 0
	builder := recordset.NewBuilder(t.snapshot.Records)
	for _, event := range view.ListChanges(t.view) {
		isChanged = true
		delete(t.expiryTimes, event.Key)
		delete(t.hasTTL, event.Key)
		if event.Deleted {
			builder.DeleteRecord(event.Key)
			continue
		}
		builder.PutRecord(&recordset.Record{Key: event.Key, Value: event.Value, Version: event.Cursor})
		if remainingTTL, _, err := view.GetTTL(event.Key); err != nil || remainingTTL > 0 {
			t.hasTTL[event.Key] = err == nil
			t.scheduleExpiry(event.Key, startTime.Add(remainingTTL))
		}
	}
	expiredKeys, areTTLsKnown := t.takeExpiredKeys(view, startTime)
	for _, key := range expiredKeys {
		builder.DeleteRecord(key)
	}
	if isChanged || len(expiredKeys) > 0 {
		t.snapshot.Records = builder.Build()
		t.snapshot.Generation++
	}
	t.view, t.snapshot.Position, t.snapshot.StalenessBound = view, view.GetPosition(), view.GetStalenessBound()
	staleness, isKnown := view.GetStaleness()
	if t.AllowStale && t.snapshot.StalenessBound == 0 {
		staleness, isKnown = 0, true
	}
	if isKnown && areTTLsKnown {
		t.snapshot.SafeTime = startTime.Add(-staleness)
	}
	return new(t.snapshot)
}

// OmitExpiredKeys replaces ApplyView while the mirror refuses views. It returns the last snapshot without the keys whose TTL has passed
// at now, or nil if no further TTL has. nextExpiry is the next end of a TTL, or the zero time. The next view decides about these keys again.
func (t *Tracker) OmitExpiredKeys(now time.Time) (_ *Snapshot, nextExpiry time.Time) {
	builder, omittedCount := recordset.NewBuilder(t.snapshot.Records), 0
	for key, expiry := range t.expiryTimes {
		switch {
		case !t.hasTTL[key]:
		case !now.Before(expiry):
			builder.DeleteRecord(key)
			omittedCount++
		case nextExpiry.IsZero() || expiry.Before(nextExpiry):
			nextExpiry = expiry
		}
	}
	if omittedCount == t.omittedCount {
		return nil, nextExpiry
	}
	t.omittedCount = omittedCount
	t.snapshot.Generation++
	snapshot := t.snapshot
	snapshot.Records = builder.Build()
	return &snapshot, nextExpiry
}

func (t *Tracker) scheduleExpiry(key string, expiry time.Time) {
	t.expiryTimes[key] = expiry
	if t.nextExpiry.IsZero() || expiry.Before(t.nextExpiry) {
		t.nextExpiry = expiry
	}
}

// takeExpiredKeys finds the keys that have ended although their deletion has not arrived, as in an outage.
func (t *Tracker) takeExpiredKeys(view client.View, now time.Time) (keys []string, areAllKnown bool) {
	if t.nextExpiry.IsZero() || now.Before(t.nextExpiry) {
		return nil, true
	}
	t.nextExpiry, areAllKnown = time.Time{}, true
	for key, expiry := range t.expiryTimes {
		if now.Before(expiry) {
			t.scheduleExpiry(key, expiry)
			continue
		}
		remainingTTL, exists, err := view.GetTTL(key)
		if err == nil && !exists {
			keys = append(keys, key)
			delete(t.expiryTimes, key)
			continue
		}
		areAllKnown = areAllKnown && err == nil
		t.hasTTL[key] = t.hasTTL[key] || err == nil
		t.scheduleExpiry(key, now.Add(remainingTTL))
	}
	return keys, areAllKnown
}
