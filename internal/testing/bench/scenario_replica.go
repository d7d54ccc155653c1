package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// The read phases use readerCount connections, each with at most readWindow reads in flight.
	readerCount = 16
	readWindow  = 512
	// Latency is also measured with fewReaderCount clients, whose larger batches wake fewer threads.
	fewReaderCount = 4
	// targetReadRate is the rate of T8, in reads per second. Its latency target applies at half of it.
	targetReadRate = 1_000_000
)

// measureReplica joins one leaf replica under peak writes, then measures what it costs while nobody
// reads from it, and how many reads it serves.
func measureReplica(ctx context.Context, run *Run) error {
	if err := fillRelaySlots(ctx, run); err != nil {
		return err
	}
	if err := run.Import(ctx); err != nil {
		return err
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	joiner, err := run.StartJoiner(ctx, run.Topology.PreferredWriterRegion)
	if err != nil {
		return err
	}
	defer joiner.Client.Close()
	if err := joiner.WaitUntilComplete(ctx); err != nil {
		return err
	}
	run.AddJoinFigures([]*Joiner{joiner})
	if err := measureFootprint(ctx, run, joiner.Endpoint); err != nil {
		return err
	}
	if err := measureReads(ctx, run, joiner.Endpoint); err != nil {
		return err
	}
	load.Stop()
	load.AddFigures()
	return nil
}

// measureReads finds the highest read rate in a closed loop, first from an empty page cache and then
// again. It then measures latency in an open loop at half of targetReadRate, or at half of the highest
// rate if that is lower. The CPU figure includes the cost of applying the concurrent writes.
func measureReads(ctx context.Context, run *Run, node Endpoint) error {
	readers := make([]*Reader, readerCount)
	for index := range readers {
		client, err := run.Cluster.Connect(node)
		if err != nil {
			return err
		}
		defer client.Close()
		readers[index] = run.NewReader(client, readWindow)
	}
	run.Report.AddFigure("cold_reads_per_s", measureReadRate(ctx, run, readers))
	before, err := SampleUsage(node.PID)
	if err != nil {
		return err
	}
	readCount := float64(runReaders(ctx, run, readers, 0).GetCount())
	after, err := SampleUsage(node.PID)
	if err != nil {
		return err
	}
	maxRate := readCount / after.SampledAt.Sub(before.SampledAt).Seconds()
	run.Report.AddFigure("reads_per_s", maxRate)
	run.Report.AddFigure("cpu_s_per_million_reads", (after.CPUSeconds-before.CPUSeconds)/max(readCount, 1)*1e6)
	for _, clientCount := range []int{fewReaderCount, readerCount} {
		latencies := runReaders(ctx, run, readers[:clientCount], min(maxRate, targetReadRate)/2)
		prefix := fmt.Sprintf("half_rate_%d_clients_", clientCount)
		run.Report.AddFigure(prefix+"reads_per_s", float64(latencies.GetCount())/run.Duration.Seconds())
		run.Report.AddFigure(prefix+"p50_ms", latencies.GetPercentile(50))
		run.Report.AddFigure(prefix+"p99_ms", latencies.GetPercentile(99))
	}
	run.Report.AddFigure("failed_reads", countFailedReads(readers))
	return ctx.Err()
}

func countFailedReads(readers []*Reader) (count float64) {
	for _, reader := range readers {
		count += float64(reader.failedCount.Load())
	}
	return count
}

// measureReadRate returns the successful reads per second of a closed loop.
func measureReadRate(ctx context.Context, run *Run, readers []*Reader) float64 {
	startedAt := time.Now()
	return float64(runReaders(ctx, run, readers, 0).GetCount()) / time.Since(startedAt).Seconds()
}

// runReaders reads Zipf keys for the run's duration and returns the latency of the successful
// reads. rate is in reads per second over all readers; 0 selects a closed loop.
func runReaders(ctx context.Context, run *Run, readers []*Reader, rate float64) Histogram {
	ctx, cancel := context.WithTimeout(ctx, run.Duration)
	defer cancel()
	// A reader that sleeps in a system call keeps its processor, which the clients then lack.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(readers)))
	histograms := make([]Histogram, len(readers))
	var group sync.WaitGroup
	for index, reader := range readers {
		histograms[index] = NewHistogram()
		random := run.NewRandom()
		group.Go(func() {
			var mutex sync.Mutex
			read := func(scheduledAt time.Duration) bool {
				reader.Read(run.Zipf.DrawKeyIndex(random), 0, func(uint64) {
					mutex.Lock()
					histograms[index].Record(workload.GetTime() - scheduledAt)
					mutex.Unlock()
				})
				return ctx.Err() == nil
			}
			if rate > 0 {
				workload.ScheduleArrivals(ctx, rate/float64(len(readers)), random)(read)
			}
			for ctx.Err() == nil {
				read(workload.GetTime())
			}
			reader.pending.Wait()
		})
	}
	group.Wait()
	for _, histogram := range histograms[1:] {
		histograms[0].microseconds.Merge(histogram.microseconds)
	}
	return histograms[0]
}
