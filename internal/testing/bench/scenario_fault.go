package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// faultDelay is the measured time before the fault.
	faultDelay = 2 * time.Second
	// recoveryTime is the time after a fault from which latency should be as low as before it.
	recoveryTime = 2 * time.Second
	// affectedReplicaCount replicas run in the region of a fault.
	affectedReplicaCount = 8
)

var faultSummaries = map[Fault]string{
	Kill:          "is killed",
	Pause:         "is paused",
	FailSync:      "fails a sync",
	SlowDisk:      "needs 100 ms more for each write and sync",
	FillDisk:      "has a full disk",
	BlockOutbound: "cannot send to other nodes",
	BlockInbound:  "cannot receive from other nodes",
	ThrottleCPU:   "gets a tenth of a core",
}

// listFaultScenarios returns a scenario named TARGET-FAULT for each combination.
func listFaultScenarios() (scenarios []Scenario) {
	for _, target := range []faultTarget{targetWriter, targetLocalVoter, targetRemoteVoter, targetRelay, targetReplica} {
		for _, fault := range []Fault{Kill, Pause, SlowDisk, FillDisk, BlockOutbound, BlockInbound, ThrottleCPU} {
			scenarios = append(scenarios, newFaultScenario(target, fault))
		}
	}
	return append(scenarios, newFaultScenario(targetWriter, FailSync), newFaultScenario(targetRegion, Kill), newFaultScenario(targetRegion, Pause))
}

func newFaultScenario(target faultTarget, fault Fault) Scenario {
	hasFaultLayer := fault == SlowDisk || fault == FailSync
	return Scenario{
		Name: target.name + "-" + string(fault), Summary: target.summary + " " + faultSummaries[fault],
		RequiresTidemark: target.requiresTidemark || hasFaultLayer, HasFaultLayer: hasFaultLayer,
		Dataset: smallDataset, Rates: peakRates, Duration: 6 * time.Second,
		Measure: func(ctx context.Context, run *Run) error { return measureFault(ctx, run, target, fault) },
	}
}

// measureFault injects one fault under load, and times the writes on every healthy replica, before and after it.
// No failed node is a gateway, because nothing could hide its failure from its own clients.
func measureFault(ctx context.Context, run *Run, target faultTarget, fault Fault) error {
	nodes, err := run.populateRegion(ctx, target)
	if err != nil {
		return err
	}
	observed := slices.Clone(run.Gateways)
	for _, node := range nodes {
		if node.IsVoter || run.isGateway(node) {
			continue
		}
		client, err := run.Cluster.Connect(node)
		if err != nil {
			return err
		}
		defer client.Close()
		observed = append(observed, Gateway{Endpoint: node, Client: client, RegionIndex: slices.Index(run.Topology.Regions, node.Region)})
	}
	observers, err := run.observeNodes(ctx, observed)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	failed, err := run.selectFailedNodes(ctx, target, nodes)
	if err != nil {
		return err
	}
	if err := waitForDuration(ctx, load.MeasuredFrom+faultDelay-workload.GetTime()); err != nil {
		return err
	}
	observers = slices.DeleteFunc(observers, func(observer *Observer) bool {
		isFailed := slices.Contains(failed, observer.gateway.Endpoint)
		if isFailed {
			observer.endWatch()
		}
		return isFailed
	})
	var injectedAt time.Duration
	err = run.countElections(ctx, func() (err error) {
		injectedAt, err = run.holdFault(ctx, fault, failed)
		return err
	})
	if err != nil {
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, observers); err != nil {
		return err
	}
	return run.addFaultFigures(load, observers, injectedAt)
}

// holdFault keeps fault on the nodes for the run's duration. It returns the time at which the fault was in place on all.
func (r *Run) holdFault(ctx context.Context, fault Fault, nodes []Endpoint) (injectedAt time.Duration, err error) {
	remaining := r.Topology
	for _, node := range nodes {
		slog.Info("fault begins", "fault", fault, "node", node.Name)
		if node.IsVoter {
			remaining = remaining.RemoveVoter(node.Region)
		}
	}
	r.outage.Store(&outage{floors: newFloorTable(remaining), startsAt: workload.GetTime(), endsAt: math.MaxInt64})
	if len(r.FailedNodeNames) > 0 {
		return workload.GetTime(), waitForDuration(ctx, r.Duration)
	}
	recoveries := make([]Recovery, len(nodes))
	var injections errgroup.Group
	for index, node := range nodes {
		injections.Go(func() (err error) {
			recoveries[index], err = r.Cluster.InjectFault(ctx, fault, node)
			return err
		})
	}
	if err := injections.Wait(); err != nil {
		return 0, err
	}
	injectedAt = workload.GetTime()
	err = r.trackNetwork(func() error { return waitForDuration(ctx, r.Duration) })
	for _, endFault := range recoveries {
		err = errors.Join(err, endFault())
	}
	return injectedAt, err
}

func (r *Run) addFaultFigures(load *Load, observers []*Observer, injectedAt time.Duration) error {
	// The interval starts before the injection, and ends with the reply to a write that was sent after it.
	requestedAt, recoveredAt := r.outage.Load().startsAt, injectedAt+maxLatency
	for write := range load.GetWrites() {
		if write.Outcome == workload.Saved && write.ScheduledAt > injectedAt {
			recoveredAt = min(recoveredAt, write.CompletedAt)
		}
	}
	if recoveredAt > injectedAt+r.Duration {
		return fmt.Errorf("no write was saved within %v of the fault", r.Duration)
	}
	r.Report.AddFigure("first_saved_s", (recoveredAt - requestedAt).Seconds())
	load.AddFigures()
	r.AddVisibilityFigures(observers)
	worstExcess := 0.0
	for _, observer := range observers {
		worstExcess = max(worstExcess, observer.recoveredExcess.GetPercentile(99))
	}
	r.Report.AddFigure("recovered_over_floor_p99_ms", worstExcess)
	r.AddVisibilitySeries(observers, load, requestedAt)
	return nil
}
