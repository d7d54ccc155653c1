package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// ErrBaseMissing reports a delta that this node cannot decode. Its sender must send the whole value.
var ErrBaseMissing = errors.New("the base of a delta is not available")

// Delta is a value in transit, as its difference from a saved version of its key (I20). The zero value is no delta.
type Delta struct {
	BaseVersion uint64
	Data        []byte
}

// BaseReader appends the saved value that key has at exactly version. It is safe for concurrent use.
type BaseReader func(buffer, key []byte, version uint64) ([]byte, error)

// MinDeltaValueSize spares the values whose saving does not pay for a read of the base on every node.
const MinDeltaValueSize = 2 << 10

// maxDeltaOverhead is what appendStored adds to Delta.Data.
const maxDeltaOverhead = 1 + binary.MaxVarintLen64

// AppendDecoded appends the value of key that d stands for, which must have size bytes and the kv.HashValue hash.
// It overwrites baseBuffer with the base.
func (d Delta) AppendDecoded(output []byte, baseBuffer *[]byte, readBase BaseReader, key []byte, size int, hash uint64) ([]byte, error) {
	if size > kv.MaxValueSize || len(d.Data)+maxDeltaOverhead >= size {
		return nil, fmt.Errorf("%w: it has %d bytes, and its value has %d", delta.ErrCorrupt, len(d.Data), size)
	}
	base, err := readBase((*baseBuffer)[:0], key, d.BaseVersion)
	if err != nil {
		return nil, fmt.Errorf("%w: version %d: %w", ErrBaseMissing, d.BaseVersion, err)
	}
	*baseBuffer = base
	result, err := delta.AppendDecoded(output, base, d.Data, size)
	if err != nil || kv.HashValue(result[len(output):]) != hash {
		return nil, fmt.Errorf("%w: version %d differs from the sender's", ErrBaseMissing, d.BaseVersion)
	}
	return result, nil
}

// wholeBatchCount is 1 s of the peak load.
const wholeBatchCount = 1000

// DeltaBackoff suspends deltas on a stream whose receiver has lacked a base. It counts
// batches and not time, so that it covers a retransmission however late that is.
type DeltaBackoff struct{ firstIndex atomic.Uint64 }

// RecordMissingBase takes the index of the batch that could not be decoded, or a later one.
func (b *DeltaBackoff) RecordMissingBase(index uint64) { b.firstIndex.Store(index + wholeBatchCount) }

// AllowsDeltas reports whether the batch at index may be sent with deltas.
func (b *DeltaBackoff) AllowsDeltas(index uint64) bool { return index >= b.firstIndex.Load() }
