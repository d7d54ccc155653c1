// Package wire decodes the little-endian binary formats of batches and files.
// Encoding mostly needs only the Append functions of encoding/binary.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports a field that extends past the end of the input or overflows.
var ErrMalformed = errors.New("field is truncated or overflows")

// ErrUnsupported reports a version, kind or flag of a later release. Such input is intact, and must not be discarded as corrupt.
var ErrUnsupported = errors.New("unknown to this release")

// Decoder reads consecutive fields from untrusted bytes. After the first
// failure every read returns zero, so a caller checks GetError once, at the end.
type Decoder struct {
	data   []byte
	offset int
	failed bool
}

// NewDecoder returns a decoder that reads data from offset on.
func NewDecoder(data []byte, offset int) Decoder { return Decoder{data: data, offset: offset} }

// GetOffset returns the offset of the next field.
func (d *Decoder) GetOffset() int { return d.offset }

// HasRemaining reports whether unread bytes remain and no read has failed.
func (d *Decoder) HasRemaining() bool { return d.offset < len(d.data) }

// GetError returns ErrMalformed if any read failed.
func (d *Decoder) GetError() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

func (d *Decoder) markFailed() { d.failed, d.offset = true, len(d.data) }

// ReadBytes returns the next size bytes without copying them.
func (d *Decoder) ReadBytes(size uint64) []byte {
	if size > uint64(len(d.data)-d.offset) {
		d.markFailed()
		return nil
	}
	start := d.offset
	d.offset += int(size)
	return d.data[start:d.offset:d.offset]
}

// ReadSized returns what AppendSized appended, without copying it.
func (d *Decoder) ReadSized() []byte { return d.ReadBytes(d.ReadUvarint()) }

// ReadUvarint reads a variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data[d.offset:])
	if size <= 0 {
		d.markFailed()
		return 0
	}
	d.offset += size
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadBytes(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadUint32 reads a fixed-size integer.
func (d *Decoder) ReadUint32() uint32 {
	if field := d.ReadBytes(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads a fixed-size integer.
func (d *Decoder) ReadUint64() uint64 {
	if field := d.ReadBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}
