package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// eventsPerProbe is the number of events for each pair of checked reads.
	eventsPerProbe = 64
	probeWindow    = 1 << 16
	// seriesInterval is the resolution of the time series in a report.
	seriesInterval = 100 * time.Millisecond
	// excessWindow is the resolution of getExcessBetween.
	excessWindow = 3 * time.Second
	// minSeriesValue tells an interval whose writes were below the floor of an outage from one without writes.
	minSeriesValue = time.Millisecond
	// watchRetryDelay separates the attempts to resume a failed watch.
	watchRetryDelay = 100 * time.Millisecond
)

// Observer measures when writes become visible on one node. It watches every key, or a sample,
// and checks every event.
// To show that an event implies visibility to reads, it reads the key of one event in
// eventsPerProbe, and one uniformly random key with it.
type Observer struct {
	gateway Gateway
	run     *Run
	random  *rand.Rand
	reader  *Reader
	// isEditor is set if the region's client writes to this node, and so bases its edits on these events.
	isEditor bool
	// Only writes that were scheduled at or after measuredFrom are timed.
	measuredFrom time.Duration
	cancel       context.CancelFunc
	watching     sync.WaitGroup

	// The observer has received eventCount events, with versions in (afterVersion, lastVersion].
	afterVersion uint64
	lastVersion  atomic.Uint64
	eventCount   int
	// excess holds write-to-visible time minus the floor.
	excess Histogram
	// faultSamples holds the writes that became visible while each outage of a fault scenario was the latest.
	faultSamples map[*outage]latencySamples
	// peakExcess holds the highest excess by seriesInterval of the scheduled send.
	peakExcess map[int]time.Duration
	// windowExcess divides excess by excessWindow of the scheduled send, counted from measuredFrom.
	windowExcess []Histogram
	// samples has one write in writesPerSample.
	samples []visibilitySample
}

// StartObserver watches gateway from its current cursor, and times the writes that are scheduled
// after delay.
func (r *Run) StartObserver(ctx context.Context, gateway Gateway, delay time.Duration) (*Observer, error) {
	measuredFrom := workload.GetTime() + delay
	status, err := gateway.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return r.startObserverAfter(ctx, gateway, status.Cursor, measuredFrom), nil
}

func (r *Run) startObserverAfter(ctx context.Context, gateway Gateway, afterVersion uint64, measuredFrom time.Duration) *Observer {
	ctx, cancel := context.WithCancel(ctx)
	observer := &Observer{
		gateway: gateway, run: r, random: r.NewRandom(), reader: r.NewReader(gateway.Client, probeWindow),
		isEditor: r.isGateway(gateway.Endpoint), measuredFrom: measuredFrom, cancel: cancel, afterVersion: afterVersion,
		excess: NewHistogram(), faultSamples: map[*outage]latencySamples{}, peakExcess: map[int]time.Duration{},
	}
	observer.lastVersion.Store(afterVersion)
	observer.watching.Go(func() {
		for ctx.Err() == nil {
			err := gateway.Client.Watch(ctx, r.GetWatchPrefix(), observer.lastVersion.Load(), observer.handleEvent)
			if waitForDuration(ctx, watchRetryDelay) == nil {
				slog.Warn("resuming watch", "node", gateway.Name, "error", err)
			}
		}
	})
	return observer
}

// ObserveGateways starts an observer on every gateway, for a load that starts next.
func (r *Run) ObserveGateways(ctx context.Context) ([]*Observer, error) {
	return r.observeNodes(ctx, r.Gateways)
}

func (r *Run) observeNodes(ctx context.Context, gateways []Gateway) ([]*Observer, error) {
	var observers []*Observer
	for _, gateway := range gateways {
		observer, err := r.StartObserver(ctx, gateway, r.getStartDelay()+warmUp)
		if err != nil {
			return nil, err
		}
		observers = append(observers, observer)
	}
	return observers, nil
}

func (o *Observer) handleEvent(record workload.Record) {
	visibleAt := workload.GetTime()
	if previous := o.lastVersion.Swap(record.Version); record.Version <= previous {
		o.run.Ledger.ReportViolation("%s delivered version %d after version %d", o.gateway.Name, record.Version, previous)
	}
	write := o.run.Ledger.CheckRecord(record)
	if write == nil {
		return
	}
	if o.isEditor {
		o.run.Ledger.RecordRead(o.gateway.RegionIndex, write)
	}
	if write.ScheduledAt >= o.measuredFrom {
		o.recordLatency(write, visibleAt)
	}
	o.eventCount++
	if o.eventCount%eventsPerProbe == 0 {
		knownCursor := record.Version
		if o.run.System.MayReadBehindWatch {
			knownCursor = 0
		}
		o.reader.Read(write.KeyIndex, knownCursor, nil)
		o.reader.Read(o.random.Uint32N(uint32(o.run.KeyCount)), knownCursor, nil)
	}
}

func (o *Observer) recordLatency(write *workload.Write, visibleAt time.Duration) {
	floors, outage := o.run.floors, o.run.outage.Load()
	if outage.hasFailed(o.gateway.Name) {
		return
	}
	if outage != nil && write.ScheduledAt < outage.endsAt {
		floors = outage.floors
	}
	excess := visibleAt - write.ScheduledAt - floors[write.RegionIndex][o.gateway.RegionIndex]
	o.excess.Record(excess)
	if write.ID%writesPerSample == 0 {
		o.samples = append(o.samples, visibilitySample{write.ID, int32(min(excess.Microseconds(), math.MaxInt32))})
	}
	if outage != nil && outage.fault != "" {
		o.faultSamples[outage] = append(o.faultSamples[outage], latencySample{visibleAt - excess, excess})
	}
	window := int((write.ScheduledAt - o.measuredFrom) / excessWindow)
	for len(o.windowExcess) <= window {
		o.windowExcess = append(o.windowExcess, NewHistogram())
	}
	o.windowExcess[window].Record(excess)
	interval := int(write.ScheduledAt / seriesInterval)
	o.peakExcess[interval] = max(o.peakExcess[interval], excess, minSeriesValue)
}

// getExcessBetween returns a stopped observer's excess in the windows whose middle is in [from, until).
func (o *Observer) getExcessBetween(from, until time.Duration) Histogram {
	merged := NewHistogram()
	for window, excess := range o.windowExcess {
		middle := o.measuredFrom + time.Duration(window)*excessWindow + excessWindow/2
		if from <= middle && middle < until {
			merged.microseconds.Merge(excess.microseconds)
		}
	}
	return merged
}

func (o *Observer) waitForVersion(ctx context.Context, savedVersion uint64) error {
	return WaitUntil(ctx, catchUpTimeout, func(context.Context) error {
		if lastVersion := o.lastVersion.Load(); lastVersion < savedVersion {
			return fmt.Errorf("the watch on %s is at version %d, below saved version %d", o.gateway.Name, lastVersion, savedVersion)
		}
		return nil
	})
}

// Stop waits until the node has delivered every write that is saved by now, and ends the watch.
func (o *Observer) Stop(ctx context.Context) error {
	defer o.endWatch()
	return o.waitForVersion(ctx, o.run.Ledger.GetWatchedVersion())
}

func (o *Observer) endWatch() {
	o.cancel()
	o.watching.Wait()
	if readErr := o.reader.Wait(); readErr != nil {
		slog.Warn("failed reads", "node", o.gateway.Name, "error", readErr)
	}
}

// FinishObservers stops observers after the load has stopped, and checks that none missed a write.
func (r *Run) FinishObservers(ctx context.Context, observers []*Observer) error {
	for _, observer := range observers {
		if err := observer.Stop(ctx); err != nil {
			return err
		}
	}
	for _, observer := range observers {
		observer.checkCompleteness()
	}
	return nil
}

// checkCompleteness relies on handleEvent: the events are distinct writes in the observer's version
// range, so they are all the writes in that range exactly if the counts are equal.
func (o *Observer) checkCompleteness() {
	lastVersion := o.lastVersion.Load()
	expectedCount := o.run.Ledger.CountWatchedVersions(o.afterVersion, lastVersion)
	if o.eventCount != expectedCount && !o.run.System.SkipsOverwrittenVersions {
		o.run.Ledger.ReportViolation("%s delivered %d events for the %d writes with versions in (%d, %d]",
			o.gateway.Name, o.eventCount, expectedCount, o.afterVersion, lastVersion)
	}
}

// AddVisibilityFigures reports write-to-visible time over the floor for each stopped observer, and
// for the worst one.
func (r *Run) AddVisibilityFigures(observers []*Observer) {
	table := r.Report.AddTable("visible over floor", "floor_ms", "writes", "p50_ms", "p99_ms", "p99.9_ms", "max_ms", "failed_reads")
	home := r.Topology.PreferredWriterRegion
	var failedReadCount, overWriterFloor float64
	for _, observer := range observers {
		excess, region := observer.excess, observer.gateway.Region
		floor, failed := r.Topology.GetFloor(home, region), float64(observer.reader.failedCount.Load())
		table.AddRow(observer.gateway.Name, convertToMilliseconds(floor), float64(excess.GetCount()),
			excess.GetPercentile(50), excess.GetPercentile(99), excess.GetPercentile(99.9), excess.GetPercentile(100), failed)
		failedReadCount += failed
		overWriterFloor = max(overWriterFloor, excess.GetPercentile(99)-convertToMilliseconds(r.Topology.GetFloorViaWriter(home, region)-floor))
	}
	for _, column := range []string{"p50_ms", "p99_ms", "p99.9_ms", "max_ms"} {
		r.Report.AddFigure("worst_over_floor_"+column, slices.Max(table.GetColumn(column)))
	}
	r.Report.AddFigure("worst_over_writer_floor_p99_ms", overWriterFloor)
	r.Report.AddFigure("failed_reads", failedReadCount)
}

// AddVisibilitySeries reports the highest write-to-visible time over the floor on each stopped
// observer, by scheduled send in seconds since origin.
func (r *Run) AddVisibilitySeries(observers []*Observer, load *Load, origin time.Duration) {
	table := r.Report.AddTable("peak over floor, ms")
	table.IsSeries = true
	for _, observer := range observers {
		table.Columns = append(table.Columns, observer.gateway.Name)
	}
	for interval := int(load.MeasuredFrom/seriesInterval) + 1; interval < int(load.stoppedAt/seriesInterval); interval++ {
		var peaks []float64
		for _, observer := range observers {
			peaks = append(peaks, convertToMilliseconds(observer.peakExcess[interval].Round(10*time.Microsecond)))
		}
		table.AddRow(strconv.FormatFloat((time.Duration(interval)*seriesInterval-origin).Seconds(), 'f', 2, 64), peaks...)
	}
}
