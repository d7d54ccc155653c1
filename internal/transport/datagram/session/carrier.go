package session

import (
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

const (
	// silenceTimeout, plus a round trip, is how long a datagram may stay unanswered before the
	// stream moves to TCP. It is shorter than any election timeout.
	silenceTimeout = 120 * time.Millisecond
	// stallFactor times that ends a stall despite acks, as when the path's MTU has shrunk.
	stallFactor = 4

	// On a flapping path, a session resends all segments in flight when an ack is overdueTimeout
	// late, and each resendInterval from then on. The ack after an outage comes a round trip later.
	overdueTimeout = 10 * time.Millisecond
	resendInterval = 40 * time.Millisecond

	// Probes are sent at a quarter of the time spent on TCP, within these bounds.
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	maxRoundTrip     = 5 * time.Second
	// blockedTimeout is how long TCP must work without UDP before UDP counts as blocked.
	blockedTimeout = time.Second
)

// probeSizes lists the datagram sizes in use, in decreasing order. The middle one fits most tunnels.
var probeSizes = [...]int{MaxDatagramSize, 1372, minDatagramSize}

// carrier is the choice between UDP and TCP for the outbound stream.
type carrier struct {
	// datagramSize is the largest of probeSizes that has passed. It is 0 while the stream uses TCP.
	datagramSize int
	// fallbackTime is when the stream began to use TCP, and frameTime when the last frame arrived.
	fallbackTime, frameTime time.Duration
	// The probe of probeSizes[probeIndex] is due at probeTime.
	probeIndex int
	probeTime  time.Duration
	// Segments have been in flight without a break since flightTime. The oldest was last acknowledged at progressTime.
	flightTime, progressTime time.Duration
	// resendTime is the earliest time to resend all segments. It is Never unless the path is flapping.
	resendTime time.Duration
}

// UsesUDP reports whether the outbound stream travels in datagrams.
func (c *carrier) UsesUDP() bool { return c.datagramSize > 0 }

// IsUDPBlocked reports whether the peer answers over TCP, but has not answered over UDP for some time.
func (s *Session) IsUDPBlocked() bool {
	return s.authenticator != nil && !s.UsesUDP() && !s.isClosing && s.frameTime > s.fallbackTime+blockedTimeout
}

// getFallbackDeadline returns when the stream moves to TCP, unless an ack arrives.
func (s *Session) getFallbackDeadline() time.Duration {
	if !s.UsesUDP() || !s.sender.hasUnacknowledged() {
		return Never
	}
	return min(s.progressTime+stallFactor*(s.flight.roundTrip+silenceTimeout), s.getSilenceDeadline(silenceTimeout))
}

func (s *Session) getResendDeadline() time.Duration {
	return max(s.resendTime, s.getSilenceDeadline(ackInterval+overdueTimeout))
}

// getSilenceDeadline returns when segments in flight will have had no answer for a round trip and timeout.
func (s *Session) getSilenceDeadline(timeout time.Duration) time.Duration {
	if !s.UsesUDP() || !s.sender.hasUnacknowledged() || len(s.flight.datagrams) == 0 {
		return Never
	}
	return max(s.flight.datagrams[0].sendTime, s.flightTime) + s.flight.roundTrip + timeout
}

func (s *Session) updateResendTime(now time.Duration) {
	if s.options.Class == congestion.Bulk || !s.path.GetStatus(now).IsFlapping {
		s.resendTime = Never
	} else {
		s.resendTime = min(s.resendTime, now)
	}
}

func (s *Session) switchToTCP(now time.Duration) {
	s.datagramSize, s.fallbackTime, s.probeTime, s.probeIndex = 0, now, now, 0
	s.sender.rewindStream()
}

// confirmDatagramSize records that a datagram of arrivedSize has passed. The stream moves
// to UDP once all its segments fit. What TCP has not delivered yet then counts as lost, since TCP may be in slow start.
func (s *Session) confirmDatagramSize(arrivedSize uint64, now time.Duration) {
	for _, size := range probeSizes {
		if uint64(size) > arrivedSize || size <= s.datagramSize {
			continue
		}
		if !s.UsesUDP() {
			if s.isClosing || getMaxDatagramSize(s.sender.segments) > size {
				return
			}
			s.sender.next, s.flightTime, s.progressTime = s.sender.sealedEnd, now, now
		}
		s.datagramSize = size
	}
}

func (s *Session) getProbeDeadline() time.Duration {
	// The acceptor learns the dialer's address from its first datagram.
	if s.UsesUDP() || s.isClosing || !s.options.IsDialer && s.arrivals.largestNumber == 0 {
		return Never
	}
	return s.probeTime
}

func (s *Session) appendProbe(buffer []byte, number uint64, now time.Duration) []byte {
	size := probeSizes[s.probeIndex]
	if s.probeIndex = (s.probeIndex + 1) % len(probeSizes); s.probeIndex == 0 {
		s.probeTime = now + min(max((now-s.fallbackTime)/4, minProbeInterval), maxProbeInterval)
	}
	s.flight.forgetDatagrams(now - maxRoundTrip)
	s.flight.datagrams = append(s.flight.datagrams, sentDatagram{number: number, sendTime: now})
	return append(append(buffer, byte(kindProbe)), make([]byte, size-envelopeSize-1)...)
}
