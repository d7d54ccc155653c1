package session

import "time"

const (
	// A repair that is due within maxRepairAdvance leaves with the data, which saves a wake-up on both nodes.
	maxRepairAdvance = 750 * time.Microsecond
	// After maxTailLength segments the repair is cheap enough to be advanced by maxLongTailAdvance. So each batch
	// of a busy journal ends with one, unless the path is congested.
	maxTailLength      = 8
	maxLongTailAdvance = 4 * time.Millisecond
)

// repairSchedule decides when to send repairs.
type repairSchedule struct {
	// credit grows by the path's parity ratio with each segment. A repair is due at 1.
	credit float64
	// tailLength counts the segments that no repair has followed. One is due for them at tailTime,
	// which is the path's interval after the previous repair, so that frequent small writes share their repairs.
	tailLength int
	tailTime   time.Duration
}

func (r *repairSchedule) addSegment(now time.Duration) {
	r.tailLength++
	if r.tailTime < now+maxRepairAdvance || r.tailLength >= maxTailLength && r.tailTime <= now+maxLongTailAdvance {
		r.tailTime = now
	}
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
	if !s.sender.hasUnacknowledged() && now >= s.getStreamDeadline() {
		s.followPathStatus(now) // An idle session has had no ack that would have told it.
	}
	if now >= s.getFallbackDeadline() {
		s.options.Counters.Timeouts.Add(1)
		s.switchToTCP(now)
	} else if now >= s.getResendDeadline() {
		s.resendTime = now + resendInterval
		s.sender.markUnframedLost()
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
	_, hasSegment := s.peekDatagramSegment()
	switch {
	case !s.UsesUDP():
		return Never
	case hasSegment || s.isRepairEarned():
		return s.paceTime
	case s.repairs.tailLength > 0 && s.sender.hasUnacknowledged():
		return max(s.paceTime, s.repairs.tailTime)
	}
	return Never
}

// peekDatagramSegment returns the segment to send next on UDP.
func (s *Session) peekDatagramSegment() (sequence uint64, exists bool) {
	sequence, exists = s.sender.peekSegment()
	return sequence, exists && s.maySendDataOnUDP() && (!s.isThrottled || s.sender.hasBacklog())
}

func (s *Session) isRepairEarned() bool { return s.repairs.credit >= 1 && s.sender.hasUnacknowledged() }

// appendStreamPacket appends the data or repair packet that is due, unless the pacer delays it.
func (s *Session) appendStreamPacket(buffer []byte, number uint64, now time.Duration) []byte {
	sequence, hasSegment := s.peekDatagramSegment()
	if !hasSegment || s.isRepairEarned() {
		return s.appendRepair(buffer, number, now)
	}
	sent := s.sender.getSegment(sequence)
	if !s.reserveDatagram(number, sent.getDatagramSize(), now) {
		return buffer
	}
	s.startFlight(now)
	if sequence < s.sender.next {
		s.options.Counters.RetransmittedSegments.Add(1)
	} else {
		ratio, _ := s.path.GetParity(s.options.Class, now)
		s.repairs.credit += ratio
	}
	sent.number = number
	s.repairs.addSegment(now)
	return s.sender.appendSegment(buffer, sequence)
}

func (s *Session) appendRepair(buffer []byte, number uint64, now time.Duration) []byte {
	size := getMaxDatagramSize(s.sender.getRepairWindow())
	if !s.reserveDatagram(number, size, now) {
		return buffer
	}
	s.options.Counters.ParityBytes.Add(uint64(size))
	_, interval := s.path.GetParity(s.options.Class, now)
	s.repairs = repairSchedule{credit: max(s.repairs.credit-1, 0), tailTime: now + interval}
	return s.sender.appendRepair(buffer)
}

// reserveDatagram reports whether the pacer lets a datagram pass now, and if so records it as sent.
func (s *Session) reserveDatagram(number uint64, size int, now time.Duration) bool {
	if len(s.flight.datagrams) > 0 && now > s.flight.datagrams[len(s.flight.datagrams)-1].sendTime+s.flight.getAnswerTimeout()+silenceTimeout {
		s.ReleasePath() // The last datagrams were lost, so no ack accounts for them.
	}
	retryDelay := s.path.ReserveBytes(s.options.Class, size, s.flight.size > 0, now)
	s.paceTime = now + retryDelay
	if retryDelay == 0 {
		s.flight.addDatagram(sentDatagram{number: number, sendTime: now, size: size})
	}
	return retryDelay == 0
}
