package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/netfault"
)

// peakBacklog is the most load that a scenario keeps in flight unless it injects faults. It is five
// times the highest floor, and keeps an overloaded peer from collapsing under its queue.
const peakBacklog = time.Second

const (
	idleRate   = 100
	stepPeriod = 20 * time.Second
	darkTime   = 50 * time.Millisecond
	darkPeriod = 2 * time.Second
)

// measureMainJob imports the data set, then times every write on every replica while the fleet
// autoscales. The fleet is one permanent replica in each region and one that is being replaced.
func measureMainJob(ctx context.Context, run *Run) error {
	return measureShapedMainJob(ctx, run, nil, nil)
}

// measureShapedMainJob runs disturbNetwork, unless it is nil, throughout the measured interval.
func measureShapedMainJob(ctx context.Context, run *Run, shape loadShape, disturbNetwork func(context.Context)) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	load := run.startShapedLoad(ctx, peakBacklog, shape)
	defer load.Stop()

	fleet := autoscaler{run: run}
	defer fleet.closeClients()
	measuring, endMeasurement := context.WithCancel(ctx)
	var disturbance sync.WaitGroup
	if disturbNetwork != nil {
		disturbance.Go(func() { disturbNetwork(measuring) })
	}
	err = run.countElections(ctx, func() error {
		return run.trackUsage(ctx, func() error { return fleet.replaceReplicasUntil(ctx, load.MeasuredFrom+run.Duration) })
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
	if err := fleet.verifyJoiners(ctx); err != nil {
		return err
	}
	observers = append(observers, fleet.observers...)
	run.AddVisibilityFigures(observers)
	run.AddVisibilitySeries(observers, load, load.MeasuredFrom)
	run.AddJoinFigures(fleet.joiners)
	load.AddFigures()
	return nil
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
		for clock.Sleep(ctx, darkPeriod-darkTime) {
			run.outage.Store(&outage{floors: floors, startsAt: workload.GetTime(), endsAt: workload.GetTime() + darkTime})
			setConditions(netfault.Conditions{LossPercent: 100})
			time.Sleep(darkTime)
			setConditions(run.NetworkOptions.Conditions)
		}
	})
}

// autoscaler starts replicas one at a time, in each region in turn. A joiner's writes are timed
// from the moment it serves, while it still copies values. Only the newest joiner is running.
type autoscaler struct {
	run       *Run
	joiners   []*Joiner
	observers []*Observer
}

// replaceReplicasUntil starts a join every JoinInterval, or as soon as a slower one is complete.
func (a *autoscaler) replaceReplicasUntil(ctx context.Context, endsAt time.Duration) error {
	hasJoins := a.run.JoinInterval > 0 && !a.run.System.CannotWatchJoiners
	for joinAt := workload.GetTime(); hasJoins && joinAt < endsAt; joinAt = max(joinAt+a.run.JoinInterval, workload.GetTime()) {
		if err := waitForDuration(ctx, joinAt-workload.GetTime()); err != nil {
			return err
		}
		if err := a.replaceReplica(ctx); err != nil {
			return err
		}
	}
	return waitForDuration(ctx, endsAt-workload.GetTime())
}

// replaceReplica terminates the previous joiner, starts the next and waits until it is complete.
func (a *autoscaler) replaceReplica(ctx context.Context) error {
	count := len(a.joiners)
	if count > 0 {
		if err := a.observers[count-1].Stop(ctx); err != nil {
			return err
		}
		_ = a.joiners[count-1].Client.Close()
		if err := a.run.Cluster.RemoveReplica(ctx, a.joiners[count-1].Endpoint); err != nil {
			return err
		}
	}
	joiner, err := a.run.StartJoiner(ctx, a.run.Gateways[count%len(a.run.Gateways)].Region)
	if err != nil {
		return err
	}
	a.joiners = append(a.joiners, joiner)
	go a.run.saveProfiles(ctx, []Endpoint{joiner.Endpoint}, time.Second)
	observer, err := a.run.StartObserver(ctx, joiner.Gateway, 0)
	if err != nil {
		return err
	}
	a.observers = append(a.observers, observer)
	return joiner.WaitUntilComplete(ctx)
}

// verifyJoiners checks every joiner's events, and the contents of the newest, after the load has stopped.
func (a *autoscaler) verifyJoiners(ctx context.Context) error {
	if len(a.joiners) == 0 {
		return nil
	}
	newest := a.observers[len(a.observers)-1]
	if err := newest.Stop(ctx); err != nil {
		return err
	}
	for _, observer := range a.observers {
		observer.checkCompleteness()
	}
	return a.run.ReadBack(ctx, []Gateway{newest.gateway})
}

func (a *autoscaler) closeClients() {
	for _, joiner := range a.joiners {
		_ = joiner.Client.Close()
	}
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
