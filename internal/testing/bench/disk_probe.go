package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	diskProbeInterval = 20 * time.Millisecond
	// A disk is quiet once no probe has taken longer than quietSyncLatency for quietInterval.
	quietSyncLatency = 5 * time.Millisecond
	quietInterval    = 2 * time.Second
	// The stream beside that probe writes about 350 MB/s, as the nodes do at peak.
	streamWriteSize     = 512 << 10
	streamWriteInterval = time.Millisecond
	streamFileSize      = 1 << 30
)

// IsOnTmpfs reports whether the files under directory are held in memory.
func IsOnTmpfs(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

// probeDisk overwrites and syncs one block under directory every diskProbeInterval, and passes each
// latency to record, until ctx ends or record returns false. No store can save a write faster, so
// the latencies tell a slow or contended disk from a slow store.
func probeDisk(ctx context.Context, directory string, record func(latency time.Duration) bool) error {
	temporary, err := os.CreateTemp(directory, "tidemark-bench-probe-")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	defer temporary.Close()
	file, err := vfs.OS{}.OpenFile(temporary.Name(), vfs.ModeWrite|vfs.ModeDirect)
	if err != nil {
		return err
	}
	defer file.Close()
	for block := vfs.AllocateAligned(vfs.BlockSize); waitForDuration(ctx, diskProbeInterval) == nil; {
		startedAt := time.Now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return err
		}
		if err := file.Sync(); err != nil || !record(time.Since(startedAt)) {
			return err
		}
	}
	return nil
}

// waitForQuietDisk waits until earlier writes no longer delay syncs, for at most SettleTimeout. It
// keeps the tail of an import, or the deletion of the previous run's data, out of a measurement.
// The probe runs beside a stream of writes, because an idle disk answers it quickly in either state.
func (r *Run) waitForQuietDisk(ctx context.Context) error {
	if r.SettleTimeout == 0 || IsOnTmpfs(r.Directory) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.SettleTimeout)
	defer cancel()
	var stream errgroup.Group
	stream.Go(func() error { return writeStream(ctx, filepath.Join(r.runDirectory, "settle-stream")) })
	startedAt := time.Now()
	quietSince := startedAt
	err := probeDisk(ctx, r.Directory, func(latency time.Duration) bool {
		if latency > quietSyncLatency {
			quietSince = time.Now()
		}
		return time.Since(quietSince) < quietInterval
	})
	if ctx.Err() != nil {
		slog.Warn("measuring on a disk that is not quiet", "settle_timeout", r.SettleTimeout)
	}
	cancel()
	r.settleTime += time.Since(startedAt)
	return errors.Join(err, stream.Wait())
}

// writeStream writes to path until ctx ends. It leaves the file, whose deletion would delay syncs.
func writeStream(ctx context.Context, path string) error {
	file, err := vfs.OS{}.OpenFile(path, vfs.ModeCreate|vfs.ModeDirect)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := vfs.AllocateAligned(streamWriteSize)
	_, _ = rand.Read(buffer) // It never fails.
	for offset := int64(0); waitForDuration(ctx, streamWriteInterval) == nil; offset = (offset + streamWriteSize) % streamFileSize {
		if _, err := file.WriteAt(buffer, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}
