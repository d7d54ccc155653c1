package delivery

import (
	"bytes"
	"slices"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// DeadlineTolerance is the greatest difference between two times that count as the same end of a TTL.
const DeadlineTolerance = time.Second

// Tracker turns the views of a mirror into snapshots. The zero value is ready to use, by one goroutine.
//
// While the mirror cannot tell whether the TTL of a key has passed, the consumers keep the record that they have of it, until that record's TTLDeadline.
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
	// isWithheld is true for the keys of expiryTimes whose record the consumers have not received, because no view has shown its TTL.
	isWithheld map[string]bool
	// retainedExpiryTimes holds, for a withheld key, the expiry time that the consumers' record of it had in expiryTimes.
	// Unlike TTLDeadline, it is on the monotonic clock.
	retainedExpiryTimes map[string]time.Time
	// withholdings has an entry for each withheld key. A further put of the key keeps that entry.
	withholdings map[string]withholding
	// omittedKeys, in order, are those that are withheld, or whose TTL has passed on this process's clock while the mirror cannot tell. A later view decides about them again.
	omittedKeys []string
	// uncertainties has an entry for each key whose TTL the latest view cannot tell.
	uncertainties map[string]uncertainty
	// viewSafeTime is the Snapshot.SafeTime that the latest view would have without uncertainties.
	viewSafeTime time.Time
}

// uncertainty is a period in which the TTL of a key is unknown. Behind a long round trip each is short, but some key may always have one.
type uncertainty struct {
	// safeTime is the viewSafeTime before it.
	safeTime time.Time
	// isInitial is true if it has begun with the first view of a cluster.
	isInitial bool
	// replaced is the last state with an earlier record of the key whose TTL was unknown too, or nil.
	replaced *replacedState
}

type replacedState struct {
	view     client.View
	position client.MirrorPosition
	safeTime time.Time
}

// withholding is the start of the period in which a key has been withheld.
type withholding struct {
	// previousPosition is that of the last view before it, or zero if it began with the first view of a cluster.
	previousPosition client.MirrorPosition
	startTime        time.Time
	// hasExpired is true if the record at previousPosition has expired, so that the consumers retain none.
	hasExpired bool
}

// ttlSource is the part of a client.View that applyEvents needs.
type ttlSource interface {
	Get(key string) (client.Record, error)
	GetTTL(key string) (remainingTTL time.Duration, exists bool, _ error)
	CheckExpiry(key string, previous client.View) (hasExpired bool, _ error)
	HasExpired(key string, earlier client.View) bool
}

// GetNextExpiry returns the time at which ApplyView needs a new view because a TTL ends, or the zero time.
func (t *Tracker) GetNextExpiry() time.Time { return t.nextExpiry }

// ApplyView returns the snapshot of view, which was taken no earlier than startTime.
func (t *Tracker) ApplyView(view client.View, startTime time.Time) *Snapshot {
	isFirstView := view.ClusterID != t.view.ClusterID
	if isFirstView {
		t.view = client.View{}
	}
	t.applyEvents(view, view.ListChanges(t.view), isFirstView, startTime)
	t.view, t.snapshot.Position, t.snapshot.StalenessBound = view, view.GetPosition(), view.GetStalenessBound()
	staleness, isKnown := view.GetStaleness()
	if t.AllowStale && t.snapshot.StalenessBound == 0 {
		staleness, isKnown = 0, true
	}
	if isKnown {
		t.advanceSafeTime(startTime.Add(-staleness))
	}
	return new(t.snapshot)
}

func (t *Tracker) advanceSafeTime(viewSafeTime time.Time) {
	t.viewSafeTime, t.snapshot.SafeTime = viewSafeTime, viewSafeTime
	for _, period := range t.uncertainties {
		if period.safeTime.Before(t.snapshot.SafeTime) {
			t.snapshot.SafeTime = period.safeTime
		}
	}
}

// advanceUncertainty takes a put of key whose TTL is unknown, and returns the withholding that replaces start.
// Once an earlier record is known to have expired, consumers without the key enforce the last position with that record.
func (t *Tracker) advanceUncertainty(view ttlSource, key string, start withholding, now time.Time) withholding {
	period, exists := t.uncertainties[key]
	if !exists {
		return start
	}
	if replaced := period.replaced; replaced != nil && view.HasExpired(key, replaced.view) {
		start, period = withholding{previousPosition: replaced.position, startTime: now, hasExpired: true}, uncertainty{safeTime: replaced.safeTime}
	}
	if period.replaced == nil {
		period.replaced = &replacedState{t.view, t.snapshot.Position, t.viewSafeTime}
	}
	t.uncertainties[key] = period
	return start
}

// applyEvents updates the records of the snapshot. In the first view of a cluster, events has every key.
func (t *Tracker) applyEvents(view ttlSource, events []client.Event, isFirstView bool, now time.Time) {
	previous := *t
	if isFirstView {
		t.records, t.expiryTimes, t.isWithheld = recordset.Set{}, map[string]time.Time{}, map[string]bool{}
		t.retainedExpiryTimes, t.withholdings = map[string]time.Time{}, map[string]withholding{}
		t.snapshot.Position = client.MirrorPosition{}
		t.uncertainties, t.viewSafeTime = map[string]uncertainty{}, t.snapshot.SafeTime
	}
	isChanged, builder := isFirstView || len(events) > 0, recordset.NewBuilder(t.records)
	expiryDeadlines := map[string]int64{}
	for _, event := range events {
		deliveredExpiry := previous.getDeliveredExpiry(event.Key)
		start, wasWithheld := t.withholdings[event.Key]
		if !wasWithheld {
			start = withholding{previousPosition: t.snapshot.Position, startTime: now}
		}
		delete(t.withholdings, event.Key)
		delete(t.retainedExpiryTimes, event.Key)
		delete(t.expiryTimes, event.Key)
		delete(t.isWithheld, event.Key)
		if event.Deleted {
			if hasExpired, err := view.CheckExpiry(event.Key, t.view); hasExpired {
				expiryDeadlines[event.Key] = now.UnixMilli()
			} else if record := t.records.GetRecord(event.Key); err != nil && record != nil && record.TTLDeadline != 0 {
				expiryDeadlines[event.Key] = record.TTLDeadline // The writer's deletions can precede the first clock reading after a suspension.
			}
			delete(t.uncertainties, event.Key)
			builder.DeleteRecord(event.Key)
			continue
		}
		remainingTTL, _, err := view.GetTTL(event.Key)
		read, _ := view.Get(event.Key) // Beyond a staleness bound, this misses only a lease without a TTL.
		record := &recordset.Record{Key: event.Key, Value: event.Value, Version: event.Cursor, HasLease: read.HasLease || err != nil || remainingTTL > 0}
		if err != nil {
			t.scheduleExpiry(event.Key, t.inheritExpiry(record, deliveredExpiry, now))
		} else if remainingTTL > 0 {
			record.TTLDeadline = now.Add(remainingTTL).UnixMilli()
			t.scheduleExpiry(event.Key, now.Add(remainingTTL))
		}
		if t.isWithheld[event.Key] {
			t.withholdings[event.Key] = t.advanceUncertainty(view, event.Key, start, now)
		} else {
			delete(t.uncertainties, event.Key)
		}
		builder.PutRecord(record)
	}
	if isChanged {
		t.records = builder.Build()
		builder = recordset.NewBuilder(t.records)
	}
	expiredKeys, updatedRecords, areTTLsKnown := t.takeExpiredKeys(view, isFirstView, now)
	for _, record := range updatedRecords {
		builder.PutRecord(record)
	}
	for _, key := range expiredKeys {
		builder.DeleteRecord(key)
		expiryDeadlines[key] = now.UnixMilli()
	}
	if len(expiredKeys)+len(updatedRecords) > 0 {
		t.records, isChanged = builder.Build(), true
	}
	var omittedKeys []string
	if !areTTLsKnown {
		omittedKeys, _ = t.listOverdueKeys(now)
	}
	if isChanged || t.needsGeneration(omittedKeys, now) {
		t.startGeneration(omittedKeys, expiryDeadlines, now)
	}
	t.snapshot.HasUnknownTTL = false
	for _, period := range t.uncertainties {
		t.snapshot.HasUnknownTTL = t.snapshot.HasUnknownTTL || period.isInitial
	}
}

// inheritExpiry returns the expiry time of a record whose TTL the view cannot tell. If the consumers have that record, it keeps their TTLDeadline.
// Otherwise it is withheld, unless they have nothing at all, since Snapshot.HasUnknownTTL keeps them from enforcing their first records.
func (t *Tracker) inheritExpiry(record *recordset.Record, deliveredExpiry, now time.Time) time.Time {
	delivered := t.snapshot.Records.GetRecord(record.Key) // A file has no version, and an equal value may have been put again with another TTL.
	if delivered != nil && delivered.Version == record.Version && bytes.Equal(delivered.Value, record.Value) {
		record.TTLDeadline = delivered.TTLDeadline
	} else if t.snapshot.Generation != 0 || t.ReadInherited != nil {
		t.isWithheld[record.Key], t.retainedExpiryTimes[record.Key] = true, deliveredExpiry
	}
	if record.TTLDeadline == 0 {
		return now
	}
	return selectExpiry(record, deliveredExpiry)
}

// getDeliveredExpiry returns the expiry time of the consumers' record of key, or the zero time if this process has computed none.
func (t *Tracker) getDeliveredExpiry(key string) time.Time {
	if t.isWithheld[key] {
		return t.retainedExpiryTimes[key]
	}
	return t.expiryTimes[key]
}

// selectExpiry returns monotonicExpiry, which no step of the wall clock moves, or the TTLDeadline of record if that is the zero time.
func selectExpiry(record *recordset.Record, monotonicExpiry time.Time) time.Time {
	if monotonicExpiry.IsZero() {
		return time.UnixMilli(record.TTLDeadline)
	}
	return monotonicExpiry
}

// getRetainedRecord returns the record of key that the consumers have, or nil if they have none or its TTL has passed at now.
func (t *Tracker) getRetainedRecord(key string, now time.Time) *recordset.Record {
	record := t.snapshot.Records.GetRecord(key)
	if t.snapshot.Generation == 0 && t.ReadInherited != nil {
		record = t.ReadInherited(key)
	}
	if t.withholdings[key].hasExpired || record != nil && record.TTLDeadline != 0 && !now.Before(selectExpiry(record, t.getDeliveredExpiry(key))) {
		return nil
	}
	return record
}

// needsGeneration reports whether the snapshot omits other keys than omittedKeys, or retains a record whose TTL has passed at now.
func (t *Tracker) needsGeneration(omittedKeys []string, now time.Time) bool {
	return !slices.Equal(omittedKeys, t.omittedKeys) || slices.ContainsFunc(omittedKeys, func(key string) bool {
		return t.getRetainedRecord(key, now) != t.snapshot.Records.GetRecord(key)
	})
}

// OmitExpiredKeys replaces ApplyView while the mirror refuses views. It returns the last snapshot without the keys whose TTL has passed
// at now, or nil if no further TTL has. nextExpiry is the next end of a TTL, or the zero time.
func (t *Tracker) OmitExpiredKeys(now time.Time) (_ *Snapshot, nextExpiry time.Time) {
	omittedKeys, nextExpiry := t.listOverdueKeys(now)
	for _, key := range omittedKeys {
		if record := t.getRetainedRecord(key, now); record != nil && record.TTLDeadline != 0 {
			if expiry := selectExpiry(record, t.getDeliveredExpiry(key)); nextExpiry.IsZero() || expiry.Before(nextExpiry) {
				nextExpiry = expiry
			}
		}
	}
	if !t.needsGeneration(omittedKeys, now) {
		return nil, nextExpiry
	}
	t.startGeneration(omittedKeys, map[string]int64{}, now)
	return new(t.snapshot), nextExpiry
}

// listOverdueKeys returns, in order, the withheld keys, and those whose TTL has passed at now according to an earlier view.
func (t *Tracker) listOverdueKeys(now time.Time) (keys []string, nextExpiry time.Time) {
	for key, expiry := range t.expiryTimes {
		switch {
		case !t.isWithheld[key] && t.records.GetRecord(key).TTLDeadline == 0:
		case !now.Before(expiry):
			keys = append(keys, key)
		case nextExpiry.IsZero() || expiry.Before(nextExpiry):
			nextExpiry = expiry
		}
	}
	slices.Sort(keys)
	return keys, nextExpiry
}

func (t *Tracker) startGeneration(omittedKeys []string, expiryDeadlines map[string]int64, now time.Time) {
	builder := recordset.NewBuilder(t.records)
	for _, key := range omittedKeys {
		if retained := t.getRetainedRecord(key, now); retained != nil {
			builder.PutRecord(retained)
		} else {
			builder.DeleteRecord(key)
			if t.snapshot.Records.GetRecord(key) != nil {
				expiryDeadlines[key] = now.UnixMilli()
			}
		}
	}
	t.snapshot.Records, t.snapshot.ExpiryDeadlines, t.omittedKeys = builder.Build(), expiryDeadlines, omittedKeys
	t.snapshot.Generation++
	t.snapshot.WithheldKey, t.snapshot.oldestWithholding = "", withholding{}
	for _, key := range omittedKeys {
		start, isWithheld := t.withholdings[key]
		if isWithheld && (t.snapshot.WithheldKey == "" || start.previousPosition.Index < t.snapshot.oldestWithholding.previousPosition.Index) {
			t.snapshot.WithheldKey, t.snapshot.oldestWithholding = key, start
		}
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
func (t *Tracker) takeExpiredKeys(view ttlSource, isInitial bool, now time.Time) (keys []string, updatedRecords []*recordset.Record, areAllKnown bool) {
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
			delete(t.retainedExpiryTimes, key)
			delete(t.withholdings, key)
			delete(t.uncertainties, key)
		} else if _, exists := t.uncertainties[key]; !exists {
			t.uncertainties[key] = uncertainty{safeTime: t.viewSafeTime, isInitial: isInitial}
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
		t.scheduleExpiry(key, now.Add(remainingTTL))
	}
	return keys, updatedRecords, areAllKnown
}
