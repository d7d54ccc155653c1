package store

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	errorRetryInterval  = time.Second
	// stepsPerSegment is the task steps that each applied segment adds to a call of
	// Maintain. Otherwise flushes would crowd out tasks when the disk is the
	// bottleneck, and garbage would grow without bound (I10).
	stepsPerSegment = 4
)

// task is a compaction or a checkpoint. At most one is in progress, so a
// checkpoint never sees a value move.
type task interface {
	// runStep does some milliseconds of work. After an error the task is aborted.
	runStep() (done bool, err error)
	discardWork()
}

// maintenance is guarded by maintenanceMutex.
type maintenance struct {
	task task
	// checkpointRequired is set while recovery from the newest checkpoint would not reach the head.
	checkpointRequired bool
	// checkpointRequested is set while dead data waits for a checkpoint.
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
	// appliedSegmentCount is the journal's size, in segments, at the last call of Maintain.
	appliedSegmentCount int64
}

// planningKey changes when a task may have become due.
type planningKey struct {
	lastID, baseID uint32
}

// Maintain trims the history, flushes full segments, warms some segments, and
// advances a compaction or checkpoint by a bounded amount. It reports whether it
// should be called again at once. After an error the store is intact, and a later
// call repeats the work.
func (s *Store) Maintain() (more bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.closed.Load() {
		return false, ErrClosed
	}
	// A checkpoint reads the state at the trim point, so that must not move.
	if _, isCheckpointing := s.maintenance.task.(*checkpoint); !isCheckpointing {
		s.trimHistory()
	}
	if err := s.flushDueSegments(); err != nil {
		return false, err
	}
	hasWarmed := s.directory.WarmSegments(s.options.Clock.GetElapsed())
	hasRun := true
	for stepCount := s.takeStepCount(); stepCount > 0 && hasRun; stepCount-- {
		if hasRun, err = s.advanceTask(); err != nil {
			return false, err
		}
	}
	return hasWarmed || hasRun, nil
}

// takeStepCount returns the number of task steps for this call of Maintain.
func (s *Store) takeStepCount() int {
	defer s.mutex.RLock().Unlock()
	appliedCount := s.journal.getNewest().totalBytes / s.options.SegmentSize
	segmentCount := min(max(appliedCount-s.maintenance.appliedSegmentCount, 0), maxBacklogSegments) // An install resets totalBytes.
	s.maintenance.appliedSegmentCount = appliedCount
	return 1 + stepsPerSegment*int(segmentCount)
}

// Run calls Maintain until ctx ends. It logs disk errors and keeps trying:
// meanwhile reads work, and Apply does until its backlog is full.
func (s *Store) Run(ctx context.Context) {
	for ctx.Err() == nil {
		more, err := s.Maintain()
		interval, wake := maintenanceInterval, s.flushNeeded
		if err != nil {
			s.options.Logger.Error("store maintenance failed and will be retried", "error", err)
			interval, wake = errorRetryInterval, nil
		}
		if !more {
			select {
			case <-ctx.Done():
			case <-wake:
			case <-time.After(interval):
			}
		}
	}
}

// advanceTask runs one step of the current task or of a new one, if one is due.
func (s *Store) advanceTask() (hasRun bool, err error) {
	m := &s.maintenance
	if m.task == nil {
		if m.task, err = s.planTask(); m.task == nil {
			return false, err
		}
	}
	done, err := m.task.runStep()
	if err != nil {
		s.abortTask()
		return false, err
	}
	if done {
		m.task = nil
	}
	return true, nil
}

func (s *Store) abortTask() {
	if s.maintenance.task != nil {
		s.maintenance.task.discardWork()
		s.maintenance.task = nil
	}
}

// planTask returns the task that is due, or nil.
func (s *Store) planTask() (task, error) {
	m := &s.maintenance
	if m.checkpointRequired || m.checkpointRequested {
		return s.startCheckpoint()
	}
	readLock := s.mutex.RLock()
	key := planningKey{lastID: s.buffers.lastID, baseID: s.journal.getBase().location.Segment}
	readLock.Unlock()
	isPurgeDue := s.options.Clock.GetElapsed() >= m.purgeAt
	if key == m.plannedAt && !isPurgeDue {
		return nil, nil
	}
	trimmed := s.listTrimmedSegments()
	if s.isCheckpointDue(trimmed) {
		return s.startCheckpoint()
	}
	victims := s.planRetirement()
	if len(victims) == 0 && isPurgeDue {
		s.schedulePurge()
		victims = s.planPurge(trimmed)
	}
	if len(victims) == 0 {
		victims = s.selectVictims(trimmed)
	}
	switch {
	case len(victims) > 0:
		m.plannedAt = planningKey{}
		return newCompaction(s, victims), nil
	case m.checkpointRequested:
		return s.startCheckpoint()
	}
	m.plannedAt = key
	return nil, nil
}
