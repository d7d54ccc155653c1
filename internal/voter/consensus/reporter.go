package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// reporter sends this voter's report to the others.
type reporter struct {
	*baseState
	sentReport     Report
	dueTime        time.Duration
	sentTimestamps sentTimestamps
	archiveState   ArchiveState
	// recoveredLast is the end of the log at its recovery.
	recoveredLast batch.ID
	// A timestamp is lastTick plus timestampOffset. Those up to resumedTimestamp are from another process's clock.
	timestampOffset, resumedTimestamp time.Duration
}

// updateOwnReport makes this voter's entry in peers current.
func (m *StateMachine) updateOwnReport() {
	report := &m.self.report
	report.Incarnation, report.ClusterID, report.RestoreID = m.state.Incarnation, m.log.clusterID, m.log.restoreID
	if saved := m.log.getSavedRecord(); saved.Membership != nil {
		report.ReplacementCount = saved.ReplacementCount
	}
	report.Epoch, report.Role, report.Vote = m.state.Epoch, m.getRole(), m.follower.getReportedVote()
	report.SeeksWriter, report.ForcesQuorum = m.isSeekingWriter(), m.now < m.forceQuorumEndTime
	previous := report.Progress
	report.Progress = m.reporter.getProgress(&m.follower)
	m.peers.updateFork(&previous)
	report.Health = m.reporter.getHealth(m.writer != nil)
	report.Ack = m.reporter.getAck()
	acknowledged, _ := m.log.getPosition(report.Ack)
	report.AckHash = acknowledged.Hash
	report.Handover, report.RetiredVoter, report.ChosenVoter = Handover{}, "", ""
	if report.ForcesQuorum {
		report.ChosenVoter = m.chosenVoter
	}
	if report.SeeksWriter {
		report.RetiredVoter = m.peers.findRetiredVoter()
	}
	if m.writer != nil {
		report.Handover = m.writer.handover
		m.follower.writerReport = *report
	}
	m.self.absentTime = m.now + ElectionTimeout
}

func (r *reporter) getProgress(f *follower) Progress {
	progress := Progress{
		Base: r.log.base, Watermark: r.log.watermark, Last: r.log.getLast(), Matched: f.matched, ArrivalCount: f.arrivalCount,
		Lag: r.lastTick - r.freshness.provenTime, DiskLatency: max(r.disk.lastLatency, r.disk.getOutstandingLatency(r.now)),
	}
	if durable, found := r.log.getPosition(min(r.disk.confirmed, r.log.watermark.Index)); found && r.recoveredLast.IsBefore(durable.GetID()) {
		progress.Durable = durable.GetID()
	}
	return progress
}

func (r *reporter) getHealth(isWriter bool) Health {
	// A cold start ignores the log of a disk that has the mark, so that disk must not count as a copy.
	hasLostDataMark := r.state.LostData || r.disk.state.LostData
	writer := r.findWriter()
	return Health{
		Admitted:   !hasLostDataMark && !r.lacksAdmissionProof() && r.log.admitsIncarnation(r.state.Incarnation, r.log.getLastIndex()),
		Intact:     !r.state.LostData && (r.peers.holdsSlot(&r.self.report) || r.peers.holdsRemovedSlot()),
		Failed:     r.failure != nil,
		Slow:       r.isSlow(isWriter),
		Stalled:    r.disk.isStalled(r.now) || r.apply.isStalled(r.now),
		CatchingUp: r.apply.isCatchingUp,
		Stopping:   r.isStopping,
		Isolated:   r.now < r.isolationEndTime || !r.peers.hasAdmittedQuorum(r.peers.isConnected),

		NeedsWriter:   !r.peers.hasAdmittedQuorum(func(p *peer) bool { return p != writer && r.peers.isConnected(p) }),
		LacksRequests: r.apply.lacksRequests,
		ArchiveState:  r.archiveState,

		PrefersOtherRegion: r.prefersOtherRegion(),
	}
}

// isSlow has a lower threshold for a follower, one slow task or late cycle,
// so that the writer's role does not move between voters that are equally slow.
func (r *reporter) isSlow(isWriter bool) bool {
	slowDuration := r.disk.getSlowDuration(r.now)
	if isWriter {
		return slowDuration >= slowDiskTimeout || r.starvation.isStarved()
	}
	return slowDuration > 0 || r.starvation.lateCount > 0
}

// getAck returns this voter's acknowledgement. It is 0 unless the last
// confirmed batch is of the promised epoch: a voter that has seen a later epoch
// may have voted for a log that lacks the batch.
func (r *reporter) getAck() uint64 {
	confirmed, found := r.log.getPosition(r.disk.confirmed)
	if !found || confirmed.Epoch != r.state.Epoch || !r.self.report.Admitted || r.failure != nil {
		return 0
	}
	return confirmed.Index
}

// continueAfter makes the next timestamps exceed those of the resumed incarnation.
func (r *reporter) continueAfter(timestamp time.Duration) {
	r.self.report.Timestamp, r.resumedTimestamp, r.timestampOffset = timestamp, timestamp, timestamp-r.lastTick
}

// getSendTime returns the caller's time of the report that echo identifies, if this process sent it.
func (r *reporter) getSendTime(echo Echo) (sendTime time.Duration, found bool) {
	return echo.Timestamp - r.timestampOffset, echo.Incarnation == r.state.Incarnation && echo.Timestamp > r.resumedTimestamp
}

// broadcastReport sends the report if it is due. A change in Progress alone waits for the next one.
func (r *reporter) broadcastReport() {
	r.sentReport.Progress = r.self.report.Progress
	if r.sentReport == r.self.report && r.now < r.dueTime {
		return
	}
	r.self.report.Timestamp = max(r.self.report.Timestamp+1, r.lastTick+r.timestampOffset)
	r.sentTimestamps.addTimestamp(r.self.report.Timestamp)
	r.sentReport, r.dueTime = r.self.report, r.now+ReportInterval
	if r.self.report.SeeksWriter {
		for _, contact := range r.peers.listOtherContacts() {
			r.sendReport(&peer{name: contact.Name}, contact.Address, false)
		}
	}
	for _, p := range r.peers.all {
		if p == r.self {
			continue
		}
		// Two processes can advertise one address, whose link keeps only the latest report. So the present one goes last.
		if !r.peers.isPresent(p) {
			for _, address := range r.peers.listAddresses(p) {
				r.sendReport(p, address, false)
			}
		}
		if p.duplicate != nil {
			r.sendReport(p.duplicate, p.duplicate.address, true)
		}
		if r.peers.isPresent(p) {
			r.sendReport(p, p.address, false)
		}
	}
}

func (r *reporter) sendReport(p *peer, address string, isDuplicate bool) {
	report := r.self.report
	report.Echo = Echo{Incarnation: p.report.Incarnation, Timestamp: p.report.Timestamp, IsDuplicate: isDuplicate}
	report.Echo.ProvenTimestamp = r.freshness.getProvenTimestamp(p.report.Incarnation)
	if r.log.getSavedRecord().IsRetired(p.report.Disk) {
		report.Echo.RetiredDisk = p.report.Disk
	}
	// A recipient with a shorter journal can detect the divergence only from a saved position within that journal.
	if p.rejection != nil && report.Base.Index < p.rejectedIndex && p.rejectedIndex <= report.Watermark.Index {
		report.Base, _ = r.log.getPosition(p.rejectedIndex)
	}
	if writer := r.findPresentWriter(); writer != nil && p.report.SeeksWriter {
		report.Writer = Contact{Name: writer.name, Address: writer.address}
	}
	report.HasLateAcks = p.report.Ack+lateAckMargin <= report.Watermark.Index
	r.sendMessage(p.name, address, &report)
	r.output.Messages[len(r.output.Messages)-1].IsRedundant = p.report.HasLateAcks
}
