package store

import (
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/store/segment"
)

// planner decides when to compact and when to write a checkpoint. The maintainer's mutex guards it.
type planner struct {
	*state
	buffers *writeBuffers
	filler  *filler

	unread unreadFiles
	// checkpointRequired is set while recovery from the newest checkpoint would not reach the head.
	checkpointRequired bool
	// checkpointRequested is set while dead data or the result of the backfill waits for a checkpoint.
	checkpointRequested bool
	purgeAt             time.Duration
	// unconvertedIDs is the segments whose values may need a retired dictionary.
	unconvertedIDs []uint32
	// checkpoints is the checkpoint files, oldest first. There are several only after a crash.
	checkpoints []segment.Name
	// checkpointCut is the cut of the newest checkpoint that this process wrote.
	checkpointCut batchRecord
	// plannedAt is the segment IDs at the last search for a task that found none.
	plannedAt planningKey
	// excessGarbageBytes was measured at the start of the current task, and is 0 without one. Reading it needs no mutex.
	excessGarbageBytes atomic.Int64
}

// planningKey changes when a task may have become due.
type planningKey struct {
	lastID, baseID uint32
}

// planTask returns the task that is due, or nil.
func (p *planner) planTask() (task, error) {
	planned, err := p.selectTask()
	var excessBytes int64
	if planned != nil {
		excessBytes = p.measureExcessGarbage(p.listTrimmedSegments())
	}
	p.excessGarbageBytes.Store(excessBytes)
	return planned, err
}

func (p *planner) selectTask() (task, error) {
	if p.unread.err != nil {
		return nil, nil
	}
	p.checkpointRequested = p.takeUnsavedHashes() || p.checkpointRequested
	if p.checkpointRequired || p.checkpointRequested {
		return p.startCheckpoint()
	}
	if p.staged != nil {
		return nil, nil
	}
	readLock := p.mutex.RLock()
	key := planningKey{lastID: p.buffers.lastID, baseID: p.journal.getBase().location.Segment}
	readLock.Unlock()
	isPurgeDue := p.options.Clock.GetElapsed() >= p.purgeAt
	if key == p.plannedAt && !isPurgeDue {
		return nil, nil
	}
	trimmed := p.listTrimmedSegments()
	if p.isCheckpointDue(trimmed) {
		return p.startCheckpoint()
	}
	victims := p.planRetirement()
	if len(victims) == 0 && isPurgeDue {
		p.schedulePurge()
		victims = p.planPurge(trimmed)
	}
	if len(victims) == 0 {
		victims = p.selectVictims(trimmed)
	}
	switch {
	case len(victims) > 0:
		p.plannedAt = planningKey{}
		return newCompaction(p.filler, victims), nil
	case p.checkpointRequested:
		return p.startCheckpoint()
	}
	p.plannedAt = key
	return nil, nil
}
