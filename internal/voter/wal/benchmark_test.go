package wal

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// BenchmarkAppend times one write and sync on the real disk. Without trimming
// every append grows a file; with it, the timed appends overwrite spare segments.
func BenchmarkAppend(b *testing.B) {
	for _, valueSize := range []int{1 << 10, 16 << 10, 1 << 20} {
		for _, trims := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/recycled=%t", valueSize, trims), func(b *testing.B) {
				l, _, err := Open(Options{FS: vfs.OS{}, Directory: b.TempDir()})
				require.NoError(b, err)
				defer l.Close()
				if trims {
					for range 2 * DefaultSegmentSize >> 20 {
						require.NoError(b, l.Append(buildBatches(l.GetSynced(), 1, 1, drawValue(1<<20))))
					}
					l.Trim(l.GetSynced().Index)
				}
				measureAppends(b, l, drawValue(valueSize), trims)
			})
		}
	}
}

// drawValue returns incompressible bytes.
func drawValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return value
}

func measureAppends(b *testing.B, l *Log, value []byte, trims bool) {
	var durations []time.Duration
	var totalDuration time.Duration
	for b.Loop() {
		batches := buildBatches(l.GetSynced(), 1, 1, value)
		start := time.Now()
		require.NoError(b, l.Append(batches))
		durations = append(durations, time.Since(start))
		totalDuration += durations[len(durations)-1]
		if trims {
			l.Trim(l.GetSynced().Index)
		}
	}
	b.ReportMetric(float64(len(value)*b.N)/1e6/totalDuration.Seconds(), "MB/s")
	slices.Sort(durations)
	for unit, permille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p99.9-µs": 999} {
		b.ReportMetric(float64(durations[len(durations)*permille/1000].Microseconds()), unit)
	}
}
