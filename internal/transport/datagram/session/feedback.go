package session

import (
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

const (
	// An ack follows a datagram within ackInterval, or at once after ackPacketCount of them.
	ackInterval    = 10 * time.Millisecond
	ackPacketCount = 32
	// ackRepeatCount acks follow the last datagram, because the sender takes silence for blocked UDP.
	ackRepeatCount = 3
	// minRoundTripPeriod is half the time after which a longer route no longer counts as a queue.
	minRoundTripPeriod = 30 * time.Second
)

// arrivalLog decides when to acknowledge the peer's datagrams.
type arrivalLog struct {
	largestNumber uint64
	largestTime   time.Duration
	largestSize   int
	packetCount   uint64
	// pendingAckCount acks remain to be sent, the first at ackTime.
	pendingAckCount int
	ackTime         time.Duration
}

func (l *arrivalLog) recordDatagram(number uint64, size int, isProbe bool, now time.Duration) {
	if number > l.largestNumber {
		l.largestNumber, l.largestTime = number, now
	}
	l.largestSize = max(l.largestSize, size)
	if !isProbe {
		l.packetCount++
	}
	if isProbe || l.packetCount%ackPacketCount == 0 {
		l.ackTime = now
	} else if l.pendingAckCount == 0 {
		l.ackTime = now + ackInterval
	}
	l.pendingAckCount = ackRepeatCount
}

func (l *arrivalLog) getDeadline() time.Duration {
	if l.pendingAckCount == 0 {
		return Never
	}
	return l.ackTime
}

// takeAck returns the fields of an ack that describe datagrams.
func (l *arrivalLog) takeAck(now time.Duration) ack {
	a := ack{largestNumber: l.largestNumber, delay: now - l.largestTime, packetCount: l.packetCount, largestSize: uint64(l.largestSize)}
	l.pendingAckCount, l.ackTime, l.largestSize = l.pendingAckCount-1, now+ackInterval, 0
	return a
}

// flightLog turns acks into measurements of the path.
type flightLog struct {
	// datagrams lists, in order, those after the largest acknowledged number. It omits acks.
	datagrams []sentDatagram
	// arrivedCount is the latest ack's packetCount.
	arrivedCount uint64
	roundTrip    time.Duration
	// minRoundTrips holds the minimum of the period that ends at periodEndTime, and of the one before.
	minRoundTrips [2]time.Duration
	periodEndTime time.Duration
}

type sentDatagram struct {
	number   uint64
	sendTime time.Duration
	// size is 0 for a probe, whose loss may be due to its size.
	size   int
	budget congestion.Budget
}

// recordAck returns false if a acknowledges no new datagram.
func (l *flightLog) recordAck(a ack, now time.Duration) (feedback congestion.Feedback, isNew bool) {
	for ; len(l.datagrams) > 0 && l.datagrams[0].number <= a.largestNumber; l.datagrams = l.datagrams[1:] {
		sent := l.datagrams[0]
		feedback.SendTime, isNew = sent.sendTime, true
		if sent.size > 0 {
			feedback.PacketCount++
			feedback.Sizes[sent.budget] += sent.size
		}
	}
	if !isNew {
		return feedback, false
	}
	feedback.LostCount = feedback.PacketCount - int(uint32(a.packetCount-l.arrivedCount))
	l.arrivedCount, l.roundTrip = a.packetCount, max(now-feedback.SendTime-a.delay, 0)
	if now >= l.periodEndTime {
		l.minRoundTrips, l.periodEndTime = [2]time.Duration{Never, l.minRoundTrips[0]}, now+minRoundTripPeriod
	}
	l.minRoundTrips[0] = min(l.minRoundTrips[0], l.roundTrip)
	feedback.RoundTrip, feedback.QueueDelay = l.roundTrip, l.roundTrip-min(l.minRoundTrips[0], l.minRoundTrips[1])
	return feedback, true
}

// forgetDatagrams drops the records from before sendTime.
func (l *flightLog) forgetDatagrams(sendTime time.Duration) {
	for len(l.datagrams) > 0 && l.datagrams[0].sendTime < sendTime {
		l.datagrams = l.datagrams[1:]
	}
}
