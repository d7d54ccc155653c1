package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

const (
	// recoveryTimeout covers the faults that are still ending, and the longest election and retransmission timeouts.
	recoveryTimeout = time.Minute
	recoveryStep    = 200 * time.Millisecond
	// probeWindow bounds each round of probe writes while moveEndTime is exempt from recoveryTimeout.
	probeWindow = time.Second
)

// checkRecovery ends the faults and checks progress: every voter
// is admitted, and every node is live, saves a write and holds all data.
func (s *simulation) checkRecovery() {
	s.writeTrace("faults end")
	s.hasFaults, s.outages = false, nil
	s.endLastingFaults()
	s.faults.reservedDuration = 0
	for _, m := range s.machines {
		m.disk.Heal()
	}
	startTime := s.now
	savedBy := map[*machine]bool{}
	timeout, isTimerExempt := recoveryTimeout, false
	// No move can start before forcedUntil.
	var heldDuration time.Duration
	if s.faults.isMoving {
		heldDuration = max(s.faults.forcedUntil-startTime, 0)
	}
	for unmet := "no check yet"; unmet != ""; {
		if s.now >= startTime+timeout {
			s.reportViolation("no progress %v after the faults ended: %s", timeout, unmet)
		}
		if s.now >= max(startTime, s.journal.publishTimes[s.journal.getLast().Index])+operatorDelay {
			s.wipeDiskThatBlocksColdStart()
			s.forceQuorumOnRequest()
		}
		s.runUntil(s.now + recoveryStep)
		// A series of moves continues after the faults end, and each waits out a reservation.
		timeout = recoveryTimeout + s.faults.reservedDuration
		// The moves get back the time for which they were held, but an outage of the writes does not.
		if s.now < s.journal.publishTimes[s.journal.getLast().Index]+maxWriteOutage {
			timeout += heldDuration
		}
		// If moveEndTime leaves too little time for the probe writes, they begin before it.
		isTimerExempt = s.faults.moveEndTime > startTime+timeout-s.scenario.getProbeDuration()
		if s.faults.isMoving && (!isTimerExempt || s.now < startTime+timeout-probeWindow) {
			unmet = "a move has not completed"
		} else {
			unmet = s.findUnmetCondition(savedBy)
		}
	}
	if isTimerExempt {
		s.recheckRecovery(min(s.faults.moveEndTime+probeWindow, startTime+timeout+maxFaultDuration))
	}
}

// getProbeDuration returns the time that the simulated delays add to a write, in whole steps of recoveryStep.
// A write passes up to four links (to the writer, to a follower, back, and to its node), and
// waits for the outstanding disk task and its own, on the writer and on a follower.
func (s *scenario) getProbeDuration() time.Duration {
	latency := 4*s.regionDelay + 4*s.syncDuration
	return min((latency + recoveryStep - 1).Truncate(recoveryStep), probeWindow)
}

// recheckRecovery requires every condition again, with new writes, between moveEndTime and deadline.
func (s *simulation) recheckRecovery(deadline time.Duration) {
	s.writeTrace("recovered; the check repeats at %v", s.faults.moveEndTime)
	for s.faults.isMoving {
		s.runUntil(s.now + recoveryStep)
	}
	savedBy := map[*machine]bool{}
	for unmet := s.findUnmetCondition(savedBy); unmet != ""; unmet = s.findUnmetCondition(savedBy) {
		if s.now >= deadline {
			s.reportViolation("no progress after the old machines booted: %s", unmet)
		}
		s.runUntil(s.now + recoveryStep)
	}
}

// findUnmetCondition returns "" if the cluster has recovered. It submits the writes that savedBy records.
func (s *simulation) findUnmetCondition(savedBy map[*machine]bool) (unmet string) {
	if s.changes.newVoters != nil {
		return "the change of the voters has not completed"
	}
	if s.now < s.faults.forcedUntil {
		return "the fault that forces a quorum has not ended"
	}
	for _, m := range s.machines {
		if m.isRetired {
			continue
		}
		switch p := m.process; {
		case p == nil || s.now < p.pausedUntil:
			unmet = m.name + " is not running"
		case m.isVoter() && (!p.voter.report.Admitted || !p.voter.report.Intact || p.voter.report.Failed):
			return fmt.Sprintf("%s is not admitted: %+v", m.name, p.voter.report.Health)
		case !p.isServing || !p.liveness.GetState().Live:
			unmet = m.name + " is not serving or not live"
		case !savedBy[m]:
			unmet = "no write through " + m.name + " was saved"
			p.runStep(func() { p.submitProbeWrite(0, func() { savedBy[m] = true }) })
		case !p.checkRead(allKeys, p.store.GetHead().Cursor):
			unmet = m.name + " lacks values"
		}
	}
	return unmet
}

// submitProbeWrite pads its value with paddingSize bytes that do not compress.
func (p *process) submitProbeWrite(paddingSize int, onSaved func()) {
	p.sim.requestCount++
	value := []byte(p.name)
	for range paddingSize / 8 {
		value = binary.LittleEndian.AppendUint64(value, p.sim.random.Uint64())
	}
	r := &request{number: p.sim.requestCount, Request: forward.Request{Transaction: txn.New(txn.NewPut([]byte(keyPrefix+"final"), value))}}
	p.submitRequest(r, func(result forward.Result) {
		if p.checkResult(r, result); result.Outcome == forward.Saved {
			onSaved()
		}
	})
}
