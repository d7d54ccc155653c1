package consensus

import (
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrReverted reports a voter whose memory was restored together with its disk, so that it has forgotten its promises.
var ErrReverted = errors.New("this machine was restored from a snapshot; restart the voter, which the others will admit again")

// ResumeRecord is what an incarnation has promised. The caller keeps it where it
// outlives the process but not the boot, and where no backup or clone includes it.
//
// A restart needs a new incarnation only because the disk may have been restored. A
// process whose disk covers the record is as good as one that was paused (I6).
type ResumeRecord struct {
	// Incarnation is zero if there is none to resume.
	Incarnation batch.Incarnation
	// Epoch and Vote may not be durable yet. A candidate can win, and other voters judge its log, before they are.
	Epoch uint64
	Vote  batch.Incarnation
	// Confirmed is the last batch that the incarnation may have acknowledged and has not truncated.
	Confirmed batch.Position
	// Watermark is saved, and at most Confirmed. The store may have lost it, and with it the proof of admission.
	Watermark batch.Position
	// Timestamp is that of the last report.
	Timestamp time.Duration
	// Disk is the one that held Confirmed. It is 0 in a record of release 0.2.0.
	Disk batch.DiskID
}

// provesLoss reports whether the recovered disk ends before a batch that it has held.
func (r *ResumeRecord) provesLoss(s *baseState) bool {
	return r.Disk == s.self.report.Disk && s.log.getLast().GetID().IsBefore(r.Confirmed.GetID())
}

// isCoveredBy reports whether the recovered disk was last used by the incarnation, and holds all that it acknowledged.
func (r *ResumeRecord) isCoveredBy(s *baseState) bool {
	hasConfirmed := r.Confirmed.Index <= s.log.watermark.Index || s.log.containsPosition(r.Confirmed)
	return !r.Incarnation.IsZero() && r.Incarnation == s.state.Incarnation && !s.state.LostData && hasConfirmed
}

// retractForkedConfirmation lowers ResumeRecord.Confirmed to head if the log holds it on a longer branch that conflicts with head.
// No batch of that branch can be saved from there on (I16), so a log that is reset to head has lost nothing.
func (m *StateMachine) retractForkedConfirmation(head batch.Position) {
	confirmed := m.resumeRecord.Confirmed
	isWithinBranch := head.Epoch == confirmed.Epoch && m.log.watermark.Index < head.Index && head.Index < confirmed.Index
	if isWithinBranch && m.log.containsPosition(confirmed) && !m.log.containsPosition(head) {
		m.resumeRecord.Confirmed, m.output.ResumeRecord = head, &m.resumeRecord
	}
}

// resumeIncarnation continues as a follower. Recovery may have dropped batches that a
// writer shipped or a candidate claimed, so either role needs an election in a later epoch.
func (m *StateMachine) resumeIncarnation(record ResumeRecord) {
	m.observeEpoch(record.Epoch)
	if record.Epoch == m.state.Epoch {
		m.state.Vote = record.Vote
	}
	if record.Watermark.Index > m.log.watermark.Index {
		m.log.advanceWatermark(record.Watermark.Index)
	}
	m.reporter.continueAfter(record.Timestamp)
}

func (m *StateMachine) buildResumeRecord() ResumeRecord {
	record := m.resumeRecord
	// No process can resume an incarnation that the disk does not name. Until it does, the disk
	// also lacks the mark of a loss, and the previous record is the only proof of that.
	if m.disk.state.Incarnation != m.state.Incarnation {
		return record
	}
	if record.Incarnation != m.state.Incarnation {
		record = ResumeRecord{}
	}
	record.Incarnation, record.Epoch, record.Vote = m.state.Incarnation, m.state.Epoch, m.state.Vote
	record.Timestamp, record.Disk = m.self.report.Timestamp, m.self.report.Disk
	// The earlier positions stand while the log is being reset, or if a failed voter has released them.
	if confirmed, found := m.log.getPosition(m.disk.confirmed); found {
		record.Confirmed = confirmed
		record.Watermark, _ = m.log.getPosition(min(confirmed.Index, m.log.watermark.Index))
	}
	return record
}

func (m *StateMachine) updateResumeRecord() {
	record := m.buildResumeRecord()
	if m.follower.witnessEpoch != 0 || errors.Is(m.output.Halt, ErrReverted) {
		record = ResumeRecord{Confirmed: record.Confirmed, Disk: record.Disk}
	}
	if record != m.resumeRecord {
		m.resumeRecord, m.output.ResumeRecord = record, &m.resumeRecord
	}
}
