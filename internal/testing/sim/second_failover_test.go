package sim

import (
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// waitForWriter returns a writer of a later epoch than epoch, within a millisecond of its election.
func (s *simulation) waitForWriter(epoch uint64) *process {
	for deadline := s.now + 10*time.Second; s.now < deadline; s.runUntil(s.now + time.Millisecond) {
		if writer := s.findWriter(); writer != nil && writer.voter.report.Epoch > epoch {
			return writer
		}
	}
	s.reportViolation("no writer follows epoch %d", epoch)
	return nil
}

// K918: the second writer's batches are in the logs, but no voter has a proof from it.
func TestSecondFailoverShortensTTLsOnlyByARoundTrip(t *testing.T) {
	const regionDelay = 40 * time.Millisecond
	const maxLossPerFailover = 2*regionDelay + consensus.ReportInterval
	runAll(t, 20, func(index uint64) (Result, error) {
		s := newSimulation(*firstSeed+index, getTrace())
		return s.run(func() {
			s.scenario.reduceToVoters()
			s.scenario.voterCount, s.scenario.preferredRegion = 5, ""
			s.scenario.regionDelay, s.scenario.syncDuration = regionDelay, time.Millisecond
			s.startCluster()
			s.runUntil(s.now + 5*time.Second)
			initialLead, initial := s.journal.leases.clockLead, lease.GetDowntime(s.fleet.state)
			s.waitForWriter(0).pausedUntil = s.now + time.Minute
			second, reportLoss := s.waitForWriter(initial.Epoch), &outage{links: map[link]bool{}, endTime: never, sparesBatches: true}
			for _, m := range s.listVoters() {
				reportLoss.links[link{second.machine, m}] = true
			}
			s.outages = append(s.outages, reportLoss)
			s.runUntil(s.now + 3*regionDelay)
			second.pausedUntil = s.now + time.Minute
			s.runUntil(s.now + 4*time.Second)
			loss, downtime := s.journal.leases.clockLead-initialLead, lease.GetDowntime(s.fleet.state)
			if downtime.Epoch < initial.Epoch+2 || loss > 2*maxLossPerFailover {
				s.reportViolation("I15: the failovers from epoch %d to %d took %v from every TTL", initial.Epoch, downtime.Epoch, loss)
			}
		})
	})
}
