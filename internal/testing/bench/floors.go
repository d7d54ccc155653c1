package bench

import (
	"time"

	"github.com/dosmark/tidemark/internal/testing/topology"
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
}
