package netfault

import (
	"math/rand/v2"
	"sync"
	"time"
)

// tcpSegmentSize is the payload of a TCP segment at an MTU of 1,500.
const tcpSegmentSize = 1448

// direction is one direction of a Link, which its streams and datagrams share.
type direction struct {
	gate
	delay time.Duration

	mutex      sync.Mutex
	bottleneck bottleneck
}

func newDirection(delay time.Duration) *direction {
	return &direction{delay: delay, bottleneck: newBottleneck(rand.Uint64())}
}

func (d *direction) setConditions(conditions Conditions) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bottleneck.Conditions = conditions
}

// scheduleDatagram returns when a datagram of size bytes that is sent now arrives, unless it is dropped.
func (d *direction) scheduleDatagram(size int) (dueAt time.Time, isDelivered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.isOpen() || d.bottleneck.getQueueDelay(now) > maxQueueDelay {
		return time.Time{}, false
	}
	return d.bottleneck.transmitBytes(now, size).Add(d.delay), !d.bottleneck.drawLoss()
}

// scheduleStreamBytes returns when size bytes of a stream that are sent now arrive. A lost
// segment costs a round trip, as a retransmission does, but does not lower the stream's rate.
func (d *direction) scheduleStreamBytes(size int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	dueAt := d.bottleneck.transmitBytes(time.Now(), size).Add(d.delay)
	for ; size > 0; size -= tcpSegmentSize {
		if d.bottleneck.drawLoss() {
			return dueAt.Add(2 * d.delay)
		}
	}
	return dueAt
}

// waitForBandwidth keeps a stream to half of the queue, as its congestion control would, or returns when cancel is closed.
func (d *direction) waitForBandwidth(cancel <-chan struct{}) {
	d.mutex.Lock()
	waitTime := d.bottleneck.getQueueDelay(time.Now()) - maxQueueDelay/2
	d.mutex.Unlock()
	if waitTime > 0 {
		select {
		case <-time.After(waitTime):
		case <-cancel:
		}
	}
}
