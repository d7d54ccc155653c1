package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

// writeThroughObserver records whether a file of values was written through the page cache.
type writeThroughObserver struct {
	vfs.FS
	hasCachedValues bool
}

func (o *writeThroughObserver) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	o.hasCachedValues = o.hasCachedValues || mode&vfs.ModeWriteThrough != 0 && strings.Contains(path, ".values")
	return o.FS.OpenFile(path, mode)
}

func TestCopiedValuesEnterThePageCacheOnlyBesideEdits(t *testing.T) {
	for name, test := range map[string]struct {
		editCount  int
		cacheSize  int64
		isExpected bool
	}{"edits": {1000, 1 << 40, true}, "no edits": {0, 1 << 40, false}, "full cache": {1000, -1, false}} {
		m, journal, observer := newModel(1), batchtest.NewJournal(), new(writeThroughObserver)
		source, joiner := newFixture(t, m, useDefaultLimits), newFixture(t, m, useDefaultLimits, func(options *store.Options) {
			observer.FS, options.FS, options.GetCacheSize = options.FS, observer, func() int64 { return test.cacheSize }
		})
		keys := []string{"a", "b", "c", "d"}
		for _, key := range keys {
			require.NoError(t, source.Apply(journal.BuildBatch(batchtest.Write{Key: key, Value: m.drawBytes(kv.MaxValueSize)})))
		}
		joiner.installFrom(source)
		write := batchtest.Write{Key: "edited", Value: m.drawBytes(2 << 10)}
		for range test.editCount {
			write.Base = journal.Records[write.Key]
			require.NoError(t, joiner.Apply(journal.BuildBatch(write)))
		}
		joiner.clock.Advance(time.Second)
		joiner.maintainOnce()
		for _, key := range keys {
			require.NoError(t, joiner.FillValues([]kv.Record{journal.Records[key]}))
		}
		joiner.syncStore()
		require.Equal(t, test.isExpected, observer.hasCachedValues, name)
	}
}
