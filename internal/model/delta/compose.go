package delta

import (
	"sort"
	"sync"
)

// locatedInstruction is an instruction of the first delta. It starts at deltaOffset, and makes value[start:end].
type locatedInstruction struct {
	instruction
	deltaOffset, start, end int
}

// composer has the memory of one call of AppendComposed.
type composer struct {
	first        []byte
	instructions []locatedInstruction
	// output has complete instructions, the last of which copied up to baseEnd. literal follows them.
	output, literal []byte
	baseEnd         int
}

var composers = sync.Pool{New: func() any { return new(composer) }}

// AppendComposed appends the delta that has the effect of first and then second, and reads no value. It has only the
// literals that the final value has. It reports false if that exceeds maxSize bytes, or if an input is corrupt.
func AppendComposed(output, first, second []byte, maxSize int) (_ []byte, isComposed bool) {
	c := composers.Get().(*composer)
	defer composers.Put(c)
	c.first, c.output, c.literal, c.baseEnd = append(c.first[:0], first...), c.output[:0], c.literal[:0], 0
	if !c.parseFirst() {
		return output, false
	}
	for reader := (instructionReader{delta: second}); reader.hasRemaining(); {
		if !reader.readInstruction() || len(c.output)+len(c.literal) > maxSize {
			return output, false
		}
		c.literal = append(c.literal, reader.getLiteral(second)...)
		if reader.copySize > 0 && !c.appendRange(reader.baseOffset, reader.baseOffset+reader.copySize) {
			return output, false
		}
	}
	if len(c.literal) > 0 {
		c.appendCopy(c.baseEnd, 0)
	}
	if len(c.output) > maxSize {
		return output, false
	}
	return append(output, c.output...), true
}

func (c *composer) parseFirst() (isValid bool) {
	c.instructions = c.instructions[:0]
	for reader, start := (instructionReader{delta: c.first}), 0; reader.hasRemaining(); {
		deltaOffset := reader.offset
		if !reader.readInstruction() {
			return false
		}
		end := start + reader.literalSize + reader.copySize
		c.instructions, start = append(c.instructions, locatedInstruction{reader.instruction, deltaOffset, start, end}), end
	}
	return true
}

// appendRange appends what makes value[start:end] in the first delta, unless that range is outside the value.
func (c *composer) appendRange(start, end int) (isValid bool) {
	all := c.instructions
	first := sort.Search(len(all), func(i int) bool { return all[i].end > start })
	last := first + sort.Search(len(all)-first, func(i int) bool { return all[first+i].end >= end })
	if last == len(all) {
		return false
	}
	c.appendPart(&all[first], start, end)
	if last > first+1 {
		// Shifts are relative, so the instructions in between keep their encoding.
		c.output = append(c.output, c.first[all[first+1].deltaOffset:all[last].deltaOffset]...)
		c.baseEnd = all[last-1].baseOffset + all[last-1].copySize
	}
	if last > first {
		c.appendPart(&all[last], start, end)
	}
	return true
}

// appendPart appends the part of i in value[start:end]. If that range continues, the output then ends as i does.
func (c *composer) appendPart(i *locatedInstruction, start, end int) {
	start, end = max(start-i.start, 0), end-i.start
	c.literal = append(c.literal, i.getLiteral(c.first)[min(start, i.literalSize):min(end, i.literalSize)]...)
	if end > i.literalSize {
		skippedSize := max(start-i.literalSize, 0)
		c.appendCopy(i.baseOffset+skippedSize, min(end-i.literalSize, i.copySize)-skippedSize)
	}
}

func (c *composer) appendCopy(baseOffset, size int) {
	c.output = appendInstruction(c.output, c.literal, size, baseOffset-c.baseEnd)
	c.literal, c.baseEnd = c.literal[:0], baseOffset+size
}
