package deltalog

import (
	"fmt"
	"math"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	// readSize is the least number of bytes that one read takes from a file, unless the file ends first.
	readSize = 256 << 10
	// maxCachedBlockSize keeps a large batch out of Log.blocks.
	maxCachedBlockSize = 4 * readSize
)

// block is the result of one read, which the following batches share. Its data is never overwritten.
type block struct {
	offset int64
	data   []byte
}

// findData returns nil unless the block holds entry.
func (b *block) findData(entry *Entry) []byte {
	if entry.offset < b.offset || entry.getEndOffset() > b.offset+int64(len(b.data)) {
		return nil
	}
	return b.data[entry.offset-b.offset:][:entry.size:entry.size]
}

// location has either the data of a batch, or the range of source that starts with it.
type location struct {
	entry     Entry
	data      []byte
	isFlushed bool
	source    file
	endOffset int64
}

// ReadBatch returns the input of batch.Unpack for the batch at index. It returns nil if the log
// lacks that batch or cannot read it, or if needsDeltas is set and the batch has none.
func (l *Log) ReadBatch(index uint64, needsDeltas bool) []byte {
	found := l.locateBatch(index, needsDeltas)
	if !found.isFlushed {
		return found.data
	}
	var err error
	if found.data == nil {
		found.data, err = l.readBlock(&found)
	}
	if err == nil && xxh3.Hash(found.data) != found.entry.checksum {
		err = fmt.Errorf("%w: the batch does not match its checksum", segment.ErrCorrupt)
	}
	if err == nil {
		return found.data
	}
	if l.HasRange(index, index, math.MaxInt64) { // Otherwise its file was removed during the read.
		l.options.Logger.Warn("cannot read deltas, so subscribers that are behind get whole values", "index", index, "error", err)
		l.removeEntriesBefore(found.source.endOffset)
	}
	return nil
}

func (l *Log) locateBatch(index uint64, needsDeltas bool) location {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sequence, isFound := l.findEntry(index)
	if !isFound && needsDeltas {
		return location{data: l.mixed.findData(index)}
	}
	if !isFound || needsDeltas && !l.entries.Get(sequence).hasDeltas {
		return location{}
	}
	if start := l.getUnflushedStart(); sequence >= start {
		return location{data: l.unflushed[sequence-start]}
	}
	found := location{entry: *l.entries.Get(sequence), isFlushed: true}
	found.source = l.files[sort.Search(len(l.files), func(i int) bool { return l.files[i].endOffset > found.entry.offset })]
	for i := range l.blocks {
		if found.data = l.blocks[i].findData(&found.entry); found.data != nil {
			return found
		}
	}
	found.endOffset = l.entries.Get(l.findRangeEnd(sequence, min(found.entry.offset+readSize, found.source.endOffset)) - 1).getEndOffset()
	return found
}

// readBlock reads the range of found, and returns the data of its first batch.
func (l *Log) readBlock(found *location) ([]byte, error) {
	data, err := found.source.ReadRange(found.entry.offset-found.source.offset, int(found.endOffset-found.entry.offset))
	if err != nil {
		return nil, err
	}
	read := block{found.entry.offset, data}
	if len(data) <= maxCachedBlockSize {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.blocks[l.nextBlock], l.nextBlock = read, (l.nextBlock+1)%len(l.blocks)
	}
	return read.findData(&found.entry), nil
}
