package sim

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// protocolChecker watches disk tasks and messages. It knows what is durable from
// the tasks that succeeded, and not from what the voters believe.
type protocolChecker struct {
	batches map[batch.Hash]*batchHistory
	// sealed holds the epoch and index of each of those.
	sealed map[batchID]bool
	// writers holds the incarnation that was the writer of each epoch.
	writers map[uint64]batch.Incarnation
	// admitted holds the incarnations that a membership record names.
	admitted map[batch.Incarnation]bool
	// durableVotes holds the names of the voters whose disks have held each vote.
	durableVotes map[vote][]string
	// witnesses holds the incarnations that have reported a vote which is not durable.
	witnesses map[batch.Incarnation]bool
}

type vote struct {
	epoch     uint64
	candidate batch.Incarnation
}

type batchID struct{ epoch, index uint64 }

type batchHistory struct {
	id batchID
	// isSynced is true once the writer's sync has succeeded, and hasFailed once it has failed.
	isSynced, hasFailed bool
	confirmedBy         []*machine
}

func newProtocolChecker() protocolChecker {
	return protocolChecker{
		batches:  map[batch.Hash]*batchHistory{},
		sealed:   map[batchID]bool{},
		writers:  map[uint64]batch.Incarnation{},
		admitted: map[batch.Incarnation]bool{},

		durableVotes: map[vote][]string{},
		witnesses:    map[batch.Incarnation]bool{},
	}
}

func (s *simulation) getBatchHistory(position batch.Position) *batchHistory {
	id := batchID{position.Epoch, position.Index}
	if history := s.protocol.batches[position.Hash]; history != nil {
		return history
	}
	if s.protocol.sealed[id] && !s.reverts.mayFork(s.protocol.writers[id.epoch]) {
		s.reportViolation("I5: %v has the epoch and index of another batch", position)
	}
	history := &batchHistory{id: id}
	s.protocol.batches[position.Hash], s.protocol.sealed[id] = history, true
	return history
}

// recordDiskTask records the result of a task that p has just executed.
func (s *simulation) recordDiskTask(p *process, task *consensus.DiskTask, err error) {
	if err != nil {
		for _, b := range task.Batches {
			if history := s.getBatchHistory(b.GetPosition()); !history.isSynced {
				history.hasFailed = true
				s.recordFailedWrites(p, b)
				s.countPath(pathWriterSyncFailed)
			}
		}
		return
	}
	if task.State != nil {
		s.recordDurableState(p, *task.State)
	}
	unconfirmed := p.voter.unconfirmed
	if task.Reset != nil {
		s.countPath(pathLogReset)
		unconfirmed = nil
	}
	if task.TruncateAfter != nil {
		s.countPath(pathTruncation)
		unconfirmed = slices.DeleteFunc(slices.Clone(unconfirmed), func(b batch.Batch) bool { return b.GetIndex() > *task.TruncateAfter })
	}
	s.recordConfirmed(p, unconfirmed)
	if task.IsShipped {
		// This also requires that their writer has synced them before.
		s.recordConfirmed(p, task.Batches)
	}
	for _, b := range task.Batches {
		history := s.getBatchHistory(b.GetPosition())
		history.isSynced, history.hasFailed = true, history.hasFailed && !p.isReverted
		if membership := b.GetMembership(); membership != nil {
			for _, voter := range membership.Voters {
				s.protocol.admitted[voter.Incarnation] = true
			}
		}
	}
	p.voter.unconfirmed = task.Batches
}

func (s *simulation) recordDurableState(p *process, state consensus.State) {
	p.durableState = state
	cast := vote{state.Epoch, state.Vote}
	if !slices.Contains(s.protocol.durableVotes[cast], p.voterName) {
		s.protocol.durableVotes[cast] = append(s.protocol.durableVotes[cast], p.voterName)
	}
}

// recordFailedWrites marks the attempts whose changes were in b when its writer's sync failed. A deposed writer's sync can fail late.
func (s *simulation) recordFailedWrites(p *process, b batch.Batch) {
	for entry := range b.GetEntries() {
		if a := s.attempts[entry.Origin]; a != nil && entry.HasMutations() {
			a.failedBatch, a.failedWriter, a.request.hasFailedSync = b.GetPosition(), p.machine, true
			s.checkFailedWrite(a)
		}
	}
}

// checkFailedWrite checks that a write whose sync failed on the writer is not saved by a resend either (P2).
// A client that has had no answer may send another attempt, and checkDecision requires that it was told no refusal.
// The same holds if a revert has undone the failure.
func (s *simulation) checkFailedWrite(a *attempt) {
	if a.failedBatch.Index != 0 && a.savedCursor != 0 && a.failedWriter != s.reverts.victim {
		s.reportViolation("P2: request %d is saved at cursor %d, although its sync failed in %v", a.request.number, a.savedCursor, a.failedBatch)
	}
	if a.savedCursor != 0 && a.request.hasFailedSync {
		s.countPath(pathRetrySavedAfterFailedSync)
	}
}

// checkRecovered checks that a disk which no fault has damaged has lost nothing.
func (s *simulation) checkRecovered(p *process, recovered consensus.Recovered) {
	state, head := recovered.State, p.store.GetHead()
	hasLostState := state.Epoch < p.durableState.Epoch ||
		state.Epoch == p.durableState.Epoch && !p.durableState.Vote.IsZero() && state.Vote != p.durableState.Vote
	if !p.mayLackData() && (state.LostData && !state.Retired && !p.hasMarkedRevertedDisk() || hasLostState || head.Index < recovered.Base.Index) {
		s.reportViolation("I6: %s recovers %+v after %+v, with its store at %v and its log after %v", p.name, state, p.durableState, head.Position, recovered.Base)
	}
	s.recordDurableState(p, state)
	s.recordConfirmed(p, recovered.Batches)
}

// checkResumption checks that an incarnation continues only with a log that covers its last acknowledgement (I6).
func (s *simulation) checkResumption(p *process, status consensus.Status) {
	previous := &p.lastReport
	if status.Incarnation != previous.Incarnation {
		if !p.resumeRecord.Incarnation.IsZero() {
			s.countPath(pathResumptionRefused)
		}
		return
	}
	if s.countPath(pathResumed); status.Last.Index < previous.Ack {
		s.reportViolation("I6: %s resumes at %v after it has acknowledged index %d", p.name, status.Last, previous.Ack)
	}
}

func (s *simulation) recordConfirmed(p *process, batches []batch.Batch) {
	for _, b := range batches {
		history := s.requireSynced(b.GetPosition(), p, "holds")
		if !slices.Contains(history.confirmedBy, p.machine) {
			history.confirmedBy = append(history.confirmedBy, p.machine)
		}
	}
}

// requireSynced checks that a batch exists only if its writer's sync succeeded (I3).
func (s *simulation) requireSynced(position batch.Position, p *process, action string) *batchHistory {
	history := s.getBatchHistory(position)
	if !history.isSynced || history.hasFailed {
		s.reportViolation("I3: %s %s %v, which its writer has not synced", p.name, action, position)
	}
	return history
}

// checkDurability checks that a majority of voters in two regions has confirmed a batch that p publishes (I1).
func (s *simulation) checkDurability(p *process, b batch.Batch) {
	position := b.GetPosition()
	copies := s.requireSynced(position, p, "publishes").confirmedBy
	spansRegions := slices.ContainsFunc(copies, func(m *machine) bool { return m.region != copies[0].region })
	if !s.isSavedBy(copies, b.GetMembership() != nil) || !spansRegions {
		s.reportViolation("I1: %s publishes %v, which only %v have confirmed", p.name, position, copies)
	}
}

// checkMessage checks a message that p is sending.
func (s *simulation) checkMessage(p *process, message consensus.Message) {
	switch message := message.(type) {
	case *consensus.Append:
		s.requireSynced(message.Batch.GetPosition(), p, "ships")
	case *consensus.Report:
		if message != p.voter.report {
			s.checkElection(p, message)
			s.checkReport(p, message)
			p.observeReport(message)
			s.observeTransitions(p, message)
			p.lastReport = *message
		}
	}
}

func (s *simulation) checkElection(p *process, report *consensus.Report) {
	previous := &p.lastReport
	if previous.Incarnation != report.Incarnation {
		previous = &consensus.Report{}
	}
	if report.Epoch < previous.Epoch || report.Timestamp < previous.Timestamp {
		s.reportViolation("I5: %s reports epoch %d at %v after epoch %d at %v", p.name, report.Epoch, report.Timestamp, previous.Epoch, previous.Timestamp)
	}
	if s.protocol.witnesses[report.Incarnation] && !report.Failed && !s.reverts.mayFork(report.Incarnation) {
		s.reportViolation("I5: %s resumes an incarnation that has voted as a witness", p.name)
	}
	if !report.Vote.IsZero() {
		s.checkVoteDurability(p, report)
		if previous.Epoch == report.Epoch && !previous.Vote.IsZero() && previous.Vote != report.Vote {
			s.reportViolation("I5: %s votes twice in epoch %d", p.name, report.Epoch)
		}
	}
	if report.Role != consensus.RoleWriter {
		return
	}
	if writer, found := s.protocol.writers[report.Epoch]; found && writer != report.Incarnation {
		s.reportViolation("I5: %s is the second writer of epoch %d", p.name, report.Epoch)
	}
	s.protocol.writers[report.Epoch] = report.Incarnation
	if voters := s.protocol.durableVotes[vote{report.Epoch, report.Incarnation}]; previous.Role != consensus.RoleWriter && !hasQuorum(listLoggedVoters(p), voters) {
		s.reportViolation("I5: %s is the writer of epoch %d with durable votes only from %v", p.name, report.Epoch, voters)
	}
	if saved := s.journal.getLast(); saved.Epoch < report.Epoch && saved.Index >= report.Last.Index {
		s.reportViolation("I1: %s is the writer of epoch %d without the saved batch %v", p.name, report.Epoch, saved)
	}
}

// checkVoteDurability exempts only a witness, whose disk cannot take its vote. checkElection requires
// that such a vote is no part of any majority, and that its incarnation never works again.
func (s *simulation) checkVoteDurability(p *process, report *consensus.Report) {
	switch {
	case report.Epoch == p.durableState.Epoch && report.Vote == p.durableState.Vote:
	case report.Failed && p.resumeRecord.Incarnation.IsZero():
		s.countPath(pathWitnessVote)
		s.protocol.witnesses[report.Incarnation] = true
	default:
		s.reportViolation("I5: %s reports a vote in epoch %d that is not durable", p.name, report.Epoch)
	}
}

func (s *simulation) checkReport(p *process, report *consensus.Report) {
	s.checkForkEpoch(p, report)
	if report.Ack != 0 && !s.protocol.admitted[report.Incarnation] {
		s.reportViolation("I6: %s acknowledges index %d, but no record admits its incarnation", p.name, report.Ack)
	}
	if report.Ack != 0 && p.durableState.LostData {
		s.reportViolation("I6: %s acknowledges index %d, but its disk has the mark of lost data", p.name, report.Ack)
	}
	if report.Ack > report.Watermark.Index {
		if history := s.protocol.batches[report.AckHash]; history == nil || history.id != (batchID{report.Epoch, report.Ack}) || !slices.Contains(history.confirmedBy, p.machine) {
			s.reportViolation("I3: %s acknowledges index %d of epoch %d, which it has not confirmed", p.name, report.Ack, report.Epoch)
		}
	}
	// A restarted voter also holds what its log recovered, until it has applied that.
	limits := s.scenario.limits
	maxCount := (limits.RetainedSize+4*limits.WindowSize)/minBatchCharge + int64(p.voter.recoveredCount)
	if count := int64(report.Last.Index - report.Base.Index); count > maxCount {
		s.reportViolation("I10: %s holds %d batches in memory; the limits allow %d", p.name, count, maxCount)
	}
}

// minBatchCharge is the least number of bytes that a batch counts for in consensus.Limits.
const minBatchCharge = 4 << 10

// hasMarkedRevertedDisk reports whether a reverted voter has itself marked its disk as having lost data.
func (p *process) hasMarkedRevertedDisk() bool {
	return p.machine == p.sim.reverts.victim && p.durableState.LostData
}
