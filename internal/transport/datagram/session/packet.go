package session

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/transport/datagram/parity"
)

// A packet is the body of a datagram, or of a frame on the TCP connection.
// Fixed-size integers are little-endian. The fields of an ack are uvarints.
//
//	data:   kind | sequence (8) | 0 (1)     | 0 (1)   | symbol: payload size (2), payload
//	repair: kind | first (8)    | count (1) | row (1) | combination of symbols
//	ack:    kind | next | limit | largest number | delay in µs | packet count | largest size | gaps: (start - next, length)...
//	probe:  kind | padding
//	end:    kind
type packet struct {
	kind packetKind
	// repair holds the sequence number and the symbol of a data packet too.
	repair parity.Repair
	ack    ack
}

type packetKind uint8

const (
	kindData packetKind = iota + 1
	kindRepair
	kindAck
	kindProbe
	kindEnd
	// kindMessage is no packet; see message.go.
	kindMessage
)

const (
	// symbolHeaderSize is the same for data and repairs, because segmentation offload needs datagrams of equal size.
	symbolHeaderSize = 11
	// maxGapCount keeps an ack within DatagramSize.
	maxGapCount = 256
)

var errMalformed = errors.New("the peer sent a malformed packet")

// ack is the state of a receiver. Each is valid by itself, so acks may be lost or reordered.
type ack struct {
	// All segments before next have arrived. The sender may send those before limit.
	next, limit uint64
	// largestNumber is that of a datagram other than an ack, which arrived delay ago. Those before it have arrived or are lost.
	largestNumber uint64
	delay         time.Duration
	// packetCount counts the data and repair datagrams up to it that have arrived.
	packetCount uint64
	// largestSize is the size of the largest datagram since the previous ack.
	largestSize uint64
	// gaps lists some of the missing segments.
	gaps []gap
}

// gap is the range [start, end) of sequence numbers.
type gap struct{ start, end uint64 }

func appendSymbolHeader(buffer []byte, kind packetKind, header parity.Repair) []byte {
	return append(binary.LittleEndian.AppendUint64(append(buffer, byte(kind)), header.First), header.Count, header.Row)
}

func appendData(buffer []byte, sequence uint64, data *segment) []byte {
	return append(appendSymbolHeader(buffer, kindData, parity.Repair{First: sequence}), data.getSymbol()...)
}

func appendAck(buffer []byte, a ack) []byte {
	buffer = append(buffer, byte(kindAck))
	for _, field := range [...]uint64{a.next, a.limit, a.largestNumber, uint64(a.delay.Microseconds()), a.packetCount, a.largestSize} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, missing := range a.gaps {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, missing.start-a.next), missing.end-missing.start)
	}
	return buffer
}

// parsePacket returns a packet that refers to data.
func parsePacket(data []byte) (packet, error) {
	decoder := wire.NewDecoder(data, 0)
	p := packet{kind: packetKind(decoder.ReadUint8())}
	var isValid bool
	switch p.kind {
	case kindData, kindRepair:
		p.repair = parity.Repair{First: decoder.ReadUint64(), Count: decoder.ReadUint8(), Row: decoder.ReadUint8()}
		p.repair.Data = data[decoder.GetOffset():]
		isValid = p.repair.Count <= parity.WindowLength && len(p.repair.Data) <= maxSymbolSize
	case kindAck:
		p.ack, isValid = parseAck(&decoder)
	case kindProbe, kindEnd:
		isValid = true
	}
	if !isValid || decoder.GetError() != nil {
		return packet{}, errMalformed
	}
	return p, nil
}

func parseAck(decoder *wire.Decoder) (a ack, isValid bool) {
	a.next, a.limit, a.largestNumber = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	a.delay = time.Duration(uint32(decoder.ReadUvarint())) * time.Microsecond
	a.packetCount, a.largestSize = decoder.ReadUvarint(), decoder.ReadUvarint()
	for previousEnd := uint64(0); decoder.HasRemaining(); {
		offset, length := decoder.ReadUvarint(), decoder.ReadUvarint()
		if offset < previousEnd || offset > windowLength || length > windowLength {
			return ack{}, false
		}
		previousEnd = offset + length
		a.gaps = append(a.gaps, gap{a.next + offset, a.next + previousEnd})
	}
	return a, true
}
