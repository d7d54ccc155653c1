// Package hardware measures the limits of this machine from which the rooflines are computed.
package hardware

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
)

const (
	// fileCount is the number of voters that share the disk in a local cluster.
	fileCount = 5
	fileSize  = 512 << 20
	// transferSize is the size of one sequential read or write.
	transferSize = 1 << 20
	// frameSize is what a voter appends in 1 ms at 20,000 writes per second.
	frameSize  = 24 << 10
	frameCount = 2000
	touchSize  = 1 << 30
)

// Measure reports the bandwidth and sync latency of the disk under parentDirectory, with direct
// I/O, and the rate at which the kernel supplies new memory.
func Measure(parentDirectory string) (*report.Report, error) {
	directory, err := os.MkdirTemp(parentDirectory, "tidemark-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	files := make([]vfs.File, fileCount)
	for index := range files {
		if files[index], err = (vfs.OS{}).OpenFile(filepath.Join(directory, strconv.Itoa(index)), vfs.ModeCreate|vfs.ModeDirect); err != nil {
			return nil, err
		}
		defer files[index].Close()
	}
	result := &report.Report{}
	result.AddFigure("first_touch_mb_per_s", measureFirstTouch())
	return result, errors.Join(
		measureBandwidth(result, "write_mb_per_s", files, vfs.File.WriteAt),
		measureBandwidth(result, "read_mb_per_s", files, vfs.File.ReadAt),
		measureSyncs(result, "one_log", files[:1]),
		measureSyncs(result, "five_logs", files),
	)
}

func measureFirstTouch() float64 {
	memory := make([]byte, touchSize)
	startedAt := time.Now()
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	return touchSize / 1e6 / time.Since(startedAt).Seconds()
}

func allocateRandom(size int) []byte {
	buffer := vfs.AllocateAligned(size)
	_, _ = rand.Read(buffer) // It never fails.
	return buffer
}

// measureBandwidth transfers all files concurrently, each from start to end.
func measureBandwidth(result *report.Report, name string, files []vfs.File, transfer func(vfs.File, []byte, int64) (int, error)) error {
	var group errgroup.Group
	startedAt := time.Now()
	for _, file := range files {
		group.Go(func() error {
			buffer := allocateRandom(transferSize)
			for offset := int64(0); offset < fileSize; offset += transferSize {
				if _, err := transfer(file, buffer, offset); err != nil {
					return err
				}
			}
			return file.Sync()
		})
	}
	err := group.Wait()
	result.AddFigure(name, float64(len(files))*fileSize/1e6/time.Since(startedAt).Seconds())
	return err
}

// measureSyncs overwrites and syncs frames in all files concurrently, and times those of the first.
func measureSyncs(result *report.Report, name string, files []vfs.File) error {
	var group errgroup.Group
	latencies := bench.NewHistogram()
	for index, file := range files {
		group.Go(func() error {
			frame := allocateRandom(frameSize)
			for frameIndex := range int64(frameCount) {
				startedAt := time.Now()
				if _, err := file.WriteAt(frame, frameIndex*frameSize); err != nil {
					return err
				}
				if err := file.Sync(); err != nil {
					return err
				}
				if index == 0 {
					latencies.Record(time.Since(startedAt))
				}
			}
			return nil
		})
	}
	err := group.Wait()
	result.AddFigure(name+"_sync_p50_ms", latencies.GetPercentile(50))
	result.AddFigure(name+"_sync_p99_ms", latencies.GetPercentile(99))
	return err
}
