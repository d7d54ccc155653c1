package netfault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// reorderDelay is the additional delay of a reordered packet.
	reorderDelay = 10 * time.Millisecond
	// maxQueueDelay sizes the drop-tail queue in front of a bandwidth limit: about one round trip.
	maxQueueDelay = 100 * time.Millisecond
)

// Conditions are the impairments of one direction of a path. The zero value has none.
type Conditions struct {
	LossPercent float64 `json:"loss_percent,omitempty"`
	// MeanBurstLength, if above 1, groups the lost packets into runs of that mean length (the Gilbert model).
	MeanBurstLength  float64 `json:"mean_burst_length,omitempty"`
	ReorderPercent   float64 `json:"reorder_percent,omitempty"`
	DuplicatePercent float64 `json:"duplicate_percent,omitempty"`
	// BandwidthMbit is a limit in 10^6 bits per second. 0 is no limit.
	BandwidthMbit float64 `json:"bandwidth_mbit,omitempty"`
}

// Validate returns an error that names the first value that is out of range.
func (c Conditions) Validate() error {
	isPercent := func(value float64) bool { return value >= 0 && value <= 100 }
	isZeroOrAtLeast := func(value, minimum float64) bool { return value == 0 || value >= minimum && value <= 1e9 }
	switch {
	case !isPercent(c.LossPercent):
		return fmt.Errorf("loss is %g%%, expected 0 to 100", c.LossPercent)
	case !isPercent(c.ReorderPercent):
		return fmt.Errorf("reordering is %g%%, expected 0 to 100", c.ReorderPercent)
	case !isPercent(c.DuplicatePercent):
		return fmt.Errorf("duplication is %g%%, expected 0 to 100", c.DuplicatePercent)
	case !isZeroOrAtLeast(c.MeanBurstLength, 1):
		return fmt.Errorf("mean burst length is %g packets, expected at least 1", c.MeanBurstLength)
	case !isZeroOrAtLeast(c.BandwidthMbit, 0.01):
		return fmt.Errorf("bandwidth is %g Mbit/s, expected at least 0.01", c.BandwidthMbit)
	}
	return nil
}

// getTransmissionTime returns the time for which byteCount bytes occupy the path.
func (c Conditions) getTransmissionTime(byteCount int) time.Duration {
	if c.BandwidthMbit == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 / c.BandwidthMbit * float64(time.Microsecond))
}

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
	// Conditions apply to the packets that are sent next.
	Conditions Conditions
	Counters   Counters

	delay     time.Duration
	random    *rand.Rand
	isInBurst bool
	// idleAt is when the last accepted packet has passed the bandwidth limit.
	idleAt time.Time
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
	return &Path{delay: delay, random: rand.New(rand.NewPCG(seed, 0))}
}

// SendPacket drops data, or queues a copy of it.
func (p *Path) SendPacket(now time.Time, data []byte) {
	p.Counters.SentPackets++
	p.Counters.SentBytes += int64(len(data))
	queueDelay := max(p.idleAt.Sub(now), 0)
	if queueDelay > maxQueueDelay {
		p.Counters.OverflowPackets++
		return
	}
	p.idleAt = now.Add(queueDelay + p.Conditions.getTransmissionTime(len(data)))
	if p.drawLoss() {
		p.Counters.LostPackets++
		return
	}
	dueAt := p.idleAt.Add(p.delay)
	if p.drawEvent(p.Conditions.ReorderPercent) {
		dueAt = dueAt.Add(reorderDelay)
	}
	p.insertPacket(data, dueAt)
	if p.drawEvent(p.Conditions.DuplicatePercent) {
		p.insertPacket(data, dueAt)
	}
}

func (p *Path) drawEvent(percent float64) bool { return p.random.Float64()*100 < percent }

func (p *Path) drawLoss() bool {
	lossPercent, burstLength := p.Conditions.LossPercent, p.Conditions.MeanBurstLength
	switch {
	case burstLength <= 1 || lossPercent == 100:
		return p.drawEvent(lossPercent)
	case p.isInBurst:
		p.isInBurst = !p.drawEvent(100 / burstLength)
	default: // This rate of entering a burst makes lossPercent the stationary share of the burst state.
		p.isInBurst = p.drawEvent(100 / burstLength * lossPercent / (100 - lossPercent))
	}
	return p.isInBurst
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
