// Package deltalog keeps batches in the packed form in which they travel, so that a subscriber that is behind costs no
// more than a current one. The newest are in memory, and the others in temporary files. Nothing depends on the log:
// after any failure it forgets batches, and subscribers get whole values or a snapshot. See journal/delta-log.md.
package deltalog

import (
	"log/slog"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/deque"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// Options configures a Log.
type Options struct {
	Directory *segment.Directory
	Logger    *slog.Logger
	// FileSize is the size in bytes of each file, and the unit of the limits on memory.
	FileSize int64
	// GetSpareDiskSize returns the free bytes that nothing else has reserved. It can be negative. If it is nil, there is no limit.
	GetSpareDiskSize func() int64
}

// maxCreditFileCount bounds Log.credit, in units of Options.FileSize. It covers a batch.DeltaBackoff at the peak load.
const maxCreditFileCount = 32

// minSavingFactor is how many times smaller than a batch its packed form must be to need no Log.credit.
const minSavingFactor = 2

// Entry describes one batch of the log.
type Entry struct {
	Index, PreviousCursor, Cursor uint64
	// AppliedAt is the node's elapsed time, and Uptime the writers'.
	AppliedAt, Uptime time.Duration

	// offset is the sum of the sizes of all earlier entries, removed ones included.
	offset    int64
	checksum  uint64
	size      uint32
	hasDeltas bool
}

func (e *Entry) getEndOffset() int64 { return e.offset + int64(e.size) }

// Log is safe for concurrent use. Its mutex is never held across I/O.
type Log struct {
	options Options
	// flushMutex serializes the creation and removal of files. It precedes mutex.
	flushMutex sync.Mutex

	mutex sync.Mutex
	// entries is in index order, and can have gaps.
	entries   deque.Deque[Entry]
	endOffset int64
	// unflushed has the data of the last entries, and unflushedSize is its capacity in bytes.
	unflushed     [][]byte
	unflushedSize int64
	// files has the data of the others. Its first elements may hold removed entries.
	files []file
	// credit is the size of the batches of mostly whole values that the log may still take. They only keep it
	// free of gaps, so they may cost half of what deltas have saved, and nothing under other workloads.
	credit int64
	// mixed has the batches with deltas that found no credit. They are not entries.
	mixed mixedBatches
	// blocks is a ring of the latest reads, and nextBlock the index that the next one replaces.
	blocks    [8]block
	nextBlock int
}

// New returns an empty log. It does not touch the disk.
func New(options Options) *Log { return &Log{options: options} }

// AppendBatch adds b, which must have a higher index than any entry, unless it has mostly whole values and finds no credit.
func (l *Log) AppendBatch(b batch.Batch, now time.Duration) {
	data := b.GetBytes()
	if b.HasDeltas() {
		data = b.Pack()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if b.HasDeltas() && minSavingFactor*len(data) <= b.GetSize() {
		l.credit = min(l.credit+int64((b.GetSize()-len(data))/2), maxCreditFileCount*l.options.FileSize)
	} else if l.credit -= int64(len(data)); l.credit < 0 {
		l.credit = 0
		if b.HasDeltas() {
			l.mixed.appendBatch(b.GetIndex(), data, targetMemoryFileCount*l.options.FileSize)
		}
		return
	}
	l.entries.Append(Entry{
		Index: b.GetIndex(), PreviousCursor: b.GetPreviousCursor(), Cursor: b.GetPosition().Cursor, AppliedAt: now, Uptime: b.GetUptime(),
		offset: l.endOffset, checksum: xxh3.Hash(data), size: uint32(len(data)), hasDeltas: b.HasDeltas(),
	})
	l.endOffset += int64(len(data))
	l.unflushed, l.unflushedSize = append(l.unflushed, data), l.unflushedSize+int64(cap(data))
}

// findEntry returns the sequence number of the entry for index.
func (l *Log) findEntry(index uint64) (sequence uint64, isFound bool) {
	start := l.entries.GetStart()
	sequence = start + uint64(sort.Search(l.entries.GetLength(), func(i int) bool { return l.entries.Get(start+uint64(i)).Index >= index }))
	return sequence, sequence < l.entries.GetEnd() && l.entries.Get(sequence).Index == index
}

// HasRange reports whether the log has every batch from firstIndex through lastIndex, and at most maxSize bytes from firstIndex on.
func (l *Log) HasRange(firstIndex, lastIndex uint64, maxSize int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sequence, isFound := l.findEntry(firstIndex)
	return isFound && l.reachesIndex(sequence, lastIndex) && l.endOffset-l.entries.Get(sequence).offset <= maxSize
}

// reachesIndex reports whether the entries from sequence on have no gap before lastIndex, which must not precede them.
func (l *Log) reachesIndex(sequence, lastIndex uint64) bool {
	sequence += lastIndex - l.entries.Get(sequence).Index
	return sequence < l.entries.GetEnd() && l.entries.Get(sequence).Index == lastIndex
}

// CountBatchesThrough returns the number of consecutive batches from the first entry through lastIndex, or 0 if they have a gap.
func (l *Log) CountBatchesThrough(lastIndex uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if first := l.getFirstEntry(); first != nil && first.Index <= lastIndex && l.reachesIndex(l.entries.GetStart(), lastIndex) {
		return lastIndex - first.Index + 1
	}
	return 0
}

func (l *Log) getFirstEntry() *Entry {
	if l.entries.GetLength() == 0 {
		return nil
	}
	return l.entries.Get(l.entries.GetStart())
}

// getStartOffset returns the offset of the first entry, or endOffset without one.
func (l *Log) getStartOffset() int64 {
	if first := l.getFirstEntry(); first != nil {
		return first.offset
	}
	return l.endOffset
}

// TrimEntries removes the oldest entries through trimIndex, for as long as isExpired
// selects them, a gap separates them from trimIndex, or the log exceeds maxSize bytes.
func (l *Log) TrimEntries(trimIndex uint64, maxSize int64, isExpired func(*Entry) bool) {
	l.removeMixedBatches(trimIndex)
	l.removeEntries(func(first *Entry) bool {
		return first.Index <= trimIndex && (l.endOffset-first.offset > maxSize || isExpired(first) || !l.reachesIndex(l.entries.GetStart(), trimIndex))
	})
}

// RemoveAll empties the log. It does not touch the disk: RemoveFiles does.
func (l *Log) RemoveAll() {
	l.removeMixedBatches(math.MaxUint64)
	l.removeEntries(func(*Entry) bool { return true })
}

func (l *Log) removeMixedBatches(lastIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mixed.removeThrough(lastIndex)
}

// removeEntriesBefore removes the entries that start before offset.
func (l *Log) removeEntriesBefore(offset int64) {
	l.removeEntries(func(first *Entry) bool { return first.offset < offset })
}

// removeEntries removes the first entry for as long as shouldRemove, which runs under the mutex, selects it.
func (l *Log) removeEntries(shouldRemove func(first *Entry) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for first := l.getFirstEntry(); first != nil && shouldRemove(first); first = l.getFirstEntry() {
		l.entries.RemoveFirst()
		l.releaseUnflushed(l.entries.GetStart())
	}
}

func (l *Log) getUnflushedStart() uint64 { return l.entries.GetEnd() - uint64(len(l.unflushed)) }

// releaseUnflushed drops the memory of the entries before endSequence.
func (l *Log) releaseUnflushed(endSequence uint64) {
	for l.getUnflushedStart() < endSequence {
		l.unflushedSize -= int64(cap(l.unflushed[0]))
		l.unflushed[0], l.unflushed = nil, l.unflushed[1:]
	}
}
