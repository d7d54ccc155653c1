package netfault

import "time"

// policerBurstSize is the size of a policer's token bucket in bytes.
const policerBurstSize = 128 << 10

// Route holds the properties of a Path that only a model of IP packets can have. The zero value has no effect.
type Route struct {
	AddedDelay time.Duration
	// Each packet is delayed by a uniformly random time of up to MaxJitter, which preserves
	// the order of packets, and by one of up to MaxReorderDelay, which does not.
	MaxJitter, MaxReorderDelay time.Duration
	// BufferDuration, unless 0, replaces maxQueueDelay as the size of the queue in front of the bandwidth limit.
	BufferDuration time.Duration
	// A policer drops what exceeds its rate in 10^6 bits per second, and has no queue. 0 is no limit.
	PolicerMbit, UDPPolicerMbit float64
	// UDPMTU, unless 0, is the size of the largest UDP packet that passes. No ICMP message reports a larger one.
	UDPMTU    int
	BlocksUDP bool
}

// policer is a token bucket.
type policer struct {
	tokenCount float64
	refilledAt time.Time
}

func (p *policer) admitPacket(now time.Time, size int, rateMbit float64) bool {
	if rateMbit == 0 {
		return true
	}
	p.tokenCount = min(p.tokenCount+now.Sub(p.refilledAt).Seconds()*rateMbit*1e6/8, policerBurstSize)
	p.refilledAt = now
	if p.tokenCount < float64(size) {
		return false
	}
	p.tokenCount -= float64(size)
	return true
}
