package session

import "time"

// When the sender has nothing more to send, tailRepairCount repairs follow. The first is sent at once,
// unless there was one within the path's interval, so that frequent small writes share their repairs.
const tailRepairCount = 2

// repairSchedule decides when to send repairs.
type repairSchedule struct {
	// credit grows by the path's parity ratio with each segment. A repair is due at 1.
	credit float64
	// pendingTailCount repairs remain to be sent, the first at tailTime.
	pendingTailCount int
	tailTime         time.Duration
	row              uint8
}

// GetDeadline returns the time at which AppendDatagram must be called again, or Never.
func (s *Session) GetDeadline() time.Duration {
	if s.authenticator == nil {
		return Never
	}
	return min(s.getFallbackDeadline(), s.getResendDeadline(), s.arrivals.getDeadline(), s.getProbeDeadline(), s.getStreamDeadline())
}

// AppendDatagram appends the next datagram that is due to buffer. It appends nothing if none is.
func (s *Session) AppendDatagram(buffer []byte, now time.Duration) []byte {
	if s.authenticator == nil {
		return buffer
	}
	if now >= s.getFallbackDeadline() {
		s.options.Counters.Timeouts.Add(1)
		s.switchToTCP(now)
	} else if now >= s.getResendDeadline() {
		s.resendTime = now + resendInterval
		s.sender.markAllLost()
	}
	datagram, number := s.authenticator.appendPrefix(buffer)
	switch {
	case now >= s.arrivals.getDeadline():
		a := s.arrivals.takeAck(now)
		a.next, a.limit, a.gaps = s.receiver.getNext(), s.receiver.limit, s.receiver.takeGaps()
		datagram = appendAck(datagram, a)
	case now >= s.getProbeDeadline():
		datagram = s.appendProbe(datagram, number, now)
	case now >= s.getStreamDeadline():
		datagram = s.appendStreamPacket(datagram, number, now)
	}
	if len(datagram) == len(buffer)+prefixSize {
		return buffer
	}
	s.options.Counters.SentBytes.Add(uint64(len(datagram) + tagSize - len(buffer)))
	return s.authenticator.appendTag(datagram, len(buffer))
}

// getStreamDeadline returns when the next data or repair datagram is due.
func (s *Session) getStreamDeadline() time.Duration {
	switch _, hasSegment := s.sender.peekSegment(); {
	case !s.UsesUDP():
		return Never
	case hasSegment || s.isRepairEarned():
		return s.paceTime
	case s.repairs.pendingTailCount > 0 && s.sender.hasUnacknowledged():
		return max(s.paceTime, s.repairs.tailTime)
	}
	return Never
}

func (s *Session) isRepairEarned() bool { return s.repairs.credit >= 1 && s.sender.hasUnacknowledged() }

// appendStreamPacket appends the data or repair packet that is due, unless the pacer delays it.
func (s *Session) appendStreamPacket(buffer []byte, number uint64, now time.Duration) []byte {
	sequence, hasSegment := s.sender.peekSegment()
	if !hasSegment || s.isRepairEarned() {
		return s.appendRepair(buffer, number, now)
	}
	sent := s.sender.getSegment(sequence)
	if !s.reserveDatagram(number, sent.getDatagramSize(), now) {
		return buffer
	}
	if !s.sender.hasUnacknowledged() {
		s.flightTime, s.progressTime = now, now
	}
	if sequence < s.sender.next {
		s.options.Counters.RetransmittedSegments.Add(1)
	} else {
		ratio, _ := s.path.GetParity(s.options.Class, now)
		s.repairs.credit += ratio
	}
	sent.number, sent.sendTime, s.repairs.pendingTailCount = number, now, tailRepairCount
	return s.sender.appendSegment(buffer, sequence)
}

func (s *Session) appendRepair(buffer []byte, number uint64, now time.Duration) []byte {
	size := getMaxDatagramSize(s.sender.getRepairWindow())
	if !s.reserveDatagram(number, size, now) {
		return buffer
	}
	s.options.Counters.ParityBytes.Add(uint64(size))
	_, interval := s.path.GetParity(s.options.Class, now)
	r := &s.repairs
	r.credit, r.pendingTailCount, r.tailTime, r.row = max(r.credit-1, 0), r.pendingTailCount-1, now+interval, r.row+1
	return s.sender.appendRepair(buffer, r.row)
}

// reserveDatagram reports whether the pacer lets a datagram pass now, and if so records it as sent.
func (s *Session) reserveDatagram(number uint64, size int, now time.Duration) bool {
	budget, retryDelay := s.path.ReserveBytes(s.options.Class, size, now)
	if s.paceTime = now + retryDelay; retryDelay == 0 {
		s.flight.datagrams = append(s.flight.datagrams, sentDatagram{number, now, size, budget})
	}
	return retryDelay == 0
}

// QueueHeartbeat makes a frame due.
func (s *Session) QueueHeartbeat() { s.isFrameAckDue = true }

// HasFrame reports whether a packet is due on the TCP connection.
func (s *Session) HasFrame() bool {
	_, hasSegment := s.sender.peekSegment()
	isEndDue := s.isClosing && s.sender.next == s.sender.getEnd()
	return !s.isEndSent && (s.isFrameAckDue || hasSegment && !s.UsesUDP() || isEndDue)
}

// AppendFrame appends the next packet for the TCP connection to buffer. HasFrame must be true.
func (s *Session) AppendFrame(buffer []byte) []byte {
	if s.isFrameAckDue {
		s.isFrameAckDue = false
		return appendAck(buffer, ack{next: s.receiver.getNext(), limit: s.receiver.limit})
	}
	if sequence, hasSegment := s.sender.peekSegment(); hasSegment {
		return s.sender.appendSegment(buffer, sequence)
	}
	s.isEndSent = true
	return append(buffer, byte(kindEnd))
}
