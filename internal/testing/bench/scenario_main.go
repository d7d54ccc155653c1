package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// peakBacklog is the most load that a scenario keeps in flight unless it injects faults. It is five
// times the highest floor, and keeps an overloaded peer from collapsing under its queue.
const peakBacklog = time.Second

// mainJobGCPercent spends several GB on rare collections of the load generator.
const mainJobGCPercent = 1000

// mainJobProcessorCount bounds the threads that such a collection wakes, which would otherwise occupy every core.
const mainJobProcessorCount = 14

// limitGenerator applies both limits to this process, until the call of restore.
func limitGenerator() (restore func()) {
	processorCount, percent := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), mainJobProcessorCount)), debug.SetGCPercent(mainJobGCPercent)
	return func() {
		runtime.GOMAXPROCS(processorCount)
		debug.SetGCPercent(percent)
	}
}

const (
	idleRate   = 100
	stepPeriod = 20 * time.Second
	darkTime   = 50 * time.Millisecond
	darkPeriod = 2 * time.Second
)

// measureMainJob imports the data set, then times every write on every replica while the fleet
// autoscales. The fleet is one permanent replica in each region and one that is being replaced.
// Of a region's further replicas, it times the deepest.
func measureMainJob(ctx context.Context, run *Run) error {
	return measureShapedMainJob(ctx, run, nil, nil)
}

// measureShapedMainJob runs disturbNetwork, unless it is nil, throughout the warm-up and the measured interval.
func measureShapedMainJob(ctx context.Context, run *Run, shape loadShape, disturbNetwork func(context.Context)) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	mirrors := mirrorFleet{run: run}
	defer mirrors.stopWorkers()
	if err := mirrors.startMirrors(ctx); err != nil {
		return err
	}
	deepest, err := run.connectDeepest(ctx)
	for _, gateway := range deepest {
		defer gateway.Client.Close()
	}
	if err != nil {
		return err
	}
	defer limitGenerator()()
	observers, err := run.observeNodes(ctx, slices.Concat(run.Gateways, deepest))
	if err != nil {
		return err
	}
	measuring, endMeasurement := context.WithCancel(ctx)
	var disturbance sync.WaitGroup
	if disturbNetwork != nil {
		disturbance.Go(func() { disturbNetwork(measuring) })
	}
	load := run.startShapedLoad(ctx, peakBacklog, shape)
	defer load.Stop()

	fleet := autoscaler{run: run, startsAt: load.MeasuredFrom}
	defer fleet.closeClients()
	err = run.countElections(ctx, func() error {
		return run.trackCosts(ctx, func() error {
			return run.trackUsage(ctx, func() error { return fleet.replaceReplicas(ctx) }, mirrors.getProcessGroup())
		})
	})
	endMeasurement()
	disturbance.Wait()
	if err != nil {
		return err
	}
	load.Stop()

	if err := run.FinishObservers(ctx, observers); err != nil {
		return err
	}
	if err := mirrors.finishMirrors(load.MeasuredFrom); err != nil {
		return err
	}
	if err := fleet.verifyJoiners(ctx); err != nil {
		return err
	}
	run.addGroupFigures("permanent", observers)
	run.addGroupFigures("deepest", observers[len(run.Gateways):])
	run.addGroupFigures("joiner", fleet.observers)
	observers = append(observers, fleet.observers...)
	run.AddVisibilityFigures(observers)
	run.addSlowestWritesTable(observers, load, fleet.joiners)
	run.addMinuteFigures(observers, load.MeasuredFrom)
	run.AddVisibilitySeries(observers, load, load.MeasuredFrom)
	run.AddJoinFigures(fleet.joiners)
	load.addReplyTable()
	load.AddFigures()
	return nil
}

// addGroupFigures reports the write-to-visible time over the floor of the worst observer in a group, unless that is empty.
func (r *Run) addGroupFigures(groupName string, observers []*Observer) {
	if len(observers) == 0 {
		return
	}
	for _, percentile := range []float64{50, 99, 99.9} {
		worst := 0.0
		for _, observer := range observers {
			worst = max(worst, observer.excess.GetPercentile(percentile))
		}
		r.Report.AddFigure(fmt.Sprintf("%s_over_floor_p%v_ms", groupName, percentile), worst)
	}
}

// addMinuteFigures reports the worst observer's p99 in the first and the last minute of a
// load. The history is not trimmed, and nothing is compacted, until the first is almost over.
func (r *Run) addMinuteFigures(observers []*Observer, measuredFrom time.Duration) {
	addFigure := func(name string, from time.Duration) {
		worst := 0.0
		for _, observer := range observers {
			worst = max(worst, observer.getExcessBetween(from, from+time.Minute).GetPercentile(99))
		}
		r.Report.AddFigure(name, worst)
	}
	addFigure("first_minute_over_floor_p99_ms", measuredFrom)
	addFigure("last_minute_over_floor_p99_ms", measuredFrom+r.Duration-time.Minute)
}

// measureSteps alternates between idleRate and the run's rate.
func measureSteps(ctx context.Context, run *Run) error {
	return measureShapedMainJob(ctx, run, func(elapsed time.Duration) int {
		if elapsed%stepPeriod < stepPeriod/2 {
			return min(idleRate, run.Rate)
		}
		return run.Rate
	}, nil)
}

// measureDarkPath drops all packets between two regions, in both directions, for darkTime in every darkPeriod.
func measureDarkPath(ctx context.Context, run *Run) error {
	if run.Network == nil {
		return fmt.Errorf("%w: a dark path needs the emulated network", errors.ErrUnsupported)
	}
	source, target := getWriterRegion(run.Topology), getRemoteVoterRegion(run.Topology)
	if run.DarkPath != nil {
		source, target = run.DarkPath[0], run.DarkPath[1]
	}
	setConditions := func(conditions netfault.Conditions) {
		run.Network.GetPath(source, target).SetConditions(conditions)
		run.Network.GetPath(target, source).SetConditions(conditions)
	}
	floors := newFloorTable(run.Topology.RemovePath(source, target))
	return measureShapedMainJob(ctx, run, nil, func(ctx context.Context) {
		clock.Sleep(ctx, warmUp)
		for clock.Sleep(ctx, darkPeriod-darkTime) {
			run.outage.Store(&outage{floors: floors, startsAt: workload.GetTime(), endsAt: workload.GetTime() + darkTime})
			setConditions(netfault.Conditions{LossPercent: 100})
			time.Sleep(darkTime)
			setConditions(run.NetworkOptions.Conditions)
		}
	})
}

// measureThroughput offers one rate to an empty cluster.
func measureThroughput(ctx context.Context, run *Run) error {
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	if err := run.trackUsage(ctx, func() error { return waitForDuration(ctx, run.Duration) }); err != nil {
		return err
	}
	load.Stop()
	load.AddFigures()
	run.Report.AddFigure("ack_over_floor_p99_ms", load.getWorstExcess(load.MeasuredFrom, load.stoppedAt))
	return nil
}
