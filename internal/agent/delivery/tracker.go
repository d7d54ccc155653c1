package delivery

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// DeadlineTolerance is the greatest difference between two times that count as the same end of a TTL.
const DeadlineTolerance = time.Second

// Tracker turns the views of a mirror into snapshots. The zero value is ready to use, by one goroutine.
type Tracker struct {
	// AllowStale makes each snapshot count as current, unless a staleness bound covers it.
	AllowStale bool
	// ReadInherited returns the record of key that the consumers have from an earlier process, or nil. It is nil if they have nothing from one.
	ReadInherited func(key string) *recordset.Record

	view     client.View
	snapshot Snapshot
	// records is snapshot.Records with omittedKeys.
	records recordset.Set
	// expiryTimes holds, for each key with a TTL, when to ask the mirror about it again.
	expiryTimes map[string]time.Time
	nextExpiry  time.Time
	// hasTTL is true for the keys of expiryTimes for which a view has shown the remaining TTL, or that inheritExpiry has omitted.
	hasTTL map[string]bool
	// isWithheld is true for the keys that are omitted because the consumers may lack their values, and not because their TTL is known to have passed.
	isWithheld map[string]bool
	// retainedRecords holds what the consumers have in place of an omitted key's record, until its own TTLDeadline.
	retainedRecords map[string]*recordset.Record
	// omittedKeys, in order, are those whose TTL has passed on this process's clock, while the mirror cannot tell. A later view decides about them again.
	omittedKeys []string
}

// GetNextExpiry returns the time at which ApplyView needs a new view because a TTL ends, or the zero time.
func (t *Tracker) GetNextExpiry() time.Time { return t.nextExpiry }

// ApplyView returns the snapshot of view, which was taken no earlier than startTime.
func (t *Tracker) ApplyView(view client.View, startTime time.Time) *Snapshot {
	isFirstView, previous := view.ClusterID != t.view.ClusterID, *t
	if isFirstView {
		t.view, t.records, t.expiryTimes = client.View{}, recordset.Set{}, map[string]time.Time{}
		t.hasTTL, t.isWithheld, t.retainedRecords = map[string]bool{}, map[string]bool{}, map[string]*recordset.Record{}
	}
	isChanged, builder := isFirstView, recordset.NewBuilder(t.records)
	for _, event := range view.ListChanges(t.view) {
		isChanged = true
		delete(t.expiryTimes, event.Key)
		delete(t.hasTTL, event.Key)
		delete(t.isWithheld, event.Key)
		delete(t.retainedRecords, event.Key)
		if event.Deleted {
			builder.DeleteRecord(event.Key)
			continue
		}
		remainingTTL, _, err := view.GetTTL(event.Key)
		read, _ := view.Get(event.Key) // Beyond a staleness bound, this misses only a lease without a TTL.
		record := &recordset.Record{Key: event.Key, Value: event.Value, Version: event.Cursor, HasLease: read.HasLease || err != nil || remainingTTL > 0}
		if remainingTTL > 0 {
			record.TTLDeadline = startTime.Add(remainingTTL).UnixMilli()
		}
		if err != nil && isFirstView {
			t.scheduleExpiry(event.Key, t.inheritExpiry(&previous, record, startTime))
		} else if err != nil || remainingTTL > 0 {
			t.hasTTL[event.Key] = err == nil
			t.scheduleExpiry(event.Key, startTime.Add(remainingTTL))
		}
		builder.PutRecord(record)
	}
	if isChanged {
		t.records = builder.Build()
		builder = recordset.NewBuilder(t.records)
	}
	expiredKeys, updatedRecords, areTTLsKnown := t.takeExpiredKeys(view, startTime)
	for _, record := range updatedRecords {
		builder.PutRecord(record)
	}
	for _, key := range expiredKeys {
		builder.DeleteRecord(key)
	}
	if len(expiredKeys)+len(updatedRecords) > 0 {
		t.records, isChanged = builder.Build(), true
	}
	var omittedKeys []string
	if !areTTLsKnown {
		omittedKeys, _ = t.listOverdueKeys(startTime)
	}
	if t.dropExpiredRetainedRecords(startTime) || isChanged || !slices.Equal(omittedKeys, t.omittedKeys) {
		t.startGeneration(omittedKeys)
	}
	t.snapshot.HasUnknownTTL = !areTTLsKnown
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

// inheritExpiry returns the expiry time of a record whose TTL the first view of a cluster cannot tell, as after a restore, and sets its TTLDeadline if that is known.
// The consumers keep what they have, and get no other value, since its TTL may have passed. previous is t before that view.
func (t *Tracker) inheritExpiry(previous *Tracker, record *recordset.Record, now time.Time) time.Time {
	key := record.Key
	delivered := previous.snapshot.Records.GetRecord(key)
	switch {
	case delivered != nil && delivered.Version == record.Version:
		if record.TTLDeadline = delivered.TTLDeadline; !previous.hasTTL[key] {
			return now
		}
		t.hasTTL[key] = true
		return previous.expiryTimes[key]
	case previous.snapshot.Generation != 0:
	case t.ReadInherited == nil:
		return now
	default:
		delivered = t.ReadInherited(key) // Even an equal value may have been put again with another TTL.
	}
	t.hasTTL[key], t.isWithheld[key] = true, true
	if delivered != nil {
		t.retainedRecords[key] = delivered
	}
	return now
}

// dropExpiredRetainedRecords reports whether the TTL of a retained record has passed at now.
func (t *Tracker) dropExpiredRetainedRecords(now time.Time) (isChanged bool) {
	for key, record := range t.retainedRecords {
		if record.TTLDeadline != 0 && record.TTLDeadline <= now.UnixMilli() {
			delete(t.retainedRecords, key)
			isChanged = true
		}
	}
	return isChanged
}

// OmitExpiredKeys replaces ApplyView while the mirror refuses views. It returns the last snapshot without the keys whose TTL has passed
// at now, or nil if no further TTL has. nextExpiry is the next end of a TTL, or the zero time.
func (t *Tracker) OmitExpiredKeys(now time.Time) (_ *Snapshot, nextExpiry time.Time) {
	omittedKeys, nextExpiry := t.listOverdueKeys(now)
	isChanged := t.dropExpiredRetainedRecords(now)
	for _, record := range t.retainedRecords {
		if expiry := time.UnixMilli(record.TTLDeadline); record.TTLDeadline != 0 && (nextExpiry.IsZero() || expiry.Before(nextExpiry)) {
			nextExpiry = expiry
		}
	}
	if !isChanged && slices.Equal(omittedKeys, t.omittedKeys) {
		return nil, nextExpiry
	}
	t.startGeneration(omittedKeys)
	return new(t.snapshot), nextExpiry
}

// listOverdueKeys returns, in order, the keys whose TTL has passed at now according to an earlier view.
func (t *Tracker) listOverdueKeys(now time.Time) (keys []string, nextExpiry time.Time) {
	for key, expiry := range t.expiryTimes {
		switch {
		case !t.hasTTL[key]:
		case !now.Before(expiry):
			keys = append(keys, key)
		case nextExpiry.IsZero() || expiry.Before(nextExpiry):
			nextExpiry = expiry
		}
	}
	slices.Sort(keys)
	return keys, nextExpiry
}

func (t *Tracker) startGeneration(omittedKeys []string) {
	builder := recordset.NewBuilder(t.records)
	for _, key := range omittedKeys {
		if retained := t.retainedRecords[key]; retained != nil {
			builder.PutRecord(retained)
		} else {
			builder.DeleteRecord(key)
		}
	}
	t.snapshot.Records, t.omittedKeys = builder.Build(), omittedKeys
	t.snapshot.Generation++
	t.snapshot.WithheldKey = ""
	if index := slices.IndexFunc(omittedKeys, func(key string) bool { return t.isWithheld[key] }); index >= 0 {
		t.snapshot.WithheldKey = omittedKeys[index]
	}
}

func (t *Tracker) scheduleExpiry(key string, expiry time.Time) {
	t.expiryTimes[key] = expiry
	if t.nextExpiry.IsZero() || expiry.Before(t.nextExpiry) {
		t.nextExpiry = expiry
	}
}

// takeExpiredKeys finds the keys that have ended although their deletion has not arrived, as in an outage.
// updatedRecords are those whose TTLDeadline was unknown or too early.
func (t *Tracker) takeExpiredKeys(view client.View, now time.Time) (keys []string, updatedRecords []*recordset.Record, areAllKnown bool) {
	if t.nextExpiry.IsZero() || now.Before(t.nextExpiry) {
		return nil, nil, true
	}
	t.nextExpiry, areAllKnown = time.Time{}, true
	for key, expiry := range t.expiryTimes {
		if now.Before(expiry) {
			t.scheduleExpiry(key, expiry)
			continue
		}
		remainingTTL, exists, err := view.GetTTL(key)
		if err == nil {
			delete(t.isWithheld, key)
			delete(t.retainedRecords, key)
		}
		if err == nil && !exists {
			keys = append(keys, key)
			delete(t.expiryTimes, key)
			continue
		}
		deadline := now.Add(remainingTTL).UnixMilli()
		if record := t.records.GetRecord(key); remainingTTL > 0 && record != nil && deadline > record.TTLDeadline+DeadlineTolerance.Milliseconds() {
			updated := *record
			updated.TTLDeadline = deadline
			updatedRecords = append(updatedRecords, &updated)
		}
		areAllKnown = areAllKnown && err == nil
		t.hasTTL[key] = t.hasTTL[key] || err == nil
		t.scheduleExpiry(key, now.Add(remainingTTL))
	}
	return keys, updatedRecords, areAllKnown
}
