package store_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

var (
	diskKeyCount = flag.Int("disk-keys", 400_000, "number of keys in the benchmarks of the disk")
	sizeDivisor  = flag.Int64("size-divisor", 1, "divides the sizes of values, files and the history in those benchmarks")
	zipfExponent = flag.Float64("zipf", 0.99, "exponent of their key distribution")
	spareSize    = flag.Int64("spare-size", 1<<40, "their store.Options.GetSpareDiskSize")
	cacheSize    = flag.Int64("cache-size", 1<<40, "their store.Options.GetCacheSize")
)

// storedPolicySize is that of a compressed policy of 15 KiB.
const storedPolicySize = 5500

// diskBenchmark is a store with *diskKeyCount keys on the real file system.
type diskBenchmark struct {
	*store.Store
	b       *testing.B
	clock   clock.Manual
	journal *batchtest.Journal
	value   []byte
	// cumulativeWeights is by key number.
	cumulativeWeights []float64
}

func newDiskBenchmark(b *testing.B) *diskBenchmark {
	d := &diskBenchmark{b: b, journal: batchtest.NewJournal(), value: make([]byte, storedPolicySize / *sizeDivisor)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.value)
	var err error
	d.Store, err = store.Open(store.Options{
		FS: vfs.OS{}, Directory: b.TempDir(), Clock: &d.clock, SegmentSize: 8 << 20 / *sizeDivisor, Retention: store.Retention{MaxBytes: 2 << 30 / *sizeDivisor},
		GetSpareDiskSize: func() int64 { return *spareSize }, GetCacheSize: func() int64 { return *cacheSize },
	})
	require.NoError(b, err)
	weightSum := 0.0
	for number := range *diskKeyCount {
		weightSum += math.Pow(float64(number+1), -*zipfExponent)
		d.cumulativeWeights = append(d.cumulativeWeights, weightSum)
	}
	order := rand.Perm(*diskKeyCount)
	d.writeKeys(*diskKeyCount, func(i int) int { return order[i] })
	return d
}

func formatPolicyKey(number int) string { return fmt.Sprintf("policy/%09d", number) }

func (d *diskBenchmark) drawKeyNumber(int) int {
	return sort.SearchFloat64s(d.cumulativeWeights, rand.Float64()*d.cumulativeWeights[*diskKeyCount-1])
}

// writeKeys applies writeCount writes at 20,000 for each second of the store's clock.
func (d *diskBenchmark) writeKeys(writeCount int, getKeyNumber func(i int) int) {
	for i := range writeCount {
		d.journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: formatPolicyKey(getKeyNumber(i)), Value: d.value})
		if i%20 == 19 {
			require.NoError(d.b, d.Apply(d.journal.Seal(nil)))
			d.clock.Advance(time.Millisecond)
		}
		for more := i%2000 == 1999; more; {
			var err error
			more, err = d.Maintain()
			require.NoError(d.b, err)
		}
		if i%100_000 == 0 {
			runtime.GC() // It releases the removed files.
		}
	}
}

// BenchmarkDiskWrites reports the bytes that a replica writes for each write, once compaction is steady.
func BenchmarkDiskWrites(b *testing.B) {
	d := newDiskBenchmark(b)
	d.writeKeys(8**diskKeyCount, d.drawKeyNumber)
	before, writeCount := d.GetStats(), 0
	for b.Loop() {
		d.writeKeys(4**diskKeyCount, d.drawKeyNumber)
		writeCount += 4 * *diskKeyCount
	}
	after := d.GetStats()
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(writeCount), "written-B/write")
	b.ReportMetric(float64(after.CompactedBytes-before.CompactedBytes)/float64(writeCount), "compacted-B/write")
	b.ReportMetric(float64(after.DiskBytes-after.HistoryBytes)/float64(after.LiveBytes), "disk/live")
}

// BenchmarkColdGets reads batches of keys on four goroutines. Run it in a cgroup whose memory is smaller than the data.
func BenchmarkColdGets(b *testing.B) {
	const readerCount, batchCount = 4, 500
	d := newDiskBenchmark(b)
	go d.Run(b.Context())
	readBatches := func() {
		var buffer []byte
		keys := make([][]byte, store.PrefetchLength)
		for range batchCount {
			for i := range keys {
				keys[i] = []byte(formatPolicyKey(d.drawKeyNumber(i)))
			}
			d.Prefetch(keys)
			for _, key := range keys {
				record, err := d.Get(key, store.HeadCursor, buffer)
				if err != nil {
					b.Error(err)
				}
				buffer = record.Value
			}
			d.clock.Advance(time.Millisecond)
		}
	}
	for b.Loop() {
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(readBatches)
		}
		readers.Wait()
	}
	b.ReportMetric(float64(b.N*readerCount*batchCount*store.PrefetchLength)/b.Elapsed().Seconds(), "gets/s")
}
