package sim

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

const (
	// recoveryTimeout covers the faults that are still ending, and the longest election and retransmission timeouts.
	recoveryTimeout = time.Minute
	recoveryStep    = 200 * time.Millisecond
)

// checkRecovery ends the faults and checks progress without an operator: every
// voter is admitted, and every node is live, saves a write and holds all data.
func (s *simulation) checkRecovery() {
	s.writeTrace("faults end")
	s.hasFaults, s.outages = false, nil
	for _, m := range s.machines {
		m.disk.Heal()
	}
	deadline := s.now + recoveryTimeout
	savedBy := map[*machine]bool{}
	for unmet := "no check yet"; unmet != ""; unmet = s.findUnmetCondition(savedBy) {
		if s.now >= deadline {
			s.reportViolation("no progress %v after the faults ended: %s", recoveryTimeout, unmet)
		}
		s.wipeDisksListedAsRetired()
		s.runUntil(s.now + recoveryStep)
	}
}

// findUnmetCondition returns "" if the cluster has recovered. It submits the writes that savedBy records.
func (s *simulation) findUnmetCondition(savedBy map[*machine]bool) (unmet string) {
	if s.faults.isMoving {
		return "a move has not completed"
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
			p.runStep(func() { p.submitFinalWrite(func() { savedBy[m] = true }) })
		case !p.checkRead(allKeys, p.store.GetHead().Cursor):
			unmet = m.name + " lacks values"
		}
	}
	return unmet
}

func (p *process) submitFinalWrite(onSaved func()) {
	p.sim.requestCount++
	r := &request{number: p.sim.requestCount, Request: forward.Request{Transaction: txn.New(txn.NewPut([]byte(keyPrefix+"final"), []byte(p.name)))}}
	p.submitRequest(r, func(result forward.Result) {
		if p.checkResult(r, result); result.Outcome == forward.Saved {
			onSaved()
		}
	})
}
