package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	// maxMachineCount is three voters and one more machine with a copy of a disk.
	maxMachineCount = 4
	// settleDuration outlasts the timeouts of presence, quorum, candidacy and handover.
	settleDuration = 2*ElectionTimeout + 2*ReportInterval
)

// searchState is a cluster in the search, and what the fault model and the checks need of its history.
// Between two actions it is deterministic: each message and each task takes one step.
type searchState struct {
	*testCluster
	// sideMask has a bit for each machine on the second side of a partition.
	sideMask uint
	// blockedLinks has a bit for each direction of a link that loses all messages, whatever the partition.
	blockedLinks uint16
	// actionTime is that of the last action. Each writer proposes one batch after it.
	actionTime time.Duration
	// omittedEpochs holds, for each machine, the epoch of the last cold start that was forced without it.
	omittedEpochs [maxMachineCount]uint64
	// failedEpochs are those in which the writer's sync of a write has failed.
	failedEpochs []uint64
	// snapshot has no voter before one is taken.
	snapshot machineSnapshot

	views      [maxMachineCount]voterView
	changeTime time.Duration
	isSettled  bool
}

// voterView is the part of a voter whose changes are the transitions at which the search acts.
type voterView struct {
	incarnation, vote         batch.Incarnation
	epoch, ack                uint64
	role                      Role
	watermark, last           batch.ID
	health                    Health
	seeksWriter, hasSuccessor bool
	presentPeers              [maxMachineCount]batch.Incarnation
}

// violation is the panic value with which a check ends one schedule.
type violation string

// violationReporter lets testCluster's checks fail a schedule instead of the test.
type violationReporter struct{ testing.TB }

func (violationReporter) Helper() {}

func (violationReporter) Fatalf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (r violationReporter) Errorf(format string, arguments ...any) { r.Fatalf(format, arguments...) }

func newSearchState(t testing.TB) *searchState {
	s := &searchState{testCluster: newQuietCluster(t, 3)}
	s.t = violationReporter{t}
	s.connectMachines()
	return s
}

func (s *searchState) copyState() *searchState {
	copied := deepCopy(s)
	copied.route = copied.routePacket
	return copied
}

// routePacket also drops the messages to a paused process, which so resumes with those from before its pause.
func (s *searchState) routePacket(p packet) routing {
	if p.to.isPaused || s.isSeparated(p) {
		return drop
	}
	return deliver
}

func (s *searchState) isSeparated(p packet) bool {
	fromIndex, toIndex := slices.Index(s.voters, p.from), slices.Index(s.voters, p.to)
	return s.sideMask>>fromIndex&1 != s.sideMask>>toIndex&1 || s.blockedLinks&getLinkBit(fromIndex, toIndex) != 0
}

func getLinkBit(fromIndex, toIndex int) uint16 { return 1 << (fromIndex*maxMachineCount + toIndex) }

func (s *searchState) connectMachines() {
	s.inFlight, s.route = slices.DeleteFunc(s.inFlight, s.isSeparated), s.routePacket
}

// runUntilTransition runs until a voter's view changes, or until the state is settled.
func (s *searchState) runUntilTransition(records recordCache) {
	for !s.isSettled {
		s.runRound()
		if s.updateViews() {
			s.changeTime = s.now
			s.updateFaultModel(records)
			s.checkPlannedEpochs(records)
			return
		}
		s.isSettled = s.now >= s.changeTime+settleDuration && !slices.ContainsFunc(s.voters, isWaitingForElection)
	}
}

func (s *searchState) runUntilSettled() {
	for !s.isSettled {
		s.runUntilTransition(recordCache{})
	}
}

// isWaitingForElection is true during an election's timeout, which grows with each one that fails.
func isWaitingForElection(v *testVoter) bool {
	return v.machine != nil && !v.isPaused && v.machine.writer == nil && v.machine.electionTime > v.machine.now+ElectionTimeout
}

// runRound is runStep with the workload and with full stores. It skips the steps in which nothing is due.
func (s *searchState) runRound() {
	isBusy := s.now <= s.changeTime+stepDuration
	var waitingForStore []*testVoter
	for _, v := range s.voters {
		if v.machine == nil || v.isPaused {
			continue
		}
		if writer := v.machine.GetWriter(); writer.CanPropose() && (v.proposalTime < s.actionTime || needsBatch(writer)) {
			s.proposeBatch(v.Name)
		}
		isBusy = isBusy || v.task != nil || v.applyTask != nil || v.proposalTime == s.now
		if v.isDiskFull {
			s.failDiskWork(v)
		}
		if v.isDiskFull && v.isCatchingUp {
			v.isCatchingUp, waitingForStore = false, append(waitingForStore, v)
		}
	}
	if !isBusy {
		s.now += ReportInterval - stepDuration
	}
	s.runStep()
	for _, v := range waitingForStore {
		v.isCatchingUp = true
	}
	for _, v := range s.voters {
		if v.halt != nil && !s.isHaltedByRevert(v) && !errors.Is(v.halt, ErrRetired) {
			s.t.Fatalf("%s halts: %v", v.Name, v.halt)
		}
	}
}

// needsBatch reports whether a membership record is due, or a change of the voters waits for the next heartbeat.
func needsBatch(w *Writer) bool {
	lastIndex := w.log.getLastIndex()
	awaitsHeartbeat := func(voter batch.Voter) bool {
		_, isDue := w.planSlot(voter)
		return voter.Transition == batch.TransitionLearner && isDue && w.getProgress(w.peers.findPeer(voter.Name)).changeIndex > lastIndex
	}
	return w.GetMembershipChange() != nil || w.canEnterJoint(0) && w.jointIndex > lastIndex || slices.ContainsFunc(w.peers.getVoters(), awaitsHeartbeat)
}

// failDiskWork fails the apply task of a full disk, and records the writes that its disk task is about to lose.
func (s *searchState) failDiskWork(v *testVoter) {
	if v.applyTask != nil {
		v.applyTask = nil
		v.machine.CompleteApplyTask(0, errInjected)
	}
	if v.task == nil || v.task.IsShipped {
		return
	}
	for _, b := range v.task.Batches {
		if s.writers[b.GetEpoch()] == v.machine.state.Incarnation && b.GetMembership() == nil {
			s.failedEpochs = append(s.failedEpochs, b.GetEpoch())
		}
	}
}

func (s *searchState) updateViews() (hasChanged bool) {
	for index, v := range s.voters {
		var view voterView
		if v.machine != nil {
			view = newVoterView(&v.machine.self.report)
			for peerIndex, p := range v.machine.peers.all {
				if v.machine.peers.isPresent(p) {
					view.presentPeers[peerIndex] = p.report.Incarnation
				}
			}
		}
		hasChanged = hasChanged || view != s.views[index]
		s.views[index] = view
	}
	return hasChanged
}

func newVoterView(report *Report) voterView {
	return voterView{
		incarnation: report.Incarnation, vote: report.Vote, epoch: report.Epoch, ack: report.Ack, role: report.Role,
		watermark: report.Watermark.GetID(), last: report.Last.GetID(),
		health:      Health{Admitted: report.Admitted, Intact: report.Intact, Failed: report.Failed, CatchingUp: report.CatchingUp},
		seeksWriter: report.SeeksWriter, hasSuccessor: report.Handover.Successor != "",
	}
}

// updateFaultModel notes the wiped voters that have been admitted again, and those that a forced cold start omits.
func (s *searchState) updateFaultModel(records recordCache) {
	for _, v := range s.voters {
		if v.hasLostDisk {
			saved := records.findLastRecord(v.disk.store)
			v.hasLostDisk = saved == nil || !slices.ContainsFunc(saved.Voters, func(voter batch.Voter) bool { return voter.Disk == v.disk.Disk })
		}
		m := v.machine
		if m == nil || m.getRole() != RoleColdCandidate || !slices.ContainsFunc(m.peers.all, func(p *peer) bool { return p.report.ForcesQuorum }) {
			continue
		}
		for index, other := range s.voters {
			if voter, _ := findVoter(m.candidate.coldStart.voters, other.Name); voter.Incarnation.IsZero() {
				s.omittedEpochs[index] = m.state.Epoch
			}
		}
	}
}

// checkPlannedEpochs requires that no planned epoch follows one with a failed write, which its forwarder would resend (P2).
func (s *searchState) checkPlannedEpochs(records recordCache) {
	for index := 1; index < len(s.journal) && len(s.failedEpochs) > 0; index++ {
		previousEpoch, b := s.journal[index-1].GetEpoch(), s.journal[index]
		if b.GetEpoch() != previousEpoch && slices.Contains(s.failedEpochs, previousEpoch) && records.getRecord(b).EpochCause.Planned {
			s.t.Fatalf("P2: epoch %d is planned, although the sync of a write has failed in epoch %d", b.GetEpoch(), previousEpoch)
		}
	}
}

// recordCache saves the parsing of membership records.
type recordCache map[batch.Hash]*batch.Membership

func (c recordCache) getRecord(b batch.Batch) *batch.Membership {
	hash := b.GetPosition().Hash
	record, found := c[hash]
	if !found {
		record = b.GetMembership()
		c[hash] = record
	}
	return record
}

func (c recordCache) findLastRecord(batches []batch.Batch) *batch.Membership {
	for _, b := range slices.Backward(batches) {
		if record := c.getRecord(b); record != nil {
			return record
		}
	}
	return nil
}
