package store

import (
	"bytes"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// A delta has at most 1/maxDeltaDivisor of its value's size. One of 1/goodDeltaDivisor ends the search for a base.
	maxDeltaDivisor, goodDeltaDivisor = 8, 32
	// The search covers only versions that were replaced within maxBaseAge cursors of the head.
	maxBaseAge = 4096
)

type searchBuffers struct{ base, delta []byte }

var searchBufferList = syncutil.NewFreeList(func() *searchBuffers { return new(searchBuffers) })

// IsGoodDelta reports whether found is so small for a value of valueSize bytes that no other base is worth trying.
func IsGoodDelta(found batch.Delta, valueSize int) bool {
	return found.BaseVersion != 0 && len(found.Data) <= valueSize/goodDeltaDivisor
}

// FindDelta returns a small delta from one of the last maxBaseCount versions of key to value, or the zero Delta.
func (r *Reader) FindDelta(key, value []byte, maxBaseCount int) (found batch.Delta) {
	buffers := searchBufferList.Get()
	defer searchBufferList.Put(buffers)
	head := r.GetHead()
	cursor, maxSize := head.Cursor, len(value)/maxDeltaDivisor
	for range maxBaseCount {
		base, err := r.Get(key, cursor, buffers.base)
		if err != nil || !base.Exists() {
			break
		}
		buffers.base = base.Value
		if encoded, isEncoded := delta.AppendEncoded(buffers.delta[:0], base.Value, value, maxSize); isEncoded {
			found, buffers.delta = batch.Delta{BaseVersion: base.Version, Data: bytes.Clone(encoded)}, encoded
			maxSize = len(encoded) - 1
		}
		if IsGoodDelta(found, len(value)) || base.Version+maxBaseAge < head.Cursor || base.Version <= head.CompactCursor {
			break
		}
		cursor, maxSize = base.Version-1, min(maxSize, 2*len(value)/goodDeltaDivisor)
	}
	return found
}
