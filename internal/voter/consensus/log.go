package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// memoryLog is the part of the journal that a voter holds in memory: every
// batch past the watermark, and the saved ones that a disk or a peer still needs.
type memoryLog struct {
	// base precedes entries[0]. It is saved.
	base       batch.Position
	baseOffset int64
	entries    []logEntry
	// watermark is the last saved batch. It is base or one of entries, and never decreases.
	watermark batch.Position
	// clusterID is zero until batch 1 is saved.
	clusterID batch.ClusterID
	// sourceID and restoreID are those of Head.
	sourceID  batch.ClusterID
	restoreID uint64
	// records holds the membership in force at the watermark, which is nil at
	// index 0, and then each unsaved one.
	records []membershipRecord
}

type logEntry struct {
	batch.Batch
	// endOffset is the running total of sizes, with batchOverhead.
	endOffset int64
}

type membershipRecord struct {
	// index is that of the first batch for which the membership is known to be in force.
	index uint64
	*batch.Membership
}

func (r membershipRecord) isColdStart() bool { return r.EpochCause != nil && r.EpochCause.ColdStart }

func (r membershipRecord) namesIncarnation(incarnation batch.Incarnation) bool {
	return r.Membership != nil && slices.ContainsFunc(r.Voters, func(voter batch.Voter) bool { return voter.Incarnation == incarnation })
}

// needsOneOf reports whether every quorum of the record, and of any next one, includes a voter that satisfies isIncluded.
func (r membershipRecord) needsOneOf(isIncluded func(batch.Voter) bool) bool {
	return r.Membership != nil && !hasMajority(listDecidingSlots(r.Voters), func(voter batch.Voter) bool { return !isExcludedSlot(voter) && !isIncluded(voter) })
}

func (r membershipRecord) excludesVoter(name string) bool {
	return r.Membership != nil && slices.ContainsFunc(r.Voters, func(voter batch.Voter) bool { return voter.Name == name && isExcludedSlot(voter) })
}

// isExcludedSlot reports whether force-quorum may take voter to be in no quorum.
func isExcludedSlot(voter batch.Voter) bool {
	return voter.Incarnation.IsZero() && !voter.AdmissionDeferred
}

func newMemoryLog(base batch.Position, batches []batch.Batch) memoryLog {
	log := memoryLog{base: base, watermark: base, records: []membershipRecord{{index: base.Index}}}
	for _, b := range batches {
		log.appendBatch(b)
	}
	return log
}

// comparePositions orders logs by their last positions: the greater is the more
// advanced. Cursors differ at one epoch and index only in a restored store at index 0.
func comparePositions(a, b batch.Position) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Index, b.Index), cmp.Compare(a.Cursor, b.Cursor))
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) getLast() batch.Position {
	last, _ := l.getPosition(l.getLastIndex())
	return last
}

// getBatch requires base.Index < index <= getLastIndex().
func (l *memoryLog) getBatch(index uint64) batch.Batch { return l.entries[index-l.base.Index-1].Batch }

// getBatches returns the batches in (afterIndex, throughIndex].
func (l *memoryLog) getBatches(afterIndex, throughIndex uint64) []batch.Batch {
	var batches []batch.Batch
	for index := afterIndex + 1; index <= throughIndex; index++ {
		batches = append(batches, l.getBatch(index))
	}
	return batches
}

// findTaskEnd returns the last index, up to endIndex, of a task that starts after afterIndex.
func (l *memoryLog) findTaskEnd(afterIndex, endIndex uint64) uint64 {
	index := afterIndex
	for index < endIndex && l.getSize(afterIndex, index) < maxTaskSize {
		index++
	}
	return index
}

func (l *memoryLog) getPosition(index uint64) (position batch.Position, found bool) {
	switch {
	case index < l.base.Index || index > l.getLastIndex():
		return batch.Position{}, false
	case index == l.base.Index:
		return l.base, true
	default:
		return l.getBatch(index).GetPosition(), true
	}
}

// containsPosition reports whether the log has position, and so, by the hash chain, everything before it.
func (l *memoryLog) containsPosition(position batch.Position) bool {
	local, found := l.getPosition(position.Index)
	return found && local == position
}

// getSize returns the size of the retained batches in (afterIndex, throughIndex].
func (l *memoryLog) getSize(afterIndex, throughIndex uint64) int64 {
	return l.getEndOffset(throughIndex) - l.getEndOffset(afterIndex)
}

func (l *memoryLog) getEndOffset(index uint64) int64 {
	if index <= l.base.Index {
		return l.baseOffset
	}
	return l.entries[index-l.base.Index-1].endOffset
}

func (l *memoryLog) getSavedRecord() membershipRecord { return l.records[0] }

func (l *memoryLog) getLatestRecord() membershipRecord { return l.records[len(l.records)-1] }

func (l *memoryLog) isColdStartPending() bool {
	return len(l.records) > 1 && l.getLatestRecord().isColdStart()
}

// namesIncarnation reports whether a record that is or may come into force names incarnation.
func (l *memoryLog) namesIncarnation(incarnation batch.Incarnation) bool {
	return slices.ContainsFunc(l.records, func(record membershipRecord) bool { return record.namesIncarnation(incarnation) })
}

// admitsIncarnation reports whether a record up to throughIndex lets incarnation vote and acknowledge (I6). It
// keeps all that it has promised, so ordinary elections are safe whatever happens
// to disks between incarnations. Only those that a cold start names can save its record.
func (l *memoryLog) admitsIncarnation(incarnation batch.Incarnation, throughIndex uint64) bool {
	saved := l.getSavedRecord()
	return saved.index <= throughIndex && saved.namesIncarnation(incarnation) ||
		slices.ContainsFunc(l.records[1:], func(record membershipRecord) bool {
			return record.index <= throughIndex && record.isColdStart() && record.namesIncarnation(incarnation)
		})
}

func (l *memoryLog) isForeign(clusterID batch.ClusterID) bool {
	if l.clusterID.IsZero() {
		return !clusterID.IsZero() && clusterID == l.sourceID
	}
	return !clusterID.IsZero() && clusterID != l.clusterID
}

func (l *memoryLog) appendBatch(b batch.Batch) {
	if err := b.CheckFollows(l.getLast()); err != nil {
		panic(err)
	}
	l.entries = append(l.entries, logEntry{b, l.getEndOffset(l.getLastIndex()) + int64(b.GetSize()) + batchOverhead})
	if membership := b.GetMembership(); membership != nil {
		l.records = append(l.records, membershipRecord{b.GetIndex(), membership})
	}
}

func (l *memoryLog) truncateAfter(afterIndex uint64) {
	if afterIndex < l.watermark.Index {
		panic(fmt.Sprintf("truncation after index %d would remove the saved batch %v", afterIndex, l.watermark))
	}
	l.entries = slices.Delete(l.entries, int(afterIndex-l.base.Index), len(l.entries))
	l.records = slices.DeleteFunc(l.records, func(record membershipRecord) bool { return record.index > afterIndex })
}

func (l *memoryLog) advanceWatermark(index uint64) {
	if index <= l.watermark.Index || index > l.getLastIndex() {
		panic(fmt.Sprintf("watermark index %d is outside (%d, %d]", index, l.watermark.Index, l.getLastIndex()))
	}
	saved := l.getBatch(index)
	l.watermark, l.clusterID = saved.GetPosition(), saved.GetClusterID()
	for len(l.records) > 1 && l.records[1].index <= index {
		l.records = l.records[1:]
	}
}

// recoverWatermark raises the watermark, which a reboot takes back to the store's last sync, over the batches that the disk proves
// saved. One proof is each of savedPositions. The other is an epoch's second batch, which a writer seals only once the first is saved.
func (l *memoryLog) recoverWatermark(savedPositions ...batch.Position) {
	savedIndex := l.watermark.Index
	for _, saved := range savedPositions {
		if l.containsPosition(saved) {
			savedIndex = max(savedIndex, saved.Index)
		}
	}
	for _, record := range l.records[1:] {
		if next, found := l.getPosition(record.index + 1); found && record.EpochCause != nil && next.Epoch == l.getBatch(record.index).GetEpoch() {
			savedIndex = max(savedIndex, record.index)
		}
	}
	if savedIndex > l.watermark.Index {
		l.advanceWatermark(savedIndex)
	}
}

// adoptHead raises the watermark to the store's head. It keeps the batches
// only if they continue that head, and reports whether they did.
func (l *memoryLog) adoptHead(head Head) (kept bool) {
	kept = l.containsPosition(head.Position)
	if !kept {
		*l = newMemoryLog(head.Position, nil)
	} else if head.Position.Index > l.watermark.Index {
		l.advanceWatermark(head.Position.Index)
	}
	if head.Position == l.watermark {
		l.clusterID, l.records[0].Membership = head.ClusterID, head.Membership
	}
	l.sourceID, l.restoreID = head.SourceID, head.RestoreID
	return kept
}

// dropOldest requires base.Index < watermark.Index.
func (l *memoryLog) dropOldest() {
	l.base, l.baseOffset = l.entries[0].GetPosition(), l.entries[0].endOffset
	l.entries[0] = logEntry{}
	l.entries = l.entries[1:]
}
