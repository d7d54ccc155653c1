package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// fault is one kind of failure or operator action, aimed at a machine.
type fault struct {
	name   string
	inject func(s *simulation, target *machine)
}

// These faults belong to more than one list.
var (
	pauseFault       = fault{"pause", (*simulation).pauseProcess}
	slowDiskFault    = fault{"slow disk", (*simulation).slowDisk}
	handoverFault    = fault{"handover", (*simulation).handOver}
	restartFault     = fault{"restart", (*simulation).restartProcess}
	rebootFault      = fault{"reboot", (*simulation).rebootMachine}
	totalPowerFault  = fault{"total power loss", (*simulation).cutAllPower}
	failedSyncFault  = fault{"failed sync", (*simulation).failSync}
	failedWriteFault = fault{"failed sync of a write", (*simulation).failSyncOfWrite}
	wipeFault        = fault{"wipe", (*simulation).wipeDisk}
)

var (
	networkFaults = []fault{
		{"partition", (*simulation).startPartition},
		{"broken links", (*simulation).breakLinks},
	}
	delayFaults = []fault{
		pauseFault,
		{"clock step", (*simulation).stepClock},
		slowDiskFault,
		handoverFault,
	}
	restartFaults = []fault{
		{"kill", (*simulation).killProcess},
		{"stop", (*simulation).stopProcess},
		{"power loss", (*simulation).cutPower},
		totalPowerFault,
		{"total power loss with a full disk", (*simulation).cutAllPowerWithFullDisk},
		{"kill all", (*simulation).killAll},
		{"crash in a disk call", (*simulation).crashInDiskCall},
		failedSyncFault,
		failedWriteFault,
		{"failed directory sync", (*simulation).failDirectorySync},
		{"full disk", (*simulation).fillDisk},
		{"force quorum", (*simulation).forceQuorum},
	}
	dataLossFaults = []fault{
		{"region loss", (*simulation).destroyRegion},
		{"bit flip", (*simulation).flipBit},
		wipeFault,
		{"restore", (*simulation).restoreDisk},
		{"replace voter", (*simulation).replaceVoter},
		{"move voters", (*simulation).moveVoters},
		{"clone", (*simulation).cloneVoter},
		{"join", (*simulation).joinReplica},
	}
)

const (
	maxMachineCount  = 10
	maxFaultDuration = 4 * time.Second
	// forceQuorumHold outlasts the operator's permission and any delayed message.
	forceQuorumHold = 15 * time.Second
)

type faultInjector struct {
	enabled []fault
	active  []activeFault
	// reactions holds the faults that may follow each transition.
	reactions [TransitionCount][]fault
	// replaced is the voter that is to lose its slot to replacement, or nil.
	replaced, replacement *machine
	// isMoving is true while voters move to other machines.
	isMoving bool
	// moveEndTime is when the latest timer of bootOldMachines clears isMoving.
	moveEndTime time.Duration
	// reservedDuration is the total time for which moves have had to wait since the recovery began.
	reservedDuration time.Duration
	// forcedUntil is the end of a forced quorum's assumption that no disk is old.
	forcedUntil time.Duration
	// forcedEpoch is the highest epoch that may have begun under an operator's permission.
	forcedEpoch uint64
}

func (s *simulation) scheduleFaults() {
	// Some seeds restart nothing. They have many ordinary elections, where the others have cold starts.
	groups := [][]fault{networkFaults, delayFaults}
	if s.drawChance(0.7) {
		groups = append(groups, restartFaults, dataLossFaults)
	}
	for len(s.faults.enabled) == 0 {
		for _, group := range groups {
			enableRate := drawElement(s.random, 0, 0.2, 0.5, 1)
			s.faults.enabled = append(s.faults.enabled, slices.DeleteFunc(slices.Clone(group), func(fault) bool { return !s.drawChance(enableRate) })...)
		}
		s.faults.enabled = append(s.faults.enabled, slices.Repeat(networkFaults, drawElement(s.random, 0, 1, 3))...)
	}
	// The first election is over by then in most runs; triggers reach the rest.
	for at := time.Second; at < s.scenario.faultDuration; at += s.drawDuration(0, 2*s.scenario.faultInterval) {
		s.scheduleEvent(at, func() { s.injectFault(s.drawTarget()) })
	}
}

// triggerFault aims faults at the short intervals in which elections and admissions are under way.
func (s *simulation) triggerFault(m *machine) {
	if s.drawChance(s.scenario.triggerRate) {
		s.scheduleEvent(s.drawDuration(0, s.scenario.regionDelay+s.scenario.syncDuration), func() {
			s.injectFault(drawElement(s.random, m, m, s.drawTarget()))
		})
	}
}

func (s *simulation) injectFault(target *machine) {
	if s.hasFaults {
		s.applyFault(drawElement(s.random, s.faults.enabled...), target)
	}
}

func (s *simulation) applyFault(f fault, target *machine) {
	s.writeTrace("FAULT %s: %s", f.name, target)
	f.inject(s, target)
}

func (s *simulation) drawTarget() *machine {
	if writer := s.findWriter(); writer != nil && s.drawChance(0.5) {
		return writer.machine
	}
	return drawElement(s.random, s.machines...)
}

// findWriter returns the running writer of the highest epoch, or nil.
func (s *simulation) findWriter() (writer *process) {
	for _, m := range s.listVoters() {
		if p := m.process; p != nil && p.voter.report.Role == consensus.RoleWriter && (writer == nil || p.voter.report.Epoch > writer.voter.report.Epoch) {
			writer = p
		}
	}
	return writer
}

func (s *simulation) drawFaultDuration() time.Duration {
	return s.drawDuration(10*time.Millisecond, drawElement(s.random, time.Second, 2*time.Second, maxFaultDuration))
}

// stopProcess is a graceful shutdown, which a writer begins with a handover.
func (s *simulation) stopProcess(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	if p.fleet != nil {
		p.runStep(p.leaveRoster)
	}
	if m.isVoter() {
		p.runStep(func() { p.voter.core.Stop() })
	}
	p.scheduleStep(s.drawDuration(0, time.Second), func() {
		p.requireDiskFault(p.store.Close())
		s.killProcess(m)
	})
}

// restartProcess starts the next process sooner than a message between regions arrives.
func (s *simulation) restartProcess(m *machine) {
	s.killProcess(m)
	s.scheduleStart(m, localDelay)
}

func (s *simulation) pauseProcess(m *machine) {
	if m.process != nil {
		m.process.pausedUntil = max(m.process.pausedUntil, s.now+s.drawFaultDuration())
	}
}

func (s *simulation) stepClock(m *machine) {
	// Fencing relies on the rate of the elapsed time, which a real step of the clock does not change.
	if m.process != nil && s.fleet.isEnabled {
		m.process.wallOffset = s.drawDuration(-5*time.Second, 5*time.Second)
	} else if m.process != nil {
		m.process.clockOffset += s.drawDuration(0, maxClockJump)
		if m.isVoter() {
			s.journal.leases.jumpTimes = append(s.journal.leases.jumpTimes, s.now)
		}
	}
}

func (s *simulation) joinReplica(*machine) {
	if len(s.machines) < maxMachineCount {
		s.addReplica()
	}
}
