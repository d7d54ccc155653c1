package netfault

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps with an error of microseconds.
//
// An idle Go process waits for its timers in epoll_wait, whose timeout is in
// milliseconds, so they fire up to 1 ms late. A timerfd ends that wait on time.
// A busy process rarely polls but checks its timers often, so the same time is
// also set as the read deadline. See journal/injected-delay.md.
type preciseTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &preciseTimer{file: file, raw: raw}, err
}

// sleepUntil returns an error if the timer is closed first.
func (t *preciseTimer) sleepUntil(due time.Time) error {
	if !time.Now().Before(due) {
		return nil
	}
	if err := t.file.SetReadDeadline(due); err != nil {
		return err
	}
	// Arming resets the expiration count, so the descriptor is never read.
	var armError error
	err := t.raw.Read(func(descriptor uintptr) (done bool) {
		remaining := time.Until(due)
		if remaining <= 0 {
			return true
		}
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}
		armError = unix.TimerfdSettime(int(descriptor), 0, &expiry, nil)
		return armError != nil
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return errors.Join(err, armError)
}

func (t *preciseTimer) closeDescriptor() {
	t.file.Close()
}
