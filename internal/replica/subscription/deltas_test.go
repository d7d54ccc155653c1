package subscription

import (
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	documentKey  = "document"
	documentSize = 15 << 10
)

// writeDocument gives source an edit of base, or a new document if base is absent. It returns the bytes that the feed applied.
func (f *fixture) writeDocument(source *store.Store, base kv.Record) uint64 {
	value := append(slices.Clone(base.Value), "edit"...)
	if len(base.Value) == 0 {
		value = make([]byte, documentSize)
		_, _ = rand.Read(value)
	}
	appliedBytes := f.feed.GetAppliedBytes()
	require.NoError(f.t, source.Apply(f.journal.BuildBatch(batchtest.Write{Key: documentKey, Value: value, Base: base})))
	time.Sleep(4 * MaxPullDelay)
	actual, err := f.feed.Store.Get([]byte(documentKey), store.HeadCursor, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, f.journal.Records[documentKey], actual)
	require.Empty(f.t, f.failures)
	return f.feed.GetAppliedBytes() - appliedBytes
}

func TestSubscriberThatLacksTheBaseReceivesTheWholeValue(t *testing.T) {
	for _, isPushed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			source := f.backup
			if isPushed {
				source = f.parent
			}
			f.writeDocument(source, kv.Record{})
			require.Less(t, f.writeDocument(source, f.journal.Records[documentKey]), uint64(300))
			require.NotNil(t, f.feed.Store.GetPackedDeltas(f.feed.Store.GetHead().Index), "a relay passes the delta on")

			absent := f.journal.Records[documentKey]
			absent.Version = 1
			require.Greater(t, f.writeDocument(source, absent), uint64(documentSize))
		})
	}
}

func TestJoinerReceivesWholeValuesUntilItHasEveryBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.parent.Apply(f.journal.BuildBatch(batchtest.Write{Key: "other", Value: []byte("value")})))
		f.writeDocument(f.parent, kv.Record{})
		joiner := f.openStore()
		export, err := f.parent.ExportSnapshot(false)
		require.NoError(t, err)
		defer export.Close()
		install := joiner.BeginInstall()
		for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
			require.NoError(t, err)
			require.NoError(t, install.AddChunk(chunk))
		}
		require.NoError(t, install.Commit())
		f.feed = NewFeed(joiner, liveness.NewTracker(&clock.Manual{}), transport.NewPool(transport.Network{Dialer: f}), "")
		t.Cleanup(f.feed.Wait)
		f.feed.Subscribe(t.Context(), transport.Target{Address: "parent"}, false, func(err error) { f.failures <- err })

		require.Greater(t, f.writeDocument(f.parent, f.journal.Records[documentKey]), uint64(documentSize))
		require.NoError(t, joiner.FillValues([]kv.Record{f.journal.Records["other"]}))
		f.writeDocument(f.parent, f.journal.Records[documentKey])
		require.Less(t, f.writeDocument(f.parent, f.journal.Records[documentKey]), uint64(300))
	})
}
