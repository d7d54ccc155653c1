package session

import (
	"encoding/binary"
	"sync"
)

const (
	// DatagramSize is the most that a session sends. It fits the least MTU that IPv6 allows, so
	// a change of the path's MTU has no effect. See journal/datagram-transport.md.
	DatagramSize = 1232
	// MaxDatagramSize is the most that a session accepts.
	MaxDatagramSize = 1452

	sizePrefixSize = 2
	// symbolOverhead is the size of a data or repair datagram without its symbol.
	symbolOverhead = envelopeSize + symbolHeaderSize
	maxSymbolSize  = MaxDatagramSize - symbolOverhead

	// windowLength bounds the segments that a receiver holds: 19 MB, which exceeds gRPC's window.
	windowLength = 1 << 14
	// handshakeWindowLength is all that a peer may send before it is authenticated.
	handshakeWindowLength = 64
)

// segment is a range of the byte stream that fits in one datagram. Its symbol for
// the erasure code is the payload after its size, so a repair restores both.
type segment [maxSymbolSize]byte

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// newSegment returns an empty segment.
func newSegment() *segment {
	s := segmentPool.Get().(*segment)
	binary.LittleEndian.PutUint16(s[:], 0)
	return s
}

// parseSegment copies symbol, which may have padding. It returns nil if symbol is truncated.
func parseSegment(symbol []byte) *segment {
	if len(symbol) < sizePrefixSize || sizePrefixSize+int(binary.LittleEndian.Uint16(symbol)) > len(symbol) {
		return nil
	}
	s := newSegment()
	copy(s[:], symbol)
	return s
}

func (s *segment) getSymbol() []byte { return s[:sizePrefixSize+binary.LittleEndian.Uint16(s[:])] }

func (s *segment) getPayload() []byte { return s.getSymbol()[sizePrefixSize:] }

// appendPayload appends as much of data as fits in a datagram, and returns that size.
func (s *segment) appendPayload(data []byte) int {
	start := len(s.getSymbol())
	size := copy(s[start:DatagramSize-symbolOverhead], data)
	binary.LittleEndian.PutUint16(s[:], uint16(start+size-sizePrefixSize))
	return size
}

func (s *segment) getDatagramSize() int { return symbolOverhead + len(s.getSymbol()) }
