package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

func configureDiskUse(options *store.Options) {
	options.SegmentSize, options.CheckpointInterval, options.PurgeInterval = 128<<10, 256<<10, time.Hour
	options.Retention.MaxChanges = 2
}

// requireDocumentedDiskUse allows one checkpoint interval and some open segments in place of the manual's 150 MiB.
func (f *fixture) requireDocumentedDiskUse() {
	stats := f.GetStats()
	require.LessOrEqual(f.t, stats.DiskBytes, stats.HistoryBytes+stats.LiveBytes*3/2+f.options.CheckpointInterval+3*f.options.SegmentSize)
}

func TestDiskUseOfCompressibleValuesFollowsTheirStoredSize(t *testing.T) {
	f, journal := newFixture(t, newModel(1), configureDiskUse), batchtest.NewVersion1Journal()
	journal.AddDictionary(f.model.drawBytes(150)) // The journal compresses from here on.
	require.NoError(t, f.Apply(journal.Seal(nil)))
	for i := range 400 {
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: fmt.Sprint("bitmap/", i), Value: []byte(strings.Repeat("0", 64<<10))})))
	}
	require.Less(t, f.GetHead().LiveBytes, int64(200<<10))
	value := f.model.drawBytes(32 << 10)
	for i := range 200 {
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "bundle", Value: value}, batchtest.Write{Key: fmt.Sprint("audit/", i), Value: []byte("1")})))
		f.maintainUntilIdle()
		f.requireDocumentedDiskUse()
	}
}

func TestDiskUseStaysBoundedAfterASnapshot(t *testing.T) {
	const keyCount = 1000
	for _, changedPercent := range []int{55, 90} {
		t.Run(fmt.Sprint(changedPercent), func(t *testing.T) {
			m, journal := newModel(1), batchtest.NewJournal()
			f, peer, value := newFixture(t, m, configureDiskUse), newFixture(t, m, configureDiskUse), m.drawBytes(10_000)
			for i := range keyCount {
				b := journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(i), Value: value})
				for _, target := range []*fixture{f, peer} {
					require.NoError(t, target.Apply(b))
					target.maintainUntilIdle()
				}
			}
			for _, i := range m.random.Perm(keyCount)[:keyCount*changedPercent/100] {
				require.NoError(t, peer.Apply(journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(i), Value: value})))
			}
			f.installFrom(peer)
			// The copy is as fast as the store lets it be.
			for more := true; more || !f.GetHead().IsComplete(); {
				for more = f.maintainOnce(); !f.IsFreeingSpace() && !f.GetHead().IsComplete(); {
					f.fillFrom(peer, 10)
				}
				f.requireDocumentedDiskUse()
			}
		})
	}
}

func TestGarbageFollowsTheSpareSpace(t *testing.T) {
	const keyCount, valueSize = 1000, 10_000
	var f *fixture
	var diskSize int64
	f = newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		options.GetSpareDiskSize = func() int64 { return diskSize - f.GetStats().DiskBytes }
	})
	journal, value := batchtest.NewJournal(), f.model.drawBytes(valueSize)
	overwriteKeys := func(writeCount int) (compactedBytes, maxDiskBytes int64) {
		compactedBytes = -f.GetStats().CompactedBytes
		for range writeCount {
			require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(f.model.random.IntN(keyCount)), Value: value})))
			f.maintainUntilIdle()
			maxDiskBytes = max(maxDiskBytes, f.GetStats().DiskBytes)
		}
		return compactedBytes + f.GetStats().CompactedBytes, maxDiskBytes
	}
	diskSize = 100 * keyCount * valueSize
	overwriteKeys(5 * keyCount)
	largeDiskCopies, maxDiskBytes := overwriteKeys(2 * keyCount)
	require.Less(t, maxDiskBytes, int64(keyCount*valueSize*23/10))

	diskSize = keyCount * valueSize * 3 / 2
	overwriteKeys(keyCount / 10)
	smallDiskCopies, maxDiskBytes := overwriteKeys(2 * keyCount)
	require.Less(t, maxDiskBytes, diskSize)
	require.Less(t, 4*largeDiskCopies, smallDiskCopies)
}
