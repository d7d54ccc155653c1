package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/config"
)

func (s *simulation) powerOff(m *machine) {
	m.isPoweredOff = true
	s.cutPower(m)
}

// canMove requires that the journal knows m's disk, since it can retire no other.
func (s *simulation) canMove(m *machine) bool {
	return s.journal.membership != nil && !m.mayLackData() && s.canLoseData(m)
}

// cloneVoter moves the target to a machine with a copy of its disk.
func (s *simulation) cloneVoter(target *machine) {
	if s.canReplace(target) && s.canMove(target) {
		s.faults.isMoving = true
		s.copyDisk(target, s.moveVoter(target, func() { s.faults.isMoving = false }))
	}
}

func (s *simulation) copyDisk(original, clone *machine) {
	s.countPath(pathDiskCloned)
	clone.disk, clone.hasFlippedBit = original.disk.Clone(s.random.Uint64()), original.hasFlippedBit
}

// moveVoters moves some or all voters to blank machines, one at a time, and then boots the old machines.
func (s *simulation) moveVoters(target *machine) {
	if !s.canReplace(target) || slices.ContainsFunc(s.listVoters(), func(m *machine) bool { return m.hasFlippedBit }) {
		return
	}
	s.faults.isMoving = true
	voters := s.listVoters()
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	movedCount := 1 + s.random.IntN(len(voters))
	for _, m := range voters[movedCount:] {
		s.backUpDisk(m)
	}
	var moveFrom func(index int)
	moveFrom = func(index int) {
		switch {
		case index == movedCount || !s.reverts.allowsDataLoss(voters[index]) || slices.ContainsFunc(s.listVoters(), func(m *machine) bool { return m.hasFlippedBit }):
			s.bootOldMachines(voters[:index], voters[movedCount:])
		case s.canMove(voters[index]):
			s.moveVoter(voters[index], func() { moveFrom(index + 1) })
		case !s.hasFaults && s.isMoveBlockedPermanently():
			s.bootOldMachines(voters[:index], voters[movedCount:])
		default:
			s.scheduleEvent(operatorInterval, func() { moveFrom(index) })
		}
	}
	moveFrom(0)
}

// isMoveBlockedPermanently reports whether canMove is false although no voter lacks data. A retired voter of an earlier configuration then does.
func (s *simulation) isMoveBlockedPermanently() bool {
	return s.journal.membership != nil && s.now >= s.faults.forcedUntil && !slices.ContainsFunc(s.listVoters(), (*machine).mayLackData)
}

// moveVoter starts a machine with the name of old, which may keep running for a
// while. It calls onDone once old is off and the new machine holds the journal.
func (s *simulation) moveVoter(old *machine, onDone func()) *machine {
	moved := s.startTwin(old)
	s.scheduleEvent(drawElement(s.random, 0, s.drawFaultDuration(), 3*s.drawFaultDuration()), func() { s.retireTwin(old, moved, onDone) })
	return moved
}

// startTwin starts a blank machine with the name of old.
func (s *simulation) startTwin(old *machine) *machine {
	moved := s.addMachine("voter", old.region)
	s.writeTrace("%s moves to %s", old, moved)
	moved.voterName, moved.config, moved.hasLostData, moved.hasTwin, old.isRetired = old.voterName, old.config, true, true, true
	var slots []config.Slot
	for _, m := range s.listVoters() {
		slots = append(slots, m.getSlot())
	}
	for _, m := range s.listVoters() {
		s.configureVoter(m, slots)
	}
	s.scheduleStart(moved, time.Millisecond)
	return moved
}

// retireTwin powers old off, and calls onDone once moved holds the journal.
func (s *simulation) retireTwin(old, moved *machine, onDone func()) {
	s.powerOff(old)
	s.faults.reservedDuration += s.scenario.limits.ReservationDuration
	moved.hasTwin, moved.twinIndex = false, old.lastIndex
	var waitForData func()
	waitForData = func() {
		if moved.hasLostData {
			s.scheduleEvent(tickInterval, waitForData)
		} else {
			onDone()
		}
	}
	waitForData()
}

// bootOldMachines is schedule 13: the old machines return, often out of the cluster's
// reach, and with as many of the unmoved voters restored as the fault model allows.
func (s *simulation) bootOldMachines(old, unmoved []*machine) {
	s.countPath(pathOldMachinesBooted)
	for _, m := range old {
		m.isPoweredOff = false
		s.scheduleStart(m, 0)
	}
	for _, m := range unmoved {
		s.restoreBackup(m)
	}
	if side := slices.Concat(old, unmoved); s.drawChance(0.8) {
		s.startOutage(func(route link) bool { return slices.Contains(side, route.from) != slices.Contains(side, route.to) })
	}
	s.faults.moveEndTime = s.now + maxFaultDuration
	s.scheduleEvent(maxFaultDuration, func() { s.faults.isMoving = false })
}
