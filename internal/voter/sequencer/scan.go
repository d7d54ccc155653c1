package sequencer

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/kv"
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

	// keyCount and size count toward the transaction's limits. The scan stops once it exceeds one.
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

func (s *scan) readSaved(saved *store.Reader) {
	s.passing, s.failing = newRecordSet(), newRecordSet()
	if s.condition == nil {
		// Counting is 200 times faster than visiting the keys, or their tombstones.
		var count int64
		if count, s.err = saved.Count(s.keys, store.HeadCursor); s.err != nil || count == 0 || count > kv.MaxScannedKeyCount {
			s.keyCount = int(count)
			return
		}
	}
	s.err = saved.Scan(s.keys, store.ScanOptions{WithValues: s.withValues}, func(record kv.Record) bool {
		if s.failing.Len() == 0 {
			s.keyCount++
		}
		if s.condition == nil {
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
	}
}

func (s *scan) addRecord(record kv.Record) {
	set := &s.passing
	if s.condition != nil && !s.condition.HoldsFor(record) {
		set = &s.failing
	}
	if s.condition != nil && set.Len() >= s.witnessLimit {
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
func (s *scan) evaluateCondition() (bool, error) {
	switch {
	case s.failing.Len() > 0:
		return false, nil
	case s.failing.isPartial, s.passing.Len() == 0 && s.passing.isPartial:
		return false, errScanOutdated
	default:
		return s.passing.Len() > 0 || s.condition.HoldsForEmptyRange(), nil
	}
}
