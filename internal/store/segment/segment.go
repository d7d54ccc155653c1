package segment

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Segment is a log or values file. It grows in memory, is flushed to disk as a
// whole, and after Evict is read through a memory mapping.
//
// Reads may run at any time, and wait for no I/O of others. After Remove they may fail, and
// the reader must look its value up again. Appends must be serialized by the caller.
type Segment struct {
	Name
	directory *Directory
	memory    atomic.Pointer[memoryImage] // nil after Evict
	mapping   atomic.Pointer[[]byte]      // the whole file; nil before Flush
	// releaseMapping is set before mapping, whose addresses stay reserved while it is reachable.
	releaseMapping func() error
	handle         *fileHandle
	readCost       atomic.Int64
	isLoaded       atomic.Bool
	contents       contents

	flushMutex sync.Mutex
	// evictMutex is held for reading during a read from the memory of a values segment, which Evict reuses.
	evictMutex sync.RWMutex
}

// memoryImage is the contents of a segment at one time. Later images append to its slices.
type memoryImage struct {
	extents  []extent
	bodySize int
	// footerSize is the sum over the extents.
	footerSize int
}

// extent is a part of the body that refers to the caller's memory, so that an
// append copies nothing.
type extent struct {
	offset int
	data   []byte
	batch  batch.Batch            // the same bytes, in a log segment
	footer []byte                 // the entries of its values, in a values segment
	buffer *[GroupBufferSize]byte // that of the ValueGroup
}

// findExtent returns the index of the extent that contains offset.
func (m *memoryImage) findExtent(offset uint32) int {
	return sort.Search(len(m.extents), func(i int) bool { return m.extents[i].offset > int(offset) }) - 1
}

// NewSegment returns an empty segment that exists only in memory.
func (d *Directory) NewSegment(name Name) *Segment {
	s := &Segment{Name: name, directory: d, handle: new(fileHandle)}
	s.memory.Store(&memoryImage{})
	s.contents.entriesOffset.Store(noEntries)
	return s
}

// OpenSegment maps an existing file. It reads nothing.
func (d *Directory) OpenSegment(name Name) (*Segment, error) {
	s := &Segment{Name: name, directory: d, handle: new(fileHandle)}
	return s, s.mapFile()
}

func (s *Segment) mapFile() error {
	file, err := s.directory.fs.OpenFile(s.directory.getPath(s.Name), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	// A file that was truncated to nothing is mapped as well: reads report it as corrupt.
	mapping, release, err := file.Map(max(int(size), 1))
	if err != nil {
		return err
	}
	s.releaseMapping = release
	s.mapping.Store(new(mapping[:size]))
	return nil
}

// Remove deletes the file of a flushed segment. Its mapping would keep the blocks allocated until a garbage collection.
func (s *Segment) Remove() error {
	s.handle.closeFile()
	return errors.Join(s.directory.Remove(s.Name), s.releaseMapping())
}

// AppendBatch adds b to a log segment and returns its offset.
func (s *Segment) AppendBatch(b batch.Batch) uint32 {
	offset := s.appendExtent(extent{data: b.GetBytes(), batch: b})
	if b.HasDeltas() {
		s.addReadCost(expectedReadCostFactor * int64(b.GetSize()))
		s.directory.warmer.editCount.Add(int64(b.GetPosition().Cursor - b.GetPreviousCursor()))
	}
	for range b.GetEntries() {
		s.contents.entriesOffset.CompareAndSwap(noEntries, offset)
		break
	}
	return offset
}

// AppendValues adds group to a values segment and returns the offset of its first value.
func (s *Segment) AppendValues(group *ValueGroup) uint32 {
	s.contents.valueCount.Add(group.count)
	if group.IsFromWarmSegment {
		s.addReadCost(expectedReadCostFactor * int64(len(group.body)))
	}
	return s.appendExtent(extent{data: group.body, footer: group.footer, buffer: group.buffer})
}

func (s *Segment) appendExtent(e extent) uint32 {
	image := s.memory.Load()
	e.offset = image.bodySize
	s.memory.Store(&memoryImage{extents: append(image.extents, e), bodySize: e.offset + len(e.data), footerSize: image.footerSize + len(e.footer)})
	return uint32(e.offset)
}

// GetSize returns the size of the file, or before Flush that of its contents.
func (s *Segment) GetSize() int64 {
	image := s.memory.Load() // First, because Evict follows Flush.
	if mapping := s.mapping.Load(); mapping != nil {
		return int64(len(*mapping))
	}
	return int64(image.bodySize + image.footerSize)
}

// IsFlushed reports whether the file has been written.
func (s *Segment) IsFlushed() bool { return s.mapping.Load() != nil }

// IsInMemory reports whether ReadBatches needs no disk read.
func (s *Segment) IsInMemory() bool { return s.memory.Load() != nil }

// Flush writes the file, unless that is done. No append may follow. After an
// error the segment is still readable, and Flush may be called again.
func (s *Segment) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if s.IsFlushed() {
		return nil
	}
	isCached := s.isReadOften()
	if err := s.writeFile(isCached); err != nil {
		return err
	}
	s.isLoaded.Store(isCached)
	return s.mapFile()
}

func (s *Segment) writeFile(isCached bool) error {
	mode := vfs.ModeDirect
	if isCached {
		mode = vfs.ModeWriteThrough
	}
	writer, err := s.directory.createFile(s.Name, mode)
	if err != nil {
		return err
	}
	image := s.memory.Load()
	var footer [][]byte
	for i := range image.extents {
		writer.Append(image.extents[i].data)
		if s.Kind == KindValues {
			footer = append(footer, image.extents[i].footer)
		}
	}
	return writer.Finish(footer...)
}

// Evict releases the memory of a flushed segment.
func (s *Segment) Evict() {
	s.evictMutex.Lock()
	image := s.memory.Swap(nil)
	s.evictMutex.Unlock()
	if image == nil {
		return
	}
	for i := range image.extents {
		if buffer := image.extents[i].buffer; buffer != nil {
			groupBuffers.Put(buffer)
		}
	}
}

// AppendRange appends size bytes at offset to buffer. The range must lie within
// one batch or value. The caller verifies the bytes.
func (s *Segment) AppendRange(buffer []byte, offset, size uint32) ([]byte, error) {
	buffer, isInMemory := s.appendFromMemory(buffer, offset, size)
	s.countSingleRead(!isInMemory)
	if isInMemory {
		return buffer, nil
	}
	if !s.isRangeCached(int(offset), int(size)) {
		// The mapping reports any error.
		if result, err := s.appendFromFile(buffer, int64(offset), int(size)); err == nil {
			return result, nil
		}
	}
	return s.appendMapped(buffer, int(offset), int(size))
}

func (s *Segment) appendFromMemory(buffer []byte, offset, size uint32) (_ []byte, isInMemory bool) {
	if !s.IsInMemory() {
		return buffer, false
	}
	if s.Kind == KindValues {
		s.evictMutex.RLock()
		defer s.evictMutex.RUnlock()
	}
	image := s.memory.Load()
	if image == nil {
		return buffer, false
	}
	e := &image.extents[image.findExtent(offset)]
	return append(buffer, e.data[int(offset)-e.offset:][:size]...), true
}

// appendFromFile waits for the device in a system call. A goroutine that waits in a
// page fault cannot be preempted, so a garbage collection would make all others wait too.
func (s *Segment) appendFromFile(buffer []byte, offset int64, size int) ([]byte, error) {
	result := slices.Grow(buffer, size)[:len(buffer)+size]
	return result, s.readFromFile(result[len(buffer):], offset)
}

// ReadBatches returns the batches in a range of a log segment. Those in memory
// are shared; those on disk are read and verified. With an error, it returns the
// batches before the first unreadable one.
func (s *Segment) ReadBatches(offset, size uint32) ([]batch.Batch, error) {
	if image := s.memory.Load(); image != nil {
		extents := image.extents[image.findExtent(offset) : image.findExtent(offset+size-1)+1]
		batches := make([]batch.Batch, len(extents))
		for i := range extents {
			batches[i] = extents[i].batch
		}
		return batches, nil
	}
	data, err := s.readRange(offset, size, new(Buffer))
	if err != nil {
		return nil, err
	}
	return batch.ParseAll(data)
}

// VisitRange passes up to MaxVisitSize bytes of the file to visit, which must not retain them.
// It does nothing if the segment is in memory or the read fails, and a failed page fault ends visit.
func (s *Segment) VisitRange(offset, size uint32, visit func(data []byte)) {
	if s.memory.Load() != nil {
		return
	}
	if mapping := *s.mapping.Load(); s.IsWarm() && int(offset+size) <= len(mapping) {
		_ = catchPageFault(func() { visit(mapping[offset:][:size]) }) // The bytes that visit skips cost nothing.
		runtime.KeepAlive(s)
		return
	}
	buffer := ioBuffers.Get()
	defer ioBuffers.Put(buffer)
	if data, err := s.readRange(offset, size, &Buffer{data: buffer[:]}); err == nil {
		visit(data)
	}
}

// readRange uses the page cache only if the range is already there.
func (s *Segment) readRange(offset, size uint32, buffer *Buffer) ([]byte, error) {
	// Reading a segment once, as a joiner or compaction does, is no reason to cache it.
	s.addReadCost(singleReadCost + int64(size)/2)
	mode := vfs.ModeDirect
	if s.isRangeCached(int(offset), int(size)) {
		mode = 0
	}
	file, err := s.directory.fs.OpenFile(s.directory.getPath(s.Name), mode)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if mode == vfs.ModeDirect {
		return buffer.readRange(bulkReader{file, s.directory.deviceQueue}, int64(offset), int(size))
	}
	return buffer.readRange(file, int64(offset), int(size))
}

func (s *Segment) appendMapped(buffer []byte, offset, size int) ([]byte, error) {
	mapping := *s.mapping.Load()
	if offset+size > len(mapping) {
		return nil, fmt.Errorf("%w: %v has size %d, expected at least %d", ErrCorrupt, s.Name, len(mapping), offset+size)
	}
	err := catchPageFault(func() { buffer = append(buffer, mapping[offset:offset+size]...) })
	runtime.KeepAlive(s)
	return buffer, err
}

// catchPageFault turns the SIGBUS of an unreadable page during read into an error.
func catchPageFault(read func()) (err error) {
	previous := debug.SetPanicOnFault(true)
	defer func() {
		debug.SetPanicOnFault(previous)
		if fault := recover(); fault != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, fault)
		}
	}()
	read()
	return nil
}
