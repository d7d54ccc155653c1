// Package diagnosis finds what delays writes. Each node judges its own measurements once a second. Voters
// send the result to each other, and each replica adds its own to its parent's, so that every node can name
// a slow disk, path or CPU anywhere on the way of its writes. See journal/slow-write-diagnosis.md.
package diagnosis

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// A diagnosis is made in each interval, from the measurements of the last windowLength intervals.
	interval     = time.Second
	windowLength = 5
	// probeInterval is that of the forwarder's ticks, so the probe of the scheduler adds no wake-up.
	probeInterval = 100 * time.Millisecond
)

// NodeState is what a Diagnoser reads from the node in each interval.
type NodeState struct {
	// These three follow the store's head.
	Writer   string
	IsWriter bool
	Epoch    uint64
	// Upstream is the diagnosis of a replica's parent, or nil.
	Upstream *peerpb.Diagnosis
	// LossRates maps a voter's name to the fraction of this node's datagrams that are lost on the way there.
	LossRates map[string]float64
	// Only the writer needs these two.
	MissingVoters []string
	Flow          flowlimit.Status
}

// Report is a node's latest diagnosis, with that of the voters and of its ancestors. It is immutable.
type Report struct {
	*peerpb.Diagnosis
	// Own is the part that this node has measured.
	Own *peerpb.Diagnosis
	// StageDurations holds the mean of each stage that is known.
	StageDurations map[stage.Stage]time.Duration
}

// Diagnoser collects one node's measurements. Its methods may be called concurrently, and none blocks.
type Diagnoser struct {
	nodeName           string
	stages             map[stage.Stage]*meter
	writes, scheduling meter
	slowWrites         slowWriteLog
	report             atomic.Pointer[Report]

	// mutex guards the two maps, whose keys are the names of voters.
	mutex sync.Mutex
	paths map[string]*pathMeter
	peers map[string]*peerDiagnosis

	// These belong to Run.
	writeBaseline, writerBaseline baseline
	flowWaits                     [flowlimit.ReasonCount]meter
	previous                      NodeState
	// epochAge counts the intervals since Epoch changed.
	epochAge int
}

type pathMeter struct {
	meter
	baseline
}

type peerDiagnosis struct {
	*peerpb.Diagnosis
	// age counts the intervals since its arrival.
	age int
}

// New returns a Diagnoser with an empty report.
func New(nodeName string, logger *slog.Logger) *Diagnoser {
	d := &Diagnoser{nodeName: nodeName, stages: map[stage.Stage]*meter{}, paths: map[string]*pathMeter{}, peers: map[string]*peerDiagnosis{}}
	for _, name := range stage.All {
		d.stages[name] = &meter{}
	}
	d.slowWrites.logger = logger
	d.report.Store(&Report{})
	return d
}

// GetReport never returns nil.
func (d *Diagnoser) GetReport() *Report { return d.report.Load() }

// RecordStage is a stage.Recorder.
func (d *Diagnoser) RecordStage(name stage.Stage, duration time.Duration) {
	d.stages[name].recordDuration(duration)
}

// RecordWrite takes the duration of a write that entered at this node.
func (d *Diagnoser) RecordWrite(duration time.Duration, isSaved bool) {
	if isSaved {
		d.writes.recordDuration(duration)
	}
	if duration >= slowWriteThreshold {
		d.slowWrites.meter.recordDuration(duration)
	}
}

// RecordDelivery takes the time from the writer's sending of a batch to the voter's report that it has arrived.
func (d *Diagnoser) RecordDelivery(voterName string, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	path := d.paths[voterName]
	if path == nil {
		path = &pathMeter{}
		d.paths[voterName] = path
	}
	path.recordDuration(duration)
}

// ObserveDiagnosis takes another voter's Report.Own.
func (d *Diagnoser) ObserveDiagnosis(voterName string, diagnosis *peerpb.Diagnosis) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.peers[voterName] = &peerDiagnosis{Diagnosis: diagnosis}
}

// Run measures how late the process is scheduled, and renews the report, until ctx ends.
func (d *Diagnoser) Run(ctx context.Context, getState func() NodeState, recordSchedulingDelay func(time.Duration)) {
	for updateTime := time.Now(); ; {
		delay := clock.GetTickDelay(probeInterval)
		wakeTime := time.Now().Add(delay)
		if !clock.Sleep(ctx, delay) {
			return
		}
		lateness := time.Since(wakeTime)
		d.scheduling.recordDuration(lateness)
		recordSchedulingDelay(lateness)
		if wakeTime.Sub(updateTime) > interval-probeInterval/2 {
			updateTime = wakeTime
			d.updateReport(getState())
		}
	}
}

// updateReport ends an interval.
func (d *Diagnoser) updateReport(state NodeState) {
	m := d.collectMeasurements(state)
	own := &peerpb.Diagnosis{}
	if m.IsWriter {
		own.WriterEpoch = state.Epoch
		for _, name := range stage.OnWriter {
			own.MeanStageMicros = append(own.MeanStageMicros, m.stages[name].getMean().Microseconds())
			own.MaxStageMicros = append(own.MaxStageMicros, m.stages[name].max.Microseconds())
		}
	}
	combined := &peerpb.Diagnosis{}
	for _, source := range append(m.others, own) {
		combined.Bottlenecks = append(combined.Bottlenecks, source.GetBottlenecks()...)
		if source.GetWriterEpoch() == state.Epoch {
			combined.WriterEpoch, combined.MeanStageMicros, combined.MaxStageMicros = state.Epoch, source.GetMeanStageMicros(), source.GetMaxStageMicros()
		}
	}
	means := splitDuration(m.writes.getMean(), combined.MeanStageMicros, m.stages[stage.Apply].getMean())
	m.forward = d.estimateForward(m, combined)
	own.Bottlenecks = m.listBottlenecks(combined.Bottlenecks)
	combined.Bottlenecks = slices.Concat(combined.Bottlenecks, own.Bottlenecks)
	slices.SortStableFunc(combined.Bottlenecks, func(a, b *peerpb.Bottleneck) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Node, b.Node))
	})
	report := &Report{Diagnosis: combined, Own: own, StageDurations: means}
	d.report.Store(report)
	d.slowWrites.endInterval(report, m)
}

// estimateForward returns a lower bound of stage.Forward. The writer's means include other nodes' writes, which may be faster.
// The baseline is the difference of two baselines, because the least of many differences would be their greatest error.
func (d *Diagnoser) estimateForward(m *measurements, writer *peerpb.Diagnosis) pathDuration {
	if m.isWriterNew || m.writes.count == 0 || len(writer.MaxStageMicros) == 0 {
		return pathDuration{}
	}
	return pathDuration{
		mean:     max(m.writes.getMean()-sumMicros(writer.MaxStageMicros)-m.stages[stage.Apply].max, 0),
		baseline: d.writeBaseline.advanceBaseline(m.writes.getMean()) - d.writerBaseline.advanceBaseline(sumMicros(writer.MeanStageMicros)),
	}
}

func sumMicros(values []int64) (sum time.Duration) {
	for _, value := range values {
		sum += time.Duration(value) * time.Microsecond
	}
	return sum
}

func (d *Diagnoser) collectMeasurements(state NodeState) *measurements {
	if d.epochAge++; state.Epoch != d.previous.Epoch {
		d.epochAge, d.writeBaseline, d.writerBaseline = 0, baseline{}, baseline{}
	}
	m := &measurements{
		NodeState: state, nodeName: d.nodeName, isWriterNew: d.epochAge < windowLength,
		writes: d.writes.advanceWindow(), scheduling: d.scheduling.advanceWindow(),
		stages: map[stage.Stage]summary{}, deliveries: map[string]pathDuration{}, others: []*peerpb.Diagnosis{state.Upstream},
	}
	for name, stageMeter := range d.stages {
		m.stages[name] = stageMeter.advanceWindow()
	}
	for reason := range flowlimit.ReasonCount {
		// The totals start again when the voter stops being the writer.
		d.flowWaits[reason].recordDuration(max(state.Flow.WaitDurations[reason]-d.previous.Flow.WaitDurations[reason], 0))
		m.flowWaits[reason] = d.flowWaits[reason].advanceWindow().getMean()
	}
	d.previous = state

	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, path := range d.paths {
		mean := path.advanceWindow().getMean()
		m.deliveries[name] = pathDuration{mean: mean, baseline: path.advanceBaseline(mean)}
	}
	maps.DeleteFunc(d.peers, func(_ string, peer *peerDiagnosis) bool { return peer.age >= windowLength })
	for _, peer := range d.peers {
		peer.age++
		m.others = append(m.others, peer.Diagnosis)
	}
	return m
}

// splitDuration divides the total duration of a write, which may be 0 for unknown, among the stages.
// stage.Forward gets what the others leave. The result is nil unless writerMicros has the stages of the writer.
func splitDuration(total time.Duration, writerMicros []int64, apply time.Duration) map[stage.Stage]time.Duration {
	if len(writerMicros) < len(stage.OnWriter) {
		return nil
	}
	durations, remainder := map[stage.Stage]time.Duration{stage.Apply: apply}, total-apply
	for index, name := range stage.OnWriter {
		durations[name] = time.Duration(writerMicros[index]) * time.Microsecond
		remainder -= durations[name]
	}
	if total > 0 {
		durations[stage.Forward] = max(remainder, 0)
	}
	return durations
}
