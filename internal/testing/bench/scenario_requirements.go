package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// SkewClock sets a node's clock ClockSkew ahead until the run ends.
const SkewClock Fault = "skew-clock"

const (
	// ClockSkew is the largest difference between clocks that the requirements allow.
	ClockSkew = 5 * time.Second
	// bootstrapCount replicas are joining when the writer's sync fails.
	bootstrapCount = 50
)

var requirementsScenario = Scenario{
	Name:             "requirements",
	Summary:          "main-edits with skewed clocks, beside a million reads a second, 5,000 racing clients, and a failed sync during 50 joins; see --scale",
	RequiresTidemark: true, HasFaultLayer: true,
	Dataset: workload.Dataset{KeyCount: 2_000_000, ValueSize: 15 << 10, Edits: workload.JSONPolicies},
	Rates:   peakRates, Duration: time.Minute, Measure: measureRequirements,
}

// measureRequirements runs the main job and the three failures of the requirements at once.
// The journal is trimmed during a join (F3) if the retention is shorter than that join.
func measureRequirements(ctx context.Context, run *Run) error {
	run.Zipf = workload.NewZipf(run.KeyCount - reservedKeyCount)
	for index, node := range run.Cluster.GetNodes() {
		if index%2 == 1 {
			if _, err := run.Cluster.InjectFault(ctx, SkewClock, node); err != nil {
				return err
			}
		}
	}
	var (
		joiners         []*Joiner
		incompleteCount int
		latencies       Histogram
		readers         []*Reader
		sideErr         error
		contention      = &race{run: run}
		// importedVersion is at least the version of each reserved key before the race.
		importedVersion uint64
	)
	defer func() {
		for _, joiner := range joiners {
			if joiner != nil {
				_ = joiner.Client.Close()
			}
		}
	}()
	for index := range readerCount {
		client, err := run.Cluster.Connect(run.Gateways[index%len(run.Gateways)].Endpoint)
		if err != nil {
			return err
		}
		defer client.Close()
		readers = append(readers, run.NewReader(client, readWindow))
	}
	// The side loads use ctx, so that a join which outlasts the measurement still completes.
	err := measureShapedMainJob(ctx, run, nil, func(context.Context) {
		importedVersion = run.Ledger.GetSavedVersion()
		if sideErr = waitForDuration(ctx, warmUp); sideErr != nil {
			return
		}
		var group errgroup.Group
		group.Go(func() error {
			latencies = runReaders(ctx, run, readers, float64(run.scaleCount(targetReadRate)))
			return nil
		})
		group.Go(func() error {
			contention.runContenders(ctx, run.scaleCount(contenderCount), workload.GetTime()+run.Duration)
			return nil
		})
		group.Go(func() (err error) {
			joiners, incompleteCount, err = failSyncDuringJoins(ctx, run)
			return err
		})
		sideErr = group.Wait()
	})
	if err = cmp.Or(err, sideErr); err != nil {
		return err
	}
	contention.checkNoLostUpdate(importedVersion)
	var gateways []Gateway
	for _, joiner := range joiners {
		gateways = append(gateways, joiner.Gateway)
	}
	if err := run.ReadBack(ctx, gateways); err != nil {
		return err
	}

	slowest := slices.MaxFunc(joiners, func(a, b *Joiner) int { return cmp.Compare(a.CompleteAfter, b.CompleteAfter) })
	run.Report.AddFigure("simultaneous_joins", float64(len(joiners)))
	run.Report.AddFigure("joins_during_failed_sync", float64(incompleteCount))
	run.Report.AddFigure("worst_simultaneous_join_complete_s", slowest.CompleteAfter.Seconds())
	run.Report.AddFigure("successful_swaps", float64(len(contention.swaps)))
	run.Report.AddFigure("attempted_swaps", float64(contention.attemptCount.Load()))
	run.Report.AddFigure("reads_per_s", float64(latencies.GetCount())/run.Duration.Seconds())
	run.Report.AddFigure("read_p99_ms", latencies.GetPercentile(99))
	run.Report.AddFigure("failed_open_loop_reads", countFailedReads(readers))
	return run.readEveryKey(ctx, slowest.Endpoint)
}

// scaleCount applies the run's scale to count.
func (r *Run) scaleCount(count int) int {
	return int(math.Ceil(float64(count) * cmp.Or(r.Scale, 1)))
}

// failSyncDuringJoins starts replicas in the middle of the run, and fails the writer's next sync as
// soon as one of them serves (F1). It returns once all are complete. incompleteCount of them were
// still bootstrapping when the fault was injected.
func failSyncDuringJoins(ctx context.Context, run *Run) (joiners []*Joiner, incompleteCount int, err error) {
	if err := waitForDuration(ctx, run.Duration/2); err != nil {
		return nil, 0, err
	}
	writer, err := run.Cluster.GetWriter(ctx)
	if err != nil {
		return nil, 0, err
	}
	joiners = make([]*Joiner, run.scaleCount(bootstrapCount))
	serving := make(chan struct{}, len(joiners))
	var completeCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range joiners {
		group.Go(func() (err error) {
			if joiners[index], err = run.StartJoiner(ctx, run.Gateways[index%len(run.Gateways)].Region); err != nil {
				return err
			}
			serving <- struct{}{}
			defer completeCount.Add(1)
			return joiners[index].WaitUntilComplete(ctx)
		})
	}
	group.Go(func() error {
		select {
		case <-serving:
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := run.Cluster.InjectFault(ctx, FailSync, writer); err != nil {
			return err
		}
		incompleteCount = len(joiners) - int(completeCount.Load())
		return WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
			current, err := run.Cluster.GetWriter(ctx)
			if err == nil && current.Name == writer.Name {
				err = fmt.Errorf("%s is still the writer after its failed sync", writer.Name)
			}
			return err
		})
	})
	err = group.Wait()
	return joiners, incompleteCount, err
}
