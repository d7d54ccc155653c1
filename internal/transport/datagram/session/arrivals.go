package session

import (
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

const (
	// An ack follows a datagram within ackInterval, or at once after ackPacketCount of them.
	ackInterval    = 10 * time.Millisecond
	ackPacketCount = 32
	// ackRepeatCount acks follow the last datagram, because the sender takes silence for blocked UDP.
	ackRepeatCount = 3
	// A control session's repeats are further apart, so that the ack of a voter's next report replaces them. The last one precedes silenceTimeout.
	controlAckRepeatInterval = 40 * time.Millisecond

	// The reordering window grows by half, and by reorderStep, with each ack that a datagram has arrived too late for.
	reorderStep      = time.Millisecond
	maxReorderWindow = 50 * time.Millisecond
	// It shrinks by reorderStep in each reorderDecayInterval without one.
	reorderDecayInterval = time.Second
)

// arrivalLog decides when to acknowledge the peer's datagrams.
//
// To the sender, a datagram is lost once an ack names a higher number. So an ack names only
// a datagram that arrived at least reorderWindow ago, which is 0 on a path that keeps the order.
type arrivalLog struct {
	// pending lists, in order, the datagrams that had the highest number when they arrived, and that no ack has named.
	pending []arrival
	// reported is the latest one that an ack has named. Its packetCount includes all before it.
	reported arrival
	// largestSize, unreportedCount and hasLateArrival describe the datagrams since the last ack.
	largestSize, unreportedCount int
	hasLateArrival               bool

	reorderWindow, reorderDecayTime time.Duration

	// pendingAckCount acks remain to be sent, the first at ackTime.
	pendingAckCount int
	ackTime         time.Duration
	repeatInterval  time.Duration
}

func newArrivalLog(class congestion.Class) arrivalLog {
	if class == congestion.Control {
		return arrivalLog{repeatInterval: controlAckRepeatInterval}
	}
	return arrivalLog{repeatInterval: ackInterval}
}

type arrival struct {
	number uint64
	time   time.Duration
	// packetCount counts the data and repair datagrams whose number is at most this one, and above that of the previous arrival.
	packetCount uint64
}

func (l *arrivalLog) isEmpty() bool { return l.reported.number == 0 && len(l.pending) == 0 }

func (l *arrivalLog) recordDatagram(number uint64, size int, isProbe bool, now time.Duration) {
	counted := &l.reported
	if number > l.reported.number {
		index := sort.Search(len(l.pending), func(i int) bool { return l.pending[i].number > number })
		if index == len(l.pending) {
			l.pending = append(l.pending, arrival{number: number, time: now})
		}
		counted = &l.pending[index]
	} else {
		l.hasLateArrival = true
	}
	l.largestSize = max(l.largestSize, size)
	l.unreportedCount++
	if isProbe {
		l.reportArrivals(now) // The peer needs the round trip before it sends data.
	} else {
		counted.packetCount++
	}
	if isProbe || l.unreportedCount >= ackPacketCount {
		l.ackTime = now
	} else if l.pendingAckCount == 0 || l.ackTime > now+ackInterval {
		l.ackTime = now + ackInterval
	}
	l.pendingAckCount = ackRepeatCount
}

// reportArrivals advances reported to the last datagram that arrived until horizon.
func (l *arrivalLog) reportArrivals(horizon time.Duration) {
	for len(l.pending) > 0 && l.pending[0].time <= horizon {
		l.pending[0].packetCount += l.reported.packetCount
		l.reported, l.pending = l.pending[0], l.pending[1:]
	}
}

func (l *arrivalLog) getDeadline() time.Duration {
	if l.pendingAckCount == 0 {
		return Never
	}
	return l.ackTime
}

// takeAck returns the fields of an ack that describe datagrams.
func (l *arrivalLog) takeAck(now time.Duration) ack {
	if l.hasLateArrival {
		l.reorderWindow, l.reorderDecayTime = min(l.reorderWindow*3/2+reorderStep, maxReorderWindow), now+reorderDecayInterval
	} else if now >= l.reorderDecayTime {
		l.reorderWindow, l.reorderDecayTime = max(l.reorderWindow-reorderStep, 0), now+reorderDecayInterval
	}
	l.reportArrivals(now - l.reorderWindow)
	a := ack{largestNumber: l.reported.number, delay: now - l.reported.time, packetCount: l.reported.packetCount, largestSize: uint64(l.largestSize)}
	l.ackTime, l.largestSize, l.unreportedCount, l.hasLateArrival = now+ackInterval, 0, 0, false
	if len(l.pending) == 0 {
		l.pendingAckCount, l.ackTime = l.pendingAckCount-1, now+l.repeatInterval
	}
	return a
}
