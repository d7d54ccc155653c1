package segment

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Opening a file costs several times the CPU time of reading a value, so a segment's file stays open after
// its first uncached read. maxOpenFileCount covers 32 GiB of segments, and leaves most descriptors to connections.
var (
	maxOpenFileCount = min(4096, vfs.GetDescriptorLimit()/8)
	// openFileCount covers all directories of the process.
	openFileCount atomic.Int64
)

// fileHandle is the descriptor for the reads of single values from one segment.
type fileHandle struct {
	file atomic.Pointer[vfs.File]
	// mutex guards the stores to file, and isClosed.
	mutex    sync.Mutex
	isClosed bool
}

// readFromFile reads through the page cache. It may fail during or after Remove.
func (s *Segment) readFromFile(data []byte, offset int64) error {
	file := s.handle.file.Load()
	if file == nil {
		opened, err := s.directory.OpenFile(s.Name)
		if err != nil {
			return err
		}
		if file = &opened; s.handle.retainFile(file) {
			runtime.AddCleanup(s, (*fileHandle).closeFile, s.handle)
		} else {
			defer opened.Close()
		}
	}
	_, err := (*file).ReadAt(data, offset)
	runtime.KeepAlive(s)
	return err
}

// retainFile reports whether h has taken ownership of file.
func (h *fileHandle) retainFile(file *vfs.File) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed || h.file.Load() != nil {
		return false
	}
	if openFileCount.Add(1) > maxOpenFileCount {
		openFileCount.Add(-1)
		return false
	}
	h.file.Store(file)
	return true
}

// closeFile frees the blocks of a removed file. Later reads retain no descriptor.
func (h *fileHandle) closeFile() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isClosed = true
	if file := h.file.Swap(nil); file != nil {
		_ = (*file).Close() // Nothing was written.
		openFileCount.Add(-1)
	}
}
