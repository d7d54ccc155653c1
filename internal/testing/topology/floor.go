package topology

import (
	"slices"
	"time"
)

// GetFloor returns the least time from sending a write in the origin region
// until the target region can know that a majority of voters holds it, with
// the writer in the preferred region.
func (t Topology) GetFloor(origin, target string) time.Duration {
	writer := t.PreferredWriterRegion
	arrivals := make([]time.Duration, len(t.Voters))
	for index, voter := range t.Voters {
		arrivals[index] = t.GetDelay(writer, voter) + t.GetDelay(voter, target)
	}
	// No region holds a majority, so the earliest majority spans two regions.
	slices.Sort(arrivals)
	return t.GetDelay(origin, writer) + arrivals[len(arrivals)/2]
}

// GetFloorViaWriter is GetFloor for a protocol in which only the writer counts
// acknowledgements, such as Raft.
func (t Topology) GetFloorViaWriter(origin, target string) time.Duration {
	writer := t.PreferredWriterRegion
	return t.GetFloor(origin, writer) + t.GetDelay(writer, target)
}
