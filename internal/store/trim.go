package store

import (
	"math"
	"time"
)

// pinRetentionFactor is how far a snapshot's pin may stretch the retention limits.
const pinRetentionFactor = 2

// trimHistory advances the trim point as far as retention allows, and then
// releases the revisions before it.
func (s *Store) trimHistory() {
	now := s.options.Clock.GetElapsed()
	var historyEnd, corruptIndex uint64
	runSteps(s.mutex, func() bool {
		pinnedIndex, count := s.getPinnedIndex(), 0
		for ; count < lockStepLength && s.shouldTrimOldestBatch(now, pinnedIndex); count++ {
			s.journal.records.RemoveFirst()
		}
		if count > 0 {
			s.refreshHead()
		}
		historyEnd = s.journal.getBase().historyEnd
		if count < lockStepLength {
			corruptIndex, s.corruptIndex = s.corruptIndex, 0
		}
		return count < lockStepLength
	})
	if corruptIndex != 0 {
		s.options.Logger.Warn("trimmed the history up to a corrupt batch", "index", corruptIndex)
		s.maintenance.checkpointRequired = true // Recovery would stop at that batch.
	}
	runSteps(s.mutex, func() bool { return s.index.TrimHistory(historyEnd) })
}

// getPinnedIndex returns the oldest cut of an open export that is still retained.
func (s *Store) getPinnedIndex() uint64 {
	pinnedIndex, trimIndex := uint64(math.MaxUint64), s.GetHead().TrimIndex
	for export := range s.pins {
		if export.Head.Index >= trimIndex {
			pinnedIndex = min(pinnedIndex, export.Head.Index)
		}
	}
	return pinnedIndex
}

func (s *Store) shouldTrimOldestBatch(now time.Duration, pinnedIndex uint64) bool {
	base, newest, retention := s.journal.getBase(), s.journal.getNewest(), &s.options.Retention
	if base == newest {
		return false
	}
	oldest := s.journal.getRecord(base.position.Index + 1)
	exceedsLimits := func(bytesFactor, changesFactor int64) bool {
		return (newest.totalBytes-base.totalBytes)/bytesFactor > retention.MaxBytes ||
			(newest.totalChanges-base.totalChanges)/changesFactor > retention.MaxChanges
	}
	switch age := now - oldest.appliedAt; {
	case oldest.position.Index <= s.corruptIndex:
		return true
	case age < retention.MinAge:
		return false
	case oldest.position.Cursor > s.readPin.getCursor(now):
		return exceedsLimits(pinRetentionFactor, readPinChangesFactor)
	case oldest.position.Index > pinnedIndex:
		return exceedsLimits(pinRetentionFactor, pinRetentionFactor)
	default:
		// A watch may start with the change at the compact cursor, so that one stays.
		isCompacted := oldest.position.Cursor < newest.compactCursor
		return isCompacted || age > retention.MaxAge || exceedsLimits(1, 1)
	}
}
