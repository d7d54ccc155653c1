package store

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// A purge removes deleted and overwritten data from the disk, however little space that
// frees: it compacts the oldest segments that hold any, and then has a checkpoint written.
// Purges copy 1 MiB/s on average, so a large store takes several to pass over its segments.

// getPurgeSize returns the most bytes that one purge copies.
func (p *planner) getPurgeSize() int64 {
	return max(p.getMinPurgeSize(), journalBytesPerCheckpointByte*p.estimateCheckpointSize())
}

func (p *planner) getMinPurgeSize() int64 { return p.options.CheckpointInterval / 2 }

// schedulePurge sets the time of the next purge.
func (p *planner) schedulePurge() {
	now := p.options.Clock.GetElapsed()
	interval := int64(float64(p.options.PurgeInterval) * float64(p.getPurgeSize()) / float64(p.getMinPurgeSize()))
	p.purgeAt = now + time.Duration(interval-p.drawJitter(interval/4, uint64(now)))
}

// planPurge returns the segments to compact, and requests a checkpoint if that has anything to remove.
func (p *planner) planPurge(trimmed []trimmedSegment) (victims []uint32) {
	remainingBytes := p.getPurgeSize()
	for _, candidate := range trimmed {
		if remainingBytes > 0 && candidate.hasDeadData && !candidate.hasUnreadable {
			p.checkpointRequested = true
			if remainingBytes -= candidate.liveBytes; candidate.liveBytes > 0 {
				victims = append(victims, candidate.ID)
			}
		}
	}
	if prefix := p.findTrimmedPrefix(); remainingBytes > 0 && prefix.Segment != nil {
		p.checkpointRequested = true
		victims = append(victims, prefix.Segment.ID)
	}
	return victims
}

// findTrimmedPrefix returns the trimmed batches of the segment in which the history begins,
// if they have entries. After a Compact request, the rest of that segment can stay for hours.
func (p *planner) findTrimmedPrefix() segment.Range {
	defer p.mutex.RLock().Unlock()
	start := p.journal.getHistoryStart()
	first := p.segments[start.Segment]
	// Release 0.1.0 cannot replay a file whose prefix is erased.
	if first == nil || !first.IsFlushed() || !first.HasEntriesBefore(start.Offset) || p.GetHead().FormatVersion < batch.FormatVersion2 {
		return segment.Range{}
	}
	return segment.Range{Segment: first, Size: start.Offset}
}
