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
	return t.GetDelay(origin, writer) + arrivals[(len(arrivals)+t.removedVoterCount)/2]
}

// GetFloorViaWriter is GetFloor for a protocol in which only the writer counts
// acknowledgements, such as Raft.
func (t Topology) GetFloorViaWriter(origin, target string) time.Duration {
	writer := t.PreferredWriterRegion
	return t.GetFloor(origin, writer) + t.GetDelay(writer, target)
}

// RemoveVoter returns the topology whose floors apply while one voter in region has failed. A majority
// keeps its size. Without a voter in the preferred region, the first remaining voter is the writer.
func (t Topology) RemoveVoter(region string) Topology {
	index := slices.Index(t.Voters, region)
	t.Voters = slices.Delete(slices.Clone(t.Voters), index, index+1)
	t.removedVoterCount++
	if !slices.Contains(t.Voters, t.PreferredWriterRegion) {
		t.PreferredWriterRegion = t.Voters[0]
	}
	return t
}

// RemovePath returns the topology whose floors apply while two regions reach each other only through a third.
func (t Topology) RemovePath(source, target string) Topology {
	t.removedPath = [2]string{source, target}
	return t
}

func (t Topology) getDetourDelay(source, target string) time.Duration {
	var delays []time.Duration
	for _, region := range t.Regions {
		if region != source && region != target {
			delays = append(delays, t.GetDelay(source, region)+t.GetDelay(region, target))
		}
	}
	return slices.Min(delays)
}
