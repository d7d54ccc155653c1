package rpc

import (
	"math/bits"
	"sync"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// maxPooledExponent covers a page of records and a transaction. Larger messages are rare.
	maxPooledExponent = 23
	// From minLargeExponent, filling a buffer costs far more than taking a lock for it.
	minLargeExponent = 16
)

// bufferPool is a mem.BufferPool with a tier for each power of two, whose
// buffers are not cleared. gRPC's default pool has no tier between 32 KiB and
// 1 MiB and clears a buffer's whole capacity, so each 40 KiB message would clear 1 MiB.
type bufferPool struct {
	small [minLargeExponent]sync.Pool
	large [maxPooledExponent + 1]*syncutil.FreeList[[]byte]
}

var buffers = newBufferPool()

func newBufferPool() *bufferPool {
	pool := new(bufferPool)
	for exponent := range pool.large {
		create := func() *[]byte { return new(make([]byte, 1<<exponent)) }
		if exponent < minLargeExponent {
			pool.small[exponent].New = func() any { return create() }
		} else {
			pool.large[exponent] = syncutil.NewFreeList(create)
		}
	}
	return pool
}

// Get returns a buffer with old content, all of which the caller must overwrite.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1) - 1))
	var buffer *[]byte
	switch {
	case exponent < minLargeExponent:
		buffer = p.small[exponent].Get().(*[]byte)
	case exponent <= maxPooledExponent:
		buffer = p.large[exponent].Get()
	default:
		return new(make([]byte, length))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *bufferPool) Put(buffer *[]byte) {
	switch exponent := bits.Len(uint(cap(*buffer))) - 1; {
	case exponent < 0 || cap(*buffer) > 1<<maxPooledExponent:
	case exponent < minLargeExponent:
		p.small[exponent].Put(buffer)
	default:
		p.large[exponent].Put(buffer)
	}
}
