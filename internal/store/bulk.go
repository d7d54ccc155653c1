package store

import (
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// maxRunGap is the most unwanted bytes that one read spans between two values.
// Transferring them takes about as long as starting another read.
const maxRunGap = 64 << 10

// valueRead is one value of a bulk read.
type valueRead struct {
	key    []byte
	source valueSource
	// space is empty, and has the capacity for the result.
	space  []byte
	result *[]byte
}

// ReadBuffer is the memory of a bulk read, which later reads reuse. The zero value is ready to use.
type ReadBuffer struct {
	// SkipsVerification is for a peer that verifies the values itself. They may then be corrupt.
	SkipsVerification bool

	data    []byte
	values  []compression.StoredValue
	results [][]byte
	reads   []valueRead
	// order lists reads by location.
	order []*valueRead
}

// resizeSlice makes *slice hold length zero elements, in its present memory if that suffices, and returns it.
func resizeSlice[T any](slice *[]T, length int) []T {
	*slice = slices.Grow((*slice)[:0], length)[:length]
	clear(*slice)
	return *slice
}

// ReadValues returns a stored form of each of refs for a peer, or nil where the store
// does not hold it. It ignores ValueRef.Size.
func (r *valueReader) ReadValues(refs []ValueRef) [][]byte {
	return r.ReadValuesInto(new(ReadBuffer), refs)
}

// ReadValuesInto is ReadValues into a buffer that it grows. The values are valid until the buffer is used again.
func (r *valueReader) ReadValuesInto(buffer *ReadBuffer, refs []ValueRef) [][]byte {
	head, values := r.GetHead(), resizeSlice(&buffer.results, len(refs))
	for i, value := range r.readStoredValues(buffer, refs) {
		if value.Data != nil {
			values[i] = head.convertValue(value)
		}
	}
	return values
}

// readStoredValues leaves Data nil where the store does not hold the value. Values that are close on disk share a read.
func (r *valueReader) readStoredValues(buffer *ReadBuffer, refs []ValueRef) []compression.StoredValue {
	values, reads := resizeSlice(&buffer.values, len(refs)), resizeSlice(&buffer.reads, len(refs))[:0]
	defer clear(buffer.reads) // They would keep removed segments mapped.
	runGroups(r.mutex.GetReader(), refs, func(start int, group []ValueRef) {
		r.index.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for i, ref := range group {
			value, found := r.findStoredValue(ref)
			values[start+i].Size = int(value.ValueSize)
			if found && value.ValueSize == 0 {
				values[start+i].Data = []byte{}
			} else if found && value.Location.Segment != 0 {
				reads = append(reads, valueRead{key: ref.Key, source: r.newSource(value.Revision), result: &values[start+i].Data})
			}
		}
	})
	order := resizeSlice(&buffer.order, len(reads))
	for i := range reads {
		order[i] = &reads[i]
	}
	sortReads(order)
	allocateResults(&buffer.data, reads)
	for len(order) > 0 {
		length, size := measureRun(order)
		r.readRun(order[:length], size, buffer.SkipsVerification)
		order = order[length:]
	}
	return values
}

func allocateResults(buffer *[]byte, reads []valueRead) {
	totalSize := 0
	for i := range reads {
		totalSize += int(reads[i].source.GetStoredSize())
	}
	*buffer = slices.Grow((*buffer)[:0], totalSize)
	for i, remaining := 0, *buffer; i < len(reads); i++ {
		size := reads[i].source.GetStoredSize()
		reads[i].space, remaining = remaining[:0:size], remaining[size:size]
	}
}

func sortReads(reads []*valueRead) {
	slices.SortFunc(reads, func(a, b *valueRead) int { return compareLocations(a.source.Location, b.source.Location) })
}

func compareLocations(a, b index.Location) int {
	return cmp.Compare(uint64(a.Segment)<<32|uint64(a.Offset), uint64(b.Segment)<<32|uint64(b.Offset))
}

// measureRun returns how many of the sorted reads share the first disk read, and its size.
func measureRun(reads []*valueRead) (length int, size uint32) {
	first := reads[0].source.Location
	for ; length < len(reads); length++ {
		next := &reads[length].source
		start := next.Location.Offset - first.Offset
		if next.Location.Segment != first.Segment || start > size+maxRunGap || start+next.GetStoredSize() > segment.MaxVisitSize {
			break
		}
		size = start + next.GetStoredSize()
	}
	return length, size
}

// readRun leaves to the single-value path whatever it cannot read itself:
// values that are still in memory, have moved, or are or were unreadable.
func (r *valueReader) readRun(run []*valueRead, size uint32, skipsVerification bool) {
	first := &run[0].source
	first.segment.VisitRange(first.Location.Offset, size, func(data []byte) {
		for _, read := range run {
			value := extractValue(data, first, &read.source)
			if skipsVerification && !read.source.IsUnreadable || r.isIntact(value, &read.source) {
				read.space = append(read.space, value...)
				*read.result = read.space
			}
		}
	})
	for _, read := range run {
		if *read.result == nil {
			*read.result, _ = r.appendValue(read.space, read.key, read.source, formStored)
		}
	}
}

// extractValue returns the value of source from data, a run that begins with first.
func extractValue(data []byte, first, source *valueSource) []byte {
	return data[source.Location.Offset-first.Location.Offset:][:source.GetStoredSize()]
}

// isIntact is false if value is corrupt, or if source was unreadable.
func (r *valueReader) isIntact(value []byte, source *valueSource) bool {
	return !source.IsUnreadable && r.verifyStored(value, &source.Revision) == nil
}
