package bench

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/mirrorload"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	defaultEventMirrorCount = 5000
	// mirrorEventDelay is the measured time before the event.
	mirrorEventDelay = 5 * time.Second
	// revocationsPerSecond is the rate of T21.
	revocationsPerSecond = 10
	// killedMirrorDivisor selects 1% more mirrors, which die at once.
	killedMirrorDivisor = 100
	// A region of regionReplicaCount replicas loses one.
	regionReplicaCount = 3
)

// mirrorEvent is what happens to the mirrors of a run at peak.
type mirrorEvent interface {
	// prepareCluster precedes the start of the mirrors.
	prepareCluster(ctx context.Context, run *mirrorEventRun) error
	triggerEvent(ctx context.Context, run *mirrorEventRun) error
}

// mirrorEventRun holds the mirrors that run throughout, and those that the event starts or kills.
type mirrorEventRun struct {
	*Run
	permanent, started, killed mirrorFleet
}

func listMirrorScenarios() []Scenario {
	newScenario := func(name, summary string, newEvent func() mirrorEvent) Scenario {
		return Scenario{
			Name: name, Summary: summary, RequiresTidemark: true, HasFaultLayer: newEvent() == writerFault{FailSync},
			Dataset: smallDataset, Rates: peakRates, Duration: 12 * time.Second,
			Measure: func(ctx context.Context, run *Run) error { return measureMirrorEvent(ctx, run, newEvent()) },
		}
	}
	return []Scenario{
		newScenario("mirrors-kill", "T21: ten writes a second wait for their --mirrors, while 1% more mirrors are killed", func() mirrorEvent { return mirrorKill{} }),
		newScenario("mirrors-as-agents", "the same, where each of the --mirrors is an agent that activates each state at once", func() mirrorEvent { return agentLoad{} }),
		newScenario("mirrors-replica-kill", "T22, T16: the same, while one of the three replicas of their region is killed", func() mirrorEvent { return new(replicaKill) }),
		newScenario("mirrors-surge", "T22: the same, while as many more mirrors start at 1,000 a second", func() mirrorEvent { return mirrorSurge{} }),
		newScenario("mirrors-writer-kill", "the same, while the writer is killed", func() mirrorEvent { return writerFault{Kill} }),
		newScenario("mirrors-writer-fail-sync", "F1: the same, while the writer fails a sync", func() mirrorEvent { return writerFault{FailSync} }),
	}
}

type mirrorKill struct{}

func (mirrorKill) prepareCluster(ctx context.Context, run *mirrorEventRun) error {
	return run.killed.startWorkers(ctx, max(run.MirrorCount/killedMirrorDivisor, 1))
}

func (mirrorKill) triggerEvent(_ context.Context, run *mirrorEventRun) error {
	run.killed.stopWorkers()
	return nil
}

// agentLoad kills only mirrors that are no agents.
type agentLoad struct{ mirrorKill }

func (a agentLoad) prepareCluster(ctx context.Context, run *mirrorEventRun) error {
	run.permanent.hasAgents = true
	return a.mirrorKill.prepareCluster(ctx, run)
}

type mirrorSurge struct{}

func (mirrorSurge) prepareCluster(ctx context.Context, run *mirrorEventRun) error {
	return run.started.startWorkers(ctx, run.MirrorCount)
}

func (mirrorSurge) triggerEvent(_ context.Context, run *mirrorEventRun) error {
	durations, err := run.started.openMirrors()
	run.Report.AddFigure("surge_start_p99_ms", durations.GetPercentile(99))
	run.Report.AddFigure("surge_start_max_ms", durations.GetPercentile(100))
	return err
}

// replicaKill limits the mirrors to one region.
type replicaKill struct{ victim Endpoint }

func (k *replicaKill) prepareCluster(ctx context.Context, run *mirrorEventRun) (err error) {
	run.MirrorRegions = append(slices.Clone(run.MirrorRegions), run.Gateways[len(run.Gateways)-1].Region)[:1]
	for count := 1; count < regionReplicaCount && err == nil; count++ {
		k.victim, err = run.joinReplica(ctx, run.MirrorRegions[0])
	}
	return err
}

func (k *replicaKill) triggerEvent(ctx context.Context, run *mirrorEventRun) error {
	return run.Cluster.RemoveReplica(ctx, k.victim)
}

type writerFault struct{ fault Fault }

func (writerFault) prepareCluster(context.Context, *mirrorEventRun) error { return nil }

func (w writerFault) triggerEvent(ctx context.Context, run *mirrorEventRun) error {
	writer, err := run.Cluster.GetWriter(ctx)
	if err == nil {
		_, err = run.Cluster.InjectFault(ctx, w.fault, writer)
	}
	return err
}

// measureMirrorEvent checks every state of every mirror that is not killed. It measures for the run's duration after the event has begun.
func measureMirrorEvent(ctx context.Context, base *Run, event mirrorEvent) error {
	base.MirrorCount = cmp.Or(base.MirrorCount, defaultEventMirrorCount)
	further := mirrorFleet{run: base, firstIndex: base.MirrorCount}
	run := &mirrorEventRun{Run: base, permanent: mirrorFleet{run: base}, started: further, killed: further}
	defer run.permanent.stopWorkers()
	defer run.started.stopWorkers()
	defer run.killed.stopWorkers()
	err := run.startFleets(ctx, event)
	if err != nil {
		return err
	}
	defer limitGenerator()()
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	publisher, err := run.startPublisher(revocationsPerSecond)
	if err != nil {
		return err
	}
	defer publisher.native.Close()
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	err = waitForDuration(ctx, mirrorEventDelay)
	if err != nil {
		return err
	}
	slog.Info("event begins")
	eventTime := workload.GetTime()
	err = event.triggerEvent(ctx, run)
	if err != nil {
		return err
	}
	err = waitForDuration(ctx, eventTime+run.Duration-workload.GetTime())
	if err != nil {
		return err
	}
	load.Stop()
	err = run.FinishObservers(ctx, observers)
	if err != nil {
		return err
	}
	run.addConfirmationFigures(publisher, load.MeasuredFrom, eventTime)
	run.AddVisibilityFigures(observers)
	load.AddFigures()
	return run.finishFleets(load.MeasuredFrom, eventTime)
}

func (r *mirrorEventRun) startFleets(ctx context.Context, event mirrorEvent) error {
	err := r.Import(ctx)
	if err == nil {
		err = event.prepareCluster(ctx, r)
	}
	if err == nil {
		err = r.permanent.startMirrors(ctx)
	}
	if err == nil {
		_, err = r.killed.openMirrors()
	}
	return err
}

func (r *mirrorEventRun) finishFleets(measuredFrom, eventTime time.Duration) error {
	const neverMeasured = math.MaxInt64
	err := r.newMirrorAnalysis(neverMeasured).checkFleet(&r.started)
	if err != nil {
		return err
	}
	analysis := r.newMirrorAnalysis(measuredFrom)
	analysis.event = &mirrorEventAnalysis{eventTime: eventTime, notices: NewHistogram(), recoveries: NewHistogram(), before: NewHistogram(), after: NewHistogram()}
	err = analysis.checkFleet(&r.permanent)
	analysis.addFigures()
	analysis.event.addFigures(r.Run)
	return err
}

// addConfirmationFigures sets apart the writes after the event whose keys a killed mirror holds, since they wait for its lease.
func (r *mirrorEventRun) addConfirmationFigures(publisher *confirmingClient, measuredFrom, eventTime time.Duration) {
	var killedPrefixes []string
	for _, worker := range r.killed.workers {
		for _, mirror := range worker.mirrors {
			for _, service := range mirror.services {
				killedPrefixes = append(killedPrefixes, r.GetServicePrefix(service))
			}
		}
	}
	before, after, ofKilled := NewHistogram(), NewHistogram(), NewHistogram()
	for _, timing := range publisher.timings {
		switch {
		case timing.sendTime < measuredFrom:
		case timing.sendTime+timing.latency < eventTime:
			before.Record(timing.latency)
		case slices.ContainsFunc(killedPrefixes, func(prefix string) bool { return strings.HasPrefix(timing.key, prefix) }):
			ofKilled.Record(timing.latency)
		default:
			after.Record(timing.latency)
		}
	}
	table := r.Report.AddTable("confirmed", "count", "p50_ms", "p99_ms", "max_ms")
	for index, latencies := range []Histogram{before, after, ofKilled} {
		name := []string{"before the event", "after the event", "keys of killed mirrors"}[index]
		table.AddRow(name, float64(latencies.GetCount()), latencies.GetPercentile(50), latencies.GetPercentile(99), latencies.GetPercentile(100))
	}
	r.Report.AddFigure("confirmed_p99_ms", after.GetPercentile(99))
	r.Report.AddFigure("unconfirmed_writes", float64(publisher.unconfirmedCount))
}

// mirrorEventAnalysis divides the mirrors into those that the event has made stale, and the others.
type mirrorEventAnalysis struct {
	eventTime time.Duration
	// For each stale mirror, these hold the time from the event to its first stale mark, and to the end of its last one.
	notices, recoveries Histogram
	// These hold the other mirrors' write-to-visible times over the floor.
	before, after Histogram
}

func (a *mirrorEventAnalysis) addTrack(track mirrorload.Track, samples latencySamples, clockOffset time.Duration) {
	eventTime, periods := a.eventTime+clockOffset, track.StalePeriods
	first := slices.IndexFunc(periods, func(period mirrorload.Period) bool { return period.Start >= eventTime })
	if first >= 0 {
		a.notices.Record(periods[first].Start - eventTime)
		a.recoveries.Record(cmp.Or(periods[len(periods)-1].End, math.MaxInt64) - eventTime)
		return
	}
	for _, sample := range samples {
		if sample.dueAt < a.eventTime {
			a.before.Record(sample.excess)
		} else {
			a.after.Record(sample.excess)
		}
	}
}

func (a *mirrorEventAnalysis) addFigures(run *Run) {
	run.Report.AddFigure("stale_mirrors", float64(a.notices.GetCount()))
	run.Report.AddFigure("stale_mirror_notice_max_ms", a.notices.GetPercentile(100))
	run.Report.AddFigure("stale_mirror_current_max_ms", a.recoveries.GetPercentile(100))
	run.Report.AddFigure("other_mirrors_before_p99_ms", a.before.GetPercentile(99))
	run.Report.AddFigure("other_mirrors_after_p99_ms", a.after.GetPercentile(99))
}
