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
	end, baseOffset := len(output)+size, 0
	for len(delta) > 0 {
		literalSize, fieldSize := binary.Uvarint(delta)
		if fieldSize <= 0 || literalSize > uint64(min(len(delta)-fieldSize, end-len(output))) {
			return nil, fmt.Errorf("%w: a literal exceeds the delta or the value's %d bytes", ErrCorrupt, size)
		}
		delta = delta[fieldSize:]
		output, delta = append(output, delta[:literalSize]...), delta[literalSize:]

		copySize, fieldSize := binary.Uvarint(delta)
		if fieldSize <= 0 || copySize > uint64(end-len(output)) {
			return nil, fmt.Errorf("%w: a copy is truncated or exceeds the value's %d bytes", ErrCorrupt, size)
		}
		delta = delta[fieldSize:]
		shift, fieldSize := binary.Varint(delta)
		if fieldSize <= 0 || shift < -int64(baseOffset) || shift > int64(len(base)-baseOffset)-int64(copySize) {
			return nil, fmt.Errorf("%w: a copy is truncated or lies outside the base's %d bytes", ErrCorrupt, len(base))
		}
		start := baseOffset + int(shift)
		baseOffset = start + int(copySize)
		output, delta = append(output, base[start:baseOffset]...), delta[fieldSize:]
	}
	if len(output) != end {
		return nil, fmt.Errorf("%w: it lacks %d of the value's %d bytes", ErrCorrupt, end-len(output), size)
	}
	return output, nil
}
