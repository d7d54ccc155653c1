package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// lastingFaultRate is the share of the seeds that continue with lasting faults after their recovery.
	lastingFaultRate = 0.3
	// maxWriteOutage is the longest that a healthy, connected majority may go without a saved write.
	maxWriteOutage = 10 * time.Second
	// progressDuration outlasts a failover and then the writer's return to the preferred region.
	progressDuration = 6 * time.Second
	probeInterval    = 400 * time.Millisecond
	// lastingFaultInterval is the longest time between the starts of two faults.
	lastingFaultInterval = 1500 * time.Millisecond
	// largeBatchSize is what a link that loses only large messages does not carry. An epoch's first batch is smaller.
	largeBatchSize = 2 << 10
)

var (
	minorityFaults = []lastingFault{lastingPowerLoss, lastingPause, lastingFullDisk, lastingHungDisk, lastingPartition}
	// passingFaults cost a voter neither its incarnation nor any data, so it is healthy again afterwards.
	passingFaults = []fault{pauseFault, restartFault, failedWriteFault, slowDiskFault, handoverFault}
)

// checkLastingFaults begins with a recovered cluster. It draws a majority that suffers only passing faults, gives the
// other voters and their links faults that stay in place, and requires that the majority keeps saving writes.
func (s *simulation) checkLastingFaults() {
	s.writeTrace("lasting faults begin")
	s.countPath(pathLastingFaults)
	majority, minority := s.drawMajority()
	isInMajority := func(m *machine) bool {
		return m.isVoter() && slices.ContainsFunc(majority, func(member *machine) bool { return member.voterName == m.voterName })
	}
	detectionCount := s.result.Coverage[pathRevertDetected]
	// A delayed report can reveal an earlier revert only now. That ends the voter's incarnation, which is no passing fault.
	hasLostMember := func() bool {
		return s.result.Coverage[pathRevertDetected] > detectionCount && isInMajority(s.reverts.victim)
	}
	hasSpareVoter := s.injectLastingFaults(majority, minority, isInMajority)
	if !s.waitForProgress(isInMajority) && (hasSpareVoter || !hasLostMember()) {
		s.reportOutage()
	}
	s.checkRecovery()
}

// injectLastingFaults reports whether a voter of the minority stays healthy and connected, and so can replace one of the majority.
func (s *simulation) injectLastingFaults(majority, minority []*machine, isInMajority func(*machine) bool) (hasSpareVoter bool) {
	var faults []func()
	var spares []*machine
	for _, m := range minority {
		faultCount := len(faults)
		if s.drawChance(0.6) {
			faults = append(faults, func() { s.toggleFault(drawElement(s.random, minorityFaults...), m) })
		}
		if s.drawChance(0.2) {
			faults = append(faults, func() { s.cutPower(m) })
		}
		if len(faults) == faultCount && !m.hasFlippedBit {
			spares = append(spares, m)
		}
	}
	for range s.random.IntN(3) {
		spares = nil
		faults = append(faults, func() { s.breakLinksOutside(isInMajority) })
	}
	for range s.random.IntN(3) {
		faults = append(faults, func() { s.applyFault(drawElement(s.random, passingFaults...), drawElement(s.random, majority...)) })
	}
	s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	if s.drawChance(0.4) {
		original := drawElement(s.random, slices.Concat(majority, minority)...)
		s.toggleFault(lastingClone, original)
		spares = slices.DeleteFunc(spares, func(m *machine) bool { return m == original })
		faults = append(faults, func() { s.applyFault(pauseFault, original) })
	}
	for _, inject := range faults {
		s.runUntil(s.now + s.drawDuration(0, drawElement(s.random, 0, lastingFaultInterval)))
		inject()
	}
	return len(spares) > 0
}

// drawMajority leaves out the voters with a flipped bit, which can lose their data at any time. Any majority spans two regions.
func (s *simulation) drawMajority() (majority, minority []*machine) {
	voters := s.listVoters()
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	for _, m := range voters {
		if !m.hasFlippedBit && 2*len(majority) <= len(voters) {
			majority = append(majority, m)
		} else {
			minority = append(minority, m)
		}
	}
	return majority, minority
}

// breakLinksOutside breaks single directions of the links that do not join two voters of the majority.
func (s *simulation) breakLinksOutside(isInMajority func(*machine) bool) {
	breakRate := drawElement(s.random, 0.15, 0.3, 0.5)
	o := &outage{endTime: never, minBatchSize: drawElement(s.random, 0, 0, 1, largeBatchSize)}
	o.links = s.selectLinks(func(route link) bool {
		isSpared := isInMajority(route.from) && isInMajority(route.to)
		return !isSpared && s.drawChance(breakRate)
	})
	s.addOutage(o)
}

// waitForProgress submits large writes through the machines that satisfy isEntryPoint, for progressDuration and then until
// one more is saved. It returns false unless each saved write is followed within maxWriteOutage by one that was submitted later.
func (s *simulation) waitForProgress(isEntryPoint func(*machine) bool) bool {
	endTime, savedTime := s.now+progressDuration, s.now
	for savedTime < endTime {
		if s.now >= savedTime+maxWriteOutage {
			return false
		}
		submitTime := s.now
		for _, m := range s.machines {
			if p := m.process; p != nil && isEntryPoint(m) {
				p.runStep(func() {
					p.submitProbeWrite(largeBatchSize, func() {
						if submitTime >= savedTime && s.now <= savedTime+maxWriteOutage {
							s.result.LongestWriteOutage = max(s.result.LongestWriteOutage, s.now-savedTime)
							savedTime = s.now
						}
					})
				})
			}
		}
		s.runUntil(s.now + probeInterval)
	}
	return true
}

func (s *simulation) reportOutage() {
	var lines []string
	for _, m := range s.machines {
		if p := m.process; p != nil && m.isVoter() {
			lines = append(lines, fmt.Sprintf("%s has role %d in epoch %d (%s)", m.name, m.lastReport.Role, m.lastReport.Epoch, p.staleReason))
		}
	}
	s.reportViolation("a healthy majority is connected, but has saved no write for %v: %s", maxWriteOutage, strings.Join(lines, "; "))
}
