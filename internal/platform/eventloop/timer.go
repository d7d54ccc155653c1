package eventloop

import (
	"container/heap"
	"math"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// slack is how long a timer that is due waits for another event, whose wake-up it can share.
	slack = 500 * time.Microsecond
	never = time.Duration(math.MaxInt64)
)

// Timer is like the result of time.AfterFunc, but the loop calls its function. Any goroutine may call its methods.
type Timer struct {
	function func()
	queue    *timerQueue
	// The mutex of queue guards these. index is -1 unless the timer is pending.
	deadline time.Duration
	index    int
}

// NewTimer returns a timer that is not pending.
func NewTimer(function func()) *Timer {
	return &Timer{function: function, queue: &getLoop().timers, index: -1}
}

// Reset schedules one call of the function after delay, in place of a pending one. It reports whether one was pending.
func (t *Timer) Reset(delay time.Duration) (wasPending bool) {
	q, now := t.queue, getTime()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasPending, t.deadline = t.index >= 0, now+min(max(delay, 1), never-slack-now)
	if wasPending {
		heap.Fix(&q.timers, t.index)
	} else {
		heap.Push(&q.timers, t)
	}
	if t.deadline < q.dueTime {
		q.setDueTime(t.deadline)
	}
	return wasPending
}

// Stop cancels a pending call, and reports whether there was one. It does not wait for a call that has begun.
func (t *Timer) Stop() (wasPending bool) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	if t.index < 0 {
		return false
	}
	heap.Remove(&t.queue.timers, t.index)
	return true
}

var origin = time.Now()

func getTime() time.Duration { return time.Since(origin) }

// timerQueue holds the pending timers.
type timerQueue struct {
	descriptor int

	mutex  sync.Mutex
	timers timerHeap
	// dueTime is at or before each deadline. The descriptor expires slack later.
	dueTime time.Duration
}

// runDueTimers leaves a timer that is reset meanwhile to the next call, so that it cannot keep the loop from its sockets.
func (q *timerQueue) runDueTimers() {
	start := getTime()
	for timer := q.takeDueTimer(start); timer != nil; timer = q.takeDueTimer(start) {
		timer.function()
	}
}

// takeDueTimer returns nil if no timer was due at start, and then sets the descriptor for the next one.
func (q *timerQueue) takeDueTimer(start time.Duration) *Timer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case start < q.dueTime:
	case len(q.timers) == 0:
		q.setDueTime(never)
	case start < q.timers[0].deadline:
		q.setDueTime(q.timers[0].deadline)
	default:
		return heap.Pop(&q.timers).(*Timer)
	}
	return nil
}

// setDueTime requires mutex.
func (q *timerQueue) setDueTime(dueTime time.Duration) {
	q.dueTime = dueTime
	var setting unix.ItimerSpec // Its zero value stops the descriptor.
	if dueTime != never {
		setting.Value = unix.NsecToTimespec(int64(max(dueTime-getTime(), 0) + slack))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(q.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // It fails only for invalid arguments.
}

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	timer.index, (*h)[last] = -1, nil
	*h = (*h)[:last]
	return timer
}
