package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// RevertSeedBit gives a seed four or six voters, and reverts one of them with its memory throughout the seed's faults (I16).
const RevertSeedBit = 1 << 46

type revertInjector struct {
	isEnabled bool
	// victim is the only voter that is reverted. It is nil until the first revert.
	victim *machine
	// incarnations are those that a revert has restored.
	incarnations []batch.Incarnation
	// lostClockTime is the total that reverts have taken from the clock. A TTL can end that much later.
	lostClockTime time.Duration
}

func (r *revertInjector) mayFork(writer batch.Incarnation) bool {
	return slices.Contains(r.incarnations, writer)
}

// allowsDataLoss keeps a run within I16: no second voter loses data.
func (r *revertInjector) allowsDataLoss(m *machine) bool { return r.victim == nil || r.victim == m }

// machineSnapshot is what a hypervisor saves of a running voter.
type machineSnapshot struct {
	machine      machine
	disk, memory *memoryImage
	time         time.Duration
}

// scheduledStep is a step of a process that has not run yet.
type scheduledStep struct {
	dueTime time.Duration
	run     func()
}

// scheduleReverts must precede startCluster.
func (s *simulation) scheduleReverts() {
	s.reverts.isEnabled, s.scenario.voterCount = true, drawElement(s.random, 4, 6)
	for at := time.Second; at < s.scenario.faultDuration; at += s.drawDuration(0, 4*time.Second) {
		s.scheduleEvent(at, func() { s.startReverts(s.drawTarget()) })
	}
}

// triggerReverts takes snapshots of candidates and of new writers.
func (s *simulation) triggerReverts(m *machine) {
	if s.reverts.isEnabled && (s.reverts.victim == nil && s.drawChance(0.01) || s.reverts.victim == m && s.drawChance(0.1)) {
		s.scheduleEvent(0, func() { s.startReverts(m) })
	}
}

// startReverts takes a snapshot, and restores it up to three times. Each time the voter mostly reaches other peers than before.
func (s *simulation) startReverts(m *machine) {
	if s.reverts.victim != nil {
		m = s.reverts.victim
	}
	snapshot := s.takeSnapshot(m)
	if snapshot == nil {
		return
	}
	if s.drawChance(0.2) {
		s.failSyncOfWrite(m)
	}
	groupCount, groups := drawElement(s.random, 2, 2, 3, 4), map[*machine]int{}
	for _, other := range s.machines {
		groups[other] = s.random.IntN(groupCount)
	}
	var delay time.Duration
	for group := range groupCount {
		duration := s.drawDuration(0, drawElement(s.random, 250*time.Millisecond, 250*time.Millisecond, 2*time.Second))
		s.scheduleEvent(delay, func() {
			if group > 0 {
				s.revertMachine(m, snapshot)
			}
			if s.hasFaults && s.drawChance(0.9) {
				groups[m] = group
				isBroken := func(route link) bool {
					return route.from.isVoter() && route.to.isVoter() && groups[route.from] != groups[route.to]
				}
				s.addOutage(&outage{endTime: s.now + duration, links: s.selectLinks(isBroken)})
			}
		})
		delay += duration
		// The reports that are in flight to the voter would reveal the revert.
		s.scheduleEvent(max(delay-s.scenario.regionDelay, 0), func() {
			if s.hasFaults && s.drawChance(0.9) {
				s.addOutage(&outage{endTime: s.now + s.scenario.regionDelay, links: s.selectLinks(func(route link) bool { return route.to == m })})
			}
		})
	}
}

// canRevert keeps a run within I16: no second voter has lost data.
func (s *simulation) canRevert(m *machine) bool {
	hasSecondLoss := func(voters []*machine) bool {
		return s.countLossyVoters(slices.DeleteFunc(slices.Clone(voters), func(other *machine) bool { return other == m }), nil) > 0
	}
	return s.hasFaults && m.isVoter() && !m.isRetired && !m.hasFlippedBit && !m.isPoweredOff && s.now >= m.heldUntil &&
		s.reverts.allowsDataLoss(m) && !s.faults.isMoving && !slices.ContainsFunc(s.listConfigurations(), hasSecondLoss)
}

// takeSnapshot returns nil if a part of the process's state is in closures, as during a catch-up.
func (s *simulation) takeSnapshot(m *machine) *machineSnapshot {
	p, isSynced := m.process, false
	if !s.canRevert(m) || p == nil || s.now < p.pausedUntil {
		return nil
	}
	p.runStep(func() { isSynced = p.syncStore() })
	if !isSynced || !p.isRunning() || p.voter.isRecovering || p.copyPass != nil || !p.store.GetHead().IsComplete() {
		return nil
	}
	s.writeTrace("snapshot of %s", m)
	disk := captureMemory(m.disk, nil)
	return &machineSnapshot{machine: *m, disk: disk, memory: captureMemory(p, disk), time: s.now}
}

func (s *simulation) revertMachine(m *machine, snapshot *machineSnapshot) {
	saved := &snapshot.machine
	if !s.canRevert(m) || m.disk != saved.disk || saved.hasLostData != m.hasLostData {
		return
	}
	s.writeTrace("FAULT revert: %s to %v", m, snapshot.time)
	s.countPath(pathReverted)
	p := saved.process
	s.reverts.victim, m.process = m, p
	m.revertCount++
	m.resumeRecord, m.durableState, m.lastReport, m.servedCursor = saved.resumeRecord, saved.durableState, saved.lastReport, saved.servedCursor
	m.ttlSample, m.ttlSafeTime = saved.ttlSample, saved.ttlSafeTime

	snapshot.disk.restoreMemory()
	m.disk.Heal()
	m.disk.SetHook(func(faultfs.Operation, string) error { return nil })
	var err error
	snapshot.memory.store, err = store.Open(s.getStoreOptions(m, p))
	s.requireNoError(err, "open the reverted store of "+m.name)
	snapshot.memory.restoreMemory()
	if p.fleet != nil {
		p.store.SetStateObserver(p.observeStateChanges)
	}
	if s.drawChance(0.5) {
		p.clockOffset -= s.now - snapshot.time
		p.revertedProofEnd = never
		s.reverts.lostClockTime += s.now - snapshot.time
	}
	steps := p.scheduledSteps
	p.scheduledSteps = map[uint64]scheduledStep{}
	for _, key := range slices.Sorted(maps.Keys(steps)) {
		p.scheduleStep(steps[key].dueTime-snapshot.time, steps[key].run)
	}
	// No two runs from one snapshot read the same nanoseconds.
	p.clockOffset += s.drawDuration(1, time.Microsecond)
	p.revertIndex = s.journal.getLast().Index
	p.isReverted, s.reverts.incarnations = true, append(s.reverts.incarnations, p.voter.core.GetStatus().Incarnation)
}

// checkForkEpoch checks that only the epoch of a reverted writer is reported as forked.
func (s *simulation) checkForkEpoch(p *process, report *consensus.Report) {
	if report.ForkEpoch != 0 && strings.Contains(p.voter.core.GetStaleReason(), "--keep-log-of") {
		s.countPath(pathForkUndecided)
	}
	if report.ForkEpoch == 0 || report.ForkEpoch == p.voter.report.ForkEpoch {
		return
	}
	s.countPath(pathEpochForked)
	if !s.reverts.mayFork(s.protocol.writers[report.ForkEpoch]) {
		s.reportViolation("I16: %s reports a fork of epoch %d, whose writer was not reverted", p.name, report.ForkEpoch)
	}
}
