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
	// Watermark is zero, or a saved batch that this task confirms or follows. It needs no write of its own.
	Watermark batch.Position
	// Batches are synced. They stay unconfirmed until the next task, so that
	// recovery does not take damage to an acknowledged batch for a torn write.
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
	next DiskTask
	// isProbeDue makes the next task write the state even if that is durable.
	isProbeDue  bool
	outstanding *DiskTask
	startTime   time.Duration
	// transferDuration is the part of the outstanding task's duration that its size explains.
	transferDuration time.Duration
	// lastLatency is the time that the last completed task took beyond that.
	lastLatency time.Duration
	// slowDuration is the total latency of the latest completed tasks that each had slowTaskDuration or more.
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

// requestProbe measures an idle disk, and keeps it busy for at most a quarter of the time.
func (d *diskTracker) requestProbe(now time.Duration) {
	d.isProbeDue = d.outstanding == nil && now >= d.startTime+diskProbeInterval+4*d.lastLatency
}

// startTask returns nil if a task is outstanding or there is nothing to do.
func (d *diskTracker) startTask(log *memoryLog, state State, now time.Duration) *DiskTask {
	writesState := state != d.state || d.isProbeDue
	isCurrent := !writesState && !d.next.SyncStore && d.next.TruncateAfter == nil && d.confirmed == log.getLastIndex()
	if d.outstanding != nil || isCurrent {
		return nil
	}
	task := d.next
	if writesState {
		task.State = &state
	}
	d.confirmedAfter, d.submitted = d.submitted, log.findTaskEnd(d.submitted, log.getLastIndex())
	task.Batches = log.getBatches(d.confirmedAfter, d.submitted)
	d.transferDuration = time.Duration(log.getSize(d.confirmedAfter, d.submitted)) * time.Second / minDiskRate
	task.TrimThrough = min(d.trimIndex, d.confirmedAfter)
	task.Watermark, _ = log.getPosition(min(log.watermark.Index, d.confirmedAfter))
	task.IsShipped = d.authored <= d.confirmedAfter
	d.next, d.isProbeDue = DiskTask{}, false
	d.outstanding, d.startTime, d.syncedAfter = &task, now, d.submitted
	return &task
}

func (d *diskTracker) completeTask(now time.Duration) {
	d.lastLatency = d.getOutstandingLatency(now)
	if d.lastLatency >= slowTaskDuration {
		d.slowDuration += d.lastLatency
	} else {
		d.slowDuration = 0
	}
	if d.outstanding.State != nil {
		d.state = *d.outstanding.State
	}
	d.confirmed, d.synced = d.confirmedAfter, d.syncedAfter
}

// getOutstandingLatency returns the time that the outstanding task has taken beyond what its size explains, or 0.
func (d *diskTracker) getOutstandingLatency(now time.Duration) time.Duration {
	if d.outstanding == nil {
		return 0
	}
	return max(now-d.startTime-d.transferDuration, 0)
}

// getSlowDuration returns the time that the latest slow tasks in a row have taken, with the outstanding one if that is slow.
func (d *diskTracker) getSlowDuration(now time.Duration) time.Duration {
	if latency := d.getOutstandingLatency(now); latency >= slowTaskDuration {
		return d.slowDuration + latency
	}
	return d.slowDuration
}

func (d *diskTracker) isStalled(now time.Duration) bool {
	return d.outstanding != nil && now >= d.startTime+diskStallTimeout
}
