package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	// blockSize is the unit in which the base is indexed. A common run of 2*blockSize-1 bytes contains a block.
	blockSize  = 16
	nearbySize = 64
	// strideSize is the unit in which long runs are compared, with the runtime's vector instructions.
	strideSize = 128
	// maxInstructionOverhead is the size of an instruction without its literal, for values of up to 1 MiB.
	maxInstructionOverhead = 10
)

// blockIndex maps the hash of a block to the number of one block of the base with that hash.
type blockIndex struct {
	blockNumbers []uint32
	shift        int
}

var blockIndexes = sync.Pool{New: func() any { return new(blockIndex) }}

func (x *blockIndex) indexBase(base []byte) {
	bitCount := bits.Len(uint(len(base)/blockSize)) + 1
	if cap(x.blockNumbers) < 1<<bitCount {
		x.blockNumbers = make([]uint32, 1<<bitCount)
	}
	x.blockNumbers, x.shift = x.blockNumbers[:1<<bitCount], 64-bitCount
	clear(x.blockNumbers)
	for number := range len(base) / blockSize {
		*x.getSlot(base[number*blockSize:]) = uint32(number)
	}
}

func (x *blockIndex) getSlot(data []byte) *uint32 {
	block := (*[blockSize]byte)(data)
	hash := binary.LittleEndian.Uint64(block[:8])*0x9e3779b97f4a7c15 + binary.LittleEndian.Uint64(block[8:])*0xc2b2ae3d27d4eb4f
	return &x.blockNumbers[hash>>(x.shift&63)]
}

func hasEqualBlock(a, b []byte) bool {
	return len(a) >= blockSize && *(*[blockSize]byte)(a) == *(*[blockSize]byte)(b)
}

// AppendEncoded appends a delta of at most maxSize bytes, or reports false and returns output unchanged.
// It gives up once the delta exceeds half of maxSize plus the other half's share for the part of value
// that it has read, so a rewrite costs little. The result depends only on the arguments.
func AppendEncoded(output, base, value []byte, maxSize int) (_ []byte, isEncoded bool) {
	index := blockIndexes.Get().(*blockIndex)
	defer blockIndexes.Put(index)
	isIndexed, isAligned := false, true

	delta := output
	// value[:literalStart] is encoded, and its last copy ended at base[baseEnd].
	literalStart, baseEnd := 0, 0
	for {
		budget := maxSize/2 + int(int64(maxSize/2)*int64(literalStart)/int64(len(value)+1)) - (len(delta) - len(output))
		valueStart, baseStart, isFound := 0, 0, false
		if isAligned {
			valueStart, baseStart, isFound = findNearbyBlock(base, value, literalStart, baseEnd)
		}
		if !isFound && !isIndexed && literalStart < len(value) {
			index.indexBase(base)
			isIndexed = true
		}
		if !isFound {
			valueStart, baseStart, isFound = index.findBlock(base, value, literalStart, baseEnd, budget)
		}
		if !isFound || budget < 0 {
			break
		}
		size := countCommonPrefix(base[baseStart:], value[valueStart:])
		for valueStart > literalStart && baseStart > 0 && value[valueStart-1] == base[baseStart-1] {
			valueStart, baseStart, size = valueStart-1, baseStart-1, size+1
		}
		delta = appendInstruction(delta, value[literalStart:valueStart], size, baseStart-baseEnd)
		literalStart, baseEnd, isAligned = valueStart+size, baseStart+size, size >= nearbySize
	}
	if literal := value[literalStart:]; len(literal) > 0 {
		if len(delta)-len(output)+len(literal)+maxInstructionOverhead > maxSize {
			return output, false
		}
		delta = appendInstruction(delta, literal, 0, 0)
	}
	if len(delta)-len(output) > maxSize {
		return output, false
	}
	return delta, true
}

// findNearbyBlock resumes after a change of up to nearbySize bytes at value[start] and base[baseEnd]. Most edits need
// no more, and so no index. That would often find the new text elsewhere first, which costs a second instruction.
func findNearbyBlock(base, value []byte, start, baseEnd int) (valueOffset, baseOffset int, isFound bool) {
	for offset := start; offset <= min(start+nearbySize, len(value)-blockSize); offset += blockSize {
		distance := bytes.Index(base[baseEnd:min(baseEnd+nearbySize+blockSize, len(base))], value[offset:offset+blockSize])
		if distance >= 0 && countCommonPrefix(base[baseEnd+distance:], value[offset:min(offset+nearbySize, len(value))]) == nearbySize {
			return offset, baseEnd + distance, true
		}
	}
	return 0, 0, false
}

// findBlock returns the first block of value that starts within maxDistance of start and occurs in base. It
// prefers the offset that follows from a replacement of equal size, since documents repeat many blocks.
func (x *blockIndex) findBlock(base, value []byte, start, baseEnd, maxDistance int) (valueOffset, baseOffset int, isFound bool) {
	for offset := start; offset <= min(start+maxDistance, len(value)-blockSize); offset++ {
		block := value[offset:]
		if aligned := baseEnd + offset - start; aligned < len(base) && hasEqualBlock(base[aligned:], block) {
			return offset, aligned, true
		}
		if candidate := int(*x.getSlot(block)) * blockSize; hasEqualBlock(base[candidate:], block) {
			return offset, candidate, true
		}
	}
	return 0, 0, false
}

func countCommonPrefix(a, b []byte) (size int) {
	limit := min(len(a), len(b))
	for size+strideSize <= limit && bytes.Equal(a[size:size+strideSize], b[size:size+strideSize]) {
		size += strideSize
	}
	for ; size+8 <= limit; size += 8 {
		if difference := binary.LittleEndian.Uint64(a[size:]) ^ binary.LittleEndian.Uint64(b[size:]); difference != 0 {
			return size + bits.TrailingZeros64(difference)/8
		}
	}
	for size < limit && a[size] == b[size] {
		size++
	}
	return size
}

func appendInstruction(delta, literal []byte, copySize, shift int) []byte {
	delta = append(binary.AppendUvarint(delta, uint64(len(literal))), literal...)
	return binary.AppendVarint(binary.AppendUvarint(delta, uint64(copySize)), int64(shift))
}
