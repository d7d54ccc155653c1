package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// writesPerSample bounds the memory of the samples, which each observer keeps for a whole run.
const writesPerSample = 8

// visibilitySample is one write's time over the floor on one node.
type visibilitySample struct {
	writeID            uint32
	excessMicroseconds int32
}

func (s visibilitySample) getExcess() time.Duration {
	return time.Duration(s.excessMicroseconds) * time.Microsecond
}

// orderedWrite is a saved write, and the earliest time at which it can have reached the writer.
type orderedWrite struct {
	id        uint32
	version   uint64
	arrivalAt time.Duration
}

// delayAttribution divides a write's time over the floor. It needs nothing from inside the system.
type delayAttribution struct {
	// forwardDelays holds, by write ID, the time by which later writes overtook one on the way to the writer.
	forwardDelays map[uint32]time.Duration
	// leastExcesses holds, by write ID, the time over the floor on the node that had the least.
	leastExcesses map[uint32]time.Duration
}

func newDelayAttribution(writes []orderedWrite, samplesByNode [][]visibilitySample) delayAttribution {
	attribution := delayAttribution{forwardDelays: map[uint32]time.Duration{}, leastExcesses: map[uint32]time.Duration{}}
	slices.SortFunc(writes, func(a, b orderedWrite) int { return cmp.Compare(a.version, b.version) })
	var latestArrival time.Duration
	for _, write := range writes {
		latestArrival = max(latestArrival, write.arrivalAt)
		if write.id%writesPerSample == 0 {
			attribution.forwardDelays[write.id] = latestArrival - write.arrivalAt
		}
	}
	for _, samples := range samplesByNode {
		for _, sample := range samples {
			least, isKnown := attribution.leastExcesses[sample.writeID]
			if !isKnown || sample.getExcess() < least {
				attribution.leastExcesses[sample.writeID] = sample.getExcess()
			}
		}
	}
	return attribution
}

// splitExcess returns the parts of sample's excess: before the writer, after it but on every node, and on this node only.
func (a delayAttribution) splitExcess(sample visibilitySample) (forward, common, own time.Duration) {
	least := a.leastExcesses[sample.writeID]
	forward = min(a.forwardDelays[sample.writeID], max(least, 0))
	return forward, least - forward, sample.getExcess() - least
}

// selectSlowestPercent sorts samples.
func selectSlowestPercent(samples []visibilitySample) []visibilitySample {
	slices.SortFunc(samples, func(a, b visibilitySample) int { return cmp.Compare(b.excessMicroseconds, a.excessMicroseconds) })
	return samples[:(len(samples)+99)/100]
}

// addSlowestWritesTable reports the mean parts of the slowest 1% of each stopped observer's writes,
// and the percentage of those writes that were in flight while one of joiners was incomplete.
func (r *Run) addSlowestWritesTable(observers []*Observer, load *Load, joiners []*Joiner) {
	var samplesByNode [][]visibilitySample
	for _, observer := range observers {
		samplesByNode = append(samplesByNode, observer.samples)
	}
	attribution := newDelayAttribution(r.listOrderedWrites(load), samplesByNode)
	table := r.Report.AddTable("slowest writes", "forward_ms", "common_ms", "own_ms", "during_join_percent")
	for _, observer := range observers {
		slowest := selectSlowestPercent(observer.samples)
		means := make([]float64, len(table.Columns))
		for _, sample := range slowest {
			forward, common, own := attribution.splitExcess(sample)
			values := []float64{convertToMilliseconds(forward), convertToMilliseconds(common), convertToMilliseconds(own), 0}
			if r.overlapsJoin(sample, observer.gateway.RegionIndex, joiners) {
				values[len(values)-1] = 100
			}
			for index, value := range values {
				means[index] += value / float64(len(slowest))
			}
		}
		table.AddRow(observer.gateway.Name, means...)
	}
}

func (r *Run) listOrderedWrites(load *Load) (writes []orderedWrite) {
	for write := range load.GetWrites() {
		if write.Outcome == workload.Saved {
			delay := r.Topology.GetDelay(r.Topology.Regions[write.RegionIndex], r.Topology.PreferredWriterRegion)
			writes = append(writes, orderedWrite{id: write.ID, version: write.GetVersion(), arrivalAt: write.ScheduledAt + delay})
		}
	}
	return writes
}

func (r *Run) overlapsJoin(sample visibilitySample, regionIndex int, joiners []*Joiner) bool {
	write := r.Ledger.GetWrite(sample.writeID)
	visibleAt := write.ScheduledAt + r.floors[write.RegionIndex][regionIndex] + sample.getExcess()
	return slices.ContainsFunc(joiners, func(joiner *Joiner) bool {
		return joiner.startedAt <= visibleAt && write.ScheduledAt <= joiner.startedAt+joiner.CompleteAfter
	})
}
