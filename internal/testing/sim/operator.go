package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// operatorInterval is how often the operator repeats a command that has not taken effect.
const operatorInterval = 500 * time.Millisecond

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
		s.requireNoError(store.Restore(s.getStoreOptions(voter, &clock.Manual{}), m.cursor, batch.Cluster{}, readRecords), "restore "+voter.name)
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
	return target.isVoter() && s.faults.replaced == nil && !s.faults.isMoving && len(s.machines) < maxMachineCount && s.canLoseData(target)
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
// the command. It may then wipe a disk and give it again. It respects the command's assumption that no disk is old.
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
	if len(voters) == 5 {
		drawElement(s.random, voters...).heldUntil = s.faults.forcedUntil
	}
	isFirstEpoch := s.journal.membership == nil
	for _, m := range voters {
		// The first record names no disk for a voter that it leaves out, which then counts as having lost data.
		m.hasLostData = isFirstEpoch && m.heldUntil == s.faults.forcedUntil
	}
	running := slices.DeleteFunc(voters, func(m *machine) bool { return m.heldUntil == s.faults.forcedUntil })
	s.scheduleEvent(commandDelay, func() { s.requestForcedQuorum(drawElement(s.random, running...), pathForcedQuorum) })
	if s.drawChance(0.5) && !isFirstEpoch {
		s.scheduleEvent(2*commandDelay, func() {
			s.replaceDisk(drawElement(s.random, running...), faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
		})
		s.scheduleEvent(3*commandDelay, func() { s.requestForcedQuorum(drawElement(s.random, running...), pathForcedWithMinority) })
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

// wipeDisksListedAsRetired does what the status asks for while an unsaved record retires a running voter's disk.
func (s *simulation) wipeDisksListedAsRetired() {
	for _, observer := range s.listVoters() {
		if observer.process == nil {
			continue
		}
		for _, voter := range observer.process.voter.core.GetStatus().Voters {
			if voter.State != consensus.StateRetired {
				continue
			}
			if m := s.findMachine(voter.Address); m.mayHaveRetiredDisk && m.hasLostData {
				s.wipeRetiredDisk(m)
			}
		}
	}
}
