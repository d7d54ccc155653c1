package consensus

import "fmt"

// IsDiskIdle reports whether a batch that is proposed now starts its sync at once.
func (m *StateMachine) IsDiskIdle() bool { return m.disk.outstanding == nil }

// AllowTrim records that the store is durable through index.
func (m *StateMachine) AllowTrim(index uint64) { m.disk.trimIndex = index }

// CompleteDiskTask reports the result of the outstanding DiskTask.
func (m *StateMachine) CompleteDiskTask(err error) {
	if m.IsDiskIdle() {
		panic("no disk task is outstanding")
	}
	if err != nil {
		m.Fail(err)
	}
	if m.failure == nil {
		m.disk.completeTask(m.now)
	}
	m.disk.outstanding = nil
}

// CompleteApplyTask reports that the store has taken appliedCount batches of
// the outstanding task. That is all of them unless err is set.
func (m *StateMachine) CompleteApplyTask(appliedCount int, err error) {
	if !m.apply.isOutstanding {
		panic("no apply task is outstanding")
	}
	m.apply.index += uint64(appliedCount)
	m.apply.isOutstanding = false
	if err != nil {
		m.apply.hasFailed = true
		m.Fail(err)
	}
}

// ListCatchUpSources returns the addresses of the other voters, best first.
func (m *StateMachine) ListCatchUpSources() []string { return m.follower.listCatchUpSources() }

// CompleteCatchUp resumes replication from the store's head.
func (m *StateMachine) CompleteCatchUp(head Head) {
	m.apply.isCatchingUp, m.follower.reordered = false, nil
	m.disk.next.SyncStore = true
	m.adoptHead(head)
}

// adoptHead continues from the store's head. If the log does not contain the
// head, each of its batches either precedes the head or conflicts with a saved one.
func (m *StateMachine) adoptHead(head Head) {
	m.retractForkedConfirmation(head.Position)
	if !m.log.adoptHead(head) {
		m.disk.resetLog(head.Position)
		m.follower.matched = 0
	}
	m.apply.index, m.apply.lacksRequests = head.Position.Index, head.LacksRequests
	m.observeEpoch(m.log.getLast().Epoch)
	if !head.Complete {
		m.apply.startCatchUp()
	}
}

// failHungDisk gives a disk that does not respond the same treatment as one that returns errors.
func (m *StateMachine) failHungDisk() {
	operation, timeout := "a write to the log", hungDiskTimeout
	if !m.IsDiskIdle() && m.disk.outstanding.SyncStore {
		operation, timeout = "a sync of the store", hungStoreTimeout
	}
	if m.writer == nil && m.disk.getOutstandingLatency(m.now) >= timeout {
		m.Fail(fmt.Errorf("%s has not completed within %v", operation, timeout))
	}
}

// IsLogRedundant reports whether the voter has failed for longer than a reservation, and the others are saving
// batches without it. They then hold all that it has acknowledged, and so does its store.
func (m *StateMachine) IsLogRedundant() bool {
	return m.failure != nil && m.freshness.isFresh(m.lastTick) && m.freshness.provenTime > m.failureTime+m.limits.ReservationDuration
}

// Fail ends this voter's disk tasks and acknowledgements until it has reopened its
// disk, because of a storage error. It still receives and publishes saved batches.
func (m *StateMachine) Fail(err error) {
	if m.failure != nil {
		return
	}
	m.failure = fmt.Errorf("storage failure on voter %s: %w", m.self.name, err)
	m.candidate, m.restartTime, m.failureTime = nil, m.now+restartDelay, m.lastTick
	if m.writer != nil {
		m.output.Aborted = m.writer.getUnsyncedBatches()
		if !m.writer.handOverAfterFailure() {
			m.stepDown()
		}
	}
	if m.disk.authored > m.disk.synced {
		// This voter's own unsynced batches were never shipped, and now never may be (I3).
		m.follower.truncateLog(max(m.disk.synced, m.log.watermark.Index))
	}
}
