// Package timerslack makes the Go runtime's polling sleeps longer.
//
// While any goroutine runs, the runtime's monitor thread sleeps for 20 µs at a
// time, and a thread that looks for work sleeps for 3 µs. A node is woken by
// thousands of messages a second, so those sleeps were 40% of its context
// switches. Linux extends each by the thread's timer slack. See journal/write-path.md.
package timerslack

import (
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelDefault = 50 * time.Microsecond
	// slack is also the most that a Go timer of an idle process is delayed. A timerfd is not.
	slack = time.Millisecond
	// The monitor thread also frees a processor whose goroutine blocks in a system call. With
	// fewer than minProcessorCount, all are often blocked, and other goroutines would wait for the slack.
	minProcessorCount = 4
)

// ExecWithSlack executes this program again with a higher timer slack: only an
// exec passes it to the monitor thread, which starts before main. It returns if
// the process has few processors, or the slack is not the kernel's default or cannot be changed.
//
// Call it from an init function. Those run on the first thread, whose settings,
// such as the parent-death signal, are the ones that must survive the exec.
func ExecWithSlack() {
	current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(current) != kernelDefault || runtime.GOMAXPROCS(0) < minProcessorCount {
		return
	}
	if executable, err := os.Executable(); err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) == nil {
		_ = unix.Exec(executable, os.Args, os.Environ()) // After a failure the node only uses more CPU.
	}
}

// StartWithDefault starts command without the slack of ExecWithSlack, which it and its descendants would otherwise inherit.
func StartWithDefault(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && time.Duration(current) == slack {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(kernelDefault), 0, 0, 0) // After a failure the command's timers are only later.
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) }()
	}
	return command.Start()
}
