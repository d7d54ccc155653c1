// Package timeslice asks the kernel's scheduler for short time slices.
//
// A thread that wakes on a busy core waits for the end of the running thread's slice, which is up to 3 ms by default.
// A write wakes about 30 threads in turn. Since Linux 6.12 a thread with a shorter slice can preempt
// the running one. Its share of the core stays the same, and it needs no privilege. See journal/main-tail.md.
package timeslice

import (
	"time"

	"golang.org/x/sys/unix"
)

// ShortDuration exceeds the work that most wake-ups of a node have.
const ShortDuration = 300 * time.Microsecond

// GetDuration returns the slice of the calling thread, or 0 if its kernel or its scheduling policy has no such setting.
func GetDuration() time.Duration { return time.Duration(getAttributes().Runtime) }

// ShortenSlice applies to the calling thread, and to the threads and programs that it starts. It keeps a slice that is already shorter.
func ShortenSlice() {
	if GetDuration() > ShortDuration {
		setDuration(ShortDuration)
	}
}

// ResetSlice gives the calling thread the kernel's default.
func ResetSlice() {
	if GetDuration() != 0 {
		setDuration(0)
	}
}

func getAttributes() *unix.SchedAttr {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return new(unix.SchedAttr)
	}
	return attributes
}

func setDuration(duration time.Duration) {
	attributes := getAttributes()
	attributes.Runtime = uint64(duration)
	_ = unix.SchedSetAttr(0, attributes, 0) // After a failure, wake-ups are only later.
}
