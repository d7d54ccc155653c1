package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// ErrBaseMissing reports a delta that this node cannot decode. Its sender must send the whole value.
var ErrBaseMissing = errors.New("the base of a delta is not available")

// Delta is a value in transit, as its difference from a saved version of its key (I20). The zero value is no delta.
type Delta struct {
	BaseVersion uint64
	Data        []byte
}

// BaseReader overwrites base with the saved value that key has at exactly version. It is safe for concurrent use.
type BaseReader func(base *compression.Base, key []byte, version uint64) error

// MinDeltaValueSize spares the values whose saving does not pay for a read of the base on every node.
const MinDeltaValueSize = 2 << 10

// maxDeltaOverhead is what appendStored adds to Delta.Data.
const maxDeltaOverhead = 1 + binary.MaxVarintLen64

// deltaBuffers is the memory for decoding one delta.
type deltaBuffers struct {
	base        compression.Base
	decodedBase []byte
}

var deltaBufferList = syncutil.NewFreeList(func() *deltaBuffers { return new(deltaBuffers) })

// DecodedDelta is the value that a delta stands for, and the Data of a compression.StoredValue of it.
type DecodedDelta struct{ Value, Stored []byte }

// Decode overwrites output with the value of key that d stands for, which must have size bytes and the kv.HashValue hash.
func (d Delta) Decode(output *DecodedDelta, readBase BaseReader, key []byte, size int, hash uint64) error {
	if size > kv.MaxValueSize || len(d.Data)+maxDeltaOverhead >= size {
		return fmt.Errorf("%w: it has %d bytes, and its value has %d", delta.ErrCorrupt, len(d.Data), size)
	}
	buffers := deltaBufferList.Get()
	defer deltaBufferList.Put(buffers)
	if err := readBase(&buffers.base, key, d.BaseVersion); err != nil {
		return fmt.Errorf("%w: version %d: %w", ErrBaseMissing, d.BaseVersion, err)
	}
	var err error
	stored, isPatched := buffers.base.AppendPatched(output.Stored[:0], d.Data, size)
	if isPatched {
		output.Value, err = compression.Dictionaries(nil).AppendDecoded(output.Value[:0], compression.StoredValue{Data: stored, Size: size})
	} else {
		output.Value, err = buffers.appendValue(output.Value[:0], d.Data, size)
	}
	if err != nil || kv.HashValue(output.Value) != hash {
		return fmt.Errorf("%w: version %d differs from the sender's", ErrBaseMissing, d.BaseVersion)
	}
	if !isPatched {
		stored = compression.AppendStored(stored, output.Value)
	}
	output.Stored = stored
	return nil
}

// appendValue appends the value of size bytes that edit makes of the base.
func (b *deltaBuffers) appendValue(output, edit []byte, size int) (_ []byte, err error) {
	if !b.base.IsCompressed() {
		return delta.AppendDecoded(output, b.base.Data, edit, size)
	}
	b.decodedBase, err = compression.Dictionaries(nil).AppendDecoded(b.decodedBase[:0], b.base.StoredValue)
	if err != nil {
		return nil, err
	}
	return delta.AppendDecoded(output, b.decodedBase, edit, size)
}

// One missing base is usually the only one, so a backoff starts at minWholeBatchCount batches. It grows by
// backoffFactor whenever another follows within maxWholeBatchCount, which is 1 s of the peak load.
const minWholeBatchCount, backoffFactor, maxWholeBatchCount = 16, 8, 1024

// DeltaBackoff suspends deltas on a stream whose receiver has lacked a base. It counts
// batches and not time, so that it covers a retransmission however late that is.
type DeltaBackoff struct {
	firstIndex atomic.Uint64
	// mutex serializes RecordMissingBase, and guards wholeBatchCount.
	mutex           sync.Mutex
	wholeBatchCount uint64
}

// RecordMissingBase takes the index of the batch that could not be decoded, or a later one.
func (b *DeltaBackoff) RecordMissingBase(index uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch firstIndex := b.firstIndex.Load(); {
	case firstIndex == 0 || index >= firstIndex+maxWholeBatchCount:
		b.wholeBatchCount = minWholeBatchCount
	case index >= firstIndex: // Otherwise another stream reports the same backoff's cause.
		b.wholeBatchCount = min(backoffFactor*b.wholeBatchCount, maxWholeBatchCount)
	}
	b.firstIndex.Store(index + b.wholeBatchCount)
}

// AllowsDeltas reports whether the batch at index may be sent with deltas.
func (b *DeltaBackoff) AllowsDeltas(index uint64) bool { return index >= b.firstIndex.Load() }
