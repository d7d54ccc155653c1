// Package deque provides a chunked queue with stable sequence numbers.
package deque

const chunkLength = 1024

// Deque is a sequence that grows at its end and shrinks at its start. Elements
// never move, so growth costs one small allocation and no copy at any size.
// The zero value is empty and assigns sequence numbers from 0.
type Deque[T any] struct {
	chunks []*[chunkLength]T // chunks[0] holds the element at start
	start  uint64
	end    uint64
}

// GetStart returns the sequence number of the oldest element.
func (d *Deque[T]) GetStart() uint64 { return d.start }

// GetEnd returns the sequence number that the next Append assigns.
func (d *Deque[T]) GetEnd() uint64 { return d.end }

// GetLength returns the number of elements.
func (d *Deque[T]) GetLength() int { return int(d.end - d.start) }

// Get returns the element with a sequence number in [GetStart, GetEnd).
func (d *Deque[T]) Get(sequence uint64) *T {
	return &d.chunks[sequence/chunkLength-d.start/chunkLength][sequence%chunkLength]
}

// Append adds element at the end and returns its sequence number.
func (d *Deque[T]) Append(element T) uint64 {
	sequence := d.end
	if sequence%chunkLength == 0 {
		d.chunks = append(d.chunks, new([chunkLength]T))
	}
	d.end++
	*d.Get(sequence) = element
	return sequence
}

// RemoveFirst removes the oldest element. The deque must not be empty.
func (d *Deque[T]) RemoveFirst() {
	if d.start == d.end {
		panic("the deque is empty")
	}
	d.start++
	if d.start%chunkLength == 0 {
		d.chunks[0] = nil
		d.chunks = d.chunks[1:]
	}
}
