package faultfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

type sectorState uint8

const (
	// sectorClean is not written back by a sync. Its images differ only after OutcomeVolatile.
	sectorClean sectorState = iota
	sectorDirty
	// sectorLost is clean too, but a failed sync left it in the page cache only.
	sectorLost
)

// inode is the content of a file.
type inode struct {
	// cache is what buffered reads return, and device what survives a power loss.
	cache  []byte
	device []byte
	// sectors covers cache. No sector before firstDirty is dirty.
	sectors    []sectorState
	firstDirty int
	// mappings are read-only views. Those that do not alias cache receive a copy of each write.
	mappings [][]byte
}

func newInode(device []byte) *inode {
	sectorCount := countSectors(len(device))
	return &inode{cache: slices.Clone(device), device: device, sectors: make([]sectorState, sectorCount), firstDirty: sectorCount}
}

func countSectors(size int) int { return (size + sectorSize - 1) / sectorSize }

// resizeSlice truncates data or extends it with zeroes.
func resizeSlice[T any](data []T, size int) []T {
	if size <= len(data) {
		return data[:size]
	}
	if size > cap(data) {
		data = slices.Grow(data, 2*size-len(data))
	}
	return append(data, make([]T, size-len(data))...)
}

// getSector returns the part of the sector with the given index that image has.
func getSector(image []byte, index int) []byte {
	return image[min(index*sectorSize, len(image)):min((index+1)*sectorSize, len(image))]
}

func (n *inode) resizeCache(size int) {
	oldSize := len(n.cache)
	n.cache, n.sectors = resizeSlice(n.cache, size), resizeSlice(n.sectors, countSectors(size))
	if size > oldSize {
		n.markDirty(oldSize, size)
	}
}

func (n *inode) writeCache(data []byte, offset int) {
	n.resizeCache(max(len(n.cache), offset+len(data)))
	copy(n.cache[offset:], data)
	n.markDirty(offset, offset+len(data))
}

func (n *inode) markDirty(start, end int) {
	n.firstDirty = min(n.firstDirty, start/sectorSize)
	for index := start / sectorSize; index < countSectors(end); index++ {
		n.sectors[index] = sectorDirty
	}
	for _, mapping := range n.mappings {
		if start < len(mapping) && &mapping[0] != &n.cache[0] {
			copy(mapping[start:], n.cache[start:end])
		}
	}
}

// writeBack leaves no sector dirty. outcome decides which of them reach the device.
func (n *inode) writeBack(outcome Outcome, random *rand.Rand) {
	if outcome.drawSurvival(random) {
		n.device = resizeSlice(n.device, len(n.cache))
	}
	for index := n.firstDirty; index < len(n.sectors); index++ {
		if n.sectors[index] != sectorDirty {
			continue
		}
		n.sectors[index] = sectorClean
		if cached := getSector(n.cache, index); outcome.drawSurvival(random) {
			n.device = resizeSlice(n.device, max(len(n.device), index*sectorSize+len(cached)))
			copy(getSector(n.device, index), cached)
		} else if outcome != OutcomeVolatile {
			n.sectors[index] = sectorLost
		}
	}
	n.firstDirty = len(n.sectors)
}

// readDeviceSectors replaces the lost sectors in data, which starts at offset, with what the device holds.
func (n *inode) readDeviceSectors(data []byte, offset int) {
	for i := range countSectors(len(data)) {
		if index := offset/sectorSize + i; n.sectors[index] == sectorLost {
			sector := getSector(data, i)
			clear(sector[copy(sector, getSector(n.device, index)):])
		}
	}
}

type memoryFile struct {
	mutex    *sync.RWMutex
	node     *inode
	path     string
	mode     vfs.Mode
	isClosed bool
}

// checkAccess returns the error that Linux would.
func (f *memoryFile) checkAccess(operation Operation, isWrite bool, data []byte, offset int64) error {
	switch {
	case f.isClosed:
		return newPathError(operation, f.path, fs.ErrClosed)
	case isWrite && f.mode&(vfs.ModeWrite|vfs.ModeCreate) == 0:
		return newPathError(operation, f.path, syscall.EBADF)
	case offset < 0 || f.mode&vfs.ModeDirect != 0 && len(data) > 0 && !vfs.IsAligned(data, offset):
		return newPathError(operation, f.path, syscall.EINVAL)
	}
	return nil
}

func (f *memoryFile) changeInode(operation Operation, isWrite bool, data []byte, offset int64, change func()) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.checkAccess(operation, isWrite, data, offset)
	if err == nil {
		change()
	}
	return err
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if err := f.checkAccess("read", false, data, offset); err != nil {
		return 0, err
	}
	count := copy(data, f.node.cache[min(int(offset), len(f.node.cache)):])
	if f.mode&vfs.ModeDirect != 0 {
		f.node.readDeviceSectors(data[:count], int(offset))
	}
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.changeInode(OperationWrite, true, data, offset, func() {
		if count = len(data); count > 0 {
			f.node.writeCache(data, int(offset))
		}
	})
	return count, err
}

func (f *memoryFile) Sync() error { return f.failSync(OutcomePersist, nil) }

func (f *memoryFile) failSync(outcome Outcome, random *rand.Rand) error {
	return f.changeInode(OperationSync, false, nil, 0, func() { f.node.writeBack(outcome, random) })
}

func (f *memoryFile) GetSize() (int64, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return int64(len(f.node.cache)), f.checkAccess("stat", false, nil, 0)
}

func (f *memoryFile) Truncate(size int64) error {
	return f.changeInode(OperationTruncate, true, nil, size, func() { f.node.resizeCache(int(size)) })
}

func (f *memoryFile) Map(size int) (mapping []byte, unmap func() error, err error) {
	if size <= 0 {
		return nil, nil, newPathError("mmap", f.path, syscall.EINVAL)
	}
	err = f.changeInode("mmap", false, nil, 0, func() {
		f.node.cache = slices.Grow(f.node.cache, max(0, size-len(f.node.cache)))
		mapping = f.node.cache[:size:size]
		f.node.mappings = append(f.node.mappings, mapping)
	})
	return mapping, func() error { return nil }, err
}

func (*memoryFile) IsCached([]byte, int, int) bool { return false }

func (f *memoryFile) Close() error {
	return f.changeInode("close", false, nil, 0, func() { f.isClosed = true })
}
