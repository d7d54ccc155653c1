package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	cacheCheckInterval  = 5 * time.Second
	rateInterval        = 500 * time.Millisecond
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

// maintainer does the store's background work, in bounded steps.
type maintainer struct {
	*state
	buffers     *writeBuffers
	diskFailure atomic.Pointer[diskFailure]
	// logFlushMutex lets Close exclude the writes of runLogFlushes.
	logFlushMutex sync.Mutex
	// maintenanceMutex guards the fields below.
	maintenanceMutex sync.Mutex
	trimmer          trimmer
	planner          planner
	backfill         backfill
	task             task
	// appliedSegmentCount is the journal's size, in segments, at the last call of Maintain.
	appliedSegmentCount int64
	cacheCheckAt        time.Duration
	// The journal had rateStartBytes at rateStartTime.
	rateStartBytes int64
	rateStartTime  time.Duration
}

// Maintain trims the history, flushes full segments, warms some segments, and
// advances the backfill and a compaction or checkpoint by a bounded amount. It reports whether it
// should be called again at once. After an error the store is intact, and a later
// call repeats the work.
func (m *maintainer) Maintain() (more bool, err error) { return m.runMaintenance(false) }

// runMaintenance is Maintain. If isForSpace, it omits the warming and the backfill, which free no disk space (K1373).
func (m *maintainer) runMaintenance(isForSpace bool) (more bool, err error) {
	m.maintenanceMutex.Lock()
	defer m.maintenanceMutex.Unlock()
	if m.closed.Load() {
		return false, ErrClosed
	}
	m.deltaLog.LimitDiskSize() // It precedes every step that a full disk can fail.
	m.measureJournalRate()
	verifyErr := m.verifySuspectFiles()
	// A checkpoint reads the state at the trim point, so that must not move.
	if _, isCheckpointing := m.task.(*checkpoint); !isCheckpointing {
		m.trimHistory()
	}
	if err := errors.Join(verifyErr, m.buffers.flushDueSegments()); err != nil {
		return false, err
	}
	m.checkCacheSize()
	hasWarmed := !isForSpace && m.directory.WarmSegments(m.options.Clock.GetElapsed())
	hasHashed, hasRun := !isForSpace && m.backfill.runStep(), true
	for stepCount := m.takeStepCount(); stepCount > 0 && hasRun; stepCount-- {
		if hasRun, err = m.advanceTask(); err != nil {
			return false, err
		}
	}
	return hasWarmed || hasHashed || hasRun, nil
}

// measureJournalRate tells the directory how fast the journal grows.
func (m *maintainer) measureJournalRate() {
	now := m.options.Clock.GetElapsed()
	if now-m.rateStartTime < rateInterval {
		return
	}
	defer m.mutex.RLock().Unlock()
	totalBytes := m.journal.getNewest().totalBytes
	m.directory.SetJournalRate(int64(float64(totalBytes-m.rateStartBytes) / (now - m.rateStartTime).Seconds()))
	m.rateStartBytes, m.rateStartTime = totalBytes, now
}

// checkCacheSize tells the directory whether its files fit in the page cache.
func (m *maintainer) checkCacheSize() {
	now := m.options.Clock.GetElapsed()
	if m.options.GetCacheSize != nil && now >= m.cacheCheckAt {
		m.cacheCheckAt = now + cacheCheckInterval
		m.directory.SetExceedsCache(m.GetStats().DiskBytes > m.options.GetCacheSize())
	}
}

func (m *maintainer) trimHistory() {
	if m.trimmer.trimHistory() {
		m.trimmer.flushArchive()
		m.planner.checkpointRequired = true // Recovery would stop at the damaged file.
	}
}

// takeStepCount returns the number of task steps for this call of Maintain.
func (m *maintainer) takeStepCount() int {
	defer m.mutex.RLock().Unlock()
	appliedCount := m.journal.getNewest().totalBytes / m.options.SegmentSize
	segmentCount := min(max(appliedCount-m.appliedSegmentCount, 0), DefaultMaxBacklogLength) // An install resets totalBytes.
	m.appliedSegmentCount = appliedCount
	return 1 + stepsPerSegment*int(segmentCount)
}

// Run calls Maintain until ctx ends. It logs disk errors and keeps trying:
// meanwhile reads work, and Apply does until its backlog is full.
func (m *maintainer) Run(ctx context.Context) {
	var flusher sync.WaitGroup
	m.buffers.hasLogFlusher.Store(true)
	defer m.buffers.hasLogFlusher.Store(false)
	defer flusher.Wait()
	flusher.Go(func() { m.runLogFlushes(ctx) })
	for ctx.Err() == nil {
		more, err := m.Maintain()
		interval, wake := clock.GetTickDelay(maintenanceInterval), m.buffers.flushNeeded
		if err != nil {
			m.reportFailure(err)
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

// runLogFlushes writes each full log segment at once. One call of Maintain can take seconds, in which the backlog would fill.
func (m *maintainer) runLogFlushes(ctx context.Context) {
	for m.buffers.logSealed.Wait(ctx) {
		err := m.flushLog()
		m.buffers.hasLogFlusher.Store(err == nil) // Otherwise Maintain repeats the flush, and runs no task until it succeeds.
		if err != nil {
			m.reportFailure(err)
			clock.Sleep(ctx, errorRetryInterval)
		}
	}
}

func (m *maintainer) flushLog() error {
	m.logFlushMutex.Lock()
	defer m.logFlushMutex.Unlock()
	if m.closed.Load() {
		return nil
	}
	m.deltaLog.LimitDiskSize()
	defer m.deltaLog.FlushExcess() // Apply would otherwise have to, during a checkpoint.
	return m.buffers.flushSealedLog()
}

func (m *maintainer) reportFailure(err error) {
	m.options.Logger.Error("store maintenance failed and will be retried", "error", err)
	m.diskFailure.Store(&diskFailure{err: err, failedAt: m.options.Clock.GetElapsed()})
}

// advanceTask runs one step of the current task or of a new one, if one is due.
func (m *maintainer) advanceTask() (hasRun bool, err error) {
	m.deltaLog.LimitDiskSize()
	if m.task == nil {
		if m.task, err = m.planner.planTask(); m.task == nil {
			return false, err
		}
	}
	done, err := m.task.runStep()
	if err != nil {
		m.abortTask()
		return false, err
	}
	if done {
		m.task = nil
	}
	return true, nil
}

func (m *maintainer) abortTask() {
	if m.task != nil {
		m.task.discardWork()
		m.task = nil
	}
}

// Sync makes everything that was applied, installed or filled before the call
// durable, and returns a position that recovery will reach.
func (m *maintainer) Sync() (batch.Position, error) {
	m.maintenanceMutex.Lock()
	defer m.maintenanceMutex.Unlock()
	if m.closed.Load() {
		return batch.Position{}, ErrClosed
	}
	return m.syncState()
}

func (m *maintainer) syncState() (batch.Position, error) {
	position := m.GetHead().Position
	if m.isDamagePending() {
		if err := m.verifySuspectFiles(); err != nil {
			return batch.Position{}, err
		}
		m.abortTask()
		m.trimHistory()
	}
	for m.planner.checkpointRequired {
		if err := m.planner.unread.err; err != nil {
			return batch.Position{}, err
		}
		if _, err := m.advanceTask(); err != nil {
			return batch.Position{}, err
		}
	}
	if err := m.buffers.syncSegments(); err != nil {
		return batch.Position{}, err
	}
	return position, nil
}
