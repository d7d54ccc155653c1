package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// operatorInterval is how often the operator repeats a command that has not taken effect.
	operatorInterval = 500 * time.Millisecond
	// operatorDelay outlasts the longest election, so that the operator repairs nothing that the voters would.
	operatorDelay = 20 * time.Second
)

// restoreCluster gives every voter the same backup, which becomes the model's first state.
func (s *simulation) restoreCluster() {
	m := &s.journal.model
	for range s.scenario.keyCount {
		m.applyTransaction(txn.New(txn.NewPut(s.drawKey(), []byte("restored"))))
	}
	s.journal.positions[0] = batch.Position{Cursor: m.cursor, Digest: m.digest}
	readRecords := func(yield func(kv.Record, error) bool) {
		for _, record := range m.listRecords(allKeys, m.cursor) {
			if !yield(record, nil) {
				return
			}
		}
	}
	for _, voter := range s.listVoters() {
		s.requireNoError(store.Restore(s.getStoreOptions(voter, &clock.Manual{}), store.Content{Cursor: m.cursor, Records: readRecords}), "restore "+voter.name)
	}
}

func (s *simulation) handOver(successor *machine) {
	if writer := s.findWriter(); writer != nil {
		writer.runStep(func() {
			_, _, err := writer.voter.core.HandOver(drawElement(s.random, "", successor.name))
			s.writeTrace("handover: %v", err)
		})
	}
}

func (s *simulation) canReplace(target *machine) bool {
	return target.isVoter() && s.faults.replaced == nil && !s.faults.isMoving && s.changes.newVoters == nil &&
		len(s.machines) < maxMachineCount && s.canLoseData(target)
}

// replaceVoter moves the target's slot to a blank machine.
func (s *simulation) replaceVoter(target *machine) {
	if !s.canReplace(target) {
		return
	}
	// Until the replacement is admitted, its slot counts as having lost data.
	var slots []config.Slot
	replacement := s.addMachine("voter", target.region)
	for _, m := range s.listVoters() {
		if m != target {
			slots = append(slots, m.getSlot())
		}
	}
	s.configureVoter(replacement, append(slots, replacement.getSlot()))
	replacement.hasLostData = true
	s.faults.replaced, s.faults.replacement = target, replacement
	s.scheduleStart(replacement, s.drawFaultDuration())
	s.requestReplacement()
}

// requestReplacement repeats the operator's command until the journal shows its effect.
func (s *simulation) requestReplacement() {
	replaced, replacement := s.faults.replaced, s.faults.replacement
	if membership := s.journal.membership; membership != nil &&
		slices.ContainsFunc(membership.Voters, func(voter batch.Voter) bool { return voter.Name == replacement.name }) {
		replaced.isRetired, s.faults.replaced = true, nil
		return
	}
	s.scheduleEvent(operatorInterval, s.requestReplacement)
	if writer := s.findWriter(); writer != nil {
		writer.runStep(func() {
			s.writeTrace("replace %s: %v", replaced, writer.voter.core.ReplaceVoter(replaced.voterName, replacement.getSlot()))
		})
	}
}

// forceQuorum restarts the voters, except for a minority with the target, which stays down, and then gives
// the command. It then wipes a disk and gives it again. It respects the command's assumption that no disk is old.
func (s *simulation) forceQuorum(target *machine) {
	voters := s.listVoters()
	if !slices.Contains(voters, target) || slices.ContainsFunc(voters, (*machine).mayLackData) || s.now < s.faults.forcedUntil {
		return
	}
	for _, m := range voters {
		drawElement(s.random, s.cutPower, s.cutPower, s.killProcess)(m)
	}
	const commandDelay = 4500 * time.Millisecond
	s.faults.forcedUntil = s.now + 3*commandDelay + forceQuorumHold
	target.heldUntil = s.faults.forcedUntil
	if len(voters) >= 5 {
		drawElement(s.random, voters...).heldUntil = s.faults.forcedUntil
	}
	isFirstEpoch := s.journal.membership == nil
	for _, m := range voters {
		// The first record names no disk for a voter that it leaves out, which then counts as having lost data.
		m.hasLostData = isFirstEpoch && m.heldUntil == s.faults.forcedUntil
	}
	running := slices.DeleteFunc(voters, func(m *machine) bool { return m.heldUntil == s.faults.forcedUntil })
	s.scheduleEvent(commandDelay, func() { s.requestForcedQuorum(drawElement(s.random, running...), pathForcedQuorum) })
	if !isFirstEpoch {
		s.scheduleEvent(2*commandDelay, func() {
			if wiped := drawElement(s.random, running...); s.reverts.allowsDataLoss(wiped) {
				s.replaceDisk(wiped, faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
			}
		})
		s.scheduleEvent(3*commandDelay, func() {
			for _, m := range running { // A voter without data redirects the command to the others.
				s.requestForcedQuorum(m, pathForcedWithMinority)
			}
		})
	}
}

func (s *simulation) requestForcedQuorum(m *machine, path Path) {
	if p := m.process; p != nil {
		p.runStep(func() {
			_, _, err := p.voter.core.ForceQuorum()
			if s.writeTrace("force quorum on %s: %v", p.name, err); err == nil {
				s.countPath(path)
			}
		})
	}
}

func (s *simulation) wipeRetiredDisk(m *machine) {
	s.replaceDisk(m, faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
}

// wipeDiskThatBlocksColdStart is a step of a recovery that needs an operator. It follows only the restore of
// a slot's former disk, and only once nothing has been saved for a long time and every other voter asks for it.
func (s *simulation) wipeDiskThatBlocksColdStart() {
	// A voter that a change has yet to name reports only that.
	voters := slices.DeleteFunc(s.listVoters(), func(m *machine) bool {
		return m.process != nil && strings.Contains(m.process.staleReason, "has no voter slot") && !m.mayHaveRetiredDisk
	})
	for _, m := range voters {
		isSilent := func(other *machine) bool {
			request := "voter " + m.voterName + " is on a disk that was replaced"
			return other != m && (other.process == nil || !strings.Contains(other.process.staleReason, request))
		}
		if m.mayHaveRetiredDisk && m.hasLostData && !slices.ContainsFunc(voters, isSilent) {
			s.countPath(pathWipedForColdStart)
			s.wipeRetiredDisk(m)
		}
	}
}

// forceQuorumOnRequest is the other such step. It follows only the loss of a disk while a slot is excluded from the quorums.
func (s *simulation) forceQuorumOnRequest() {
	voters := s.listVoters()
	if s.faults.forcedEpoch == 0 && s.faults.replacement == nil || !slices.ContainsFunc(voters, (*machine).mayLackData) {
		return
	}
	for _, m := range voters {
		if m.process != nil && strings.Contains(m.process.staleReason, "run tidemark admin force-quorum") && s.lacksQuorumWithoutExcludedSlots(m) {
			s.requestForcedQuorum(m, pathForcedForColdStart)
		}
	}
}

// lacksQuorumWithoutExcludedSlots reports whether the disk of m has a record, and no proof that a later one
// is saved, which excludes a slot, and in which the voters that have their data are then no majority.
func (s *simulation) lacksQuorumWithoutExcludedSlots(m *machine) bool {
	options, head := s.getDiskOptions(m), m.process.store.GetHead()
	options.Store = m.process.store
	records := []*batch.Membership{head.Membership}
	for _, b := range voter.InspectDisk(options).Batches {
		if b.GetIndex() > head.Index {
			records = append(records, b.GetMembership())
		}
	}
	isExcluded := func(slot batch.Voter) bool { return slot.Incarnation.IsZero() && !slot.AdmissionDeferred }
	return slices.ContainsFunc(records, func(record *batch.Membership) bool {
		if record == nil || !slices.ContainsFunc(record.Voters, isExcluded) {
			return false
		}
		counted := slices.DeleteFunc(s.listVoters(), func(other *machine) bool {
			return other.mayLackData() || slices.ContainsFunc(record.Voters, func(slot batch.Voter) bool { return slot.Name == other.voterName && isExcluded(slot) })
		})
		return !hasQuorum(listLoggedVoters(m.process), listVoterNames(counted))
	})
}

// scheduleForcedQuorums gives force-quorum to any voter, mostly while another is down. It respects
// the command's assumption by skipping a voter that the others were forced to continue without.
func (s *simulation) scheduleForcedQuorums() {
	s.scheduleEvent(s.drawDuration(0, operatorInterval), func() {
		if !s.hasFaults {
			return
		}
		s.scheduleForcedQuorums()
		voters := s.listVoters()
		m := drawElement(s.random, voters...)
		isDue := slices.ContainsFunc(voters, func(m *machine) bool { return m.isPoweredOff }) || s.drawChance(0.1)
		if isDue && m.process != nil && m.process.store.GetHead().Epoch >= m.omittedEpoch {
			s.requestForcedQuorum(m, pathForcedQuorum)
		}
	})
}

// recordOmittedVoters notes the voters that a forced cold start goes on without, when report shows that it has been won.
func (s *simulation) recordOmittedVoters(p *process, report *consensus.Report) {
	switch {
	case report.ForcesQuorum && report.SeeksWriter:
		s.faults.forcedEpoch = max(s.faults.forcedEpoch, report.Epoch+1)
	case report.ForcesQuorum:
		s.faults.forcedEpoch = max(s.faults.forcedEpoch, report.Epoch)
	}
	hasWon := report.Role == consensus.RoleWriter && p.lastReport.Role == consensus.RoleColdCandidate
	if !hasWon || report.Epoch > s.faults.forcedEpoch {
		return
	}
	for _, voter := range p.voter.core.GetStatus().Voters {
		if voter.Incarnation.IsZero() {
			s.findMachine(voter.Address).omittedEpoch = report.Epoch
		}
	}
}
