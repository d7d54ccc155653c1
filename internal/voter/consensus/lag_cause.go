package consensus

import (
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// explainLag says why a voter that has a writer lacks a recent proof of freshness.
// The text holds no measured value, because each change of it is sent to every subscriber.
func (m *StateMachine) explainLag() string {
	prefix, writer := "voter "+m.self.name, m.findPresentWriter()
	listVoters := func(isListed func(*peer) bool) string {
		return strings.Join(listNames(m.peers.getVotingSlots(), func(voter batch.Voter) bool { return isListed(m.peers.findPeer(voter.Name)) }), ", ")
	}
	hasSlowDisk := func(p *peer) bool { return m.peers.isPresent(p) && p.report.DiskLatency >= slowTaskDuration }
	hasFastDisk := func(p *peer) bool { return m.peers.isPresent(p) && !hasSlowDisk(p) }
	switch {
	case m.apply.isCatchingUp:
		return prefix + " is catching up from other voters"
	case writer == nil:
		return prefix + " receives no reports from a writer"
	case !m.peers.isConnected(writer):
		return prefix + " cannot reach writer " + writer.name
	case m.freshness.provenTime == 0:
		return prefix + " has started, and waits for a saved batch"
	case !m.peers.hasAdmittedQuorum(m.peers.isPresent):
		return prefix + " receives no reports from a quorum; not admitted or missing: " +
			listVoters(func(p *peer) bool { return !m.peers.isPresent(p) || !p.report.Admitted })
	case hasSlowDisk(writer) || !m.peers.hasAdmittedQuorum(hasFastDisk):
		return "batches are saved late, because of the slow disks of " + listVoters(hasSlowDisk)
	case hasSlowDisk(m.self):
		return prefix + " is behind, because its disk is slow"
	case m.apply.isOutstanding && m.now >= m.apply.startTime+maxLag/2:
		return prefix + " is behind, because its store applies batches slowly"
	case m.starvation.lateCount > 0:
		return prefix + " is behind, because it was paused or is short of CPU time"
	case writer == m.self:
		return "batches are saved late, because the acknowledgements of a quorum reach writer " + writer.name + " late"
	default:
		return prefix + " is behind, because the batches of writer " + writer.name + " are saved late or arrive late"
	}
}
