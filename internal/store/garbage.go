package store

import (
	"cmp"
	"math"
	"slices"
)

// Compaction starts when the garbage exceeds a share of the live data. A higher share costs
// space and saves writes, so it follows the free space. See journal/compaction.md.
const (
	minGarbagePercent = 20
	maxGarbagePercent = 100
	// One compaction frees at most freedPercent of the live data.
	freedPercent = 5
	// steadyExcessPercent is for the jitter, and the obsolete segments that wait for a checkpoint.
	steadyExcessPercent = 15
	// Each node shifts the share by up to maxGarbageJitterPermille either way, so that nodes compact at different times.
	maxGarbageJitterPermille = 25
)

// getSpareDiskSize returns Options.GetSpareDiskSize, or nothing to spare, whatever the store frees, if that is nil.
func (s *state) getSpareDiskSize() int64 {
	if s.options.GetSpareDiskSize == nil {
		return math.MinInt64 / 2
	}
	return s.options.GetSpareDiskSize()
}

// getGarbageLimit returns the garbage at which compaction starts: half of the space that would be spare without any.
func (p *planner) getGarbageLimit(trimmed []trimmedSegment) int64 {
	liveBytes := p.GetHead().LiveBytes
	return min(max(p.measureSpareBytes(trimmed)/2, liveBytes*minGarbagePercent/100), liveBytes*maxGarbagePercent/100)
}

// measureSpareBytes returns the space that would be spare without any garbage.
func (p *planner) measureSpareBytes(trimmed []trimmedSegment) int64 {
	return p.getSpareDiskSize() + sumGarbageBytes(trimmed) - p.GetHead().MissingBytes
}

// sumGarbageBytes leaves out the garbage that no task can free.
func sumGarbageBytes(trimmed []trimmedSegment) (garbageBytes int64) {
	for _, candidate := range trimmed {
		if !candidate.hasUnreadable {
			garbageBytes += candidate.getGarbageBytes()
		}
	}
	return garbageBytes
}

// computeVictimScore is the space that compacting t frees for each byte copied, weighted by the root of its age in
// files. A young segment's values are hot and still dying, so it waits; an old one's garbage would stay for long.
func (t trimmedSegment) computeVictimScore(newestID uint32) float64 {
	return float64(t.getGarbageBytes()) / float64(t.liveBytes) * math.Sqrt(float64(newestID-t.ID+1))
}

// selectVictims returns the IDs of the segments to compact, if any.
// Victims stay on disk until a checkpoint, so it selects no more than make one due.
func (p *planner) selectVictims(trimmed []trimmedSegment) (victims []uint32) {
	liveBytes, remainingBytes := p.GetHead().LiveBytes, p.getObsoleteLimit(trimmed)-sumObsoleteBytes(trimmed)
	garbageLimit := p.getGarbageLimit(trimmed) + liveBytes*(maxGarbageJitterPermille-p.drawJitter(2*maxGarbageJitterPermille, 0))/1000
	trimmed = slices.DeleteFunc(trimmed, func(t trimmedSegment) bool { return t.liveBytes == 0 || t.hasUnreadable })
	// Each compaction leaves one partial segment, which must not trigger the next.
	excessBytes := sumGarbageBytes(trimmed) - p.options.SegmentSize - garbageLimit
	if excessBytes <= 0 {
		return nil
	}
	newestID := trimmed[len(trimmed)-1].ID
	slices.SortStableFunc(trimmed, func(a, b trimmedSegment) int {
		return cmp.Compare(b.computeVictimScore(newestID), a.computeVictimScore(newestID))
	})
	for _, victim := range trimmed {
		victims = append(victims, victim.ID)
		excessBytes, remainingBytes = excessBytes-victim.getGarbageBytes(), remainingBytes-victim.cost
		if excessBytes <= -liveBytes*freedPercent/100 || remainingBytes <= 0 {
			break
		}
	}
	return victims
}

// measureExcessGarbage returns the bytes that tasks can free, beyond what they leave in steady operation.
func (p *planner) measureExcessGarbage(trimmed []trimmedSegment) int64 {
	steadyBytes := p.getGarbageLimit(trimmed) + p.GetHead().LiveBytes*steadyExcessPercent/100
	return sumGarbageBytes(trimmed) - max(p.options.CheckpointInterval/2, steadyBytes)
}

// IsFreeingSpace reports whether a task is removing garbage that leaves no room for further missing values, as after a snapshot.
func (m *maintainer) IsFreeingSpace() bool {
	return m.planner.excessGarbageBytes.Load() > m.GetHead().MissingBytes
}
