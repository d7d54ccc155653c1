package batch_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
)

func newPutChange(key string, value, compressedValue []byte) batch.Change {
	record := kv.Record{Key: []byte(key), Value: value, Metadata: kv.Metadata{}.ApplyPut(batch.Genesis.Cursor+1, value)}
	return batch.Change{Record: record, CompressedValue: compressedValue}
}

func sealChanges(author string, changes ...batch.Change) batch.Batch {
	builder := batch.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	cursor := builder.GetCursor() + 1
	builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: cursor}, Author: []byte(author)}, changes)
	return builder.Seal(nil)
}

func TestHashCoversValuesButNotTheirEncodings(t *testing.T) {
	value := bytes.Repeat([]byte("policy "), 100)
	plain, compressed := newPutChange("k", value, nil), newPutChange("k", value, compression.CompressValue(value))
	empty, deleted := newPutChange("empty", []byte{}, nil), batch.Change{Record: kv.Record{Key: []byte("a")}}
	expected, actual := sealChanges("author", empty, plain, deleted), sealChanges("author", empty, compressed, deleted)
	require.Less(t, actual.GetSize(), expected.GetSize())
	require.Equal(t, expected.GetPosition(), actual.GetPosition())

	for difference, other := range map[string]batch.Batch{
		"value":       sealChanges("author", empty, newPutChange("k", bytes.ToUpper(value), nil), deleted),
		"author":      sealChanges("editor", empty, plain, deleted),
		"deleted key": sealChanges("author", empty, plain, batch.Change{Record: kv.Record{Key: []byte("b")}}),
	} {
		require.NotEqual(t, expected.GetPosition().Hash, other.GetPosition().Hash, difference)
	}
}

func BenchmarkBuildBatch(b *testing.B) {
	const entryCount = 100
	changes := []batch.Change{newPutChange("policies/service-12345", make([]byte, 256), nil)}
	for _, version := range []uint32{batch.FormatVersion3, batch.FormatVersion4} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			builder := batch.Cluster{FormatVersion: version}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
			for b.Loop() {
				for range entryCount {
					builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: builder.GetCursor() + 1}}, changes)
				}
				builder.Seal(nil)
			}
		})
	}
}
