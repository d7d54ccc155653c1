package bench

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/dev/topology"
)

// floorTable holds the write-to-visible floors by index of the sending region, then of the observing region.
type floorTable [][]time.Duration

func newFloorTable(layout topology.Topology) floorTable {
	floors := make(floorTable, len(layout.Regions))
	for index, origin := range layout.Regions {
		for _, target := range layout.Regions {
			floors[index] = append(floors[index], layout.GetFloor(origin, target))
		}
	}
	return floors
}

// outage is an interval without some voters or without a path. Its floors apply to every write that is in flight during it.
type outage struct {
	floors           floorTable
	startsAt, endsAt time.Duration
	// A fault scenario sets fault and failedNodes. Those nodes are not timed.
	fault       Fault
	failedNodes []Endpoint
}

func (o *outage) hasFailed(nodeName string) bool {
	return o != nil && slices.ContainsFunc(o.failedNodes, func(node Endpoint) bool { return node.Name == nodeName })
}

// latencySample is one write's write-to-visible time over the floor on one node.
type latencySample struct {
	// dueAt is the scheduled send plus the floor.
	dueAt, excess time.Duration
}

type latencySamples []latencySample

// selectExcess returns the samples of the writes that were due to be visible in [from, until).
func (s latencySamples) selectExcess(from, until time.Duration) Histogram {
	selected := NewHistogram()
	for _, sample := range s {
		if from <= sample.dueAt && sample.dueAt < until {
			selected.Record(sample.excess)
		}
	}
	return selected
}
