package bench

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// warmUp is the unmeasured start of every load, in which connections and heaps reach their size.
	warmUp = 2 * time.Second
	// sustainedFraction is the share of the offered rate below which a system is saturated.
	sustainedFraction = 0.95
)

// Load is an open-loop stream of writes with Zipf keys, divided evenly among the gateways.
type Load struct {
	// MeasuredFrom is the end of the warm-up.
	MeasuredFrom time.Duration

	run       *Run
	shape     loadShape
	senders   []*sender
	cancel    context.CancelFunc
	sending   sync.WaitGroup
	pending   sync.WaitGroup
	stoppedAt time.Duration
	logError  sync.Once
}

// loadShape returns the rate, at most the run's, at a time since the end of the warm-up. nil is the run's rate throughout.
type loadShape func(elapsed time.Duration) int

func (l *Load) getRate(at time.Duration) int {
	if l.shape == nil {
		return l.run.Rate
	}
	return l.shape(at - l.MeasuredFrom)
}

// getMeanRate returns the rate that a stopped load has offered.
func (l *Load) getMeanRate() float64 {
	var sum, count float64
	for at := l.MeasuredFrom; at < l.stoppedAt; at += pollInterval {
		sum, count = sum+float64(l.getRate(at)), count+1
	}
	return sum / count
}

// sender is the part of a Load that one region sends.
type sender struct {
	gateway  Gateway
	slots    chan struct{}
	writeIDs []uint32
	// lateness is the time from the scheduled send to the actual send.
	lateness Histogram
}

// StartLoad starts writes at the run's rate, and returns after the warm-up. Each region keeps at
// most maxBacklog of its writes in flight. Later writes wait, and the wait counts as latency.
func (r *Run) StartLoad(ctx context.Context, maxBacklog time.Duration) *Load {
	return r.startShapedLoad(ctx, maxBacklog, nil)
}

// getStartDelay returns the time until the warm-up has to begin for StartTime.
func (r *Run) getStartDelay() time.Duration { return max(time.Until(r.StartTime), warmUp) - warmUp }

func (r *Run) startShapedLoad(ctx context.Context, maxBacklog time.Duration, shape loadShape) *Load {
	if !r.StartTime.IsZero() && r.getStartDelay() == 0 {
		slog.Warn("the load starts late", "start_time", r.StartTime)
	}
	_ = waitForDuration(ctx, r.getStartDelay()) // The caller's next wait reports the end of ctx.
	slog.Info("starting load", "rate", r.Rate)
	ctx, cancel := context.WithCancel(ctx)
	load := &Load{MeasuredFrom: workload.GetTime() + warmUp, run: r, shape: shape, cancel: cancel}
	rate := float64(r.Rate) / float64(len(r.Gateways))
	for _, gateway := range r.Gateways {
		sender := &sender{gateway: gateway, slots: make(chan struct{}, int(rate*maxBacklog.Seconds())+1), lateness: NewHistogram()}
		load.senders = append(load.senders, sender)
		random := r.NewRandom()
		load.sending.Go(func() { load.sendWrites(ctx, sender, rate, random) })
	}
	_ = waitForDuration(ctx, warmUp)
	return load
}

func (l *Load) sendWrites(ctx context.Context, sender *sender, rate float64, random *rand.Rand) {
	ledger := l.run.Ledger
	_, copiesValues := sender.gateway.Client.(ValueCopier)
	var buffer []byte
	for scheduledAt := range workload.ScheduleArrivals(ctx, rate, random) {
		if random.IntN(l.run.Rate) >= l.getRate(scheduledAt) { // A thinned Poisson process is one too.
			continue
		}
		select {
		case sender.slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		write, record := ledger.BeginInto(buffer, l.run.Zipf.DrawKeyIndex(random), sender.gateway.RegionIndex, scheduledAt)
		if copiesValues {
			buffer = record.Value
		}
		if scheduledAt >= l.MeasuredFrom {
			sender.lateness.Record(workload.GetTime() - scheduledAt)
		}
		sender.writeIDs = append(sender.writeIDs, write.ID)
		l.pending.Add(1)
		sender.gateway.Client.Put(Put{Key: record.Key, Value: record.Value}, func(version uint64, err error) {
			ledger.Complete(write, classifyOutcome(err), version)
			if err != nil {
				l.logError.Do(func() { slog.Warn("first failed write", "node", sender.gateway.Name, "error", err) })
			}
			<-sender.slots
			l.pending.Done()
		})
	}
}

func classifyOutcome(err error) workload.Outcome {
	switch {
	case err == nil:
		return workload.Saved
	case errors.Is(err, ErrRefused):
		return workload.Refused
	default:
		return workload.Unknown
	}
}

// Stop ends the load and waits for the outcome of every write. Further calls do nothing.
func (l *Load) Stop() {
	if l.stoppedAt == 0 {
		l.stoppedAt = workload.GetTime()
	}
	l.cancel()
	l.sending.Wait()
	l.pending.Wait()
}

// GetWrites yields the writes of a stopped load, warm-up included.
func (l *Load) GetWrites() iter.Seq[*workload.Write] {
	return func(yield func(*workload.Write) bool) {
		for _, sender := range l.senders {
			for _, id := range sender.writeIDs {
				if !yield(l.run.Ledger.GetWrite(id)) {
					return
				}
			}
		}
	}
}

// GetLatencies returns the time from the scheduled send to the reply, for the saved writes of a
// stopped load that were scheduled in [from, until).
func (l *Load) GetLatencies(from, until time.Duration) Histogram {
	latencies := NewHistogram()
	for write := range l.GetWrites() {
		if write.Outcome == workload.Saved && from <= write.ScheduledAt && write.ScheduledAt < until {
			latencies.Record(write.CompletedAt - write.ScheduledAt)
		}
	}
	return latencies
}

// getWorstExcess returns the worst gateway's p99 of the reply latency over its floor, in milliseconds, for the same writes as GetLatencies.
func (l *Load) getWorstExcess(from, until time.Duration) float64 {
	worst := 0.0
	for index, sender := range l.senders {
		floor := l.run.floors[sender.gateway.RegionIndex][sender.gateway.RegionIndex]
		worst = max(worst, l.selectSender(index).GetLatencies(from, until).GetPercentile(99)-convertToMilliseconds(floor))
	}
	return worst
}

// selectSender returns the part of a stopped load that one sender sent.
func (l *Load) selectSender(index int) *Load {
	return &Load{run: l.run, senders: l.senders[index : index+1]}
}

// addReplyTable reports the reply latency over the floor for each gateway. A delay on one region's
// path to the writer shows on every replica, and only this table tells it from a delay of the writer.
func (l *Load) addReplyTable() {
	table := l.run.Report.AddTable("reply over floor", "p50_ms", "p99_ms", "p99.9_ms")
	for index, sender := range l.senders {
		latencies := l.selectSender(index).GetLatencies(l.MeasuredFrom, l.stoppedAt)
		floor := convertToMilliseconds(l.run.floors[sender.gateway.RegionIndex][sender.gateway.RegionIndex])
		table.AddRow(sender.gateway.Name, latencies.GetPercentile(50)-floor, latencies.GetPercentile(99)-floor, latencies.GetPercentile(99.9)-floor)
	}
}

// AddFigures reports the throughput, outcomes and reply latency of a stopped load.
func (l *Load) AddFigures() {
	var savedCount, refusedCount, unknownCount float64
	for write := range l.GetWrites() {
		switch {
		case write.Outcome == workload.Refused:
			refusedCount++
		case write.Outcome == workload.Unknown:
			unknownCount++
		case l.MeasuredFrom <= write.CompletedAt && write.CompletedAt < l.stoppedAt:
			savedCount++
		}
	}
	lateness := 0.0
	for _, sender := range l.senders {
		lateness = max(lateness, sender.lateness.GetPercentile(99))
	}
	savedRate := savedCount / (l.stoppedAt - l.MeasuredFrom).Seconds()
	latencies := l.GetLatencies(l.MeasuredFrom, l.stoppedAt)

	report := l.run.Report
	report.IsSaturated = savedRate < sustainedFraction*l.getMeanRate()
	report.AddFigure("saved_per_s", savedRate)
	report.AddFigure("refused_writes", refusedCount)
	report.AddFigure("unknown_writes", unknownCount)
	report.AddFigure("ack_p50_ms", latencies.GetPercentile(50))
	report.AddFigure("ack_p99_ms", latencies.GetPercentile(99))
	report.AddFigure("send_lateness_p99_ms", lateness)
}
