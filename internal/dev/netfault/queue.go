package netfault

import (
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	blockSize = 32 << 10
	// maxQueuedBytes plays the part of the TCP window: 640 MB/s at 100 ms.
	maxQueuedBytes = 64 << 20
)

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// segment is the bytes of one Write, or the end of the stream if size is 0.
type segment struct {
	size int
	due  time.Time
}

// delayQueue is a pipe that makes each write readable when its direction
// delivers it, and only while that is open. It has one reader at a time.
type delayQueue struct {
	direction *direction
	cancel    <-chan struct{} // ends a wait at the gate
	timer     *preciseTimer

	mutex    sync.Mutex
	changed  sync.Cond
	segments []segment
	// blocks holds queuedBytes bytes, starting at readOffset in the first.
	blocks        []*[blockSize]byte
	readOffset    int
	queuedBytes   int
	closed        bool // no more writes
	aborted       bool // no more reads or writes
	readDeadline  deadline
	writeDeadline deadline
}

type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) isExceeded() bool {
	return !d.time.IsZero() && !time.Now().Before(d.time)
}

func newDelayQueue(direction *direction, cancel <-chan struct{}) (*delayQueue, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	queue := &delayQueue{direction: direction, cancel: cancel, timer: timer}
	queue.changed.L = &queue.mutex
	return queue, nil
}

func (q *delayQueue) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	q.direction.waitForBandwidth(q.cancel)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		if q.closed || q.aborted {
			return 0, net.ErrClosed
		}
		if q.writeDeadline.isExceeded() {
			return 0, os.ErrDeadlineExceeded
		}
		if q.queuedBytes < maxQueuedBytes {
			break
		}
		q.changed.Wait()
	}
	q.segments = append(q.segments, segment{len(data), q.direction.scheduleStreamBytes(len(data))})
	for rest := data; len(rest) > 0; {
		end := q.readOffset + q.queuedBytes
		if end == len(q.blocks)*blockSize {
			q.blocks = append(q.blocks, blockPool.Get().(*[blockSize]byte))
		}
		size := copy(q.blocks[end/blockSize][end%blockSize:], rest)
		q.queuedBytes += size
		rest = rest[size:]
	}
	q.changed.Broadcast()
	return len(data), nil
}

func (q *delayQueue) Read(buffer []byte) (int, error) {
	due, err := q.waitForSegment()
	if err != nil {
		return 0, err
	}
	if q.timer.sleepUntil(due) != nil || !q.direction.waitUntilOpen(q.cancel) {
		return 0, net.ErrClosed
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.segments[0].size == 0 {
		return 0, io.EOF
	}
	now, readSize := time.Now(), 0
	for readSize < len(buffer) && q.queuedBytes > 0 && !q.segments[0].due.After(now) {
		readSize += q.dequeueBytes(buffer[readSize:])
	}
	q.changed.Broadcast()
	return readSize, nil
}

// waitForSegment returns the due time of the first segment.
func (q *delayQueue) waitForSegment() (time.Time, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		switch {
		case q.aborted:
			return time.Time{}, net.ErrClosed
		case q.readDeadline.isExceeded():
			return time.Time{}, os.ErrDeadlineExceeded
		case len(q.segments) > 0:
			return q.segments[0].due, nil
		}
		q.changed.Wait()
	}
}

// dequeueBytes moves bytes of the first segment and first block to buffer.
func (q *delayQueue) dequeueBytes(buffer []byte) int {
	first := &q.segments[0]
	size := copy(buffer[:min(len(buffer), first.size)], q.blocks[0][q.readOffset:])
	q.queuedBytes -= size
	first.size -= size
	if first.size == 0 {
		q.segments = q.segments[1:]
	}
	q.readOffset += size
	if q.readOffset == blockSize {
		blockPool.Put(q.blocks[0])
		q.blocks[0] = nil
		q.blocks, q.readOffset = q.blocks[1:], 0
	}
	return size
}

// Close queues the end of the stream.
func (q *delayQueue) Close() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed = true
	q.segments = append(q.segments, segment{due: time.Now().Add(q.direction.delay)})
	q.changed.Broadcast()
	return nil
}

// abortCalls fails all current and later calls, and releases the timer.
func (q *delayQueue) abortCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.aborted = true
	q.timer.closeDescriptor()
	q.changed.Broadcast()
}

func (q *delayQueue) setDeadline(target *deadline, expiry time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if target.timer != nil {
		target.timer.Stop()
	}
	*target = deadline{time: expiry}
	if !expiry.IsZero() {
		target.timer = time.AfterFunc(time.Until(expiry), func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.changed.Broadcast()
		})
	}
}
