package sim

import "slices"

func newToggleFault(f lastingFault) fault {
	return fault{"toggle " + f.name, func(s *simulation, m *machine) { s.toggleFault(f, m) }}
}

func aimAtOther(f fault) fault {
	return fault{f.name + " of another voter", func(s *simulation, m *machine) { s.applyFault(f, s.drawOtherVoter(m)) }}
}

func (s *simulation) drawOtherVoter(m *machine) *machine {
	return drawElement(s.random, slices.DeleteFunc(s.listVoters(), func(other *machine) bool { return other == m })...)
}

func (s *simulation) rebootMachine(m *machine) {
	s.cutPower(m)
	s.scheduleStart(m, localDelay)
}

func (s *simulation) pauseSuccessor(writer *machine) {
	for _, m := range s.listVoters() {
		if m.voterName == writer.lastReport.Handover.Successor {
			s.pauseProcess(m)
		}
	}
}

// partitionOmittedVoters acts on the voters whose slots have no incarnation in the writer's latest record.
func (s *simulation) partitionOmittedVoters(writer *machine) {
	if writer.process == nil {
		return
	}
	for _, voter := range writer.process.voter.core.GetStatus().Voters {
		if voter.Incarnation.IsZero() {
			s.toggleFault(lastingPartition, s.findMachine(voter.Address))
		}
	}
}

func (s *simulation) breakOneLink(from *machine) {
	broken := link{from, s.drawOtherVoter(from)}
	s.startOutage(func(route link) bool { return route == broken })
}

// dropReports leaves another voter with the batches of from, but without its reports.
func (s *simulation) dropReports(from *machine) {
	broken := link{from, s.drawOtherVoter(from)}
	s.addOutage(&outage{links: map[link]bool{broken: true}, endTime: s.now + s.drawFaultDuration(), sparesBatches: true})
}

// repairDisks makes room on every full disk, and restarts its process instead of waiting for the next probe of the disk.
func (s *simulation) repairDisks(*machine) {
	for index, active := range slices.Backward(s.faults.active) {
		if active.name == lastingFullDisk.name {
			s.endFault(index)
			s.restartProcess(active.target)
		}
	}
}

// replaceUnreachableVoter starts a clone of the target, which keeps running, usually out
// of the others' reach. If another voter's disk is full too, the clone needs a cold start.
func (s *simulation) replaceUnreachableVoter(target *machine) {
	s.endLastingFaults()
	if !s.canReplace(target) || !s.canMove(target) {
		return
	}
	if s.drawChance(0.6) {
		s.toggleFault(lastingFullDisk, s.drawOtherVoter(target))
	}
	s.toggleFault(lastingClone, target)
	if s.drawChance(0.8) {
		s.toggleFault(lastingPartition, target)
	}
}

// rebootVoters replaces all faults by a short power loss.
func (s *simulation) rebootVoters() {
	s.endLastingFaults()
	for _, m := range s.listVoters() {
		s.rebootMachine(m)
	}
}

func (s *simulation) rebootWithFullDisk(target *machine) {
	s.rebootVoters()
	s.toggleFault(lastingFullDisk, target)
}

// rebootWithBareMajority keeps a minority with the target down. One of the other voters may lose its disk.
func (s *simulation) rebootWithBareMajority(target *machine) {
	s.rebootVoters()
	s.toggleFault(lastingPowerLoss, target)
	if s.scenario.voterCount >= 5 {
		s.toggleFault(lastingPowerLoss, s.drawOtherVoter(target))
	}
	if s.drawChance(0.5) {
		s.wipeDisk(s.drawOtherVoter(target))
	}
}
