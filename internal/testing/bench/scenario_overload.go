package bench

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// overloadFactors are the offered loads of successive phases. The last is the run's rate.
var overloadFactors = []float64{1, 1.5, 2, 3}

// measureOverload raises the load from a third of the run's rate to all of it. Its clients never wait for a reply.
func measureOverload(ctx context.Context, run *Run) error {
	getPhaseRate := func(phase int) int {
		return int(float64(run.Rate) * overloadFactors[min(phase, len(overloadFactors)-1)] / slices.Max(overloadFactors))
	}
	load := run.startShapedLoad(ctx, RequestTimeout, func(elapsed time.Duration) int { return getPhaseRate(int(max(elapsed, 0) / run.Duration)) })
	defer load.Stop()
	err := run.countElections(ctx, func() error {
		return run.trackUsage(ctx, func() error { return waitForDuration(ctx, time.Duration(len(overloadFactors))*run.Duration) })
	})
	if err != nil {
		return err
	}
	load.Stop()

	table := run.Report.AddTable("offered per s", "saved_per_s", "least_region_percent", "refused_per_s", "refusal_p99_ms", "refusal_max_ms", "ack_p50_ms", "ack_p99_ms")
	for phase := range overloadFactors {
		from := load.MeasuredFrom + time.Duration(phase)*run.Duration
		table.AddRow(strconv.Itoa(getPhaseRate(phase)), load.summarizeOverload(from, from+run.Duration)...)
	}
	savedRates := table.GetColumn("saved_per_s")
	bestPhase := slices.Index(savedRates, slices.Max(savedRates))
	run.Report.AddFigure("best_saved_per_s", savedRates[bestPhase])
	run.Report.AddFigure("worst_later_saved_percent", 100*slices.Min(savedRates[bestPhase:])/max(savedRates[bestPhase], 1))
	run.Report.AddFigure("least_region_percent", slices.Min(table.GetColumn("least_region_percent")))
	run.Report.AddFigure("refusal_max_ms", slices.Max(table.GetColumn("refusal_max_ms")))
	load.AddFigures()
	return nil
}

// summarizeOverload returns the row of the writes that ended in [from, until). A region's percentage is that of an equal share.
func (l *Load) summarizeOverload(from, until time.Duration) []float64 {
	saves, refusals := NewHistogram(), NewHistogram()
	regionCounts := make([]float64, len(l.senders))
	for index := range l.senders {
		for write := range l.selectSender(index).GetWrites() {
			switch {
			case write.CompletedAt < from || write.CompletedAt >= until:
			case write.Outcome == workload.Saved:
				saves.Record(write.CompletedAt - write.ScheduledAt)
				regionCounts[index]++
			case write.Outcome == workload.Refused:
				refusals.Record(write.CompletedAt - write.ScheduledAt)
			}
		}
	}
	seconds, savedCount := (until - from).Seconds(), float64(saves.GetCount())
	return []float64{
		savedCount / seconds, 100 * slices.Min(regionCounts) * float64(len(regionCounts)) / max(savedCount, 1),
		float64(refusals.GetCount()) / seconds, refusals.GetPercentile(99), refusals.GetPercentile(100), saves.GetPercentile(50), saves.GetPercentile(99),
	}
}
