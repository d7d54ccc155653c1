package deltalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/store/segment"
)

// These limits on memory are in units of Options.FileSize. By default a subscriber that is 2 s behind the peak load reads no file.
const (
	targetMemoryFileCount = 4
	maxMemoryFileCount    = 6
)

// diskMarginFileCount is the spare disk space that the files leave, in the same unit. It covers what others write between two calls of LimitDiskSize.
const diskMarginFileCount = 32

// maxErasureDelay is how long a file may hold a removed entry. It lets subscribers read the rest of that file.
const maxErasureDelay = 30 * time.Second

// file holds the entries from offset to endOffset.
type file struct {
	segment.TemporaryFile
	offset, endOffset int64
	// eraseAt is 0 until an entry of the file is removed.
	eraseAt time.Duration
}

// FlushExcess moves the oldest batches from memory to files, down to the usual size.
func (l *Log) FlushExcess() { l.flushDownTo(targetMemoryFileCount * l.options.FileSize) }

// LimitMemory makes its caller wait for the disk if the calls of FlushExcess have fallen behind (I10).
func (l *Log) LimitMemory() { l.flushDownTo(maxMemoryFileCount * l.options.FileSize) }

func (l *Log) flushDownTo(maxSize int64) {
	for l.getUnflushedSize() > maxSize {
		l.flushFile()
	}
}

func (l *Log) getUnflushedSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unflushedSize
}

// flushFile frees the memory of one file's entries. If the disk has no room, or the write fails, it removes them and all earlier ones.
func (l *Log) flushFile() {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	target, parts, endSequence := l.prepareFile()
	if len(parts) == 0 {
		return
	}
	if !l.freeDiskSpace(l.measureDiskDeficit(target.endOffset - target.offset)) {
		l.removeEntriesBefore(target.endOffset)
		return
	}
	if err := target.WriteParts(parts); err != nil {
		l.options.Logger.Warn("cannot write deltas, so subscribers that are behind get whole values", "error", err)
		l.removeEntriesBefore(target.endOffset)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files = append(l.files, target)
	l.releaseUnflushed(endSequence)
}

// LimitDiskSize deletes the oldest files, whatever they hold, until the disk has its margin of spare space.
func (l *Log) LimitDiskSize() {
	if l.GetDiskSize() > 0 && l.measureDiskDeficit(0) > 0 {
		l.flushMutex.Lock()
		defer l.flushMutex.Unlock()
		l.freeDiskSpace(l.measureDiskDeficit(0))
	}
}

// measureDiskDeficit returns the bytes that the margin would lack after a write of writeSize bytes. It is not positive if there is room.
func (l *Log) measureDiskDeficit(writeSize int64) int64 {
	if l.options.GetSpareDiskSize == nil {
		return 0
	}
	return writeSize + diskMarginFileCount*l.options.FileSize - l.options.GetSpareDiskSize()
}

// freeDiskSpace deletes the oldest files, and reports whether they had at least size bytes. It needs flushMutex, which keeps l.files unchanged.
func (l *Log) freeDiskSpace(size int64) bool {
	for size > 0 && len(l.files) > 0 {
		oldest := l.files[0]
		if !l.removeOldestFile(oldest) {
			return false
		}
		size -= oldest.endOffset - oldest.offset
	}
	return size <= 0
}

// prepareFile selects the oldest entries in memory. It selects none if a concurrent flush has left no excess.
func (l *Log) prepareFile() (target file, parts [][]byte, endSequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unflushedSize <= targetMemoryFileCount*l.options.FileSize {
		return file{}, nil, 0
	}
	start := l.getUnflushedStart()
	offset := l.entries.Get(start).offset
	endSequence = l.findRangeEnd(start, min(offset+l.options.FileSize, l.endOffset))
	target = file{
		TemporaryFile: l.options.Directory.NewTemporaryFile(fmt.Sprintf("deltas-%d", offset)),
		offset:        offset, endOffset: l.entries.Get(endSequence - 1).getEndOffset(),
	}
	return target, slices.Clone(l.unflushed[:endSequence-start]), endSequence
}

// findRangeEnd returns the sequence number after the entries from start on that begin before endOffset.
func (l *Log) findRangeEnd(start uint64, endOffset int64) uint64 {
	for start < l.entries.GetEnd() && l.entries.Get(start).offset < endOffset {
		start++
	}
	return start
}

// RemoveFiles deletes the files that hold only removed entries, or have held one for maxErasureDelay. After an error, a later call repeats the work.
func (l *Log) RemoveFiles(now time.Duration) {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	for oldest, isDue := l.findDueFile(now); isDue; oldest, isDue = l.findDueFile(now) {
		if !l.removeOldestFile(oldest) {
			return
		}
	}
}

// removeOldestFile removes the entries of oldest, and reports whether it could delete the file. It needs flushMutex.
func (l *Log) removeOldestFile(oldest file) bool {
	l.removeEntriesBefore(oldest.endOffset)
	if oldest.Remove() != nil {
		return false // The store's own writes report a failed disk.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files = l.files[1:]
	return true
}

func (l *Log) findDueFile(now time.Duration) (_ file, isDue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startOffset := l.getStartOffset()
	if len(l.files) == 0 || startOffset <= l.files[0].offset {
		return file{}, false
	}
	oldest := &l.files[0]
	oldest.eraseAt = cmp.Or(oldest.eraseAt, now+maxErasureDelay)
	return *oldest, startOffset >= oldest.endOffset || now >= oldest.eraseAt
}

// GetDiskSize returns the size of the files in bytes.
func (l *Log) GetDiskSize() (size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range l.files {
		size += l.files[i].endOffset - l.files[i].offset
	}
	return size
}
