// Command disk measures a store on a real disk under the Edits workload, without a network. It has a fifth of the
// full size's keys, retention and disk. journal/disk-queue.md and journal/cold-reads.md have the results.
//
//	go run ./experiments/disk -batches FILE -directory DIRECTORY [-voter] [-rate N]
//
// The first run generates FILE, and later ones reuse it. Decoding verifies the hash of every value.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

const (
	sizeDivisor         = 5
	keyCount, editCount = 2_000_000 / sizeDivisor, 1_600_000
	batchLength         = 100
)

var (
	batchesPath   = flag.String("batches", "", "file of the generated batches")
	directory     = flag.String("directory", "", "parent of the store, on the disk to measure")
	isVoter       = flag.Bool("voter", false, "add an archive, and syncs like those of a write-ahead log")
	rate          = flag.Int("rate", 20_000, "offered edits per second")
	phaseCount    = flag.Int("phases", 4, "number of measured intervals")
	phaseLength   = flag.Int("phase-length", 400_000, "edits in each interval")
	diskSize      = flag.Int64("disk-size", 25e9/sizeDivisor, "bytes that the store and the archive may use")
	cacheSize     = flag.Int64("cache-size", 1<<40, "result of store.Options.GetCacheSize")
	latency       = flag.Duration("write-latency", 0, "time added to each write of the store and the archive")
	workerCount   = flag.Int("workers", 4, "store.Options.WorkerCount")
	defersArchive = flag.Bool("defer-archive", false, "run the archive only after each interval, and report its rate")
	profilePath   = flag.String("profile", "", "file for a CPU profile of the last interval")
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

// samples is safe for concurrent use.
type samples struct {
	mutex     sync.Mutex
	durations []time.Duration
}

func (s *samples) recordSince(start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations = append(s.durations, time.Since(start))
}

// takeSummary returns the median, the 99th percentile and the maximum in ms, and removes the samples.
func (s *samples) takeSummary() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sorted := slices.Concat(s.durations, []time.Duration{0})
	s.durations = nil
	slices.Sort(sorted)
	getPercentile := func(percent int) float64 { return sorted[(len(sorted)-1)*percent/100].Seconds() * 1e3 }
	return fmt.Sprintf("%.1f/%.1f/%.0f", getPercentile(50), getPercentile(99), getPercentile(100))
}

// probeSyncs overwrites and syncs 32 KiB every 2 ms.
func probeSyncs(ctx context.Context, path string, durations *samples) {
	file, frame := requireValue(vfs.OS{}.OpenFile(path, vfs.ModeCreate|vfs.ModeDirect)), vfs.AllocateAligned(32<<10)
	for index := 0; clock.Sleep(ctx, 2*time.Millisecond); index++ {
		start := time.Now()
		requireValue(file.WriteAt(frame, int64(index%64*len(frame))))
		requireSuccess(file.Sync())
		durations.recordSince(start)
	}
}

func measureDirectorySize(pattern string) (size int64) {
	for _, path := range requireValue(filepath.Glob(pattern)) {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

func main() {
	flag.Parse()
	if _, err := os.Stat(*batchesPath); err != nil {
		generateBatches(*batchesPath)
	}
	gcpacer.Start(48 << 20)
	root := requireValue(os.MkdirTemp(*directory, "run"))
	defer os.RemoveAll(root)
	var usedSize, peakSize atomic.Int64
	target := requireValue(store.Open(store.Options{
		FS: vfs.NewDirectoryGuard(slowFS{latency: *latency}, root), Directory: filepath.Join(root, "store"), Clock: clock.System{}, MayHoldLastCopy: *isVoter, WorkerCount: *workerCount,
		Retention:        store.Retention{MaxBytes: 2 << 30 / sizeDivisor, MinAge: time.Second},
		GetSpareDiskSize: func() int64 { return *diskSize - usedSize.Load() }, GetCacheSize: func() int64 { return *cacheSize },
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { target.Run(ctx) })
	tasks.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			usedSize.Store(measureDirectorySize(filepath.Join(root, "*", "*")))
			peakSize.Store(max(peakSize.Load(), usedSize.Load()))
		}
	})
	input := bufio.NewReaderSize(requireValue(os.Open(*batchesPath)), 2<<20)
	var decodes, applies, syncs samples
	applyBatches := func(writeCount int, interval time.Duration) {
		for startedAt, index := time.Now(), 0; index < writeCount/batchLength; index++ {
			size, start := requireValue(batch.ReadSize(requireValue(input.Peek(batch.HeaderSize)))), time.Now()
			decoded := requireValue(batch.Unpack(requireValue(input.Peek(size)), target.ReadBase))
			decodes.recordSince(start)
			start = time.Now()
			requireSuccess(target.Apply(decoded))
			applies.recordSince(start)
			requireValue(input.Discard(size))
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * interval)))
		}
	}
	startedAt := time.Now()
	applyBatches(keyCount, 0)
	requireValue(target.Sync())
	fmt.Printf("import: %.0f MB/s\n", float64(target.GetStats().WrittenBytes)/1e6/time.Since(startedAt).Seconds())
	_, _ = decodes.takeSummary(), applies.takeSummary()
	var history *archive.Archive
	if *isVoter {
		history = openArchive(target, filepath.Join(root, "history"))
		if !*defersArchive {
			tasks.Go(func() { history.Run(ctx) })
		}
		tasks.Go(func() { probeSyncs(ctx, filepath.Join(root, "log"), &syncs) })
	}
	process := requireValue(procfs.Self())
	for phase := range *phaseCount {
		if phase == *phaseCount-1 && *profilePath != "" {
			requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(*profilePath))))
		}
		stats, transfers, cpuTime, startedAt := target.GetStats(), requireValue(process.IO()), requireValue(process.Stat()).CPUTime(), time.Now()
		applyBatches(*phaseLength, batchLength*time.Second/time.Duration(*rate))
		count, after := float64(*phaseLength), requireValue(process.IO())
		var backlog float64
		if *isVoter {
			backlog, _ = history.GetBacklog()
		}
		fmt.Printf("%.0f edits/s, %.0f µs; ms for decode %s, apply %s, sync %s; bytes read %.0f, written %.0f, by the store %.0f; disk %.2f GB; archive backlog %.3f\n",
			count/time.Since(startedAt).Seconds(), (requireValue(process.Stat()).CPUTime()-cpuTime)*1e6/count, decodes.takeSummary(), applies.takeSummary(), syncs.takeSummary(),
			float64(after.ReadBytes-transfers.ReadBytes)/count, float64(after.WriteBytes-transfers.WriteBytes)/count,
			float64(target.GetStats().WrittenBytes-stats.WrittenBytes)/count, float64(peakSize.Swap(0))/1e9, backlog)
		if *isVoter && *defersArchive {
			startedAt, cpuTime = time.Now(), requireValue(process.Stat()).CPUTime()
			for requireValue(history.Maintain()) {
			}
			fmt.Printf("archive: %.0f edits/s, %.1f µs\n", count/time.Since(startedAt).Seconds(), (requireValue(process.Stat()).CPUTime()-cpuTime)*1e6/count)
		}
	}
	pprof.StopCPUProfile()
}

// openArchive returns an archive that has passed the import.
func openArchive(target *store.Store, path string) *archive.Archive {
	history := requireValue(archive.Open(archive.Options{
		Store: target, Directory: path, MaxBytes: 1.5e9 / sizeDivisor, MinFreeBytes: 1,
		GetSpace: func() (vfs.Space, error) { return vfs.GetSpace(path) },
	}))
	for requireValue(history.Maintain()) {
	}
	return history
}
