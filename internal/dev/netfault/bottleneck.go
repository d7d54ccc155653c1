package netfault

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// maxQueueDelay sizes the drop-tail queue in front of a bandwidth limit: about one round trip.
const maxQueueDelay = 100 * time.Millisecond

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

// bottleneck is the state behind the loss and the bandwidth limit of its Conditions.
type bottleneck struct {
	Conditions Conditions

	random    *rand.Rand
	isInBurst bool
	// idleAt is when the last byte so far has passed the bandwidth limit.
	idleAt time.Time
}

func newBottleneck(seed uint64) bottleneck { return bottleneck{random: rand.New(rand.NewPCG(seed, 0))} }

func (b *bottleneck) getQueueDelay(now time.Time) time.Duration { return max(b.idleAt.Sub(now), 0) }

// transmitBytes queues byteCount bytes, and returns when they have passed the bandwidth limit.
func (b *bottleneck) transmitBytes(now time.Time, byteCount int) time.Time {
	b.idleAt = now.Add(b.getQueueDelay(now))
	if bitsPerMicrosecond := b.Conditions.BandwidthMbit; bitsPerMicrosecond > 0 {
		b.idleAt = b.idleAt.Add(time.Duration(float64(byteCount) * 8 / bitsPerMicrosecond * float64(time.Microsecond)))
	}
	return b.idleAt
}

func (b *bottleneck) drawEvent(percent float64) bool { return b.random.Float64()*100 < percent }

func (b *bottleneck) drawLoss() bool {
	lossPercent, burstLength := b.Conditions.LossPercent, b.Conditions.MeanBurstLength
	switch {
	case burstLength <= 1 || lossPercent == 100:
		return b.drawEvent(lossPercent)
	case b.isInBurst:
		b.isInBurst = !b.drawEvent(100 / burstLength)
	default: // This rate of entering a burst makes lossPercent the stationary share of the burst state.
		b.isInBurst = b.drawEvent(100 / burstLength * lossPercent / (100 - lossPercent))
	}
	return b.isInBurst
}
