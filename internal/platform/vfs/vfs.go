// Package vfs is the one interface through which a node touches its disk, so
// that the fault layer can wrap it and the simulator can replace it.
package vfs

import "io"

// Mode selects how OpenFile opens a file. The zero value opens an existing file read-only.
type Mode uint8

const (
	// ModeWrite allows writes.
	ModeWrite Mode = 1 << iota
	// ModeCreate creates the file or empties an existing one, and implies ModeWrite.
	ModeCreate
	// ModeDirect bypasses the page cache. Offsets, sizes and buffer addresses
	// must then be multiples of BlockSize.
	ModeDirect
	// ModeWriteThrough makes each write wait for the device, as with ModeDirect, and also keeps its bytes in the page cache.
	ModeWriteThrough
)

// BlockSize is the alignment of direct I/O.
const BlockSize = 4096

// FS is a file system. A created, renamed or removed name is durable only after SyncDirectory.
type FS interface {
	OpenFile(path string, mode Mode) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// CreateDirectory durably creates path and any missing parents.
	CreateDirectory(path string) error
	// ListDirectory returns the names in the directory, sorted.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's data and size durable. After an error, what the
	// device holds is unknown, and a later success proves nothing.
	Sync() error
	GetSize() (int64, error)
	Truncate(size int64) error
	// Map maps the first size bytes read-only. size may exceed the file's size,
	// but bytes past the end must not be touched. A mapping outlives Close and Remove.
	// A page fault reads one page from the device, without read-ahead.
	// After release, which frees the blocks of a removed file, a read of data may fault.
	// data must not be touched at all once release is unreachable for the garbage collector.
	Map(size int) (data []byte, release func() error, err error)
	// IsCached is the function of that name for a mapping of this file. It is false for a simulated file.
	IsCached(mapping []byte, offset, size int) bool
}
