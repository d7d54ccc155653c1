package vfs

import (
	"cmp"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
type OS struct{}

// OpenFile implements FS.
func (OS) OpenFile(path string, mode Mode) (File, error) {
	flags := os.O_RDONLY
	if mode&(ModeWrite|ModeCreate) != 0 {
		flags = os.O_RDWR
	}
	if mode&ModeCreate != 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	if mode&ModeDirect != 0 {
		flags |= unix.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if mode&ModeDirect == 0 {
		// Readahead would put requests of several MiB in the device's queue. This is only advice.
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	}
	if mode&ModeWriteThrough != 0 {
		return writeThroughFile{osFile{file}}, nil
	}
	return osFile{file}, nil
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// CreateDirectory implements FS.
func (o OS) CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, os.ErrNotExist) && parent != path {
		if err := o.CreateDirectory(parent); err != nil {
			return err
		}
		err = os.Mkdir(path, 0o700)
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	// An existing path may be from a call that failed or was killed before this sync.
	return o.SyncDirectory(parent)
}

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Space describes a file system, in bytes.
type Space struct{ TotalSize, AvailableSize int64 }

// GetReservedSize returns the space that a node leaves free by default: a tenth of the file system, and at most 10 GiB.
func (s Space) GetReservedSize() int64 { return min(s.TotalSize/10, 10<<30) }

// GetSpace describes the file system that holds path.
func GetSpace(path string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return Space{TotalSize: int64(status.Blocks) * status.Frsize, AvailableSize: int64(status.Bavail) * status.Frsize}, nil
}

// GetDescriptorLimit returns the number of files that the process may open, or 0 if that is unknown.
func GetDescriptorLimit() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt64))
}

type osFile struct {
	*os.File
}

// Sync fails for a file that was removed, because no later process can read it.
func (f osFile) Sync() error {
	var status unix.Stat_t
	err := cmp.Or(unix.Fdatasync(int(f.Fd())), unix.Fstat(int(f.Fd()), &status))
	if err == nil && status.Nlink == 0 {
		err = unix.ENOENT
	}
	return f.wrapError("fdatasync", err)
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Map(size int) ([]byte, func() error, error) {
	data, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, f.wrapError("mmap", err)
	}
	_ = unix.Madvise(data, unix.MADV_RANDOM) // Advice; without it a fault only takes longer.
	mapping := &osMapping{data}
	runtime.AddCleanup(mapping, func(data []byte) { _ = unix.Munmap(data) }, data)
	return data, mapping.releaseFile, nil
}

// osMapping owns a range of addresses.
type osMapping struct{ data []byte }

// releaseFile keeps the addresses reserved, so that a concurrent read faults and cannot reach another mapping.
func (m *osMapping) releaseFile() error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&m.data[0]), uintptr(len(m.data)), unix.PROT_NONE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	runtime.KeepAlive(m)
	return os.NewSyscallError("mmap", err)
}

func (osFile) IsCached(mapping []byte, offset, size int) bool { return IsCached(mapping, offset, size) }

func (f osFile) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: operation, Path: f.Name(), Err: err}
}

type writeThroughFile struct{ osFile }

// WriteAt leaves no dirty pages, which Sync would put in the device's queue all at once.
func (f writeThroughFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.osFile.WriteAt(data, offset)
	if err != nil {
		return size, err
	}
	return size, f.wrapError("sync_file_range", unix.SyncFileRange(int(f.Fd()), offset, int64(size), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

// GetAbsolutePath is filepath.Abs from the physical working directory. filepath.Abs starts at $PWD,
// which may pass through a symbolic link that has another parent, or that later gets another target.
func GetAbsolutePath(path string) (string, error) {
	if filepath.IsAbs(path) {
		return filepath.Clean(path), nil
	}
	workingDirectory, err := unix.Getwd()
	return filepath.Join(workingDirectory, path), os.NewSyscallError("getcwd", err)
}
