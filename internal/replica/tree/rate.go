package tree

import "time"

const (
	rateInterval = 500 * time.Millisecond
	// Above highRate bytes per second, the copies of the journal that redundant feeds add would saturate
	// a voter's network, so those feeds only announce until the rate is below normalRate again.
	highRate   = 15e6
	normalRate = 12e6
)

// rateMeter classifies the journal's rate on the wire.
type rateMeter struct {
	isHigh     bool
	startedAt  time.Duration
	startBytes uint64
}

func (m *rateMeter) observeBytes(totalBytes uint64, now time.Duration) {
	if elapsed := now - m.startedAt; elapsed >= rateInterval {
		rate := float64(totalBytes-m.startBytes) / elapsed.Seconds()
		*m = rateMeter{isHigh: rate > highRate || m.isHigh && rate > normalRate, startedAt: now, startBytes: totalBytes}
	}
}
