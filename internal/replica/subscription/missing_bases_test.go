package subscription

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func openMemoryStore(t *testing.T) *store.Store {
	opened, err := store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: &clock.Manual{}})
	require.NoError(t, err)
	return opened
}

// openJoinerStore returns a store with the index of source and no value.
func openJoinerStore(t *testing.T, source *store.Store) *store.Store {
	joiner := openMemoryStore(t)
	export, err := source.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := joiner.BeginInstall()
	for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
		require.NoError(t, err)
		require.NoError(t, install.AddChunk(chunk))
	}
	require.NoError(t, install.Commit())
	return joiner
}

func newDocument(key string) batchtest.Write {
	value := make([]byte, documentSize)
	_, _ = rand.Read(value) // It never fails.
	return batchtest.Write{Key: key, Value: value}
}

func newEdit(base kv.Record) batchtest.Write {
	return batchtest.Write{Key: string(base.Key), Value: append(slices.Clone(base.Value), "edit"...), Base: base}
}

// relayBatches applies the next group of source to joiner, and returns the number of whole documents in it.
func relayBatches(t *testing.T, source *Server, joiner *store.Store, missing *peerpb.MissingValues) (documentCount int) {
	group, err := source.ReadDecodableGroup(joiner.GetHead().Index+1, false, missing)
	require.NoError(t, err)
	for _, data := range group.Batches {
		received, err := batch.Unpack(data, joiner.ReadBase)
		require.NoError(t, err)
		require.NoError(t, joiner.Apply(received))
		documentCount += len(data) / documentSize
	}
	return documentCount
}

func TestOnlyADeltaWhoseBaseIsMissingIsSentWhole(t *testing.T) {
	for _, isCompressing := range []bool{false, true} {
		source, journal := openMemoryStore(t), batchtest.NewJournal()
		applyWrites := func(writes ...batchtest.Write) { require.NoError(t, source.Apply(journal.BuildBatch(writes...))) }
		applyWrites(newDocument("missing"))
		applyWrites(newDocument("copied"))
		applyWrites(newDocument("superseded"))
		superseded := journal.Records["superseded"]
		applyWrites(newEdit(superseded))
		joiner, child, cursor := openJoinerStore(t, source), openJoinerStore(t, source), source.GetHead().Cursor
		require.NoError(t, joiner.FillValues([]kv.Record{journal.Records["copied"], journal.Records["superseded"]}))
		missing := &peerpb.MissingValues{Cursor: cursor, Ranges: []*peerpb.VersionRange{{Last: journal.Records["missing"].Version}}}
		server := &Server{Reader: source.Reader, IsCompressing: isCompressing}

		applyWrites(newEdit(journal.Records["copied"]), newEdit(journal.Records["missing"]))
		require.Equal(t, 1, relayBatches(t, server, joiner, missing))
		require.True(t, joiner.GetHead().IsComplete(), "the whole value counts toward the copy")
		applyWrites(newEdit(journal.Records["copied"]), newEdit(journal.Records["missing"]))
		require.Zero(t, relayBatches(t, server, joiner, missing))
		applyWrites(newEdit(superseded))
		require.Equal(t, 1, relayBatches(t, server, joiner, missing), "no snapshot has a superseded version")

		missingAll := &peerpb.MissingValues{Cursor: cursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
		require.Equal(t, 3, relayBatches(t, &Server{Reader: joiner.Reader}, child, missingAll), "a joiner's child needs no base from it")
		for key, expected := range journal.Records {
			actual, err := child.Get([]byte(key), store.HeadCursor, nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestGroupSizeCountsTheWholeValues(t *testing.T) {
	const documentCount = 100
	source, journal := openMemoryStore(t), batchtest.NewJournal()
	for number := range documentCount {
		require.NoError(t, source.Apply(journal.BuildBatch(newDocument(fmt.Sprint(number)))))
	}
	joiner := openJoinerStore(t, source)
	for number := range documentCount {
		require.NoError(t, source.Apply(journal.BuildBatch(newEdit(journal.Records[fmt.Sprint(number)]))))
	}
	missing := &peerpb.MissingValues{Cursor: joiner.GetHead().Cursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
	for !joiner.GetHead().IsComplete() {
		sentCount := relayBatches(t, &Server{Reader: source.Reader}, joiner, missing)
		require.Positive(t, sentCount)
		require.LessOrEqual(t, sentCount, maxGroupSize/documentSize+1)
	}
}
