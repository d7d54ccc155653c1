package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// DiskTask is one group commit. Its steps run in the order of its fields, and
// each is durable before the next. Any task, even an empty one, also confirms
// every batch that an earlier task synced.
type DiskTask struct {
	State *State
	// SyncStore makes durable what the store holds in place of the log.
	SyncStore bool
	// Reset empties the log, which then continues from this position.
	Reset         *batch.Position
	TruncateAfter *uint64
	// TrimThrough is the last index that the log may forget.
	TrimThrough uint64
	// Batches are synced. They stay unconfirmed until the next task, unless IsShipped.
	Batches []batch.Batch
	// IsShipped is true if other voters wrote all of Batches. Their writes were
	// not refused, so recovery may keep them whether or not this sync succeeds.
	IsShipped bool
}

// diskTracker knows how much of the log in memory is on disk. At most one task
// is outstanding; whatever arrives meanwhile forms the next one.
type diskTracker struct {
	// confirmed <= synced <= submitted <= the log's last index. A writer ships
	// through synced, and every voter acknowledges through confirmed (I3).
	confirmed, synced, submitted uint64
	// authored is at least the index of the last batch that this voter sealed.
	authored uint64
	// state is the last State known to be durable.
	state State
	// trimIndex is durable in the store.
	trimIndex uint64

	// next collects SyncStore, Reset and TruncateAfter for the next task.
	next        DiskTask
	outstanding *DiskTask
	startTime   time.Duration
	// transferDuration is the part of the outstanding task's duration that its size explains.
	transferDuration time.Duration
	// slowDuration is the total of the latest completed tasks that each took slowTaskDuration beyond that.
	slowDuration time.Duration
	// confirmedAfter and syncedAfter take effect when the outstanding task
	// completes. A truncation lowers them, since the task then holds other
	// batches at those indexes than the log does.
	confirmedAfter, syncedAfter uint64
}

func (d *diskTracker) lowerTo(index uint64) {
	for _, field := range [...]*uint64{&d.confirmed, &d.synced, &d.submitted, &d.confirmedAfter, &d.syncedAfter} {
		*field = min(*field, index)
	}
}

func (d *diskTracker) truncateLog(afterIndex uint64) {
	d.authored = min(d.authored, afterIndex)
	if afterIndex < d.submitted {
		d.next.TruncateAfter = &afterIndex
		d.lowerTo(afterIndex)
	}
}

func (d *diskTracker) resetLog(base batch.Position) {
	d.lowerTo(0)
	d.next, d.submitted, d.authored = DiskTask{SyncStore: true, Reset: &base}, base.Index, 0
}

// startTask returns nil if a task is outstanding or there is nothing to do.
func (d *diskTracker) startTask(log *memoryLog, state State, now time.Duration) *DiskTask {
	isCurrent := state == d.state && !d.next.SyncStore && d.next.TruncateAfter == nil && d.confirmed == log.getLastIndex()
	if d.outstanding != nil || isCurrent {
		return nil
	}
	task := d.next
	if state != d.state {
		task.State = &state
	}
	d.confirmedAfter, d.submitted = d.submitted, log.findTaskEnd(d.submitted, log.getLastIndex())
	task.Batches = log.getBatches(d.confirmedAfter, d.submitted)
	d.transferDuration = time.Duration(log.getSize(d.confirmedAfter, d.submitted)) * time.Second / minDiskRate
	task.TrimThrough = min(d.trimIndex, d.confirmedAfter)
	if task.IsShipped = d.authored <= d.confirmedAfter; task.IsShipped {
		d.confirmedAfter = d.submitted
	}
	d.next, d.outstanding, d.startTime, d.syncedAfter = DiskTask{}, &task, now, d.submitted
	return &task
}

func (d *diskTracker) completeTask(now time.Duration) {
	var isSlow bool
	if d.slowDuration, isSlow = d.getSlowDuration(now); !isSlow {
		d.slowDuration = 0
	}
	if d.outstanding.State != nil {
		d.state = *d.outstanding.State
	}
	d.confirmed, d.synced = d.confirmedAfter, d.syncedAfter
}

// getSlowDuration returns the time that the latest slow tasks in a row have taken, with the outstanding one if that is slow.
func (d *diskTracker) getSlowDuration(now time.Duration) (total time.Duration, includesOutstanding bool) {
	if duration := now - d.startTime - d.transferDuration; d.outstanding != nil && duration >= slowTaskDuration {
		return d.slowDuration + duration, true
	}
	return d.slowDuration, false
}

func (d *diskTracker) isStalled(now time.Duration) bool {
	return d.outstanding != nil && now >= d.startTime+diskStallTimeout
}
