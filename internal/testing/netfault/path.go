package netfault

import (
	"slices"
	"time"
)

// reorderDelay is the additional delay of a reordered packet.
const reorderDelay = 10 * time.Millisecond

// Counters are the totals of a Path.
type Counters struct {
	SentPackets, SentBytes int64
	// LostPackets were dropped by LossPercent, and OverflowPackets by the queue of the bandwidth limit.
	LostPackets, OverflowPackets int64
	DeliveredBytes               int64
}

// Path models one direction of a network path for packets. It performs no I/O,
// reads no clock, and is not safe for concurrent use.
type Path struct {
	// A change of its Conditions applies to the packets that are sent next.
	bottleneck
	Counters Counters

	delay time.Duration
	// inFlight is sorted by dueAt.
	inFlight    []packet
	freeBuffers [][]byte
}

type packet struct {
	data  []byte
	dueAt time.Time
}

// NewPath returns a path that delays each packet by delay.
func NewPath(delay time.Duration, seed uint64) *Path {
	return &Path{delay: delay, bottleneck: newBottleneck(seed)}
}

// SendPacket drops data, or queues a copy of it.
func (p *Path) SendPacket(now time.Time, data []byte) {
	p.Counters.SentPackets++
	p.Counters.SentBytes += int64(len(data))
	if p.getQueueDelay(now) > maxQueueDelay {
		p.Counters.OverflowPackets++
		return
	}
	dueAt := p.transmitBytes(now, len(data)).Add(p.delay)
	if p.drawLoss() {
		p.Counters.LostPackets++
		return
	}
	if p.drawEvent(p.Conditions.ReorderPercent) {
		dueAt = dueAt.Add(reorderDelay)
	}
	p.insertPacket(data, dueAt)
	if p.drawEvent(p.Conditions.DuplicatePercent) {
		p.insertPacket(data, dueAt)
	}
}

func (p *Path) insertPacket(data []byte, dueAt time.Time) {
	var buffer []byte
	if last := len(p.freeBuffers) - 1; last >= 0 {
		buffer, p.freeBuffers = p.freeBuffers[last], p.freeBuffers[:last]
	}
	index := len(p.inFlight)
	for index > 0 && p.inFlight[index-1].dueAt.After(dueAt) {
		index--
	}
	p.inFlight = slices.Insert(p.inFlight, index, packet{append(buffer[:0], data...), dueAt})
}

// GetNextDueTime returns the time at which the next packet arrives, if one is in flight.
func (p *Path) GetNextDueTime() (dueAt time.Time, hasPacket bool) {
	if len(p.inFlight) == 0 {
		return time.Time{}, false
	}
	return p.inFlight[0].dueAt, true
}

// ReceivePacket removes the packet that GetNextDueTime describes. It is valid until the next SendPacket.
func (p *Path) ReceivePacket() []byte {
	data := p.inFlight[0].data
	p.inFlight, p.freeBuffers = p.inFlight[1:], append(p.freeBuffers, data)
	p.Counters.DeliveredBytes += int64(len(data))
	return data
}
