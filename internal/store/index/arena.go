package index

import (
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	wordSize       = 8
	chunkWordCount = 8 << 10
	// A chunk is searched for gaps once reuseWordCount of its words have been freed.
	reuseWordCount = chunkWordCount / 8
	// maxSearchLength bounds the items that one allocation passes. It exceeds those of a chunk.
	maxSearchLength = chunkWordCount / 4
	// itemHeaderSize is the offset of the key in an item.
	itemHeaderSize = int(unsafe.Offsetof(item{}.keySize) + unsafe.Sizeof(item{}.keySize))
)

// itemID is the offset of an item in the arena, in words, which limits the arena
// to 32 GiB. Item 0 is reserved to mean none.
type itemID uint32

// item holds a key that is live or that has revisions in the history. The bytes
// of the key follow keySize, so one cache miss yields both key and revision.
type item struct {
	revision Revision
	previous historyID
	keySize  uint16
}

func (s *item) getKey() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(s), itemHeaderSize)), s.keySize)
}

func getItemWordCount(keySize int) itemID {
	return itemID((itemHeaderSize + keySize + wordSize - 1) / wordSize)
}

// itemArena stores items without a pointer or an allocation for each. An item never moves. New
// ones fill the gaps between the others, by next fit, and an empty chunk returns to the heap.
type itemArena struct {
	chunks []*[chunkWordCount]uint64
	usages []*chunkUsage // for each chunk
	// queue is the chunks to search for gaps. The search is at nextOffset in the first, which is not inside an item.
	queue      []itemID
	nextOffset itemID
}

type chunkUsage struct {
	// starts has a bit for each word at which an item begins.
	starts    [chunkWordCount / 64]uint64
	itemCount int
	// freedWordCount counts since the search last entered the chunk.
	freedWordCount itemID
}

// emptyChunk stands for every chunk without items, so that a prefetch of any ID is valid. It is never written.
var emptyChunk [chunkWordCount]uint64

func newItemArena() (arena itemArena) {
	arena.addItem([]byte{0}, Revision{}) // Item 0.
	return arena
}

func (a *itemArena) getItem(id itemID) *item {
	return (*item)(unsafe.Pointer(&a.chunks[id/chunkWordCount][id%chunkWordCount]))
}

func (a *itemArena) hasItem(id itemID) bool {
	return a.usages[id/chunkWordCount].starts[id%chunkWordCount/64]>>(id%64)&1 != 0
}

func (a *itemArena) getEnd() itemID { return itemID(len(a.chunks)) * chunkWordCount }

// findItemBefore returns the first item in [id, end), which must lie in one chunk, or end.
func (a *itemArena) findItemBefore(id, end itemID) (next itemID, found bool) {
	for starts := &a.usages[id/chunkWordCount].starts; id < end; id += 64 - id%64 {
		if remaining := starts[id%chunkWordCount/64] >> (id % 64); remaining != 0 {
			id += itemID(bits.TrailingZeros64(remaining))
			break
		}
	}
	return min(id, end), id < end
}

func (a *itemArena) addItem(key []byte, revision Revision) itemID {
	id := a.findGap(getItemWordCount(len(key)))
	usage := a.usages[id/chunkWordCount]
	if usage.itemCount == 0 {
		a.chunks[id/chunkWordCount] = new([chunkWordCount]uint64)
	}
	writeItem(a.chunks[id/chunkWordCount], usage, id, key, revision)
	return id
}

// writeItem stores an item in the free words at id, which lie in chunk.
func writeItem(chunk *[chunkWordCount]uint64, usage *chunkUsage, id itemID, key []byte, revision Revision) {
	usage.itemCount++
	usage.starts[id%chunkWordCount/64] |= 1 << (id % 64)
	s := (*item)(unsafe.Pointer(&chunk[id%chunkWordCount]))
	s.revision, s.previous, s.keySize = revision, 0, uint16(len(key))
	copy(s.getKey(), key)
}

// appendChunk returns the ID of the first word of chunk.
func (a *itemArena) appendChunk(chunk *[chunkWordCount]uint64, usage *chunkUsage) itemID {
	firstID := a.getEnd()
	a.chunks, a.usages = append(a.chunks, chunk), append(a.usages, usage)
	return firstID
}

// findGap returns wordCount free words, and continues the search after them.
func (a *itemArena) findGap(wordCount itemID) itemID {
	for length := 0; ; length++ {
		if len(a.queue) == 0 || length == maxSearchLength {
			a.queue, a.nextOffset = slices.Insert(a.queue, 0, itemID(len(a.chunks))), 0
			a.appendChunk(&emptyChunk, new(chunkUsage))
		}
		id := a.queue[0]*chunkWordCount + a.nextOffset
		if a.nextOffset == 0 {
			a.usages[a.queue[0]].freedWordCount = 0
		}
		if a.nextOffset+wordCount > chunkWordCount {
			a.queue, a.nextOffset = a.queue[1:], 0
		} else if next, isOccupied := a.findItemBefore(id, id+wordCount); isOccupied {
			a.nextOffset += next - id + getItemWordCount(int(a.getItem(next).keySize))
		} else {
			a.nextOffset += wordCount
			return id
		}
	}
}

func (a *itemArena) freeItem(id itemID) {
	if !a.hasItem(id) {
		panic(fmt.Sprintf("item %d is already free", id))
	}
	usage := a.usages[id/chunkWordCount]
	isQueued := usage.freedWordCount >= reuseWordCount
	usage.freedWordCount += getItemWordCount(int(a.getItem(id).keySize))
	usage.starts[id%chunkWordCount/64] &^= 1 << (id % 64)
	if usage.itemCount--; usage.itemCount == 0 {
		a.chunks[id/chunkWordCount], usage.freedWordCount = &emptyChunk, chunkWordCount
	}
	if !isQueued && usage.freedWordCount >= reuseWordCount {
		a.queue = append(a.queue, id/chunkWordCount)
	}
}
