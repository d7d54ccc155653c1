package sequencer

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
)

// scan holds what one condition or operation needs to know of its keys. It is
// read from the store once, and then kept current by observing every change.
type scan struct {
	keys       kv.Range
	withValues bool
	// condition is nil for an operation, which needs every record.
	condition *txn.Condition
	// A condition needs only one witness: a record that fails it, or else one
	// that passes. It keeps up to witnessLimit of each, in case some change.
	witnessLimit     int
	passing, failing recordSet
	// mayHaveDelete is true if a key may have been deleted after the cursor of a condition on the key count.
	// It is set only if passing can have a key with a TTL.
	mayHaveDelete bool

	// keyCount and size count toward the transaction's limits. The scan stops once it exceeds one.
	// A large value counts as several keys, which bounds the time for which one transaction holds a task.
	keyCount, size int
	err            error
}

type recordSet struct {
	*btree.BTreeG[kv.Record]
	// isPartial is true if records that belong to the set may be absent.
	isPartial bool
}

func newRecordSet() recordSet {
	isLess := func(a, b kv.Record) bool { return bytes.Compare(a.Key, b.Key) < 0 }
	return recordSet{BTreeG: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// scanBudget is work in units of the time to visit one key.
type scanBudget int

const (
	// rangeCost also covers some tombstones, which a scan passes without a visit.
	rangeCost scanBudget = 16
	// bytesPerCost is the size of a record that takes one more unit to read.
	bytesPerCost = 4 << 10
)

// readSaved subtracts its work from budget. The scan is unusable if that makes budget negative.
func (s *scan) readSaved(saved *store.Reader, budget *scanBudget) {
	s.passing, s.failing = newRecordSet(), newRecordSet()
	if !s.keys.IsSingleKey() {
		*budget -= rangeCost
	}
	if s.condition == nil {
		// Counting is 200 times faster than visiting the keys, or their tombstones.
		var count int64
		count, s.err = saved.Count(s.keys, store.HeadCursor)
		if s.err != nil || count == 0 || count > kv.MaxScannedKeyCount {
			s.keyCount = int(count)
			return
		}
	}
	s.err = saved.Scan(s.keys, store.ScanOptions{WithValues: s.withValues}, func(record kv.Record) bool {
		*budget -= scanBudget(1 + (len(record.Key)+len(record.Value))/bytesPerCost)
		if *budget < 0 {
			return false
		}
		if s.failing.Len() == 0 {
			s.keyCount += 1 + len(record.Value)/bytesPerCost
		}
		if s.needsEveryRecord() {
			s.size += len(record.Key) + len(record.Value)
		}
		s.addRecord(record)
		hasEnoughWitnesses := s.failing.Len() > 0 && (s.failing.isPartial || s.passing.isPartial)
		if hasEnoughWitnesses || exceedsLimits(s.keyCount, s.size) {
			s.passing.isPartial, s.failing.isPartial = true, true
			return false
		}
		return true
	})
	if s.condition != nil && s.needsEveryRecord() && !s.passing.isPartial && *budget >= 0 {
		s.detectSavedDelete(saved)
	}
}

// detectSavedDelete sets mayHaveDelete. No key of passing is newer than the condition's cursor, so only a delete changes their number.
func (s *scan) detectSavedDelete(saved *store.Reader) {
	hasTTL := false
	s.passing.Scan(func(record kv.Record) bool {
		hasTTL = lease.IsTTLDeadline(record.Lease)
		return !hasTTL
	})
	if cursor := uint64(s.condition.Number - 1); hasTTL && cursor < saved.GetHead().Cursor {
		count, err := saved.Count(s.keys, cursor)
		s.mayHaveDelete = err != nil || count != int64(s.passing.Len())
	}
}

// discardRecords returns the scan to its state before readSaved.
func (s *scan) discardRecords() {
	*s = scan{keys: s.keys, withValues: s.withValues, condition: s.condition, witnessLimit: s.witnessLimit}
}

func exceedsLimits(keyCount, size int) bool {
	return keyCount > kv.MaxScannedKeyCount || size > kv.MaxEffectSize
}

// observeRecord takes note of a change, or of a delete if record does not exist.
func (s *scan) observeRecord(record kv.Record) {
	s.passing.Delete(record)
	s.failing.Delete(record)
	if record.Exists() {
		s.addRecord(record)
	} else {
		s.mayHaveDelete = true
	}
}

// needsEveryRecord is true for an operation, and for a condition on the key count until some record fails it.
func (s *scan) needsEveryRecord() bool {
	return s.condition == nil || s.condition.KeyCount != nil && s.failing.Len() == 0
}

func (s *scan) addRecord(record kv.Record) {
	set := &s.passing
	if s.condition != nil && !s.condition.HoldsFor(record) {
		set = &s.failing
	}
	if !s.needsEveryRecord() && set.Len() >= s.witnessLimit {
		set.isPartial = true
		return
	}
	kept := kv.Record{Key: bytes.Clone(record.Key), Metadata: record.Metadata}
	if s.condition == nil && s.withValues {
		kept.Value = bytes.Clone(record.Value)
	}
	set.Load(kept)
}

// evaluateCondition returns errScanOutdated if every witness has changed.
func (s *scan) evaluateCondition(ttlClock lease.TTLTimestamp) (bool, error) {
	switch {
	case s.failing.Len() > 0:
		return false, nil
	case s.failing.isPartial, s.passing.isPartial && (s.passing.Len() == 0 || s.needsEveryRecord()):
		return false, errScanOutdated
	case s.condition.KeyCount != nil && s.mayHaveDelete && s.hasExpiringKey(ttlClock):
		return false, nil
	default:
		keyCount, err := s.countPassing(ttlClock)
		return (keyCount > 0 || s.condition.HoldsForEmptyRange()) && s.condition.HoldsForKeyCount(keyCount), err
	}
}

// hasExpiringKey reports whether passing has an unexpired key that a reader may already have hidden, which would offset a delete in the count.
func (s *scan) hasExpiringKey(ttlClock lease.TTLTimestamp) (isFound bool) {
	s.passing.Scan(func(record kv.Record) bool {
		isFound = lease.HasExpired(record.Lease, ttlClock.Time+lease.MaxEarlyExpiry) && !lease.HasExpired(record.Lease, ttlClock.GetUpperBound())
		return !isFound
	})
	return isFound
}

// countPassing leaves out expired keys if the condition depends on their number. Otherwise one unexpired witness decides it.
func (s *scan) countPassing(ttlClock lease.TTLTimestamp) (keyCount int, err error) {
	keyCount = s.passing.Len()
	if s.condition.KeyCount != nil {
		s.passing.Scan(func(record kv.Record) bool {
			if lease.HasExpired(record.Lease, ttlClock.Time) {
				keyCount--
			} else if ttlClock.IsUndecided(record.Lease) {
				err = errTTLsSuspended
			}
			return err == nil
		})
	}
	return keyCount, err
}
