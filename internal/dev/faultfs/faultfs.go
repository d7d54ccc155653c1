// Package faultfs is the storage fault layer. It wraps either a disk in memory,
// for tests and the simulator, or the real file system, for real processes.
//
// Both remember which bytes and names are not yet durable, so a failed sync or
// a power loss changes what is read afterwards, and not only a return value.
package faultfs

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// sectorSize is the unit that a device writes atomically.
const sectorSize = 512

// Outcome is what becomes of unsynced bytes when a sync fails or the power is cut.
// After a failed sync the page cache keeps buffered bytes, marked clean, as on ext4.
type Outcome uint8

const (
	// OutcomeRandom draws one of the other outcomes from the seed.
	OutcomeRandom Outcome = iota
	// OutcomePersist means that all bytes reach the device.
	OutcomePersist
	// OutcomeVanish means that none do.
	OutcomeVanish
	// OutcomeTear means that some sectors do.
	OutcomeTear
	// OutcomeVolatile means that the bytes stay in the device's write cache:
	// even direct reads return them until the next power loss.
	OutcomeVolatile
)

// Operation names a call that changes the disk.
type Operation string

// The operations that a hook sees.
const (
	OperationCreate          Operation = "create"
	OperationWrite           Operation = "write"
	OperationSync            Operation = "sync"
	OperationTruncate        Operation = "truncate"
	OperationRename          Operation = "rename"
	OperationRemove          Operation = "remove"
	OperationCreateDirectory Operation = "create directory"
	OperationSyncDirectory   Operation = "sync directory"
)

// Hook runs before each operation. If it returns an error, the operation fails
// with it and has no effect, except that a sync has OutcomeRandom.
type Hook func(operation Operation, path string) error

// WriteFilter selects a write by its file and its bytes.
type WriteFilter func(path string, data []byte) bool

// disk is a file system that can lose what is not durable. Its files implement diskFile.
type disk interface {
	vfs.FS
	cutPower(outcome Outcome, random *rand.Rand) error
}

type diskFile interface {
	vfs.File
	// failSync settles the unsynced bytes as a failed sync would.
	failSync(outcome Outcome, random *rand.Rand) error
}

type syncFault struct {
	outcome Outcome
	filter  WriteFilter
}

type unreadableBlock struct {
	path   string
	offset int64
	errno  syscall.Errno
}

func (b *unreadableBlock) isInRange(path string, offset int64, size int) bool {
	return b != nil && b.path == path && offset < b.offset+vfs.BlockSize && b.offset < offset+int64(size)
}

// FS is a vfs.FS that fails on request. Its methods may be called concurrently.
type FS struct {
	disk disk

	hook               atomic.Pointer[Hook]
	syncFault          atomic.Pointer[syncFault]
	failsDirectorySync atomic.Bool
	isFull             atomic.Bool
	delay              atomic.Int64
	unreadableBlock    atomic.Pointer[unreadableBlock]

	randomMutex sync.Mutex
	random      *rand.Rand
}

func newFS(disk disk, seed uint64) *FS {
	return &FS{disk: disk, random: rand.New(rand.NewPCG(seed, 0))}
}

// FailNextSync makes one sync fail with EIO: the first that covers a later write
// which filter selects, or the next sync of any file if filter is nil.
func (f *FS) FailNextSync(outcome Outcome, filter WriteFilter) {
	f.syncFault.Store(&syncFault{outcome, filter})
}

// FailNextDirectorySync makes one directory sync fail with EIO. Its names stay volatile.
func (f *FS) FailNextDirectorySync() { f.failsDirectorySync.Store(true) }

// SetFull makes every create and write fail with ENOSPC, as on a
// full copy-on-write file system, or ends that.
func (f *FS) SetFull(isFull bool) { f.isFull.Store(isFull) }

// SetDelay makes every write and sync sleep for delay first.
func (f *FS) SetDelay(delay time.Duration) { f.delay.Store(int64(delay)) }

// ReadErrnos are the errors with which Linux reports damage to a direct read.
var ReadErrnos = []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.EBADMSG, syscall.EUCLEAN}

// SetUnreadable makes ReadAt fail with errno on the block at offset. A write to the
// block ends that, as when a device remaps a sector.
func (f *FS) SetUnreadable(path string, offset int64, errno syscall.Errno) {
	f.unreadableBlock.Store(&unreadableBlock{path, offset, errno})
}

func (f *FS) replaceBlocks(path string, offset int64, size int) {
	if f.unreadableBlock.Load().isInRange(path, offset, size) {
		f.unreadableBlock.Store(nil)
	}
}

// SetHook installs hook, which must not be nil, until Heal.
func (f *FS) SetHook(hook Hook) { f.hook.Store(&hook) }

// Heal ends or disarms every fault. Damage that is already done stays.
func (f *FS) Heal() {
	f.hook.Store(nil)
	f.syncFault.Store(nil)
	f.unreadableBlock.Store(nil)
	f.failsDirectorySync.Store(false)
	f.SetFull(false)
	f.SetDelay(0)
}

// CutPower applies outcome to all unsynced bytes and names. A disk in memory
// can then be used again, and files opened earlier no longer affect it. On the
// real file system every later change blocks, so the caller must end the process.
func (f *FS) CutPower(outcome Outcome) error { return f.applyOutcome(outcome, f.disk.cutPower) }

// FlipBit durably inverts one bit of a file. bitIndex is taken modulo the file's size in bits.
func (f *FS) FlipBit(path string, bitIndex uint64) error {
	file, err := f.disk.OpenFile(path, vfs.ModeWrite)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil || size == 0 {
		return err
	}
	offset, data := int64(bitIndex/8%uint64(size)), make([]byte, 1)
	if _, err := file.ReadAt(data, offset); err != nil {
		return err
	}
	data[0] ^= 1 << (bitIndex % 8)
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync())
}

func (f *FS) applyOutcome(outcome Outcome, apply func(Outcome, *rand.Rand) error) error {
	f.randomMutex.Lock()
	if outcome == OutcomeRandom {
		outcome = OutcomePersist + Outcome(f.random.IntN(int(OutcomeVolatile)))
	}
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	f.randomMutex.Unlock()
	return apply(outcome, random)
}

// injectFault returns the error with which the operation must fail, if any.
func (f *FS) injectFault(operation Operation, path string) (err error) {
	if operation == OperationWrite || operation == OperationSync {
		time.Sleep(time.Duration(f.delay.Load()))
	}
	if hook := f.hook.Load(); hook != nil {
		err = (*hook)(operation, path)
	}
	switch operation {
	case OperationCreate, OperationWrite:
		if f.isFull.Load() {
			err = syscall.ENOSPC
		}
	case OperationSyncDirectory:
		if f.failsDirectorySync.Swap(false) {
			err = syscall.EIO
		}
	}
	if err != nil {
		return newPathError(operation, path, err)
	}
	return nil
}

func newPathError(operation Operation, path string, err error) error {
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}

func (f *FS) runOperation(operation Operation, path string, run func(path string) error) error {
	if err := f.injectFault(operation, path); err != nil {
		return err
	}
	return run(path)
}

// OpenFile implements vfs.FS.
func (f *FS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	if mode&vfs.ModeCreate != 0 {
		if err := f.injectFault(OperationCreate, path); err != nil {
			return nil, err
		}
	}
	inner, err := f.disk.OpenFile(path, mode)
	if err != nil {
		return nil, err
	}
	return &file{diskFile: inner.(diskFile), fs: f, path: path}, nil
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	f.replaceBlocks(newPath, 0, math.MaxInt32)
	return f.runOperation(OperationRename, newPath, func(string) error { return f.disk.Rename(oldPath, newPath) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error { return f.runOperation(OperationRemove, path, f.disk.Remove) }

// CreateDirectory implements vfs.FS.
func (f *FS) CreateDirectory(path string) error {
	return f.runOperation(OperationCreateDirectory, path, f.disk.CreateDirectory)
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) ([]string, error) { return f.disk.ListDirectory(path) }

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	return f.runOperation(OperationSyncDirectory, path, f.disk.SyncDirectory)
}

type file struct {
	diskFile
	fs   *FS
	path string
	// selectedBy is the sync fault whose filter selected a write to this file.
	selectedBy atomic.Pointer[syncFault]
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if block := f.fs.unreadableBlock.Load(); block.isInRange(f.path, offset, len(data)) {
		return 0, newPathError("read", f.path, block.errno)
	}
	return f.diskFile.ReadAt(data, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.injectFault(OperationWrite, f.path); err != nil {
		return 0, err
	}
	if fault := f.fs.syncFault.Load(); fault != nil && fault.filter != nil && fault.filter(f.path, data) {
		f.selectedBy.Store(fault)
	}
	f.fs.replaceBlocks(f.path, offset, len(data))
	return f.diskFile.WriteAt(data, offset)
}

func (f *file) Sync() error {
	outcome, err := OutcomeRandom, f.fs.injectFault(OperationSync, f.path)
	fault := f.fs.syncFault.Load()
	if fault != nil && (fault.filter == nil || f.selectedBy.Load() == fault) && f.fs.syncFault.CompareAndSwap(fault, nil) {
		outcome, err = fault.outcome, newPathError(OperationSync, f.path, syscall.EIO)
	}
	if err == nil {
		return f.diskFile.Sync()
	}
	return errors.Join(err, f.fs.applyOutcome(outcome, f.failSync))
}

func (f *file) Truncate(size int64) error {
	return f.fs.runOperation(OperationTruncate, f.path, func(string) error { return f.diskFile.Truncate(size) })
}
