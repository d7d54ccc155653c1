package store

import (
	"fmt"
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/store/deque"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// batchRecord locates a batch and describes the store after it, so that any
// batch can become the trim point or the cut of a snapshot.
type batchRecord struct {
	membership    *batch.Membership
	dictionaries  *compression.Dictionaries // shared between records
	position      batch.Position
	compactCursor uint64
	live          index.Usage
	// Only the base and the newest record have cluster.State. Each version of a large table
	// would retain kilobytes of copied nodes, so trimming rebuilds it from stateChanges.
	cluster      batch.Cluster
	stateChanges []byte

	// No later batch is in a segment with a lower ID than location.Segment.
	location  index.Location
	appliedAt time.Duration
	// isReplayed is set if recovery has applied the batch.
	isReplayed bool
	// These are the ends of the index's history and of the request tables.
	historyEnd  uint64
	requestsEnd uint64
	retainedEnd uint64
	// These are running sums over the batches, this one included.
	totalBytes   int64
	totalChanges int64
	totalDeletes int64
}

// journal has one record for each retained batch, after one for the trim point:
// the base, whose own batch is not retained.
type journal struct {
	records deque.Deque[batchRecord]
	patches patchTracker
	// anchors has recent cluster states, oldest first, so that the state at a joiner's cut needs only a few seconds of changes.
	anchors [8]stateAnchor
}

// stateAnchor is the cluster state after the batch at index.
type stateAnchor struct {
	index     uint64
	appliedAt time.Duration
	state     *clusterstate.State
}

// anchorInterval is short because an anchor retains each version of a row that has been replaced since.
const anchorInterval = time.Second

// findAnchor returns the latest known cluster state at or before batchIndex, which must be retained.
func (j *journal) findAnchor(batchIndex uint64) stateAnchor {
	latest := stateAnchor{index: j.getBase().position.Index, state: j.getBase().cluster.State}
	for _, anchor := range j.anchors {
		if latest.index < anchor.index && anchor.index <= batchIndex {
			latest = anchor
		}
	}
	return latest
}

func (j *journal) getBase() *batchRecord { return j.records.Get(j.records.GetStart()) }

func (j *journal) getNewest() *batchRecord { return j.records.Get(j.records.GetEnd() - 1) }

func (j *journal) appendRecord(record batchRecord, oldestOriginVersion uint64) {
	previous := j.getNewest()
	j.patches.recordBatch(previous, &record, oldestOriginVersion)
	if previous != j.getBase() {
		previous.cluster.State = nil
	}
	if last := len(j.anchors) - 1; record.appliedAt >= j.anchors[last].appliedAt+anchorInterval {
		copy(j.anchors[:], j.anchors[1:])
		j.anchors[last] = stateAnchor{index: record.position.Index, appliedAt: record.appliedAt, state: record.cluster.State}
	}
	j.records.Append(record)
}

// removeBase makes the oldest batch the base, and returns the number of state changes that it applied.
func (j *journal) removeBase() (changeCount int) {
	state := j.getBase().cluster.State
	j.records.RemoveFirst()
	base := j.getBase()
	if base == j.getNewest() {
		return 0
	}
	changes, _ := clusterstate.ParseChanges(base.stateChanges) // batch.Parse has validated them.
	base.cluster.State = state.ApplyChanges(changes...)
	return len(changes)
}

// getHistoryStart returns a location before which the log holds no retained batch.
func (j *journal) getHistoryStart() index.Location {
	return j.records.Get(min(j.records.GetStart()+1, j.records.GetEnd()-1)).location
}

// getRecord returns the record for an index from the base's to the newest.
func (j *journal) getRecord(batchIndex uint64) *batchRecord {
	record := j.records.Get(j.records.GetStart() + batchIndex - j.getBase().position.Index)
	if record.position.Index != batchIndex {
		panic(fmt.Sprintf("the record for batch %d is that of batch %d", batchIndex, record.position.Index))
	}
	return record
}

// journalReader serves the nodes and watches that follow the journal.
type journalReader struct{ *state }

// GetPosition returns the position after the batch at batchIndex, from TrimIndex on.
func (r *journalReader) GetPosition(batchIndex uint64) (batch.Position, error) {
	defer r.mutex.RLock().Unlock()
	if err := r.GetHead().checkBatchIndex(batchIndex); err != nil {
		return batch.Position{}, err
	}
	return r.journal.getRecord(batchIndex).position, nil
}

// FindIndex returns the index of the last batch that ends at or before cursor.
// The batches after it hold every change after cursor.
func (r *journalReader) FindIndex(cursor uint64) (uint64, error) {
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	cursor, err := head.resolveCursor(cursor)
	if err != nil {
		return 0, err
	}
	return head.TrimIndex + uint64(sort.Search(int(head.Index-head.TrimIndex), func(i int) bool {
		return r.journal.getRecord(head.TrimIndex+1+uint64(i)).position.Cursor > cursor
	})), nil
}

// ReadBatches returns consecutive batches after afterIndex: at least one if the
// store has any, and otherwise at most maxBytes, possibly fewer than it has. Recent
// batches are shared with the store and cost neither a copy nor a system call.
// All of them stay valid for as long as the caller keeps them.
func (r *journalReader) ReadBatches(afterIndex uint64, maxBytes int) ([]batch.Batch, error) {
	source, offset, size, err := r.findBatches(afterIndex, int64(maxBytes))
	if source == nil {
		return nil, err
	}
	batches, err := source.ReadBatches(offset, size)
	if len(batches) > 0 {
		err = r.checkPositions(afterIndex, batches)
	}
	if err != nil {
		return nil, r.handleUnreadableBatch(afterIndex+1, source.Name, err)
	}
	return batches, nil
}

// checkPositions returns an error unless batches are those that the store applied after afterIndex.
// A file is opened by its path for each read, and another store's file has valid batches too.
func (r *journalReader) checkPositions(afterIndex uint64, batches []batch.Batch) error {
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	if afterIndex < head.TrimIndex {
		return head.newTrimmedError()
	}
	for i, b := range batches {
		if batchIndex := afterIndex + 1 + uint64(i); batchIndex > head.Index || b.GetPosition() != r.journal.getRecord(batchIndex).position {
			return fmt.Errorf("%w: it has batch %v at the location of batch %d", segment.ErrCorrupt, b.GetPosition(), batchIndex)
		}
	}
	return nil
}

// findBatches returns the range that the next batches have in one segment, or nil if there are none.
func (r *journalReader) findBatches(afterIndex uint64, maxBytes int64) (source *segment.Segment, offset, size uint32, err error) {
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	if afterIndex < head.TrimIndex {
		return nil, 0, 0, head.newTrimmedError()
	}
	if afterIndex >= head.Index {
		return nil, 0, 0, nil
	}
	startBytes, first := r.journal.getRecord(afterIndex).totalBytes, r.journal.getRecord(afterIndex+1).location
	furtherCount := sort.Search(int(head.Index-afterIndex-1), func(i int) bool {
		record := r.journal.getRecord(afterIndex + 2 + uint64(i))
		return record.location.Segment != first.Segment || record.totalBytes-startBytes > maxBytes
	})
	endBytes := r.journal.getRecord(afterIndex + 1 + uint64(furtherCount)).totalBytes
	return r.segments[first.Segment], first.Offset, uint32(endBytes - startBytes), nil
}

// handleUnreadableBatch reports a corrupt batch as trimmed, and has it trimmed:
// a subscriber recovers from both in the same way.
func (r *journalReader) handleUnreadableBatch(batchIndex uint64, name segment.Name, cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if head := r.GetHead(); batchIndex <= head.TrimIndex {
		return head.newTrimmedError() // Its segment was removed during the read.
	}
	if !isDamage(cause) {
		return fmt.Errorf("read batch %d: %w", batchIndex, cause)
	}
	r.recordDamage(name)
	return &TrimmedError{TrimCursor: r.journal.getRecord(max(r.corruptIndex, batchIndex)).position.Cursor}
}

// IsInMemory reports whether ReadBatches after afterIndex would need no disk read at this moment.
func (r *journalReader) IsInMemory(afterIndex uint64) bool {
	source, _, _, _ := r.findBatches(afterIndex, 0)
	return source == nil || source.IsInMemory()
}
