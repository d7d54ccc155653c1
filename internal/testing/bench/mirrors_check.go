package bench

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/mirrorload"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// mirrorAnalysis compares what the mirrors have shown with the ledger.
type mirrorAnalysis struct {
	run       *Run
	timelines []workload.Timeline
	// Only writes that were scheduled at or after measuredFrom are timed.
	measuredFrom time.Duration
	// clockOffset is mirrorload.ReadMonotonicClock minus workload.GetTime.
	clockOffset time.Duration
	// excess holds write-to-visible time minus the floor, by the mirror's region.
	excess                   map[string]Histogram
	staleCount, refusalCount int
}

// finishMirrors checks and times every state of every mirror. The observers must have finished, so that every write has its version.
func (f *mirrorFleet) finishMirrors(measuredFrom time.Duration) error {
	if len(f.workers) == 0 {
		return nil
	}
	a := &mirrorAnalysis{
		run: f.run, timelines: f.run.Ledger.BuildTimelines(), measuredFrom: measuredFrom,
		clockOffset: mirrorload.ReadMonotonicClock() - workload.GetTime(), excess: map[string]Histogram{},
	}
	for _, worker := range f.workers {
		if err := worker.encoder.Encode(a.buildEnd(worker.mirrors)); err != nil {
			return fmt.Errorf("stop the mirrors: %w", err)
		}
		var result mirrorload.Result
		if err := worker.decoder.Decode(&result); err != nil {
			return fmt.Errorf("receive the mirrors' observations: %w", err)
		}
		for index, mirror := range worker.mirrors {
			for _, track := range result.Tracks[index] {
				a.checkTrack(mirror, track)
			}
		}
	}
	a.addFigures()
	return nil
}

func (a *mirrorAnalysis) buildEnd(mirrors []plannedMirror) mirrorload.End {
	end := mirrorload.End{Versions: make([][]uint64, len(mirrors))}
	for index, mirror := range mirrors {
		end.Versions[index] = make([]uint64, len(mirror.services))
		for prefixIndex, service := range mirror.services {
			if timeline := a.timelines[service]; len(timeline) > 0 {
				end.Versions[index][prefixIndex] = timeline[len(timeline)-1].GetVersion()
			}
		}
	}
	return end
}

// checkTrack times each write at the first observation whose cursor includes it.
func (a *mirrorAnalysis) checkTrack(mirror plannedMirror, track mirrorload.Track) {
	a.staleCount, a.refusalCount = a.staleCount+track.StaleCount, a.refusalCount+track.RefusalCount
	if _, hasRegion := a.excess[mirror.gateway.Region]; !hasRegion {
		a.excess[mirror.gateway.Region] = NewHistogram()
	}
	excess := a.excess[mirror.gateway.Region]
	shownCounts := make([]int, len(mirror.services))
	var previousCursor uint64
	for _, observation := range track.Observations {
		var expectedDigest uint64
		for _, prefixIndex := range track.PrefixIndexes {
			timeline := a.timelines[mirror.services[prefixIndex]]
			count := timeline.CountThrough(observation.Cursor)
			for _, step := range timeline[min(shownCounts[prefixIndex], count):count] {
				if step.ScheduledAt >= a.measuredFrom {
					excess.Record(observation.Time - a.clockOffset - step.ScheduledAt - a.run.floors[step.RegionIndex][mirror.gateway.RegionIndex])
				}
			}
			if shownCounts[prefixIndex] = count; count > 0 {
				expectedDigest += timeline[count-1].Digest
			}
		}
		if observation.Digest != expectedDigest || observation.Cursor < previousCursor {
			a.run.Ledger.ReportViolation("the mirror of services %v showed digest %016x at cursor %d after cursor %d, expected digest %016x",
				mirror.services, observation.Digest, observation.Cursor, previousCursor, expectedDigest)
		}
		previousCursor = observation.Cursor
	}
	for _, prefixIndex := range track.PrefixIndexes {
		if service := mirror.services[prefixIndex]; shownCounts[prefixIndex] != len(a.timelines[service]) {
			a.run.Ledger.ReportViolation("a mirror showed %d of the %d writes of service %d", shownCounts[prefixIndex], len(a.timelines[service]), service)
		}
	}
}

// addFigures reports the worst region, as the main job does for replicas.
func (a *mirrorAnalysis) addFigures() {
	table := a.run.Report.AddTable("visible in mirrors over floor", "deliveries", "p50_ms", "p99_ms", "p99.9_ms", "max_ms")
	var worstP50, worstP99 float64
	for _, region := range a.run.Topology.Regions {
		if excess, hasMirrors := a.excess[region]; hasMirrors {
			table.AddRow(region, float64(excess.GetCount()), excess.GetPercentile(50), excess.GetPercentile(99), excess.GetPercentile(99.9), excess.GetPercentile(100))
			worstP50, worstP99 = max(worstP50, excess.GetPercentile(50)), max(worstP99, excess.GetPercentile(99))
		}
	}
	a.run.Report.AddFigure("mirror_over_floor_p50_ms", worstP50)
	a.run.Report.AddFigure("mirror_over_floor_p99_ms", worstP99)
	a.run.Report.AddFigure("mirror_stale_updates", float64(a.staleCount))
	a.run.Report.AddFigure("mirror_refusals", float64(a.refusalCount))
}
