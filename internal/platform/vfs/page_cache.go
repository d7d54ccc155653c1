package vfs

import (
	"os"
	"runtime/metrics"
	"slices"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// EstimateCacheSize returns the bytes of this process's files that the page cache can hold.
func EstimateCacheSize() (int64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return 0, err
	}
	cacheSize := int64(*memory.MemAvailableBytes) // Linux has reported it since 3.14.
	limit, err := memlimit.FromCgroup()
	if err == nil { // Otherwise the process has no limit.
		cacheSize = min(cacheSize, int64(limit)-getRuntimeMemorySize())
	}
	return cacheSize, nil
}

func getRuntimeMemorySize() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

// getPages extends a range of mapping, a result of File.Map, to the start of its first page.
func getPages(mapping []byte, offset, size int) []byte {
	return mapping[offset&^(os.Getpagesize()-1) : offset+size]
}

// StartLoad has the kernel read a range of mapping, a result of File.Map, into the page cache. It does not wait for that.
func StartLoad(mapping []byte, offset, size int) {
	_ = unix.Madvise(getPages(mapping, offset, size), unix.MADV_WILLNEED) // This is only advice.
}

// IsCached reports whether a range of mapping, a result of File.Map, can be read without waiting for the device. It is false beyond 1 MiB.
func IsCached(mapping []byte, offset, size int) bool {
	var flags [1<<20/BlockSize + 1]byte
	pages := getPages(mapping, offset, size)
	pageCount := (len(pages) + os.Getpagesize() - 1) / os.Getpagesize()
	if pageCount > len(flags) {
		return false
	}
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(pages))), uintptr(len(pages)), uintptr(unsafe.Pointer(&flags)))
	return errno == 0 && !slices.ContainsFunc(flags[:pageCount], func(flag byte) bool { return flag&1 == 0 })
}
