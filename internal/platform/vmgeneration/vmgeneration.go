// Package vmgeneration tells when the virtual machine has been restored from a snapshot.
package vmgeneration

import (
	"encoding/binary"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// DevicePath is that of the hypervisor's page.
const DevicePath = "/dev/vmclock0"

// The layout is that of struct vmclock_abi in Linux's include/uapi/linux/vmclock-abi.h.
const (
	FlagsOffset       = 24
	GenerationOffset  = 104
	FlagHasGeneration = 1 << 8
)

// Counter maps the page in which a hypervisor counts how often it has restored this machine from a snapshot.
// It is nil on a machine that has none.
type Counter []byte

// GetSystemCounter returns the Counter at DevicePath, which stays open.
var GetSystemCounter = sync.OnceValue(func() Counter { return OpenCounter(DevicePath) })

// OpenCounter returns nil unless the device at path can be read and has the counter.
func OpenCounter(path string) Counter {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var header [FlagsOffset + 8]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || binary.LittleEndian.Uint64(header[FlagsOffset:])&FlagHasGeneration == 0 {
		return nil
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	return page
}

// GetGeneration needs no system call. The hypervisor changes the counter before the restored machine runs.
func (c Counter) GetGeneration() uint64 {
	if c == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(c[GenerationOffset:])
}

// Close unmaps the page.
func (c Counter) Close() error {
	if c == nil {
		return nil
	}
	return unix.Munmap(c)
}
