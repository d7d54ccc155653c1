package eventloop

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// socketReader reports the number of datagrams in each call of HandleInput.
type socketReader struct {
	descriptors     []int
	capacity, count int
	counts          chan int
}

func (r *socketReader) ReadSocket(index int) bool {
	if _, _, err := unix.Recvfrom(r.descriptors[index], make([]byte, 1), unix.MSG_DONTWAIT); err == nil {
		r.count++
	}
	return r.count < r.capacity
}

func (r *socketReader) HandleInput() {
	r.counts <- r.count
	r.count = 0
}

// openSockets returns the sending ends of socketCount sockets of a new reader.
func openSockets(t *testing.T, socketCount, capacity int) (*socketReader, []int) {
	reader, senders := &socketReader{capacity: capacity, counts: make(chan int, 100)}, []int{}
	for range socketCount {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		reader.descriptors, senders = append(reader.descriptors, pair[0]), append(senders, pair[1])
	}
	for index, descriptor := range reader.descriptors {
		require.NoError(t, AddSocket(descriptor, reader, index))
		t.Cleanup(func() {
			RemoveSocket(descriptor, reader, index)
			require.NoError(t, unix.Close(descriptor))
			require.NoError(t, unix.Close(senders[index]))
		})
	}
	return reader, senders
}

// sendFromLoop makes the datagrams arrive together.
func sendFromLoop(senders []int, countEach int) {
	NewTimer(func() {
		for _, sender := range senders {
			for range countEach {
				_, _ = unix.Write(sender, []byte{1}) // The count shows a failure.
			}
		}
	}).Reset(0)
}

func TestInputOfAllSocketsIsHandledTogether(t *testing.T) {
	reader, senders := openSockets(t, 3, math.MaxInt)
	sendFromLoop(senders, 4)
	require.Equal(t, 12, <-reader.counts)
}

func TestFullReaderGetsTheRestWithoutAnotherEvent(t *testing.T) {
	reader, senders := openSockets(t, 1, 2)
	sendFromLoop(senders, 5)
	require.Equal(t, []int{2, 2, 1}, []int{<-reader.counts, <-reader.counts, <-reader.counts})
}

func TestTimerThatIsAlwaysDueDoesNotStarveSockets(t *testing.T) {
	reader, senders := openSockets(t, 1, math.MaxInt)
	var timer *Timer
	timer = NewTimer(func() {
		if t.Context().Err() == nil {
			timer.Reset(-time.Hour)
		}
	})
	timer.Reset(0)
	sendFromLoop(senders, 1)
	require.Equal(t, 1, <-reader.counts)
}

func TestTimersFireInOrderAndNeverEarly(t *testing.T) {
	type firing struct{ delay, elapsed time.Duration }
	firings, start := make(chan firing, 3), time.Now()
	NewTimer(func() {
		for _, delay := range []time.Duration{200 * time.Millisecond, time.Millisecond, 400 * time.Millisecond} {
			timer := NewTimer(func() { firings <- firing{delay, time.Since(start)} })
			timer.Reset(never)
			timer.Reset(delay - time.Since(start))
		}
	}).Reset(0)
	for _, expected := range []time.Duration{time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		fired := <-firings
		require.Equal(t, expected, fired.delay)
		require.GreaterOrEqual(t, fired.elapsed, expected)
	}
}

func TestStoppedOrPostponedTimerDoesNotFire(t *testing.T) {
	fired := make(chan string, 3)
	stopped, postponed := NewTimer(func() { fired <- "stopped" }), NewTimer(func() { fired <- "postponed" })
	NewTimer(func() {
		stopped.Reset(0)
		stopped.Stop()
		postponed.Reset(0)
		postponed.Reset(time.Hour)
		NewTimer(func() { fired <- "last" }).Reset(10 * time.Millisecond)
	}).Reset(0)
	require.Equal(t, "last", <-fired)
	require.False(t, stopped.Stop())
	require.True(t, postponed.Stop())
}
