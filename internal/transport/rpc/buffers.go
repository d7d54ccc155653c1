package rpc

import (
	"math/bits"
	"sync"
)

// maxPooledExponent covers a page of records and a transaction. Larger messages are rare.
const maxPooledExponent = 23

// bufferPool is a mem.BufferPool with a tier for each power of two, whose
// buffers are not cleared. gRPC's default pool has no tier between 32 KiB and
// 1 MiB and clears a buffer's whole capacity, so each 40 KiB message would clear 1 MiB.
type bufferPool [maxPooledExponent + 1]sync.Pool

var buffers bufferPool

// Get returns a buffer with old content, all of which the caller must overwrite.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1) - 1))
	if exponent > maxPooledExponent {
		return new(make([]byte, length))
	}
	buffer, isPooled := p[exponent].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, 1<<exponent))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *bufferPool) Put(buffer *[]byte) {
	if capacity := cap(*buffer); 0 < capacity && capacity <= 1<<maxPooledExponent {
		p[bits.Len(uint(capacity))-1].Put(buffer)
	}
}
