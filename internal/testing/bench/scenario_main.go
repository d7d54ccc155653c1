package bench

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// peakBacklog is the most load that a scenario keeps in flight unless it injects faults. It is five
// times the highest floor, and keeps an overloaded peer from collapsing under its queue.
const peakBacklog = time.Second

// measureMainJob imports the data set, then times every write on every replica while the fleet
// autoscales. The fleet is one permanent replica in each region and one that is being replaced.
func measureMainJob(ctx context.Context, run *Run) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	initialStatus, err := run.GetHomeGateway().Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()

	fleet := autoscaler{run: run}
	defer fleet.closeClients()
	if err := run.trackUsage(ctx, func() error { return fleet.replaceReplicasUntil(ctx, load.MeasuredFrom+run.Duration) }); err != nil {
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
	finalStatus, err := run.GetHomeGateway().Client.GetStatus(ctx)
	run.Report.AddFigure("new_epochs", float64(finalStatus.Epoch-initialStatus.Epoch))
	return err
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
		if err := a.run.Cluster.RemoveReplica(ctx, a.joiners[count-1].Node); err != nil {
			return err
		}
	}
	joiner, err := a.run.StartJoiner(ctx, a.run.Gateways[count%len(a.run.Gateways)].Region)
	if err != nil {
		return err
	}
	a.joiners = append(a.joiners, joiner)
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
	return nil
}
