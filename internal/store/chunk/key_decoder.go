package chunk

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store/index"
)

// decodedKeys is consecutive key items.
type decodedKeys struct {
	run index.KeyRun
	// firstKey is nil if there are none.
	firstKey, lastKey []byte
	digest            uint64
}

// startsWithWholeKey reports whether items begin with a key that shares no prefix with the previous one.
func startsWithWholeKey(items wire.Decoder) bool {
	return items.ReadUint8() == tagKey && items.ReadUvarint() == 0
}

func startsWithKey(items wire.Decoder) bool { return items.ReadUint8() == tagKey }

// decodeKeys decodes the key items at the start of input, which follow previousKey. It does not modify d.
func (d *Decoder) decodeKeys(input *wire.Decoder, previousKey []byte, builder *index.RunBuilder) (decodedKeys, error) {
	keys := decodedKeys{lastKey: bytes.Clone(previousKey)}
	for startsWithKey(*input) {
		input.ReadUint8()
		if err := d.decodeKey(input, &keys, builder); err != nil {
			return decodedKeys{}, err
		}
		if keys.firstKey == nil {
			keys.firstKey = bytes.Clone(keys.lastKey)
		}
	}
	keys.run = builder.FinishRun()
	return keys, input.GetError()
}

func (d *Decoder) decodeKey(input *wire.Decoder, keys *decodedKeys, builder *index.RunBuilder) error {
	shared, suffix := input.ReadUvarint(), input.ReadSized()
	if shared > uint64(len(keys.lastKey)) || bytes.Compare(suffix, keys.lastKey[shared:]) <= 0 {
		return newOrderError(keys.lastKey)
	}
	keys.lastKey = append(keys.lastKey[:shared], suffix...)

	var revision index.Revision
	revision.Version = input.ReadUvarint()
	revision.CreateVersion = revision.Version - input.ReadUvarint()
	var leaseID int64
	revision.PutCount, leaseID = batch.ReadPutCount(input)
	revision.ValueHash = input.ReadUint64()
	size, savedSize := int(min(input.ReadUvarint(), math.MaxInt32)), int(min(input.ReadUvarint(), math.MaxInt32))
	revision.SetSizes(size, size-savedSize)
	if err := cmp.Or(compression.ValidateSizes(size, size-savedSize), ValidateKey(keys.lastKey, &revision, d.snapshot.Position.Cursor)); err != nil {
		return err
	}
	if segment := uint32(input.ReadUvarint()); segment != 0 {
		if offset := uint32(input.ReadUvarint()); d.hasSegment(segment) {
			revision.Location = index.Location{Segment: segment, Offset: offset}
		}
	}
	if d.hasSecureHashes && size != 0 {
		copy(revision.SecureHash[:], input.ReadBytes(uint64(len(revision.SecureHash))))
	}
	keys.digest += kv.HashRecord(keys.lastKey, revision.GetMetadata(leaseID))
	builder.AppendKey(keys.lastKey, revision, leaseID)
	return nil
}

// appendKeys adds keys, which are not empty, to the snapshot.
func (d *Decoder) appendKeys(keys decodedKeys) error {
	if err := d.advanceTag(tagKey); err != nil {
		return err
	}
	if bytes.Compare(keys.firstKey, d.lastKey) <= 0 {
		return newOrderError(d.lastKey)
	}
	d.lastKey = keys.lastKey
	d.digest += keys.digest
	d.loader.AppendRun(keys.run)
	return nil
}

func newOrderError(previousKey []byte) error {
	return fmt.Errorf("the key after %q is not greater", previousKey)
}

// ValidateKey returns an error unless key and revision can be part of the state at cursor.
func ValidateKey(key []byte, revision *index.Revision, cursor uint64) error {
	isOrdered := 0 < revision.CreateVersion && revision.CreateVersion <= revision.Version && revision.Version <= cursor
	if !isOrdered || !revision.IsLive() || revision.ValueSize > kv.MaxValueSize {
		return fmt.Errorf("key %q has metadata %+v and value size %d at cursor %d", key, revision.GetMetadata(0), revision.ValueSize, cursor)
	}
	return kv.ValidateKey(key)
}
