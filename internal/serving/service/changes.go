package service

import (
	"bytes"
	"sort"
	"time"
	"unsafe"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// chunkSize ends a changeChunk.
	chunkSize = 64 << 10
	// eventOverhead estimates the encoding of an event, without key and value.
	eventOverhead = 64
)

// changeChunk is consecutive changes. Watches encode no further than the end of a chunk
// at once, so those that cover a chunk share its encoding, wherever they started.
type changeChunk struct {
	changes        []batch.SavedChange
	minKey, maxKey []byte
}

// changeBlock is the changes of one batch, divided into chunks once for all watches. Its changes are immutable.
type changeBlock struct {
	batchIndex uint64
	// The block holds the cursors after afterCursor, through lastCursor.
	afterCursor, lastCursor uint64
	time                    time.Time
	chunks                  []changeChunk
	missingPrevious         missingValues
}

// changePosition addresses a change in a changeBlock.
type changePosition struct{ chunkIndex, changeIndex int }

// newChangeBlock also returns the memory that the block keeps alive.
func newChangeBlock(source batch.Batch) (block *changeBlock, memorySize int) {
	block = &changeBlock{batchIndex: source.GetIndex(), afterCursor: source.GetPreviousCursor(), lastCursor: source.GetPosition().Cursor, time: source.GetTime()}
	changes, start, pendingSize := source.GetChangeSet().Changes, 0, 0
	for i := range changes {
		pendingSize += len(changes[i].Key) + changes[i].Value.Size + eventOverhead
		if pendingSize >= chunkSize || i == len(changes)-1 {
			block.chunks = append(block.chunks, newChangeChunk(changes[start:i+1]))
			start, pendingSize = i+1, 0
		}
	}
	return block, len(changes)*int(unsafe.Sizeof(batch.SavedChange{})) + source.GetSize()
}

func newChangeChunk(changes []batch.SavedChange) changeChunk {
	chunk := changeChunk{changes: changes, minKey: changes[0].Key, maxKey: changes[0].Key}
	for i := range changes {
		if key := changes[i].Key; bytes.Compare(key, chunk.maxKey) > 0 {
			chunk.maxKey = key
		} else if bytes.Compare(key, chunk.minKey) < 0 {
			chunk.minKey = key
		}
	}
	return chunk
}

// findPosition returns the position of the first change after cursor, which must be below lastCursor.
func (b *changeBlock) findPosition(cursor uint64) changePosition {
	chunkIndex := sort.Search(len(b.chunks), func(i int) bool { return b.chunks[i].changes[len(b.chunks[i].changes)-1].Cursor > cursor })
	return changePosition{chunkIndex, b.chunks[chunkIndex].countThrough(cursor)}
}

// countThrough returns the number of changes up to cursor.
func (c *changeChunk) countThrough(cursor uint64) int {
	return batch.CountChangesThrough(c.changes, cursor)
}

// findRun returns the bounds of the first consecutive changes to keys in c.changes[start:end].
// Both are end if there is none.
func (c *changeChunk) findRun(keys kv.Range, start, end int) (runStart, runEnd int) {
	containsMin := keys.ContainsKey(c.minKey)
	switch {
	case containsMin && keys.ContainsKey(c.maxKey):
		return start, end
	case bytes.Compare(c.maxKey, keys.Key) < 0, !containsMin && bytes.Compare(c.minKey, keys.Key) > 0:
		return end, end
	}
	for start < end && !keys.ContainsKey(c.changes[start].Key) {
		start++
	}
	for runEnd = start; runEnd < end && keys.ContainsKey(c.changes[runEnd].Key); {
		runEnd++
	}
	return start, runEnd
}
