package bench

import (
	"fmt"
	"maps"
	"slices"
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
	excess map[string]Histogram
	// parts divides the same samples by their prefix, and by the number of mirrors in their worker.
	parts                    map[string]Histogram
	staleCount, refusalCount int
	// collectionCount counts the workers' garbage collections since the mirrors' start.
	collectionCount int
	// event, if set, gets the samples of each track.
	event *mirrorEventAnalysis
}

// finishMirrors checks and times every state of every mirror. The observers must have finished, so that every write has its version.
func (f *mirrorFleet) finishMirrors(measuredFrom time.Duration) error {
	if len(f.workers) == 0 {
		return nil
	}
	a := f.run.newMirrorAnalysis(measuredFrom)
	err := a.checkFleet(f)
	a.addFigures()
	return err
}

func (r *Run) newMirrorAnalysis(measuredFrom time.Duration) *mirrorAnalysis {
	return &mirrorAnalysis{
		run: r, timelines: r.Ledger.BuildTimelines(), measuredFrom: measuredFrom,
		clockOffset: mirrorload.ReadMonotonicClock() - workload.GetTime(), excess: map[string]Histogram{}, parts: map[string]Histogram{},
	}
}

// checkFleet ends the workers of f.
func (a *mirrorAnalysis) checkFleet(f *mirrorFleet) error {
	for _, worker := range f.workers {
		if err := worker.encoder.Encode(a.buildEnd(worker.mirrors)); err != nil {
			return fmt.Errorf("stop the mirrors: %w", err)
		}
	}
	for _, worker := range f.workers {
		var result mirrorload.Result
		if err := worker.decoder.Decode(&result); err != nil {
			return fmt.Errorf("receive the mirrors' observations: %w", err)
		}
		a.collectionCount += result.CollectionCount
		workerPart := ensureHistogram(a.parts, fmt.Sprintf("workers of %d mirrors", len(worker.mirrors)))
		for index, mirror := range worker.mirrors {
			for _, track := range result.Tracks[index] {
				for _, sample := range a.checkTrack(mirror, track) {
					workerPart.Record(sample.excess)
				}
			}
		}
	}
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

// ensureHistogram returns histograms[name], which it adds if that is absent.
func ensureHistogram(histograms map[string]Histogram, name string) Histogram {
	if _, exists := histograms[name]; !exists {
		histograms[name] = NewHistogram()
	}
	return histograms[name]
}

// checkTrack times each write at the first observation whose cursor includes it.
func (a *mirrorAnalysis) checkTrack(mirror plannedMirror, track mirrorload.Track) (samples latencySamples) {
	a.staleCount, a.refusalCount = a.staleCount+len(track.StalePeriods), a.refusalCount+track.RefusalCount
	excess := ensureHistogram(a.excess, mirror.gateway.Region)
	prefixParts := []Histogram{ensureHistogram(a.parts, "the prefix that all hold"), ensureHistogram(a.parts, "the other prefixes")}
	shownCounts := make([]int, len(mirror.services))
	var previousCursor uint64
	for _, observation := range track.Observations {
		var expectedDigest uint64
		for _, prefixIndex := range track.PrefixIndexes {
			timeline := a.timelines[mirror.services[prefixIndex]]
			count := timeline.CountThrough(observation.Cursor)
			for _, step := range timeline[min(shownCounts[prefixIndex], count):count] {
				if step.ScheduledAt >= a.measuredFrom {
					dueAt := step.ScheduledAt + a.run.floors[step.RegionIndex][mirror.gateway.RegionIndex]
					samples = append(samples, latencySample{dueAt, observation.Time - a.clockOffset - dueAt})
					prefixParts[min(prefixIndex, 1)].Record(samples[len(samples)-1].excess)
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
	for _, sample := range samples {
		excess.Record(sample.excess)
	}
	if a.event != nil {
		a.event.addTrack(track, samples, a.clockOffset)
	}
	for _, prefixIndex := range track.PrefixIndexes {
		if service := mirror.services[prefixIndex]; shownCounts[prefixIndex] != len(a.timelines[service]) {
			a.run.Ledger.ReportViolation("a mirror showed %d of the %d writes of service %d", shownCounts[prefixIndex], len(a.timelines[service]), service)
		}
	}
	return samples
}

// addFigures reports the worst region, as the main job does for replicas.
func (a *mirrorAnalysis) addFigures() {
	table := a.run.Report.AddTable("visible in mirrors over floor", "deliveries", "p50_ms", "p99_ms", "p99.9_ms", "max_ms")
	addRow := func(name string, excess Histogram) {
		table.AddRow(name, float64(excess.GetCount()), excess.GetPercentile(50), excess.GetPercentile(99), excess.GetPercentile(99.9), excess.GetPercentile(100))
	}
	var worstP50, worstP99 float64
	for _, region := range a.run.Topology.Regions {
		if excess, hasMirrors := a.excess[region]; hasMirrors {
			addRow(region, excess)
			worstP50, worstP99 = max(worstP50, excess.GetPercentile(50)), max(worstP99, excess.GetPercentile(99))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.parts)) {
		addRow(name, a.parts[name])
	}
	a.run.Report.AddFigure("mirror_collections", float64(a.collectionCount))
	a.run.Report.AddFigure("mirror_over_floor_p50_ms", worstP50)
	a.run.Report.AddFigure("mirror_over_floor_p99_ms", worstP99)
	a.run.Report.AddFigure("mirror_stale_periods", float64(a.staleCount))
	a.run.Report.AddFigure("mirror_refusals", float64(a.refusalCount))
}
