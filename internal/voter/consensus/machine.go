// Package consensus is the replication protocol: a deterministic state machine
// without I/O, goroutines or a clock. docs/replication.md explains its rules.
//
// Voters exchange only two messages. A Report carries a voter's whole control
// state to all others, and an Append carries one batch from the writer. Every
// rule is a function of the local log and of each voter's latest report.
//
// The rules of each role are in its own type: follower, preVote, candidate and
// Writer. They share a baseState, and only StateMachine changes the role.
//
// The caller repeats this cycle:
//
//  1. Tick, then any inputs: Receive, CompleteDiskTask and so on.
//  2. Step.
//  3. Propose a batch, if GetWriter returns a Writer that can.
//  4. Flush, and carry out the Output.
package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// StateMachine is one voter, from the recovery of its log until the next. It is not safe for concurrent use.
type StateMachine struct {
	*baseState
	reporter reporter

	// Each of these four is reset when the epoch changes. At most one of candidate and writer is not nil.
	follower  follower
	preVote   preVote
	candidate *candidate
	writer    *Writer

	resumeRecord       ResumeRecord
	forceQuorumEndTime time.Duration
	restartTime        time.Duration
	// chosenVoter is the argument of the last ForceQuorum.
	chosenVoter string
}

// Output is the work that a StateMachine asks of its caller.
type Output struct {
	// ResumeRecord, if not nil, must be stored before the rest is carried out, which may be in any order.
	// It is valid until the next Flush.
	ResumeRecord *ResumeRecord
	Messages     []Envelope
	// DiskTask, if not nil, must be answered with CompleteDiskTask.
	DiskTask *DiskTask
	// ApplyTask, if not empty, holds the next saved batches for the store. It must be answered with CompleteApplyTask.
	ApplyTask []batch.Batch
	// Aborted holds this writer's batches that can never be saved, because its storage failed first.
	Aborted []batch.Batch
	// StartCatchUp asks the caller to feed the store from peers, and then to call CompleteCatchUp.
	StartCatchUp bool
	// Restart asks the caller to reopen the disk and replace the StateMachine. It is
	// repeated each second, and the StateMachine stays usable, until that succeeds.
	// The store must not change during the replacement.
	Restart bool
	// Halt, if not nil, says why this voter must stop serving.
	Halt error
}

// New returns a follower. It is not admitted, unless it resumes the incarnation of options.ResumeRecord.
func New(options Options) *StateMachine {
	base := newBaseState(options)
	m := &StateMachine{baseState: base, reporter: reporter{baseState: base}, follower: follower{baseState: base}, preVote: preVote{baseState: base}}
	m.resumeRecord = options.ResumeRecord
	m.adoptHead(options.Head)
	m.reporter.recoveredLast = m.log.getLast().GetID()
	if m.resumeRecord.provesLoss(base) {
		m.state.LostData = true
	}
	if options.ResumeRecord.isCoveredBy(base) {
		m.resumeIncarnation(options.ResumeRecord)
	} else {
		m.state.Incarnation = options.Incarnation
	}
	m.log.recoverWatermark(m.state.AdmissionProof, options.Recovered.Watermark)
	m.peers.updateMembers()
	m.updateOwnReport()
	return m
}

// Tick advances the time to now, which is monotonic and has any origin.
func (m *StateMachine) Tick(now time.Duration) {
	m.now += min(now-m.lastTick, maxTickDuration)
	m.starvation.recordTick(now-m.lastTick, m.now)
	m.lastTick = now
}

// GetDeadline returns the time by which the caller must begin the next cycle.
func (m *StateMachine) GetDeadline() time.Duration {
	deadline := m.reporter.dueTime
	for _, timer := range [...]time.Duration{m.electionTime, m.preVote.startTime} {
		if timer > m.now {
			deadline = min(deadline, timer)
		}
	}
	return m.lastTick + deadline - m.now
}

// Receive takes a message from another voter.
func (m *StateMachine) Receive(message Message) {
	switch message := message.(type) {
	case *Report:
		m.receiveReport(message)
	case *Append:
		m.receiveAppend(message)
	}
}

// ObserveRetiredDisk takes another voter's notice that a saved record retires disk.
// If that is this voter's disk, the voter halts once State.Retired is durable.
func (m *StateMachine) ObserveRetiredDisk(disk batch.DiskID) (isOwnDisk bool) {
	isOwnDisk = disk != 0 && disk == m.self.report.Disk
	m.state.Retired = m.state.Retired || isOwnDisk
	return isOwnDisk
}

// receiveReport also accepts voters that are not members: this voter's
// membership may be out of date, and a replaced voter must learn that it is.
func (m *StateMachine) receiveReport(report *Report) {
	if m.ObserveRetiredDisk(report.Echo.RetiredDisk) {
		return
	}
	if err := m.checkReverted(report); err != nil {
		m.output.Halt = err
		return
	}
	previousWriter := m.findWriter()
	p, halt := m.peers.acceptReport(report)
	if halt != nil {
		m.output.Halt = halt
	}
	if p == nil {
		return
	}
	if err := m.writer.checkOwnEpoch(report); err != nil {
		m.output.Halt = err
	}
	if p == previousWriter && report.Role != RoleWriter {
		m.electionTime = m.now // The writer has stepped down or restarted.
	}
	m.observeEpoch(report.Epoch)
	if report.SeeksWriter && m.findWriter() == nil {
		// The first report of this epoch may have come from a voter that also lacks the recent batches.
		m.electionTime = min(m.electionTime, m.now+m.getElectionTimeout())
	}
	if report.Role == RoleWriter && report.Epoch == m.state.Epoch {
		m.follower.writerReport = *report
		m.followWriter()
	}
}

func (m *StateMachine) receiveAppend(message *Append) {
	switch {
	case m.writer != nil || m.log.isForeign(message.Batch.GetClusterID()):
	case message.Epoch == NoWriterEpoch:
		if m.isSeekingWriter() {
			m.follower.receiveExtension(message.Batch)
		}
	// A writer ships only to voters that have reported its epoch, so a higher one is for an earlier incarnation.
	case message.Epoch == m.state.Epoch:
		m.followWriter()
		m.follower.receiveBatch(message.Batch)
		if message.IsSaved {
			m.peers.savedBatches.addReference(message.Batch.GetIndex(), message.Batch.GetPosition().Hash)
		}
	}
}

// ObservePart reports that a part of the batch at index has arrived, and that more will follow.
func (m *StateMachine) ObservePart(index uint64) {
	// A batch that must wait is no progress.
	if index <= m.log.getLastIndex()+1 && !m.follower.isBacklogFull() {
		m.follower.arrivalCount++
	}
}

// Disconnect reports that the named peer's connections have closed, as
// they do when its process ends. It only saves the wait for a timeout.
func (m *StateMachine) Disconnect(name string) {
	p := m.peers.findPeer(name)
	if p == nil || p == m.self {
		return
	}
	p.absentTime = m.now
	if p == m.findWriter() {
		m.electionTime = m.now
	}
}

// Step applies the protocol's rules to the inputs so far.
func (m *StateMachine) Step() {
	m.failHungDisk()
	// This precedes the rules, because a batch can change the membership.
	m.follower.acceptWaitingBatches(m.log.getLastIndex())
	m.updateOwnReport()
	if index := m.peers.findSavedIndex(m.findWriter(), m.follower.matched); index > m.log.watermark.Index {
		m.log.advanceWatermark(index)
	}
	m.updateDiskMarks()
	m.updateAdmissionProof()
	m.peers.updateMembers()
	m.follower.joinNeighborTimeout()
	m.updateOwnReport()
	m.updateFreshness()
	switch {
	case m.writer != nil:
		if !m.writer.runStep() {
			m.stepDown()
		}
	case m.candidate != nil:
		if m.now >= m.electionTime {
			m.candidate = nil
		} else if m.candidate.hasWon() {
			m.becomeWriter()
		}
	default:
		m.follower.runStep()
		if m.follower.isSuccessor() {
			m.becomeCandidate(nil)
		} else if plan, isDue := m.preVote.runStep(); isDue {
			m.becomeCandidate(plan)
		}
	}
}

// Flush returns the work that has accumulated since the last call.
func (m *StateMachine) Flush() Output {
	m.peers.updateMembers()
	if m.failure == nil {
		m.output.DiskTask = m.disk.startTask(&m.log, m.state, m.now)
	}
	m.output.ApplyTask, m.output.StartCatchUp = m.apply.startWork(&m.log, m.now)
	m.releaseSavedBatches()
	m.updateOwnReport()
	m.reporter.broadcastReport()
	if m.writer != nil {
		m.writer.shipBatches()
	} else if m.failure != nil && m.IsDiskIdle() && m.now >= m.restartTime {
		m.output.Restart, m.restartTime = true, m.now+restartDelay
	}
	m.updateResumeRecord()
	m.haltIfRetired()
	m.checkInvariants()
	output := m.output
	if errors.Is(output.Halt, ErrReverted) {
		output.Messages = nil
	}
	m.output = Output{Halt: output.Halt}
	return output
}

// GetWriter returns nil unless this voter can propose batches in its current
// epoch, now or later. The result is valid until the next input.
func (m *StateMachine) GetWriter() *Writer {
	if m.failure != nil {
		return nil
	}
	return m.writer
}

func (m *StateMachine) getRole() Role {
	switch {
	case m.writer != nil:
		return RoleWriter
	case m.candidate == nil:
		return RoleFollower
	case m.candidate.coldStart != nil:
		return RoleColdCandidate
	default:
		return RoleCandidate
	}
}

func (m *StateMachine) isSeekingWriter() bool {
	return m.getRole() == RoleFollower && m.now >= m.electionTime
}

// observeEpoch fences every epoch below epoch (I5).
func (m *StateMachine) observeEpoch(epoch uint64) {
	if epoch <= m.state.Epoch {
		return
	}
	if m.follower.hasLostWriter() {
		m.freshness.failoverEpoch = epoch
	}
	m.follower.endEpoch()
	m.state.Epoch, m.state.Vote = epoch, batch.Incarnation{}
	m.preVote, m.candidate, m.writer = preVote{baseState: m.baseState}, nil, nil
	m.electionTime = m.now + m.getElectionTimeout()
}

// getElectionTimeout doubles with each epoch that has produced no batch, so that an election completes on slow disks too.
// It reads the peers' Last, because a reboot takes their Watermark back to the last sync of the store.
func (m *StateMachine) getElectionTimeout() time.Duration {
	lastBatchEpoch := m.log.getLast().Epoch
	for _, p := range m.peers.all {
		lastBatchEpoch = max(lastBatchEpoch, p.report.Last.Epoch)
	}
	failedCount := m.state.Epoch - min(lastBatchEpoch+1, m.state.Epoch)
	return max(ElectionTimeout<<min(failedCount, 4), m.follower.getHandoverVoteTimeout())
}

// followWriter records a message from the writer of the current epoch.
func (m *StateMachine) followWriter() {
	m.candidate, m.forceQuorumEndTime = nil, 0
	m.follower.restartTimeout()
}

// becomeCandidate starts an election, which is an ordinary one if plan is nil.
func (m *StateMachine) becomeCandidate(plan *coldStart) {
	m.observeEpoch(m.state.Epoch + 1)
	m.state.Vote = m.state.Incarnation
	m.candidate = newCandidate(m.baseState, plan, &m.follower.writerReport)
}

func (m *StateMachine) becomeWriter() {
	m.writer, m.candidate, m.forceQuorumEndTime = newWriter(m.candidate), nil, 0
}

// stepDown ends this voter's epoch as writer. It never writes in that epoch again.
func (m *StateMachine) stepDown() { m.writer, m.electionTime = nil, m.now }

func (m *StateMachine) checkInvariants() {
	last, disk := m.log.getLast(), &m.disk
	switch {
	case m.log.base.Index > m.apply.index || m.apply.index > m.log.watermark.Index || m.log.watermark.Index > last.Index:
		panic(fmt.Sprintf("expected base %d <= applied %d <= watermark %d <= last %d", m.log.base.Index, m.apply.index, m.log.watermark.Index, last.Index))
	case disk.confirmed > disk.synced || disk.synced > disk.submitted || disk.submitted > last.Index:
		panic(fmt.Sprintf("expected confirmed %d <= synced %d <= submitted %d <= last %d", disk.confirmed, disk.synced, disk.submitted, last.Index))
	case max(last.Epoch, disk.state.Epoch) > m.state.Epoch:
		panic(fmt.Sprintf("epoch %d is below the log's %d or the durable %d", m.state.Epoch, last.Epoch, disk.state.Epoch))
	case m.log.getSavedRecord().index > m.log.watermark.Index || m.log.getLatestRecord().index > last.Index:
		panic(fmt.Sprintf("a membership record lies past the watermark %d or the last index %d", m.log.watermark.Index, last.Index))
	case m.follower.matched > last.Index:
		panic(fmt.Sprintf("matched index %d is past the last index %d", m.follower.matched, last.Index))
	case m.getRole() != RoleFollower && m.state.Vote != m.state.Incarnation:
		panic(fmt.Sprintf("the voter has role %d in epoch %d without its own vote", m.getRole(), m.state.Epoch))
	case m.writer != nil && (m.candidate != nil || m.failure == nil && last.Epoch != m.state.Epoch):
		panic(fmt.Sprintf("the writer of epoch %d is also a candidate, or its log ends at %v", m.state.Epoch, last))
	}
}
