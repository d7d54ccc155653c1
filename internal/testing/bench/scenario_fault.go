package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// faultDelay is the measured time before the fault.
	faultDelay = 2 * time.Second
	// subtreeReplicaCount more replicas give a region, which has two relays, at least one child of a relay.
	subtreeReplicaCount = 4
)

// faultMeasurement injects one fault under load, and times the writes before and after it.
type faultMeasurement struct {
	fault Fault
	// selectTargets runs before the load starts, and may replace the run's gateways.
	selectTargets func(context.Context, *Run) ([]Node, error)
}

func newFaultScenario(name, summary string, fault Fault, selectTargets func(context.Context, *Run) ([]Node, error)) Scenario {
	return Scenario{
		Name: name, Summary: summary, Dataset: smallDataset, Rates: peakRates, Duration: 10 * time.Second,
		HasFaultLayer: fault == SlowDisk || fault == FailSync,
		Measure:       faultMeasurement{fault, selectTargets}.measureRecovery,
	}
}

func (f faultMeasurement) measureRecovery(ctx context.Context, run *Run) error {
	targets, err := f.selectTargets(ctx, run)
	if err != nil {
		return err
	}
	for _, gateway := range run.Gateways {
		// A paused gateway forwards its writes only when it resumes, so they are late on every replica.
		if f.fault == Pause && slices.Contains(targets, gateway.Node) {
			run.untimedRegionIndexes = append(run.untimedRegionIndexes, gateway.RegionIndex)
		}
	}
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	if err := waitForDuration(ctx, faultDelay); err != nil {
		return err
	}
	requestedAt := workload.GetTime()
	endFault, err := injectFault(ctx, run.Cluster, f.fault, targets)
	if err != nil {
		return err
	}
	injectedAt := workload.GetTime()
	if err := waitForDuration(ctx, run.Duration); err != nil {
		return err
	}
	if err := endFault(); err != nil { // The checks below cover the targets too.
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, observers); err != nil {
		return err
	}

	// The interval starts before the injection, and ends with a write that was sent after it.
	recoveredAt := findFirstSavedReply(load, injectedAt)
	if recoveredAt > injectedAt+run.Duration {
		return fmt.Errorf("no write was saved within %v of the fault", run.Duration)
	}
	run.Report.AddFigure("first_saved_s", (recoveredAt - requestedAt).Seconds())
	load.AddFigures()
	if f.fault == Pause {
		observers = slices.DeleteFunc(observers, func(observer *Observer) bool { return slices.Contains(targets, observer.gateway.Node) })
	}
	run.AddVisibilityFigures(observers)
	run.AddVisibilitySeries(observers, load, requestedAt)
	return nil
}

func injectFault(ctx context.Context, cluster Cluster, fault Fault, targets []Node) (Recovery, error) {
	var recoveries []Recovery
	for _, node := range targets {
		recovery, err := cluster.InjectFault(ctx, fault, node)
		if err != nil {
			return nil, err
		}
		recoveries = append(recoveries, recovery)
	}
	return func() (err error) {
		for _, endFault := range recoveries {
			err = errors.Join(err, endFault())
		}
		return err
	}, nil
}

// findFirstSavedReply returns the time of the first saved reply to a write that was scheduled after
// scheduledAfter, or maxLatency later if there is none.
func findFirstSavedReply(load *Load, scheduledAfter time.Duration) time.Duration {
	first := scheduledAfter + maxLatency
	for write := range load.GetWrites() {
		if write.Outcome == workload.Saved && write.ScheduledAt > scheduledAfter {
			first = min(first, write.CompletedAt)
		}
	}
	return first
}

func selectWriter(ctx context.Context, run *Run) ([]Node, error) {
	writer, err := run.Cluster.GetWriter(ctx)
	return []Node{writer}, err
}

func selectWriterRegion(ctx context.Context, run *Run) ([]Node, error) {
	writer, err := run.Cluster.GetWriter(ctx)
	return slices.DeleteFunc(slices.Clone(run.Cluster.GetNodes()), func(node Node) bool { return node.Region != writer.Region }), err
}

// selectRemoteVoter returns the first voter outside the writer's region. The replicas of its region
// may receive the journal from it.
func selectRemoteVoter(ctx context.Context, run *Run) ([]Node, error) {
	writer, err := run.Cluster.GetWriter(ctx)
	nodes := run.Cluster.GetNodes()
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.IsVoter && node.Region != writer.Region })
	return nodes[index : index+1], err
}

// selectRelay adds replicas to the last gateway's region, and returns a relay there. A child of
// that relay becomes the region's gateway.
func selectRelay(ctx context.Context, run *Run) ([]Node, error) {
	gateway := &run.Gateways[len(run.Gateways)-1]
	replicas := map[string]Node{gateway.Name: gateway.Node}
	for range subtreeReplicaCount {
		joiner, err := run.StartJoiner(ctx, gateway.Region)
		if err != nil {
			return nil, err
		}
		_ = joiner.Client.Close()
		replicas[joiner.Name] = joiner.Node
	}
	inspector := run.newInspector()
	defer inspector.pool.Close()
	for _, replica := range replicas {
		status, err := inspector.probeNode(ctx, replica)
		if err != nil {
			return nil, err
		}
		if len(status.Path) != 2 { // The path of a relay's child is a voter and the relay.
			continue
		}
		client, err := run.Cluster.Connect(replica)
		if err != nil {
			return nil, err
		}
		_ = gateway.Client.Close()
		gateway.Node, gateway.Client = replica, client
		return []Node{replicas[status.Path[1].Name]}, nil
	}
	return nil, fmt.Errorf("none of the %d replicas in %s is the child of a relay", len(replicas), gateway.Region)
}
