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
	for problem := "no check yet"; problem != ""; problem = s.findRecoveryProblem(savedBy) {
		if s.now >= deadline {
			s.reportViolation("no progress %v after the faults ended: %s", recoveryTimeout, problem)
		}
		s.runUntil(s.now + recoveryStep)
	}
}

// findRecoveryProblem returns "" if the cluster has recovered. It submits the writes that savedBy records.
func (s *simulation) findRecoveryProblem(savedBy map[*machine]bool) (problem string) {
	if s.faults.isMoving {
		return "a move has not completed"
	}
	for _, m := range s.machines {
		if m.isRetired {
			continue
		}
		switch p := m.process; {
		case p == nil || s.now < p.pausedUntil:
			problem = m.name + " is not running"
		case m.isVoter() && (!p.voter.report.Admitted || !p.voter.report.Intact || p.voter.report.Failed):
			return fmt.Sprintf("%s is not admitted: %+v", m.name, p.voter.report.Health)
		case !p.isServing || !p.liveness.GetState().Live:
			problem = m.name + " is not serving or not live"
		case !savedBy[m]:
			problem = "no write through " + m.name + " was saved"
			p.runStep(func() { p.submitFinalWrite(func() { savedBy[m] = true }) })
		case !p.checkRead(allKeys, p.store.GetHead().Cursor):
			problem = m.name + " lacks values"
		}
	}
	return problem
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
