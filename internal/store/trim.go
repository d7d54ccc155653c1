package store

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// pinRetentionFactor is how far a snapshot's pin may stretch the retention limits.
const pinRetentionFactor = 2

// pinAgeFactor stretches MinAge likewise. Writes that reach the limits within MinAge would otherwise void the pin.
const pinAgeFactor = 4

const purgeSetting = "history-purge-cursor"

// NewPurgeRow returns the setting that makes every store and every archive drop the changes through cursor.
func NewPurgeRow(cursor uint64) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Settings, Key: purgeSetting, Value: string(binary.AppendUvarint(nil, cursor))}
}

// GetPurgeCursor returns the cursor of the latest NewPurgeRow, or 0.
func (h *Head) GetPurgeCursor() uint64 { return getPurgeCursor(h.State) }

// ExtendsPurge reports whether the purge at purgeCursor must erase the journal through b,
// which has the purge's row, or a patched value that was in flight.
func ExtendsPurge(b batch.Batch, purgeCursor uint64) bool {
	isPurgeRow := func(row clusterstate.Change) bool {
		return row.Table == clusterstate.Settings && row.Key == purgeSetting
	}
	isAfterPurge := purgeCursor > 0 && b.GetPosition().Cursor >= purgeCursor
	return isAfterPurge && (slices.ContainsFunc(b.GetStateChanges(), isPurgeRow) || findOldestOrigin(b.GetChangeSet().Changes) < purgeCursor)
}

func getPurgeCursor(state *clusterstate.State) uint64 {
	cursor, _ := binary.Uvarint([]byte(state.GetRows(clusterstate.Settings).GetValue(purgeSetting)))
	return cursor
}

// trimmer enforces Options.Retention.
type trimmer struct {
	*state
	// ignoresPins is true during trimPinnedHistory. The archive's pin still applies.
	ignoresPins bool
}

// trimHistory advances the trim point as far as retention allows, and then
// releases the revisions before it.
func (t *trimmer) trimHistory() (hasDamagedFile bool) {
	now := t.options.Clock.GetElapsed()
	joinerAllowance := t.measureJoinerAllowance(now)
	var historyEnd, corruptIndex uint64
	runSteps(t.mutex, func() bool {
		pinnedIndex, count := t.getPinnedIndex(), 0
		for ; count < lockStepLength && t.shouldTrimOldestBatch(now, pinnedIndex, joinerAllowance) && !t.waitsForArchive(); count++ {
			count += t.journal.removeBase()
		}
		if count > 0 {
			t.refreshHead()
		}
		historyEnd = t.journal.getBase().historyEnd
		if count < lockStepLength {
			corruptIndex, t.corruptIndex = t.corruptIndex, 0
			hasDamagedFile, t.hasDamagedFile = t.hasDamagedFile, false
		}
		return count < lockStepLength
	})
	if corruptIndex != 0 {
		t.options.Logger.Warn("trimmed the history up to a corrupt batch", "index", corruptIndex)
	}
	runSteps(t.mutex, func() bool { return t.index.TrimHistory(historyEnd) })
	t.maintainDeltaLog(now)
	t.trimProofs()
	return hasDamagedFile
}

// getPinnedIndex returns the oldest cut of an open export that is still retained.
func (t *trimmer) getPinnedIndex() uint64 {
	pinnedIndex, trimIndex := uint64(math.MaxUint64), t.GetHead().TrimIndex
	for export := range t.pins {
		if export.Head.Index >= trimIndex {
			pinnedIndex = min(pinnedIndex, export.Head.Index)
		}
	}
	return pinnedIndex
}

func (t *trimmer) shouldTrimOldestBatch(now time.Duration, pinnedIndex uint64, joinerAllowance int64) bool {
	base, newest, retention := t.journal.getBase(), t.journal.getNewest(), &t.options.Retention
	if base == newest {
		return false
	}
	oldest := t.journal.getRecord(base.position.Index + 1)
	joinerCursor, size := t.joinerPin.getCursor(now), newest.totalBytes-base.totalBytes
	if oldest.position.Cursor > joinerCursor {
		size -= joinerAllowance
	}
	exceedsLimits := func(bytesFactor, changesFactor int64) bool {
		return size/bytesFactor > retention.MaxBytes ||
			(newest.totalChanges-base.totalChanges)/changesFactor > retention.MaxChanges
	}
	// The writers' uptime also covers the time for which this node was stopped or behind.
	localAge := now - oldest.appliedAt
	switch age := max(localAge, t.journal.getUptimeSince(oldest)); {
	case oldest.position.Index <= t.corruptIndex, t.journal.hasReplayedPurgedBatch():
		return true
	case base.position.Cursor < t.journal.getPurgeEnd(): // No reader may keep an erased value.
		return age >= retention.MinAge
	case localAge < retention.MinAge && (!oldest.isReplayed || age <= retention.MaxAge): // An earlier process has served a replayed batch.
		return false
	case t.ignoresPins && exceedsLimits(1, 1):
		return true
	case oldest.position.Index > pinnedIndex && (localAge < pinAgeFactor*retention.MinAge || !exceedsLimits(pinRetentionFactor, pinRetentionFactor)):
		return false // Also if a read pins the batch.
	case oldest.position.Cursor > min(t.readPin.getCursor(now), t.subscriberPin.getCursor(now), joinerCursor):
		return age/readPinFactor > retention.MaxAge || exceedsLimits(pinRetentionFactor, readPinFactor)
	case oldest.position.Index > pinnedIndex:
		return true
	default:
		// A watch may start with the change at the compact cursor, so that one stays.
		isCompacted := oldest.position.Cursor < newest.compactCursor
		return isCompacted || age > retention.MaxAge || exceedsLimits(1, 1)
	}
}

// getTrimCursor also counts the purged batches that the next trimHistory will remove. A node
// that has just caught up would otherwise serve values that were erased long ago. It needs the mutex.
func (s *state) getTrimCursor() uint64 {
	base, newest := s.journal.getBase(), s.journal.getNewest()
	purgeCursor := getPurgeCursor(newest.cluster.State)
	if purgeCursor <= base.position.Cursor {
		return base.position.Cursor
	}
	oldBatchCount := sort.Search(int(newest.position.Index-base.position.Index), func(i int) bool {
		return s.journal.getUptimeSince(s.journal.getRecord(base.position.Index+1+uint64(i))) < s.options.Retention.MinAge
	})
	return min(purgeCursor, s.journal.getRecord(base.position.Index+uint64(oldBatchCount)).position.Cursor)
}

// hasReplayedPurgedBatch reports whether the oldest batch is purged and comes from recovery. Retention.MinAge
// does not apply to such a batch, or each restart would serve the erased values again.
func (j *journal) hasReplayedPurgedBatch() bool {
	base, newest := j.getBase(), j.getNewest()
	return base != newest && j.getRecord(base.position.Index+1).isReplayed && base.position.Cursor < j.getPurgeEnd()
}

// getUptimeSince returns a lower bound of the time from record's batch to the newest.
// Format version 1 has no uptime, and the upgrade's batch can have any, so the time counts from that batch.
func (j *journal) getUptimeSince(record *batchRecord) time.Duration {
	hasUptime := func(r *batchRecord) bool { return r.cluster.FormatVersion >= batch.FormatVersion2 }
	if index := record.position.Index; !hasUptime(record) && hasUptime(j.getNewest()) {
		offset := sort.Search(int(j.getNewest().position.Index-index), func(i int) bool { return hasUptime(j.getRecord(index + uint64(i))) })
		record = j.getRecord(index + uint64(offset))
	}
	return j.getNewest().cluster.Uptime - record.cluster.Uptime
}

// restoreAges dates the batches that recovery has just replayed, so that a restart does not renew their retention.
// It trims the purged ones, and leaves the others to trimHistory, because the archive has not pinned any yet.
func (j *journal) restoreAges() {
	for i := j.records.GetStart(); i < j.records.GetEnd(); i++ {
		record := j.records.Get(i)
		record.appliedAt -= j.getUptimeSince(record)
		record.isReplayed = true
	}
	for j.hasReplayedPurgedBatch() {
		j.removeBase()
	}
}
