package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// VoterChangeSeedBit makes an operator add and remove voters throughout a seed's faults.
const VoterChangeSeedBit = 1 << 45

// maxChangeMachineCount bounds the machines of such a seed.
const maxChangeMachineCount = 18

var changeRegions = []string{"east", "west", "europe", "asia"}

// voterChanges is the operator's state.
type voterChanges struct {
	// oldVoters and newVoters are nil unless a change is in progress.
	oldVoters, newVoters []*machine
	// isAbandoning is true while the operator asks for oldVoters again.
	isAbandoning bool
	// formerVoters holds each earlier configuration. The fault model also applies to those, since a backup can date from then.
	formerVoters [][]*machine
	// blankVoters are the added voters whose only loss of data is the empty disk that they began with.
	blankVoters []*machine
	aimedFaults []fault
}

// scheduleVoterChanges starts one change after another, while faults last.
func (s *simulation) scheduleVoterChanges() {
	s.changes.aimedFaults = append([]fault{totalPowerFault, rebootFault, pauseFault}, networkFaults...)
	s.scheduleEvent(s.drawDuration(0, 3*time.Second), func() {
		if !s.hasFaults {
			return
		}
		s.scheduleVoterChanges()
		if s.journal.membership != nil && s.changes.newVoters == nil && s.faults.replaced == nil && !s.faults.isMoving {
			s.startVoterChange()
		}
	})
}

func (s *simulation) startVoterChange() {
	kept, addedRegions := s.drawPlacement()
	if len(s.machines)+len(addedRegions) > maxChangeMachineCount || 2*s.countLossyVoters(kept, nil) >= len(kept)+len(addedRegions) {
		return
	}
	c := &s.changes
	c.oldVoters, c.newVoters = s.listVoters(), kept
	for _, region := range addedRegions {
		c.newVoters = append(c.newVoters, s.addMachine("voter", region))
	}
	s.writeTrace("the voters change from %v to %v", c.oldVoters, c.newVoters)
	added := c.newVoters[len(kept):]
	for _, m := range added {
		s.configureVoter(m, listSlots(c.newVoters))
		m.hasLostData, c.blankVoters = true, append(c.blankVoters, m)
		s.scheduleStart(m, drawElement(s.random, 0, s.drawFaultDuration()))
	}
	abandonTime := never
	if s.drawChance(0.25) {
		abandonTime = s.now + s.drawFaultDuration()
		if len(added) > 0 {
			added[0].isPoweredOff = s.drawChance(0.5)
		}
	}
	s.requestVoterChange(abandonTime)
}

// drawPlacement returns a valid placement that keeps all, some or none of the voters.
func (s *simulation) drawPlacement() (kept []*machine, addedRegions []string) {
	voterCount, keepRate := drawElement(s.random, 3, 4, 4, 5, 6, 6), drawElement(s.random, 0.1, 0.6, 0.9)
	if s.reverts.isEnabled {
		voterCount += voterCount % 2
	}
	for {
		kept, addedRegions = slices.DeleteFunc(s.listVoters(), func(*machine) bool { return !s.drawChance(keepRate) }), nil
		for range voterCount - len(kept) {
			addedRegions = append(addedRegions, drawElement(s.random, changeRegions...))
		}
		placement := slices.Clone(addedRegions)
		for _, m := range kept {
			placement = append(placement, m.region)
		}
		if len(placement) == voterCount && config.ValidatePlacement(placement) == nil {
			return kept, addedRegions
		}
	}
}

func listSlots(voters []*machine) (slots []config.Slot) {
	for _, m := range voters {
		slots = append(slots, m.getSlot())
	}
	return slots
}

// requestVoterChange repeats the operator's command until the writer has saved its result.
func (s *simulation) requestVoterChange(abandonTime time.Duration) {
	c, saved := &s.changes, s.journal.membership
	isPastJoint := isJoint(saved.Voters) || !saved.IsChanging() && hasExactly(saved, c.newVoters)
	c.isAbandoning = s.now >= abandonTime && !isPastJoint
	requested := c.newVoters
	if c.isAbandoning {
		requested = c.oldVoters
	}
	isComplete := false
	if writer := s.findWriter(); writer != nil && s.now >= writer.pausedUntil && s.hasLatestRecord(writer) {
		writer.runStep(func() {
			if c.isAbandoning && isJoint(listLoggedVoters(writer)) {
				return
			}
			changeCount, err := writer.voter.core.ChangeVoters(consensus.VoterChange{
				Slots: listSlots(requested), RemovesOthers: true, WaivesRollbackTolerance: true, ExpectedChangeCount: saved.ChangeCount,
			})
			s.writeTrace("set voters %v: %v", requested, err)
			isComplete = err == nil && changeCount == saved.ChangeCount && !saved.IsChanging()
		})
	}
	if isComplete {
		s.completeVoterChange(requested)
		return
	}
	s.scheduleEvent(s.drawDuration(tickInterval, operatorInterval), func() { s.requestVoterChange(abandonTime) })
}

func (s *simulation) completeVoterChange(voters []*machine) {
	c := &s.changes
	if !hasExactly(s.journal.membership, voters) {
		s.reportViolation("the change to %v is reported as complete, but the membership is %s", voters, s.journal.membership.Encode())
	}
	if c.isAbandoning {
		s.countPath(pathVoterChangeAbandoned)
	} else {
		s.countPath(pathVotersChanged)
		c.formerVoters = append(c.formerVoters, c.oldVoters)
	}
	for _, m := range s.listVoters() {
		m.isRetired = !slices.Contains(voters, m)
		if !m.isRetired {
			s.configureVoter(m, listSlots(voters))
		}
	}
	c.oldVoters, c.newVoters = nil, nil
}

func (s *simulation) hasLatestRecord(p *process) bool {
	head := p.store.GetHead()
	return head.Epoch == s.journal.getLast().Epoch && bytes.Equal(head.Membership.Encode(), s.journal.membership.Encode())
}

// stopIfOutgoing does what a node does once it has left the roster, which can take long.
func (p *process) stopIfOutgoing(record *batch.Membership) {
	isOwnOutgoingSlot := func(voter batch.Voter) bool {
		return voter.Transition == batch.TransitionOutgoing && voter.Incarnation == p.voter.report.Incarnation
	}
	if record != nil && slices.ContainsFunc(record.Voters, isOwnOutgoingSlot) {
		p.scheduleStep(drawElement(p.sim.random, 0, 0, p.sim.drawFaultDuration()), func() { p.voter.core.Stop() })
	}
}

func hasExactly(record *batch.Membership, voters []*machine) bool {
	return len(record.Voters) == len(voters) && !slices.ContainsFunc(voters, func(m *machine) bool { return !record.HasVoter(m.voterName) })
}

// mayRemove reports whether the change in progress, or its abandonment, takes the slot of m.
func (c *voterChanges) mayRemove(m *machine) bool {
	return slices.Contains(c.oldVoters, m) != slices.Contains(c.newVoters, m)
}

// listConfigurations returns the sets of voters to which the fault model applies.
func (s *simulation) listConfigurations() [][]*machine {
	if s.changes.newVoters == nil {
		return append(slices.Clone(s.changes.formerVoters), s.listVoters())
	}
	return append(slices.Clone(s.changes.formerVoters), s.changes.oldVoters, s.changes.newVoters)
}

// countLossyVoters counts the slots of voters that may lack data, or are that of target.
func (s *simulation) countLossyVoters(voters []*machine, target *machine) (count int) {
	current := s.listVoters()
	for _, m := range voters {
		if index := slices.IndexFunc(current, func(twin *machine) bool { return twin.voterName == m.voterName }); index >= 0 {
			m = current[index]
		}
		if m == target || m.hasFlippedBit || m.mayLackData() && !slices.Contains(s.changes.blankVoters, m) {
			count++
		}
	}
	return count
}

// aimAtVoterChange injects faults within a round trip of a record that begins, continues or ends a joint configuration.
func (s *simulation) aimAtVoterChange(writer *process, task *consensus.DiskTask) {
	isAimedAt := func(b batch.Batch) bool {
		record := b.GetMembership()
		return record != nil && (isJoint(record.Voters) || isJoint(s.journal.membership.Voters))
	}
	if s.changes.newVoters == nil || task.IsShipped || !slices.ContainsFunc(task.Batches, isAimedAt) {
		return
	}
	faults := append([]fault{drawElement(s.random, s.faults.enabled...)}, s.changes.aimedFaults...)
	for range s.random.IntN(3) {
		s.scheduleEvent(s.drawDuration(0, 2*(s.scenario.regionDelay+s.scenario.syncDuration)), func() {
			if s.hasFaults {
				s.applyFault(drawElement(s.random, faults...), drawElement(s.random, writer.machine, s.drawTarget()))
			}
		})
	}
}

func listLoggedVoters(p *process) (voters []batch.Voter) {
	for _, slot := range p.voter.core.GetStatus().Voters {
		voters = append(voters, slot.Voter)
	}
	return voters
}
