package netfault

import (
	"cmp"
	"slices"
	"time"
)

// reorderDelay is the additional delay of a reordered packet.
const reorderDelay = 10 * time.Millisecond

// Counters are the totals of a Path.
type Counters struct {
	SentPackets, SentBytes int64
	// LostPackets were dropped by LossPercent, and OverflowPackets by a policer or by the queue of the bandwidth limit.
	LostPackets, OverflowPackets int64
	DeliveredBytes               int64
}

// Path models one direction of a network path for packets. It performs no I/O,
// reads no clock, and is not safe for concurrent use.
type Path struct {
	// A change of its Conditions or its Route applies to the packets that are sent next.
	bottleneck
	Route    Route
	Counters Counters

	delay               time.Duration
	policer, udpPolicer policer
	// orderedDueAt is when the latest packet arrives, unless it is reordered.
	orderedDueAt time.Time
	// inFlight is sorted by dueAt. It is the end of storage, and moves to its start instead of making garbage.
	inFlight, storage []packet
	freeBuffers       [][]byte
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
func (p *Path) SendPacket(now time.Time, data []byte, isUDP bool) {
	dueAt, isDelivered := p.TransmitPacket(now, len(data), isUDP)
	if !isDelivered {
		return
	}
	p.insertPacket(data, dueAt)
	if p.drawEvent(p.Conditions.DuplicatePercent) {
		p.insertPacket(data, dueAt)
	}
}

// TransmitPacket returns when a packet of size bytes arrives, for a caller that delivers it itself.
func (p *Path) TransmitPacket(now time.Time, size int, isUDP bool) (dueAt time.Time, isDelivered bool) {
	if isUDP && (p.Route.BlocksUDP || size > cmp.Or(p.Route.UDPMTU, size)) {
		return time.Time{}, false
	}
	p.Counters.SentPackets++
	p.Counters.SentBytes += int64(size)
	if !p.admitPacket(now, size, isUDP) {
		p.Counters.OverflowPackets++
		return time.Time{}, false
	}
	dueAt = p.transmitBytes(now, size).Add(p.delay + p.Route.AddedDelay + p.drawDuration(p.Route.MaxJitter))
	if p.drawLoss() {
		p.Counters.LostPackets++
		return time.Time{}, false
	}
	if dueAt.After(p.orderedDueAt) {
		p.orderedDueAt = dueAt
	}
	dueAt = p.orderedDueAt.Add(p.drawDuration(p.Route.MaxReorderDelay))
	if p.drawEvent(p.Conditions.ReorderPercent) {
		dueAt = dueAt.Add(reorderDelay)
	}
	return dueAt, true
}

func (p *Path) admitPacket(now time.Time, size int, isUDP bool) bool {
	if isUDP && !p.udpPolicer.admitPacket(now, size, p.Route.UDPPolicerMbit) {
		return false
	}
	return p.policer.admitPacket(now, size, p.Route.PolicerMbit) && p.getQueueDelay(now) <= cmp.Or(p.Route.BufferDuration, maxQueueDelay)
}

func (p *Path) drawDuration(limit time.Duration) time.Duration {
	if limit == 0 {
		return 0
	}
	return time.Duration(p.random.Int64N(int64(limit)))
}

func (p *Path) insertPacket(data []byte, dueAt time.Time) {
	var buffer []byte
	if last := len(p.freeBuffers) - 1; last >= 0 {
		buffer, p.freeBuffers = p.freeBuffers[last], p.freeBuffers[:last]
	}
	if len(p.inFlight) == cap(p.inFlight) {
		p.storage = slices.Grow(p.storage, 2*len(p.inFlight)+1)
		p.inFlight = append(p.storage, p.inFlight...)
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
