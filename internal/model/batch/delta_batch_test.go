package batch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// buildEdits returns a batch that edits editCount incompressible values between other changes, and the records before it.
func buildEdits(editCount, valueSize int) (batch.Batch, map[string]kv.Record) {
	journal, random, bases := batchtest.NewJournal(), rand.NewChaCha8([32]byte{}), map[string]kv.Record{}
	for i := range editCount {
		key, value := fmt.Sprint("key", i), make([]byte, valueSize)
		_, _ = random.Read(value)
		journal.BuildBatch(batchtest.Write{Key: key, Value: value}, batchtest.Write{Key: key + "/deleted", Value: []byte("x")})
		bases[key] = journal.Records[key]
	}
	for i := range editCount {
		key := fmt.Sprint("key", i)
		edit := batchtest.Write{Key: key, Value: slices.Insert(slices.Clone(bases[key].Value), i, []byte("edit")...), Base: bases[key]}
		journal.AppendTransaction(batch.Entry{Author: []byte{byte(i % 3)}},
			batchtest.Write{Key: key + "/deleted"}, edit, batchtest.Write{Key: key + "/plain", Value: []byte{0xff, 1, 2}})
		journal.AppendTransaction(batch.Entry{})
	}
	return journal.Seal(nil), bases
}

func newBaseReader(bases map[string]kv.Record) batch.BaseReader {
	return func(output *compression.Base, key []byte, version uint64) error {
		base := bases[string(key)]
		if base.Version != version {
			return errors.New("no such version")
		}
		*output = compression.Base{StoredValue: compression.StoredValue{Data: compression.AppendStored(nil, base.Value), Size: len(base.Value)}}
		return nil
	}
}

func TestDeltasDecodeToTheWritersBatch(t *testing.T) {
	for _, editCount := range []int{1, 100} {
		expected, bases := buildEdits(editCount, 15<<10)
		packed := expected.Pack()
		require.Less(t, len(packed), 200+150*editCount)
		_, err := batch.Parse(packed)
		require.Error(t, err, "a log must not accept a delta")

		received := bytes.Clone(packed)
		actual, err := batch.Unpack(received, newBaseReader(bases))
		require.NoError(t, err)
		clear(received)
		require.True(t, bytes.Equal(expected.GetBytes(), actual.GetBytes()))
		require.Equal(t, packed, actual.Pack(), "a relay sends what it has received")

		whole, err := batch.Unpack(actual.PackWhole(), nil)
		require.NoError(t, err)
		require.False(t, whole.HasDeltas())
		require.Equal(t, expected.GetPosition(), whole.GetPosition())
	}
}

func TestWrongOrMissingBaseGivesNoValue(t *testing.T) {
	edits, bases := buildEdits(100, 4<<10)
	original := bases["key57"]
	otherValue := bytes.Clone(original.Value)
	otherValue[2000]++
	for name, base := range map[string]kv.Record{
		"missing":   {},
		"other":     {Metadata: original.Metadata, Value: otherValue},
		"truncated": {Metadata: original.Metadata, Value: original.Value[:2000]},
	} {
		bases["key57"] = base
		_, err := batch.Unpack(edits.Pack(), newBaseReader(bases))
		require.ErrorIs(t, err, batch.ErrBaseMissing, name)
	}
}

func TestDeltasCannotExceedTheSizeOfABatch(t *testing.T) {
	const editCount = batch.MaxSize/kv.MaxValueSize + 1
	journal := batchtest.NewJournal()
	journal.BuildBatch(batchtest.Write{Key: "key", Value: make([]byte, kv.MaxValueSize)})
	base := journal.Records["key"]
	for range editCount {
		change := batch.Change{Record: base, CompressedValue: []byte{0}, Delta: batchtest.EncodeDelta(base, base.Value)}
		journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: journal.GetCursor() + 1}}, []batch.Change{change})
	}
	_, err := batch.Unpack(journal.Seal(nil).Pack(), newBaseReader(journal.Records))
	require.ErrorContains(t, err, "its deltas decode to more than")
}

func FuzzUnpackDeltas(f *testing.F) {
	edits, bases := buildEdits(1, 200)
	require.Equal(f, uint32(batch.LatestFormatVersion|1<<30), binary.LittleEndian.Uint32(edits.Pack()[20:]), "the seed must not be compressed")
	f.Add(edits.Pack()[16:])
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := xxh3.Hash128(body).Bytes()
		if unpacked, err := batch.Unpack(append(checksum[:], body...), newBaseReader(bases)); err == nil {
			parsed, err := batch.Parse(unpacked.GetBytes())
			require.NoError(t, err)
			require.Equal(t, parsed.GetSecureHash(), unpacked.GetSecureHash())
		}
	})
}
