package consensus

import (
	"fmt"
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
	// slowCount is the number of latest tasks that took slowTaskDuration or more.
	slowCount int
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
	d.next, d.submitted = DiskTask{SyncStore: true, Reset: &base}, base.Index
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
	task.TrimThrough = min(d.trimIndex, d.confirmedAfter)
	if task.IsShipped = d.authored <= d.confirmedAfter; task.IsShipped {
		d.confirmedAfter = d.submitted
	}
	d.next, d.outstanding, d.startTime, d.syncedAfter = DiskTask{}, &task, now, d.submitted
	return &task
}

func (d *diskTracker) completeTask(now time.Duration) {
	if d.slowCount++; now < d.startTime+slowTaskDuration {
		d.slowCount = 0
	}
	if d.outstanding.State != nil {
		d.state = *d.outstanding.State
	}
	d.confirmed, d.synced = d.confirmedAfter, d.syncedAfter
}

// IsDiskIdle reports whether a batch that is proposed now starts its sync at once.
func (n *Node) IsDiskIdle() bool { return n.disk.outstanding == nil }

func (n *Node) isStorageStalled() bool {
	return !n.IsDiskIdle() && n.now >= n.disk.startTime+diskStallTimeout ||
		n.apply.isOutstanding && n.now >= n.apply.startTime+storeStallTimeout
}

// AllowTrim records that the store is durable through index.
func (n *Node) AllowTrim(index uint64) { n.disk.trimIndex = index }

// CompleteDiskTask reports the result of the outstanding DiskTask.
func (n *Node) CompleteDiskTask(err error) {
	if err != nil {
		n.Fail(err)
	}
	if n.failure == nil {
		n.disk.completeTask(n.now)
	}
	n.disk.outstanding = nil
}

// Fail ends this incarnation's disk tasks, votes and acknowledgements, because
// of a storage error. It still receives and publishes saved batches.
func (n *Node) Fail(err error) {
	n.stopParticipating(fmt.Errorf("storage failure on voter %s: %w", n.self.name, err))
}

// GetFailure returns why this incarnation no longer takes part, or nil.
func (n *Node) GetFailure() error { return n.failure }

func (n *Node) stopParticipating(cause error) {
	if n.failure != nil {
		return
	}
	n.failure, n.restartTime = cause, n.now+restartDelay
	switch {
	case n.role == RoleWriter:
		// These batches were never shipped, and no task will confirm them.
		afterIndex := max(n.disk.synced, n.writing.startIndex-1)
		n.output.Aborted = n.log.getBatches(afterIndex, n.log.getLastIndex())
		n.log.truncateAfter(afterIndex)
		n.handOverAfterFailure()
	case n.role.isCandidate():
		n.role = RoleFollower
	}
}
