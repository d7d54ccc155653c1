// Package delta encodes a value as its difference from another, the base. docs/deltas.md describes the format:
// a sequence of instructions, in which v is a variable-length integer.
//
//	v  size of a literal, then its bytes, which are appended to the value
//	v  size of a copy from the base, which is appended next. It may be 0
//	v  start of that copy minus the end of the previous one, or minus 0 for the first, in zigzag encoding
//
// A delta holds neither the size nor a checksum of the value. Its carrier names both, and the base.
package delta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrCorrupt reports a delta that does not fit its base or the size of its value.
var ErrCorrupt = errors.New("corrupt delta")

// AppendDecoded appends the value that delta stands for, which must have size bytes. It allocates
// size bytes whatever delta holds, so the caller limits size. Only a checksum detects a wrong base.
func AppendDecoded(output, base, delta []byte, size int) ([]byte, error) {
	if size < 0 {
		return nil, fmt.Errorf("%w: the value has size %d", ErrCorrupt, size)
	}
	output = slices.Grow(output, size)
	end := len(output) + size
	for reader := (instructionReader{delta: delta}); reader.hasRemaining(); {
		if !reader.readInstruction() || reader.baseOffset+reader.copySize > len(base) {
			return nil, fmt.Errorf("%w: an instruction is truncated, or copies from outside the base's %d bytes", ErrCorrupt, len(base))
		}
		if reader.literalSize+reader.copySize > end-len(output) {
			return nil, fmt.Errorf("%w: it exceeds the value's %d bytes", ErrCorrupt, size)
		}
		output = append(append(output, reader.getLiteral(delta)...), base[reader.baseOffset:][:reader.copySize]...)
	}
	if len(output) != end {
		return nil, fmt.Errorf("%w: it lacks %d of the value's %d bytes", ErrCorrupt, end-len(output), size)
	}
	return output, nil
}

// maxFieldValue keeps the sums of offsets and sizes from overflowing.
const maxFieldValue = 1 << 29

// instruction is a literal in its delta, and then a copy from the base.
type instruction struct{ literalOffset, literalSize, baseOffset, copySize int }

func (i *instruction) getLiteral(delta []byte) []byte { return delta[i.literalOffset:][:i.literalSize] }

// instructionReader has the instruction that precedes offset in delta.
type instructionReader struct {
	instruction
	delta  []byte
	offset int
}

func (r *instructionReader) hasRemaining() bool { return r.offset < len(r.delta) }

func (r *instructionReader) readInstruction() (isValid bool) {
	literalSize, literalOffset := readField(r.delta, r.offset)
	copySize, offset := readField(r.delta, literalOffset+literalSize)
	shift, offset := readField(r.delta, offset)
	baseOffset := r.baseOffset + r.copySize + (shift>>1 ^ -(shift & 1))
	r.instruction, r.offset = instruction{literalOffset, literalSize, baseOffset, copySize}, offset
	return offset <= len(r.delta) && 0 <= baseOffset && baseOffset <= maxFieldValue
}

// readField returns a nextOffset beyond delta if the field at offset is truncated or too large.
// Most fields have one or two bytes, which no branch predictor can tell apart.
func readField(delta []byte, offset int) (value, nextOffset int) {
	if offset+1 < len(delta) && delta[offset]&delta[offset+1] < 0x80 {
		isLong := int(delta[offset] >> 7)
		return int(delta[offset]&0x7f) | int(delta[offset+1])<<7&-isLong, offset + 1 + isLong
	}
	field, size := binary.Uvarint(delta[min(offset, len(delta)):])
	if size <= 0 || field > maxFieldValue {
		return 0, len(delta) + 1
	}
	return int(field), offset + size
}
