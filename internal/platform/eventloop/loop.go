// Package eventloop is the one goroutine of a process that reads the UDP sockets between nodes and runs the timers of a write's path.
//
// The runtime wakes another thread for each goroutine that becomes ready, and for each timer of package time that
// is set or fires. Such a wake-up costs more CPU time than a datagram does. The loop handles all events that have
// arrived together on one thread, and a timer usually shares the wake-up of a datagram. See journal/event-loop.md.
//
// Nothing that the loop calls may block or take long. It passes such work to other goroutines.
package eventloop

import (
	"maps"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 64
	// timerToken identifies the timerfd among the events.
	timerToken = 0
)

// Reader receives from some sockets. The loop calls its methods.
type Reader interface {
	// ReadSocket takes what is waiting in the socket with index. It returns false if the reader can hold no more.
	ReadSocket(index int) (hasRoom bool)
	// HandleInput follows ReadSocket once all sockets are empty at the same time, or a reader is full.
	HandleInput()
}

type source struct {
	reader Reader
	index  int
}

type loop struct {
	epoll  int
	timers timerQueue

	mutex     sync.Mutex
	sources   map[int32]source
	lastToken int32

	// These belong to the loop's goroutine.
	events        [maxEventCount]unix.EpollEvent
	activeReaders []Reader
}

var getLoop = sync.OnceValue(startLoop)

// startLoop panics if the process has no free descriptor, as the runtime does for its own poller.
func startLoop() *loop {
	l := &loop{sources: map[int32]source{}}
	if err := l.openDescriptors(); err != nil {
		panic("start the event loop: " + err.Error())
	}
	// The loop waits in the runtime's poller, so that its thread can run a goroutine that it has woken.
	raw, _ := os.NewFile(uintptr(l.epoll), "epoll").SyscallConn() // It fails only for a nil file.
	go func() {
		_ = raw.Read(func(uintptr) (isDone bool) { // The file is never closed.
			for isFull := true; isFull; {
				isFull = l.runIteration()
			}
			return false
		})
	}()
	return l
}

func (l *loop) openDescriptors() (err error) {
	l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(l.epoll, true); err != nil {
		return err
	}
	l.timers.dueTime = never
	l.timers.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	// Setting a timerfd resets its count of expirations, so it is never read.
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.timers.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: timerToken})
}

// AddSocket makes the loop call reader with index while the socket has input. The runtime's poller should not watch the socket too.
func AddSocket(descriptor int, reader Reader, index int) error {
	l := getLoop()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastToken++
	l.sources[l.lastToken] = source{reader, index}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: l.lastToken}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// RemoveSocket undoes AddSocket, and must precede the closing of the socket. One call of the reader may still follow.
func RemoveSocket(descriptor int, reader Reader, index int) {
	l := getLoop()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails if AddSocket has failed.
	maps.DeleteFunc(l.sources, func(_ int32, added source) bool { return added == source{reader, index} })
}

// runIteration reports whether input was left in a socket.
func (l *loop) runIteration() (isFull bool) {
	for hasInput := true; hasInput && !isFull; {
		hasInput, isFull = l.readSockets()
	}
	for _, reader := range l.activeReaders {
		reader.HandleInput()
	}
	clear(l.activeReaders)
	l.activeReaders = l.activeReaders[:0]
	l.timers.runDueTimers()
	return isFull
}

// readSockets reads each socket that has input now.
func (l *loop) readSockets() (hasInput, isFull bool) {
	// A raw system call does not wake the runtime's monitor thread. Without a timeout this one cannot fail.
	eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxEventCount, 0, 0, 0)
	for _, event := range l.events[:eventCount] {
		l.mutex.Lock()
		ready, isSocket := l.sources[event.Fd]
		l.mutex.Unlock()
		if !isSocket {
			continue
		}
		if !slices.Contains(l.activeReaders, ready.reader) {
			l.activeReaders = append(l.activeReaders, ready.reader)
		}
		hasInput = true
		isFull = !ready.reader.ReadSocket(ready.index) || isFull
	}
	return hasInput, isFull
}
