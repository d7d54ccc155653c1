package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	contenderCount = 5000
	// The contended keys are the last reservedKeyCount of the data set, which Zipf never draws.
	reservedKeyCount = 10
)

// swap is a saved conditional write.
type swap struct {
	keyIndex                 uint32
	expectedVersion, version uint64
	completedAt              time.Duration
}

// race holds the results of the contending clients.
type race struct {
	run          *Run
	attemptCount atomic.Int64
	mutex        sync.Mutex
	swaps        []swap
	// unknownCount is the number of attempts that may have been applied without a reply.
	unknownCount int
}

// measureContention runs the load alone, then beside clients that each read a contended key and
// write it back on condition that its version is unchanged.
func measureContention(ctx context.Context, run *Run) error {
	firstKeyIndex := run.KeyCount - reservedKeyCount
	run.Zipf = workload.NewZipf(firstKeyIndex)
	if err := run.importRange(ctx, run.GetHomeGateway().Client, firstKeyIndex, reservedKeyCount); err != nil {
		return err
	}
	importedVersion := run.Ledger.GetSavedVersion()
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	if err := waitForDuration(ctx, run.Duration); err != nil {
		return err
	}

	race := &race{run: run}
	startedAt := workload.GetTime()
	measuredFrom, endsAt := startedAt+warmUp, startedAt+warmUp+run.Duration
	race.runContenders(ctx, contenderCount, endsAt)
	load.Stop()
	race.checkNoLostUpdate(importedVersion)

	measured := slices.DeleteFunc(race.swaps, func(swap swap) bool { return swap.completedAt < measuredFrom || swap.completedAt >= endsAt })
	home := run.Topology.PreferredWriterRegion
	run.Report.AddFigure("successes_per_s", float64(len(measured))/run.Duration.Seconds())
	run.Report.AddFigure("success_limit_per_s", reservedKeyCount/run.Topology.GetFloor(home, home).Seconds())
	run.Report.AddFigure("attempts_per_s", float64(race.attemptCount.Load())/(endsAt-startedAt).Seconds())
	run.Report.AddFigure("unknown_attempts", float64(race.unknownCount))
	run.Report.AddFigure("other_keys_p99_rise_ms",
		load.GetLatencies(measuredFrom, endsAt).GetPercentile(99)-load.GetLatencies(load.MeasuredFrom, startedAt).GetPercentile(99))
	load.AddFigures()
	return nil
}

// runContenders races count clients on the reserved keys until endsAt.
func (r *race) runContenders(ctx context.Context, count int, endsAt time.Duration) {
	var contenders sync.WaitGroup
	for index := range count {
		gateway := r.run.Gateways[index/reservedKeyCount%len(r.run.Gateways)]
		contenders.Go(func() {
			reader := r.run.NewReader(gateway.Client, 1)
			for ctx.Err() == nil && workload.GetTime() < endsAt {
				r.attemptSwap(gateway, reader, uint32(r.run.KeyCount-reservedKeyCount+index%reservedKeyCount))
			}
		})
	}
	contenders.Wait()
}

func (r *race) attemptSwap(gateway Gateway, reader *Reader, keyIndex uint32) {
	var expectedVersion uint64
	reader.Read(keyIndex, 0, func(version uint64) { expectedVersion = version })
	reader.pending.Wait()
	if expectedVersion == 0 { // The read failed, or the import has not reached this node.
		time.Sleep(pollInterval)
		return
	}
	write, record := r.run.Ledger.Begin(keyIndex, gateway.RegionIndex, workload.GetTime())
	done := make(chan struct{})
	gateway.Client.Put(Put{Key: record.Key, Value: record.Value, ExpectedVersion: expectedVersion}, func(version uint64, err error) {
		r.run.Ledger.Complete(write, classifyOutcome(err), version)
		close(done)
	})
	<-done
	r.attemptCount.Add(1)
	if write.Outcome == workload.Refused {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if write.Outcome == workload.Saved {
		r.swaps = append(r.swaps, swap{keyIndex, expectedVersion, write.GetVersion(), write.CompletedAt})
	} else {
		r.unknownCount++
	}
}

// checkNoLostUpdate checks that each saved swap replaced exactly the version that it expected. The
// swaps of a key then form a chain from importedVersion, with a gap only for an unknown attempt.
func (r *race) checkNoLostUpdate(importedVersion uint64) {
	slices.SortFunc(r.swaps, func(a, b swap) int { return cmp.Compare(a.version, b.version) })
	lastVersions := map[uint32]uint64{}
	gapCount := 0
	for _, swap := range r.swaps {
		lastVersion := lastVersions[swap.keyIndex]
		if swap.expectedVersion > max(lastVersion, importedVersion) {
			gapCount++
		}
		if swap.expectedVersion < lastVersion || gapCount > r.unknownCount {
			r.run.Ledger.ReportViolation("lost update: version %d expected version %d, but the previous saved version is %d",
				swap.version, swap.expectedVersion, lastVersion)
		}
		lastVersions[swap.keyIndex] = swap.version
	}
}
