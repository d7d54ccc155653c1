package congestion

import "time"

const (
	// burstDuration covers a timer that fires 2 ms late. At the initial rates,
	// a burst of both budgets fits in a socket buffer of 208 KiB.
	burstDuration = 3 * time.Millisecond
	minBurstSize  = 16 << 10

	// A rate grows by a fraction in each round trip. After a reduction that fraction
	// restarts at 0, so the rate stays near the link's capacity for several round trips.
	growthStep = 0.01
	// At probeGrowth the rate is well above the old capacity, which is then obsolete. The fraction doubles from there.
	probeGrowth = 0.09
	maxGrowth   = 0.25
	// additiveGrowth, in bytes per second, makes paths that share a link converge to equal rates.
	additiveGrowth = 15e3
)

// tokenBucket paces one budget.
type tokenBucket struct {
	rate float64
	// balance is in bytes, as of refillTime. It is negative after an overdraft.
	balance    float64
	refillTime time.Duration
	growth     float64
}

func newTokenBucket(rate float64) tokenBucket {
	return tokenBucket{rate: rate, balance: minBurstSize, growth: maxGrowth}
}

// getDelay returns the time until the bucket is overdrawn by at most overdraftSize.
func (b *tokenBucket) getDelay(overdraftSize float64, now time.Duration) time.Duration {
	if now > b.refillTime {
		burstSize := max(b.rate*burstDuration.Seconds(), minBurstSize)
		b.balance, b.refillTime = min(b.balance+b.rate*(now-b.refillTime).Seconds(), burstSize), now
	}
	return time.Duration(max(-b.balance-overdraftSize, 0) / b.rate * float64(time.Second))
}

// reduceRate sets the rate, and lets nothing pass for pause.
func (b *tokenBucket) reduceRate(rate float64, pause, now time.Duration) {
	b.rate, b.growth = max(min(rate, b.rate), minRate), 0
	b.balance, b.refillTime = -b.rate*pause.Seconds(), now
}

// growRate applies the growth of roundTripCount round trips, up to limit.
func (b *tokenBucket) growRate(roundTripCount, limit float64) {
	step := growthStep
	if b.growth > probeGrowth {
		step = b.growth
	}
	b.growth = min(b.growth+step*roundTripCount, maxGrowth)
	b.rate = max(b.rate, min(b.rate+(b.rate*b.growth+additiveGrowth)*roundTripCount, limit))
}
