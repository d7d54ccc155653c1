package store_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

// BenchmarkUpgradeToFormatVersion5 times a snapshot in both formats, the backfill between them, and the snapshot's hash.
func BenchmarkUpgradeToFormatVersion5(b *testing.B) {
	for _, size := range []struct{ keyCount, valueSize int }{{2_000_000, 64}, {100_000, 15 << 10}} {
		b.Run(fmt.Sprintf("keys=%d/size=%d", size.keyCount, size.valueSize), func(b *testing.B) {
			for b.Loop() {
				measureUpgrade(b, size.keyCount, size.valueSize)
			}
		})
	}
}

func measureUpgrade(b *testing.B, keyCount, valueSize int) {
	const batchLength = 1000
	source, err := store.Open(store.Options{FS: vfs.OS{}, Directory: b.TempDir(), Clock: clock.System{}})
	require.NoError(b, err)
	defer source.Close()
	builder, random := batch.Cluster{FormatVersion: batch.FormatVersion4}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1), rand.NewChaCha8([32]byte{})
	value := make([]byte, valueSize)
	for range keyCount / batchLength {
		for range batchLength {
			_, _ = random.Read(value[:valueSize/3]) // The rest is compressible.
			version := builder.GetCursor() + 1
			record := kv.Record{Key: fmt.Appendf(nil, "policies/tenant/%016x", random.Uint64()), Value: value, Metadata: kv.Metadata{}.ApplyPut(version, value)}
			builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{{Record: record, CompressedValue: compression.CompressValue(value)}})
		}
		require.NoError(b, source.Apply(builder.Seal(nil)))
	}
	_, err = source.Sync()
	require.NoError(b, err)
	reportTime := func(name string, run func() error) {
		startTime := time.Now()
		require.NoError(b, run())
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"_ms")
	}
	transferSnapshot := func(name string) *store.Install {
		joiner, err := store.Open(store.Options{FS: vfs.OS{}, Directory: b.TempDir(), Clock: clock.System{}})
		require.NoError(b, err)
		install, totalSize := joiner.BeginInstall(), 0
		var chunks [][]byte
		reportTime(name+"_export", func() error {
			export, err := source.ExportSnapshot(false)
			require.NoError(b, err)
			defer export.Close()
			for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
				require.NoError(b, err)
				chunks, totalSize = append(chunks, data), totalSize+len(data)
			}
			return nil
		})
		reportTime(name+"_decode", func() error { return install.AddChunks(chunks) })
		b.ReportMetric(float64(totalSize)/1e6, name+"_MB")
		return install
	}
	transferSnapshot("version4")
	builder.Upgrade(batch.FormatVersion5)
	require.NoError(b, source.Apply(builder.Seal(nil)))
	reportTime("backfill", func() (err error) {
		for source.GetHead().UnhashedValueCount > 0 && err == nil {
			_, err = source.Maintain()
		}
		return err
	})
	install := transferSnapshot("version5")
	reportTime("voter_hash", func() error {
		_, err := source.ComputeSnapshotHash(b.Context(), source.GetHead().Index)
		return err
	})
	reportTime("joiner_hash", func() error {
		_, err := install.ComputeSnapshotHash()
		return err
	})
}
