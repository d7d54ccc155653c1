package main

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// slowFS adds latency to each write, as a disk on a busy host does.
type slowFS struct {
	vfs.OS
	latency time.Duration
}

type slowFile struct {
	vfs.File
	latency time.Duration
}

func (fs slowFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := fs.OS.OpenFile(path, mode)
	return slowFile{file, fs.latency}, err
}

func (f slowFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.latency > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(f.latency))), nil) // time.Sleep rounds up to 1 ms.
	}
	return f.File.WriteAt(data, offset)
}
