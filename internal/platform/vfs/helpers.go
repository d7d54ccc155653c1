package vfs

import (
	"errors"
	"io"
	"path/filepath"
	"unsafe"
)

// AlignUp returns the least multiple of BlockSize that is at least size.
func AlignUp(size int64) int64 { return (size + BlockSize - 1) &^ (BlockSize - 1) }

// AllocateAligned returns size zero bytes whose address suits direct I/O.
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[padding : padding+size : padding+size]
}

// IsAligned reports whether direct I/O accepts buffer at offset.
func IsAligned(buffer []byte, offset int64) bool {
	return (uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))|uintptr(len(buffer))|uintptr(offset))%BlockSize == 0
}

// ReadFile returns the content of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}

// ReplaceFile durably sets the content of the file at path. After an error or a
// crash, path has the old content or the new one, and path + ".tmp" may exist.
func ReplaceFile(fs FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.OpenFile(temporaryPath, ModeCreate)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}
