package session

import (
	"encoding/binary"
	"sync"
)

const (
	// MaxDatagramSize fits an MTU of 1,500 with IPv6, and minDatagramSize the least MTU that IPv6 allows.
	MaxDatagramSize = 1452
	minDatagramSize = 1232

	sizePrefixSize = 2
	// symbolOverhead is the size of a data or repair datagram without its symbol.
	symbolOverhead = envelopeSize + symbolHeaderSize
	maxSymbolSize  = MaxDatagramSize - symbolOverhead

	// windowLength bounds the segments that a receiver holds: 23 MB, which exceeds gRPC's window.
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

// appendPayload appends as much of data as fits in a datagram of datagramSize, and returns that size.
func (s *segment) appendPayload(data []byte, datagramSize int) int {
	start := len(s.getSymbol())
	size := copy(s[start:max(start, datagramSize-symbolOverhead)], data)
	binary.LittleEndian.PutUint16(s[:], uint16(start+size-sizePrefixSize))
	return size
}

func (s *segment) getDatagramSize() int { return symbolOverhead + len(s.getSymbol()) }
