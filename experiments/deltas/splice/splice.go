package main

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// The limits of an LZ4 block: a match has minMatchSize bytes, starts at least
// matchStartMargin bytes before the end of the value, and ends at least matchEndMargin before it.
const (
	minMatchSize     = 4
	matchStartMargin = 12
	matchEndMargin   = 5
	// extendedLength in a token's field means that further bytes follow.
	extendedLength = 15
)

const (
	granuleSize  = 16
	hashBitCount = 12
	// maxCopyCount fits an element of copyIndexes. An edit with more copies keeps too few sequences to gain.
	maxCopyCount = math.MaxUint8 + 1
	// maxSequenceCount exceeds that of any block.
	maxSequenceCount = compression.MaxValueSize / minMatchSize
)

// paddedBuffer holds a value or a block. A read of 8 bytes at an offset of type uint16 needs no bounds check.
type paddedBuffer [compression.MaxValueSize + 8]byte

// sequence is a part of the base's block: literals, and then one match.
type sequence struct {
	// The match is base[matchStart:matchEnd].
	matchStart, matchEnd uint16
	// The sequence starts at blockStart of the block, and has its distance field at distanceOffset.
	blockStart, distanceOffset uint16
	distance                   uint16
}

// copiedRange is a deltaCopy of base[start:end] to the offset start+shift of the value.
type copiedRange struct{ start, end, shift int32 }

// splicer derives the LZ4 block of an edited value from the block of its base. It keeps the sequences that the
// edit has not touched, with new distances, and searches for matches only in between. journal/patched-values.md has the figures.
type splicer struct {
	// block is a copy of the base's, in which distances are overwritten.
	block, value paddedBuffer
	// sequences starts with an empty one, and the one at sequenceCount matches after the end of any copy.
	sequences     [maxSequenceCount + 2]sequence
	sequenceCount int
	copies        [maxCopyCount]copiedRange
	// copyIndexes has, for each granule of the base, the index of a copy that overlaps it, or 0.
	copyIndexes [compression.MaxValueSize / granuleSize]uint8
	// recentOffsets has, by the hash of its first bytes, the offset in value of the latest match or searched byte.
	recentOffsets [1 << hashBitCount]uint16

	valueSize int
	output    []byte
	// output stands for value[:encodedEnd], and no match starts in value[encodedEnd:searchedEnd].
	encodedEnd, searchedEnd int
}

// appendBlock appends a block of value. baseBlock must be valid, and copies must be those of a delta from its base to value.
func (s *splicer) appendBlock(output, baseBlock, value []byte, copies []deltaCopy) []byte {
	s.valueSize, s.output, s.encodedEnd, s.searchedEnd = copy(s.value[:], value), output, 0, 0
	clear(s.recentOffsets[:])
	s.parseSequences(copy(s.block[:], baseBlock))
	s.indexCopies(copies)
	for _, c := range s.copies[:len(copies)] {
		s.spliceCopy(c)
	}
	s.searchMatches(len(value))
	output, s.output = s.output, nil
	return appendLiterals(output, value[s.encodedEnd:], 0)
}

// parseSequences has no branch that depends on the lengths, unless one has several extra bytes.
func (s *splicer) parseSequences(blockSize int) {
	count, offset, baseOffset := 1, 0, 0
	for offset < blockSize {
		token, extension := int(s.block[uint16(offset)]), int(s.block[int(uint16(offset))+1])
		isExtended := (token>>4 + 1) >> 4
		literalSize := token>>4 + extension&-isExtended
		distanceOffset := offset + 1 + isExtended + literalSize
		if literalSize == extendedLength+0xff {
			literalSize, distanceOffset = s.readLongLength(offset + 1)
			distanceOffset += literalSize
		}
		if distanceOffset+2 > blockSize {
			break
		}
		fields := binary.LittleEndian.Uint32(s.block[uint16(distanceOffset):])
		isExtended = (token&extendedLength + 1) >> 4
		matchLength, nextOffset := token&extendedLength+int(uint8(fields>>16))&-isExtended, distanceOffset+2+isExtended
		if matchLength == extendedLength+0xff {
			matchLength, nextOffset = s.readLongLength(distanceOffset + 2)
		}
		q := &s.sequences[count]
		q.matchStart, q.blockStart, q.distanceOffset, q.distance = uint16(baseOffset+literalSize), uint16(offset), uint16(distanceOffset), uint16(fields)
		baseOffset += literalSize + minMatchSize + matchLength
		q.matchEnd = uint16(baseOffset)
		count, offset = count+1, nextOffset
	}
	s.sequences[count], s.sequenceCount = sequence{blockStart: uint16(offset)}, count
}

// readLongLength returns a length whose extra bytes start at offset of the block.
func (s *splicer) readLongLength(offset int) (length, nextOffset int) {
	for length = extendedLength; s.block[offset] == 0xff; offset++ {
		length += 0xff
	}
	return length + int(s.block[offset]), offset + 1
}

func (s *splicer) indexCopies(copies []deltaCopy) {
	clear(s.copyIndexes[:])
	for index, c := range copies {
		s.copies[index] = copiedRange{int32(c.BaseOffset), int32(c.BaseOffset + c.Size), int32(c.ValueOffset - c.BaseOffset)}
		granules := s.copyIndexes[c.BaseOffset/granuleSize : (c.BaseOffset+c.Size+granuleSize-1)/granuleSize]
		granules[0] = uint8(index)
		for filledCount := 1; filledCount < len(granules); filledCount *= 2 {
			copy(granules[filledCount:], granules[:filledCount])
		}
	}
}

// spliceCopy encodes the part of the value that c covers, except for literals at its end.
func (s *splicer) spliceCopy(c copiedRange) {
	index := sort.Search(s.sequenceCount, func(i int) bool { return int32(s.sequences[i].matchEnd) > c.start })
	for ; index < s.sequenceCount; index++ {
		if previousEnd := int32(s.sequences[index-1].matchEnd); previousEnd >= c.start && int(previousEnd+c.shift) == s.encodedEnd {
			index = s.keepSequences(index, c)
		}
		if index == s.sequenceCount || int32(s.sequences[index].matchStart) >= c.end {
			return
		}
		s.repairMatch(index, c)
	}
}

// keepSequences appends the sequences from first on that lie in c and whose sources are
// intact, and returns the index of the first other one. The output must end where they begin.
func (s *splicer) keepSequences(first int, c copiedRange) int {
	end := first + s.updateDistances(s.sequences[first:s.sequenceCount], c.shift, min(c.end, int32(s.valueSize)-matchStartMargin-c.shift))
	s.output = append(s.output, s.block[s.sequences[first].blockStart:s.sequences[end].blockStart]...)
	s.encodedEnd = int(int32(s.sequences[end-1].matchEnd) + c.shift)
	return end
}

func (s *splicer) updateDistances(sequences []sequence, shift, maxEnd int32) (updatedCount int) {
	for i := range sequences {
		q := &sequences[i]
		sourceStart := q.matchStart - q.distance
		source := &s.copies[s.copyIndexes[sourceStart/granuleSize]]
		distance := int32(q.distance) + shift - source.shift
		if (maxEnd-int32(q.matchEnd))|(int32(sourceStart)-source.start)|(source.end-int32(q.matchEnd-q.distance))|(distance-1) < 0 {
			return i
		}
		binary.LittleEndian.PutUint16(s.block[q.distanceOffset:], uint16(distance))
		start := q.matchStart + uint16(shift)
		*s.getRecentOffset(start) = start
	}
	return len(sequences)
}

// repairMatch encodes the value up to the part in c of the match at index, and then as much as still matches from there.
func (s *splicer) repairMatch(index int, c copiedRange) {
	q := &s.sequences[index]
	s.searchMatches(int(max(int32(s.sequences[index-1].matchEnd), c.start) + c.shift))
	start := max(int(max(int32(q.matchStart), c.start)+c.shift), s.encodedEnd)
	s.searchedEnd = max(s.searchedEnd, start) // These were literals in the base too.
	if start >= min(int(int32(q.matchEnd)+c.shift), s.valueSize-matchStartMargin) {
		return
	}
	sourceStart := start - int(c.shift) - int(q.distance)
	s.appendLongerMatch(start, sourceStart+int(s.copies[s.copyIndexes[sourceStart/granuleSize]].shift))
}

// searchMatches appends the matches that start before end.
func (s *splicer) searchMatches(end int) {
	end = min(end, s.valueSize-matchStartMargin)
	for offset := max(s.encodedEnd, s.searchedEnd); offset < end; offset = max(offset+1, s.encodedEnd) {
		recent := s.getRecentOffset(uint16(offset))
		if binary.LittleEndian.Uint32(s.value[*recent:]) == binary.LittleEndian.Uint32(s.value[uint16(offset):]) {
			s.appendLongerMatch(offset, -1)
		}
		*recent = uint16(offset)
	}
	s.searchedEnd = max(s.searchedEnd, end)
}

// appendLongerMatch appends the better match for start, if there is any: that with sourceStart, or that with the latest equal prefix.
func (s *splicer) appendLongerMatch(start, sourceStart int) {
	recent := s.getRecentOffset(uint16(start))
	size := s.measureMatch(start, sourceStart)
	if recentSize := s.measureMatch(start, int(*recent)); recentSize > size {
		size, sourceStart = recentSize, int(*recent)
	}
	if size < minMatchSize {
		return
	}
	*recent = uint16(start)
	for start > s.encodedEnd && sourceStart > 0 && s.value[start-1] == s.value[sourceStart-1] {
		start, sourceStart, size = start-1, sourceStart-1, size+1
	}
	s.output = appendLiterals(s.output, s.value[s.encodedEnd:start], size-minMatchSize)
	s.output = appendLength(binary.LittleEndian.AppendUint16(s.output, uint16(start-sourceStart)), size-minMatchSize)
	s.encodedEnd = start + size
}

func (s *splicer) measureMatch(start, sourceStart int) int {
	if sourceStart < 0 || sourceStart >= start {
		return 0
	}
	return countCommonPrefix(s.value[sourceStart:], s.value[start:s.valueSize-matchEndMargin])
}

// getRecentOffset hashes the 6 bytes at offset of the value, as the compressor of whole values does.
func (s *splicer) getRecentOffset(offset uint16) *uint16 {
	return &s.recentOffsets[binary.LittleEndian.Uint64(s.value[offset:])<<16*0x9e3779b97f4a7c15>>(64-hashBitCount)]
}

// appendLiterals appends the start of a sequence: its token, and its literals.
func appendLiterals(output, literals []byte, matchLength int) []byte {
	output = append(output, byte(min(len(literals), extendedLength)<<4|min(matchLength, extendedLength)))
	return append(appendLength(output, len(literals)), literals...)
}

// appendLength appends the part of length that exceeds its field in the token.
func appendLength(output []byte, length int) []byte {
	for length -= extendedLength; length >= 0; length -= 0xff {
		output = append(output, byte(min(length, 0xff)))
	}
	return output
}

func countCommonPrefix(a, b []byte) (size int) {
	for ; size+8 <= len(b); size += 8 {
		if difference := binary.LittleEndian.Uint64(a[size:]) ^ binary.LittleEndian.Uint64(b[size:]); difference != 0 {
			return size + bits.TrailingZeros64(difference)/8
		}
	}
	return size
}

// deltaCopy is a part of a value that a delta takes from its base.
type deltaCopy struct{ ValueOffset, BaseOffset, Size int }

func listCopies(delta []byte) (copies []deltaCopy) {
	for decoder, valueOffset, baseOffset := wire.NewDecoder(delta, 0), 0, 0; decoder.HasRemaining(); {
		valueOffset += len(decoder.ReadSized())
		size := int(decoder.ReadUvarint())
		baseOffset += int(protowire.DecodeZigZag(decoder.ReadUvarint()))
		if size > 0 {
			copies = append(copies, deltaCopy{valueOffset, baseOffset, size})
		}
		valueOffset, baseOffset = valueOffset+size, baseOffset+size
	}
	return copies
}
