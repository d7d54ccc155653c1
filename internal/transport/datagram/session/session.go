// Package session is the protocol of package datagram, as a state machine without I/O, goroutines or a clock.
//
// Each direction is a byte stream, cut into numbered segments. A segment travels on
// one of two carriers. On UDP it is paced, covered by repairs, and sent again if an ack
// still lists it as missing. On TCP it is sent once. A stream starts on TCP, moves to
// UDP when a probe is answered, and returns when acks cease. Each move resends
// what may be missing, and the receiver takes whichever copy arrives first.
// While UDP is throttled, TCP carries the stream, and UDP at most its backlog.
package session

import (
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

// Never is the deadline of a session that waits for no timeout.
const Never = time.Duration(math.MaxInt64)

// Counters accumulates the statistics of any number of sessions.
type Counters struct {
	// SentBytes counts all datagrams, and ParityBytes the repairs among them.
	SentBytes, ParityBytes atomic.Uint64
	// RestoredSegments counts the inbound losses that parity has hidden.
	RestoredSegments atomic.Uint64
	// RetransmittedSegments counts the outbound losses that it has not.
	RetransmittedSegments atomic.Uint64
	// Timeouts counts the moves from UDP to TCP.
	Timeouts atomic.Uint64
}

// Options configures a Session.
type Options struct {
	IsDialer bool
	Class    congestion.Class
	Counters *Counters
}

// Session is one end of a connection. It is not safe for concurrent use.
//
// After each input, and at GetDeadline, the caller sends what AppendDatagram
// produces. It sends frames, in order, as fast as each TCP connection takes them.
type Session struct {
	options Options
	// authenticator and path are nil before Authenticate.
	authenticator *authenticator
	path          *congestion.Path

	sender sender
	carrier
	repairs repairSchedule
	frames  frameSchedule
	flight  flightLog
	// paceTime is the earliest time for the next data or repair datagram.
	paceTime             time.Duration
	isClosing, isEndSent bool

	receiver receiver
	arrivals arrivalLog
	// isFrameAckDue is set by data on TCP, and by a larger window, whose announcement must not be lost.
	isFrameAckDue bool
}

// New returns a session that carries a handshake's worth of bytes, over TCP.
func New(options Options) *Session {
	return &Session{
		options:  options,
		sender:   sender{limit: handshakeWindowLength},
		carrier:  carrier{resendTime: Never},
		arrivals: newArrivalLog(options.Class),
		receiver: receiver{limit: handshakeWindowLength, counters: options.Counters},
	}
}

// Authenticate opens the receive window and enables UDP. Both ends pass the same secret, which no other session has.
func (s *Session) Authenticate(secret []byte, path *congestion.Path, now time.Duration) (ID, error) {
	created, err := newAuthenticator(secret, s.options.IsDialer)
	if err != nil {
		return ID{}, err
	}
	s.authenticator, s.path, s.fallbackTime = created, path, now
	s.extendWindow()
	return created.id, nil
}

func (s *Session) extendWindow() {
	if s.authenticator != nil && s.receiver.extendWindow() {
		s.isFrameAckDue = true
	}
}

// IsWritable reports whether WriteBytes would take bytes.
func (s *Session) IsWritable() bool { return s.sender.isWritable() }

// WriteBytes appends a prefix of data to the outbound stream, and returns its size.
func (s *Session) WriteBytes(data []byte) int { return s.sender.writeBytes(data) }

// CloseStream ends the outbound stream. Its rest and its end travel on the primary TCP connection, which delivers them without this session.
func (s *Session) CloseStream(now time.Duration) {
	if !s.isClosing {
		s.isClosing = true
		s.switchToTCP(now)
		s.sender.rewindStream()
	}
}

// ReleasePath stops counting the session's datagrams as in flight on its path. The caller calls it when the session ends.
func (s *Session) ReleasePath() {
	if s.flight.size > 0 {
		s.path.ReleaseBytes(s.options.Class, s.flight.releaseBytes())
	}
}

// IsReadable reports whether ReadBytes would return bytes.
func (s *Session) IsReadable() bool { return s.receiver.isReadable() }

// ReadBytes fills a prefix of buffer from the inbound stream, and returns its size.
func (s *Session) ReadBytes(buffer []byte) int {
	defer s.extendWindow()
	return s.receiver.readBytes(buffer)
}

// ReceiveFrame handles a packet from any of the TCP connections. It returns io.EOF once the whole stream has arrived. Any error ends the session.
func (s *Session) ReceiveFrame(frame []byte, now time.Duration) error {
	p, err := parsePacket(frame)
	if err != nil {
		return err
	}
	s.frameTime = now
	switch p.kind {
	case kindData:
		s.isFrameAckDue = true
		s.recordDataFrame(now)
		return s.receiver.receiveData(p.repair.First, p.repair.Data)
	case kindRepair:
		return s.receiver.receiveRepair(p.repair)
	case kindAck:
		return s.advanceWindow(p.ack, now)
	case kindEnd:
		return io.EOF
	}
	return errMalformed
}

// Verdict is the result of ReceiveDatagram.
type Verdict uint8

const (
	// Rejected means that the datagram is damaged, forged or replayed, and has changed nothing.
	Rejected Verdict = iota
	// Accepted means that the datagram is the peer's.
	Accepted
	// AcceptedWithSource adds that datagrams do not reach the peer, so its source address is worth trying. An address that works is never replaced.
	AcceptedWithSource
	// AcceptedMessage means that GetMessage returns a message of the peer, and that nothing else has changed.
	AcceptedMessage
)

// ReceiveDatagram handles a datagram from any source. Only the peer can cause an error, which ends the session.
func (s *Session) ReceiveDatagram(datagram []byte, now time.Duration) (Verdict, error) {
	if s.authenticator == nil {
		return Rejected, nil
	}
	number, body := s.authenticator.openDatagram(datagram)
	if number == 0 {
		return Rejected, nil
	}
	if len(body) > 0 && packetKind(body[0]) == kindMessage {
		return AcceptedMessage, nil
	}
	p, err := parsePacket(body)
	verdict := Accepted
	if !s.UsesUDP() || p.kind == kindProbe {
		verdict = AcceptedWithSource
	}
	switch p.kind {
	case kindAck:
		return verdict, s.receiveAck(p.ack, now)
	case kindData:
		err = s.receiver.receiveData(p.repair.First, p.repair.Data)
	case kindRepair:
		err = s.receiver.receiveRepair(p.repair)
	}
	s.arrivals.recordDatagram(number, len(datagram), p.kind == kindProbe, now)
	return verdict, err
}

func (s *Session) advanceWindow(a ack, now time.Duration) error {
	if a.next > s.sender.sealedEnd || a.limit > a.next+windowLength {
		return errMalformed
	}
	if a.next > s.sender.base {
		s.progressTime = now
	}
	s.sender.limit = max(s.sender.limit, a.limit)
	s.sender.releaseSegments(a.next)
	return nil
}

func (s *Session) receiveAck(a ack, now time.Duration) error {
	if err := s.advanceWindow(a, now); err != nil {
		return err
	}
	feedback, isNew := s.flight.recordAck(a, now)
	if isNew {
		s.path.RecordFeedback(s.options.Class, feedback, now)
		s.followPathStatus(now)
	}
	if !s.UsesUDP() && !s.isClosing && a.largestSize >= DatagramSize {
		s.switchToUDP(now)
	}
	if s.UsesUDP() {
		s.sender.markLost(a, s.isThrottled)
	}
	return nil
}
