package mirroring

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// recordsField is api.SubscribeResponse.Records.
	recordsField = 2
	// recordOverhead estimates the encoding of a record, and changeOverhead the memory of a change, without key and value.
	recordOverhead = 32
	changeOverhead = 256
	// minDeltaValueSize is the size from which the bytes that a delta saves are worth a read of its base.
	minDeltaValueSize = 2 << 10
	// A delta is used if it has at most this fraction of the value's size.
	deltaSizeDivisor = 8
)

// change is the change of one key. The first mirror that is sent it encodes it for all, outside the hub's mutex.
type change struct {
	// sequence orders the changes of one step.
	sequence int
	key      []byte
	// metadata is zero for a delete.
	metadata kv.Metadata
	cursor   uint64
	value    compression.StoredValue

	whole, delta sharedEncoding
}

type sharedEncoding struct {
	once   sync.Once
	buffer admission.SharedBuffer
	err    error
}

// newChange copies from source, so that a backlog keeps no batch in memory.
func newChange(source *batch.SavedChange, sequence int) *change {
	value := source.Value
	value.Data = bytes.Clone(value.Data)
	return &change{sequence: sequence, key: bytes.Clone(source.Key), metadata: source.Metadata, cursor: source.Cursor, value: value}
}

func (c *change) getResponseSize() int { return len(c.key) + c.value.Size + recordOverhead }

func (c *change) getMemorySize() int {
	return c.getResponseSize() + len(c.key) + len(c.value.Data) + changeOverhead
}

// getEncoding returns the change as an element of api.SubscribeResponse.Records.
func (c *change) getEncoding(saved *store.Reader, acceptsDeltas bool) (*admission.SharedBuffer, error) {
	if acceptsDeltas && c.value.Size >= minDeltaValueSize && c.metadata.PutCount > 1 {
		c.delta.once.Do(func() { c.delta.buffer.Data = c.encodeDelta(saved) })
		if c.delta.buffer.Data != nil {
			return &c.delta.buffer, nil
		}
	}
	c.whole.once.Do(func() { c.whole.buffer.Data, c.whole.err = c.encodeWhole(saved) })
	return &c.whole.buffer, c.whole.err
}

var valueBuffers = sync.Pool{New: func() any { return new([]byte) }}

// decodeValue returns a value that is valid until buffer is used again.
func (c *change) decodeValue(saved *store.Reader, buffer *[]byte) (_ []byte, err error) {
	if !c.value.IsCompressed() {
		return c.value.Data, nil
	}
	*buffer, err = saved.GetHead().Dictionaries.AppendDecoded((*buffer)[:0], c.value)
	return *buffer, err
}

func (c *change) encodeWhole(saved *store.Reader) ([]byte, error) {
	if !c.metadata.Exists() {
		return appendRecord(nil, &api.MirrorRecord{Key: c.key, Version: c.cursor, Deleted: true}), nil
	}
	buffer := valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	value, err := c.decodeValue(saved, buffer)
	return appendRecord(nil, convertRecord(kv.Record{Key: c.key, Value: value, Metadata: c.metadata})), err
}

// encodeDelta returns nil if the store lacks the previous value, or the delta would be large.
func (c *change) encodeDelta(saved *store.Reader) []byte {
	buffer, baseBuffer := valueBuffers.Get().(*[]byte), valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	defer valueBuffers.Put(baseBuffer)
	base, err := saved.Get(c.key, c.cursor-1, *baseBuffer)
	if err != nil || !base.Exists() {
		return nil
	}
	*baseBuffer = base.Value
	value, err := c.decodeValue(saved, buffer)
	if err != nil {
		return nil
	}
	encoded, isEncoded := delta.AppendEncoded(nil, base.Value, value, len(value)/deltaSizeDivisor)
	if !isEncoded {
		return nil
	}
	record := convertRecord(kv.Record{Key: c.key, Metadata: c.metadata})
	record.Delta, record.ValueSize, record.ValueChecksum = encoded, uint32(len(value)), crc32.ChecksumIEEE(value)
	return appendRecord(nil, record)
}

func convertRecord(record kv.Record) *api.MirrorRecord {
	converted := &api.MirrorRecord{
		Key: record.Key, Value: record.Value, Version: record.Version, CreateVersion: record.CreateVersion, PutCount: record.PutCount, Lease: record.Lease,
	}
	deadline, hasTTL := lease.DecodeTTLDeadline(record.Lease)
	if hasTTL {
		converted.TtlDeadlineMs = new(uint64(deadline))
	}
	return converted
}

func appendRecord(buffer []byte, record *api.MirrorRecord) []byte {
	size := record.SizeVT()
	buffer = wire.AppendFieldPrefix(slices.Grow(buffer, wire.MeasureBytesField(recordsField, size)), recordsField, size)
	buffer = buffer[:len(buffer)+size]
	_, _ = record.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail.
	return buffer
}
