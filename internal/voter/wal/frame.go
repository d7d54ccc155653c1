package wal

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// A frame starts at a block boundary and is padded to the next one, so that a
// torn write cannot damage an earlier frame.
//
//	offset  size  field
//	     0   512  header
//	   512   512  the same header, in another sector
//	  1024        payload: consecutive batches, each with its own checksum
//
// A header is laid out as follows. Integers are little-endian.
//
//	  0     8  magic
//	  8     8  XXH3-64 of the remaining 496 bytes, seeded with the log's salt
//	 16     8  sequence number
//	 24    48  base position
//	 72    48  confirmed position
//	120     8  index after the payload
//	128     8  cursor after the payload
//	136     4  payload size
//	140     1  data loss mark
//	141    16  hash of the payload's last batch if it was shipped, else zero
//	157     v  state size, then the state
//	        8  number of the segment that holds the next frame
//	        8  durable size of that segment; 0 in releases 0.1.0 and 0.2.0
const (
	headerMagic    = "TMWALFRM"
	headerSize     = 512
	checksumOffset = 8
	fieldsOffset   = 16
	payloadOffset  = 2 * headerSize

	// MaxStateSize bounds the state that SaveState accepts, in bytes.
	MaxStateSize = 320
)

// dataLoss records that recovery found less than the log may once have held.
type dataLoss uint8

const (
	lossNone dataLoss = iota
	lossBlank
	lossDamaged
)

// header is the confirm record. It describes the whole log, so recovery needs only the newest one.
type header struct {
	// sequence increases with every frame, across segments and restarts.
	sequence uint64
	// The log holds the batches after base, through confirmed. All of them were
	// synced before this frame was written. The payload follows confirmed.
	base      batch.Position
	confirmed batch.Position
	// lastIndex and lastCursor equal those of confirmed if the payload is empty.
	lastIndex   uint64
	lastCursor  uint64
	payloadSize uint32
	loss        dataLoss
	// shippedHash is set if recovery may return the payload without a confirm record.
	shippedHash batch.Hash
	state       []byte
	// next lets recovery tell a truncated or missing segment from the end of the log.
	next allocation
}

// allocation is a segment and its durable size.
type allocation struct {
	number uint64
	size   int64
}

func (h *header) getFrameSize() int64 { return vfs.AlignUp(payloadOffset + int64(h.payloadSize)) }

// encodeHeader writes both copies of h to the start of frame.
func encodeHeader(frame []byte, h *header, salt uint64) {
	clear(frame[:headerSize])
	copy(frame, headerMagic)
	fields := binary.LittleEndian.AppendUint64(frame[:fieldsOffset], h.sequence)
	fields = batch.AppendPosition(fields, h.base)
	fields = batch.AppendPosition(fields, h.confirmed)
	fields = binary.LittleEndian.AppendUint64(fields, h.lastIndex)
	fields = binary.LittleEndian.AppendUint64(fields, h.lastCursor)
	fields = binary.LittleEndian.AppendUint32(fields, h.payloadSize)
	fields = append(append(fields, byte(h.loss)), h.shippedHash[:]...)
	fields = binary.LittleEndian.AppendUint64(wire.AppendSized(fields, h.state), h.next.number)
	binary.LittleEndian.PutUint64(frame[len(fields):], uint64(h.next.size)) // The header has room for MaxStateSize.
	binary.LittleEndian.PutUint64(frame[checksumOffset:], computeChecksum(frame, salt))
	copy(frame[headerSize:], frame[:headerSize])
}

// computeChecksum is salted so that a client's value cannot pass for a header.
func computeChecksum(sector []byte, salt uint64) uint64 {
	return xxh3.HashSeed(sector[fieldsOffset:headerSize], salt)
}

// parseNewestHeader returns the newer valid copy of the header in block. The
// copies differ if a write to a recycled segment was torn between them.
func parseNewestHeader(block []byte, salt uint64) (newest header, found bool) {
	for _, sector := range [...][]byte{block[:headerSize], block[headerSize:payloadOffset]} {
		h, ok := decodeHeader(sector)
		if ok && binary.LittleEndian.Uint64(sector[checksumOffset:]) == computeChecksum(sector, salt) &&
			(!found || h.sequence > newest.sequence) {
			newest, found = h, true
		}
	}
	return newest, found
}

// decodeHeader does not verify the checksum. The returned state refers to sector.
func decodeHeader(sector []byte) (header, bool) {
	if !bytes.HasPrefix(sector, []byte(headerMagic)) {
		return header{}, false
	}
	decoder := wire.NewDecoder(sector[:headerSize], fieldsOffset)
	h := header{
		sequence:    decoder.ReadUint64(),
		base:        batch.ReadPosition(&decoder),
		confirmed:   batch.ReadPosition(&decoder),
		lastIndex:   decoder.ReadUint64(),
		lastCursor:  decoder.ReadUint64(),
		payloadSize: decoder.ReadUint32(),
		loss:        dataLoss(decoder.ReadUint8()),
	}
	copy(h.shippedHash[:], decoder.ReadBytes(uint64(len(h.shippedHash))))
	h.state = decoder.ReadBytes(decoder.ReadUvarint())
	h.next = allocation{number: decoder.ReadUint64(), size: int64(decoder.ReadUint64())}
	return h, decoder.GetError() == nil && len(h.state) <= MaxStateSize && h.payloadSize <= maxPayloadSize
}

// HasDataChange reports whether data, the buffer of one file write, is a frame
// whose batches change data. Fault injection uses it to select a sync.
func HasDataChange(data []byte) bool {
	if len(data) < payloadOffset {
		return false
	}
	h, ok := decodeHeader(data)
	return ok && h.lastCursor > h.confirmed.Cursor
}
