package rpc

import (
	"encoding/binary"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
)

const (
	frameHeaderSize = 9
	// messagePrefixSize is the compression flag and the length that precede each gRPC message.
	messagePrefixSize = 5
	// maxTransferGap is the longest pause within a message that counts as transfer time. A longer one is a stalled sender.
	maxTransferGap = 4 * time.Second
	// A stream that the client cancels ends without a received frame. Above
	// maxPartialMessages, the messages that got no data for pruneInterval are dropped.
	maxPartialMessages = 1024
	pruneInterval      = time.Minute
)

// TransferMeter measures the time in which a client's connections are receiving a gRPC message: from one of its
// bytes to the next. That is nearly all the time on a saturated link, and nearly none on a link with spare
// capacity, whatever its traffic. gRPC reports only complete messages. The zero value is ready for use.
type TransferMeter struct{ duration atomic.Int64 }

// GetDuration returns the total transfer time. It is safe for concurrent use.
func (m *TransferMeter) GetDuration() time.Duration { return time.Duration(m.duration.Load()) }

// WrapCredentials returns client credentials whose connections m measures.
func (m *TransferMeter) WrapCredentials(security credentials.TransportCredentials) credentials.TransportCredentials {
	return observingCredentials{security, func(secured net.Conn) net.Conn {
		scanner := newFrameScanner(m)
		reader := observedConnection{secured, func(data []byte) { scanner.scanFrames(data, time.Now()) }}
		return &windowUpdateObserver{Conn: reader, scanner: scanner, unsentSize: len(http2.ClientPreface)}
	}}
}

// windowUpdateObserver reports each WINDOW_UPDATE frame that a client sends to scanner. gRPC does not write concurrently.
type windowUpdateObserver struct {
	net.Conn
	scanner *frameScanner
	// header holds the first headerSize bytes of the next frame's header, which follows unsentSize bytes.
	header                 [frameHeaderSize]byte
	headerSize, unsentSize int
}

func (o *windowUpdateObserver) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		size := min(len(remaining), o.unsentSize)
		if o.unsentSize -= size; size == 0 {
			size = copy(o.header[o.headerSize:], remaining)
			o.headerSize += size
		}
		if remaining = remaining[size:]; o.headerSize == frameHeaderSize {
			frame := parseFrameHeader(o.header)
			o.headerSize, o.unsentSize = 0, int(frame.Length)
			if frame.Type == http2.FrameWindowUpdate {
				o.scanner.recordWindowUpdate(frame.StreamID, time.Now())
			}
		}
	}
	return o.Conn.Write(data)
}

func parseFrameHeader(header [frameHeaderSize]byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(header[:]) >> 8, Type: http2.FrameType(header[3]), Flags: http2.Flags(header[4]),
		StreamID: binary.BigEndian.Uint32(header[5:]) &^ (1 << 31),
	}
}

// frameScanner follows the HTTP/2 frames that one connection receives.
type frameScanner struct {
	meter *TransferMeter
	// header holds the first headerSize bytes of the next frame's header.
	header     [frameHeaderSize]byte
	headerSize int
	// These describe the current frame. unreadSize includes paddingSize.
	streamID                uint32
	isData, awaitsPadLength bool
	unreadSize, paddingSize int

	// mutex guards partialMessages, which the writing goroutine also uses.
	mutex sync.Mutex
	// partialMessages has the streams whose latest message is incomplete.
	partialMessages map[uint32]partialMessage
	// meter includes the time up to countedTime, so that concurrent messages count once.
	countedTime, pruneTime time.Time
}

type partialMessage struct {
	prefixSize int
	// remainingSize is the rest of the payload, once the prefix is complete.
	remainingSize uint32
	receiveTime   time.Time
}

func newFrameScanner(meter *TransferMeter) *frameScanner {
	return &frameScanner{meter: meter, partialMessages: map[uint32]partialMessage{}}
}

// recordWindowUpdate excludes the stream's current pause up to now, in which its sender may have waited for a slow
// consumer on an idle link. On a saturated link that excludes one pause between packets for each quarter of the window.
func (s *frameScanner) recordWindowUpdate(streamID uint32, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message, isPartial := s.partialMessages[streamID]; isPartial {
		message.receiveTime = now
		s.partialMessages[streamID] = message
	}
}

// scanFrames takes the data of one read, which may end anywhere in a frame.
func (s *frameScanner) scanFrames(data []byte, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(data) > 0 {
		size := 1
		switch {
		case s.unreadSize == 0:
			size = copy(s.header[s.headerSize:], data)
			if s.headerSize += size; s.headerSize == frameHeaderSize {
				s.beginFrame()
			}
		case s.awaitsPadLength:
			s.paddingSize, s.awaitsPadLength = int(data[0]), false
			s.unreadSize--
		case s.isData && s.unreadSize > s.paddingSize:
			size = min(len(data), s.unreadSize-s.paddingSize)
			s.scanMessages(data[:size], now)
			s.unreadSize -= size
		default:
			size = min(len(data), s.unreadSize)
			s.unreadSize -= size
		}
		data = data[size:]
	}
	if len(s.partialMessages) > maxPartialMessages && now.Sub(s.pruneTime) > pruneInterval {
		maps.DeleteFunc(s.partialMessages, func(_ uint32, message partialMessage) bool { return now.Sub(message.receiveTime) > pruneInterval })
		s.pruneTime = now
	}
}

func (s *frameScanner) beginFrame() {
	frame := parseFrameHeader(s.header)
	s.headerSize, s.paddingSize = 0, 0
	s.unreadSize, s.streamID = int(frame.Length), frame.StreamID
	s.isData = frame.Type == http2.FrameData
	s.awaitsPadLength = s.isData && frame.Flags.Has(http2.FlagDataPadded)
	if frame.Type == http2.FrameRSTStream || frame.Type == http2.FrameHeaders {
		delete(s.partialMessages, s.streamID)
	}
}

// scanMessages takes a part of the payload of the current DATA frame.
func (s *frameScanner) scanMessages(data []byte, now time.Time) {
	message, isContinued := s.partialMessages[s.streamID]
	if gap := now.Sub(message.receiveTime); isContinued && gap > 0 && gap <= maxTransferGap {
		s.meter.duration.Add(int64(min(gap, now.Sub(s.countedTime))))
		s.countedTime = now
	}
	for len(data) > 0 {
		size := 1
		if message.prefixSize < messagePrefixSize {
			message.remainingSize = message.remainingSize<<8 | uint32(data[0]) // The length shifts the flag out.
			message.prefixSize++
		} else {
			size = int(min(uint32(len(data)), message.remainingSize))
			message.remainingSize -= uint32(size)
		}
		if data = data[size:]; message.prefixSize == messagePrefixSize && message.remainingSize == 0 {
			message.prefixSize = 0
		}
	}
	if message.receiveTime = now; message.prefixSize == 0 {
		delete(s.partialMessages, s.streamID)
	} else {
		s.partialMessages[s.streamID] = message
	}
}
