package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// The body of a file has three parts, and its footer is a summary.
//
//	stored values, in the order of their changes
//	the index: blocks of entries, sorted by key and cursor
//	the block list: for each block, the key and cursor of its first entry, and its extent
const (
	indexBlockSize = 16 << 10
	// readAlignment makes one read cover the neighboring values too.
	readAlignment = 16 << 10
)

// extent is a checksummed part of a file.
type extent struct{ offset, size, checksum uint64 }

func appendExtent(buffer []byte, e extent) []byte {
	return binary.LittleEndian.AppendUint64(appendUvarints(buffer, e.offset, e.size), e.checksum)
}

func readExtent(decoder *wire.Decoder) extent {
	return extent{offset: decoder.ReadUvarint(), size: decoder.ReadUvarint(), checksum: decoder.ReadUint64()}
}

// intersect returns the common part of e and other, without a checksum.
func (e extent) intersect(other extent) extent {
	offset := max(e.offset, other.offset)
	return extent{offset: offset, size: max(min(e.offset+e.size, other.offset+other.size), offset) - offset}
}

func (e extent) isWithin(other extent) bool { return e.intersect(other).size == e.size }

// indexBlock locates the entries from first on.
type indexBlock struct {
	first revision
	extent
}

// fileReader reads one file at a time, and reuses its memory for the next.
type fileReader struct {
	archive *Archive
	summary *summary
	file    vfs.File
	// blocks refers to blockList.
	blocks    []indexBlock
	blockList []byte
	// window holds the result of the last read, which began at windowOffset.
	window       []byte
	windowOffset uint64
	// foundEntries is the decoded block of the last findEntry, which an undo calls for neighboring keys. It refers to foundData.
	foundEntries []entry
	foundData    []byte
	foundIndex   int
	// readSize sums the reads of all files.
	readSize int
}

// openFile makes the file of s the current one.
func (r *fileReader) openFile(s *summary) error {
	if r.summary == s {
		return nil
	}
	r.closeFile()
	file, err := r.archive.directory.OpenFile(s.name)
	if err != nil {
		if isDamage(err) || errors.Is(err, fs.ErrNotExist) && r.archive.holdsFile(s) {
			r.archive.markDamaged(s, err)
		}
		return err
	}
	r.summary, r.file, r.window, r.blocks = s, file, r.window[:0], r.blocks[:0]
	data, err := r.readChecked(s.blockList)
	if err != nil {
		r.closeFile()
		return err
	}
	r.blockList = append(r.blockList[:0], data...)
	r.blocks, err = decodeBlockList(r.blocks, r.blockList)
	return err
}

// decodeBlockList appends blocks that refer to data.
func decodeBlockList(blocks []indexBlock, data []byte) ([]indexBlock, error) {
	decoder := wire.NewDecoder(data, 0)
	for decoder.HasRemaining() {
		blocks = append(blocks, indexBlock{first: readRevision(&decoder), extent: readExtent(&decoder)})
	}
	return blocks, decoder.GetError()
}

func (r *fileReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // Nothing was written.
	}
	r.summary, r.file, r.foundEntries = nil, nil, r.foundEntries[:0]
}

// readRange returns bytes that are valid until the next read.
func (r *fileReader) readRange(offset, size uint64) ([]byte, error) {
	if offset < r.windowOffset || offset+size > r.windowOffset+uint64(len(r.window)) {
		r.windowOffset = offset - offset%readAlignment
		windowSize := int((offset+size+readAlignment-1)/readAlignment*readAlignment - r.windowOffset)
		r.window = slices.Grow(r.window[:0], windowSize)[:windowSize]
		readSize, err := r.file.ReadAt(r.window, int64(r.windowOffset))
		r.window, r.readSize = r.window[:readSize], r.readSize+readSize
		if r.windowOffset+uint64(readSize) < offset+size {
			err = fmt.Errorf("read %d bytes at offset %d of %v: %w", size, offset, r.summary.name, errors.Join(err, io.ErrUnexpectedEOF))
			r.archive.markDamaged(r.summary, err)
			return nil, err
		}
	}
	return r.window[offset-r.windowOffset:][:size], nil
}

func (r *fileReader) readChecked(e extent) ([]byte, error) {
	data, err := r.readRange(e.offset, e.size)
	if err == nil && xxh3.Hash(data) != e.checksum {
		return nil, r.newCorruptionError(e.offset)
	}
	return data, err
}

func (r *fileReader) newCorruptionError(offset uint64) error {
	err := fmt.Errorf("%w: the data at offset %d of %v does not match its checksum", segment.ErrCorrupt, offset, r.summary.name)
	r.archive.markDamaged(r.summary, err)
	return err
}

func isDamage(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) || vfs.IsUnreadable(err)
}

// findBlock returns the index of the first block that can hold an entry from start on.
func (r *fileReader) findBlock(start revision) int {
	index, isFirstEntry := slices.BinarySearchFunc(r.blocks, start, func(block indexBlock, start revision) int {
		return compareRevisions(block.first, start)
	})
	if isFirstEntry {
		return index
	}
	return max(index-1, 0)
}

func (r *fileReader) visitBlock(index int, visit func(*entry)) error {
	data, err := r.readChecked(r.blocks[index].extent)
	if err != nil {
		return err
	}
	return visitEntries(data, visit)
}

// scanIndex calls visit once for every entry of ranges, which are disjoint and in order, and for some others. An entry is valid only during the call.
func (r *fileReader) scanIndex(ranges []kv.Range, visit func(*entry)) error {
	index := 0
	for _, keys := range ranges {
		firstIndex := r.findBlock(revision{key: keys.Key})
		for index = max(index, firstIndex); index == firstIndex || index < len(r.blocks) && keys.ContainsKey(r.blocks[index].first.key); index++ {
			if err := r.visitBlock(index, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// findEntry returns the entry of target without its key and author, or nil.
func (r *fileReader) findEntry(target revision) (*entry, error) {
	if err := r.decodeBlock(r.findBlock(target)); err != nil {
		return nil, err
	}
	index, isFound := slices.BinarySearchFunc(r.foundEntries, target, func(e entry, target revision) int {
		return compareRevisions(revision{key: e.key, cursor: e.Cursor}, target)
	})
	if !isFound {
		return nil, nil
	}
	found := r.foundEntries[index]
	found.key, found.author = nil, nil
	return &found, nil
}

// decodeBlock sets foundEntries.
func (r *fileReader) decodeBlock(index int) error {
	if index == r.foundIndex && len(r.foundEntries) > 0 {
		return nil
	}
	data, err := r.readChecked(r.blocks[index].extent)
	if err != nil {
		return err
	}
	entries := r.foundEntries[:0]
	r.foundEntries, r.foundData, r.foundIndex = entries, append(r.foundData[:0], data...), index
	err = visitEntries(r.foundData, func(e *entry) { entries = append(entries, *e) })
	if err == nil {
		r.foundEntries = entries
	}
	return err
}

// readValue returns a verified copy of the value of a put.
func (r *fileReader) readValue(e *valueLocation) ([]byte, error) {
	data, err := r.readRange(e.valueOffset, e.storedSize)
	if err != nil {
		return nil, err
	}
	if e.isDelta(data) {
		return r.decodeDelta(e, data)
	}
	value, isIntact := e.appendDecoded([]byte{}, data)
	if !isIntact {
		return nil, r.newCorruptionError(e.valueOffset)
	}
	return value, nil
}
