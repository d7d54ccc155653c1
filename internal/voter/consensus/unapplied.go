package consensus

import "github.com/dosmark/tidemark/internal/model/batch"

// ListUnappliedBatches returns the batches that the log holds beyond the store. isComplete is true if the
// voter is connected to a quorum whose logs hold no others that may be saved. The log of exemptName is not compared.
func (m *StateMachine) ListUnappliedBatches(exemptName string) (batches []batch.Batch, isComplete bool) {
	own := &m.self.report
	isComplete = hasQuorum(m.peers.getVotingSlots(), func(voter batch.Voter) bool {
		p := m.peers.findPeer(voter.Name)
		last := p.report.Last
		holdsNoMore := last.Epoch < own.Last.Epoch || last.Index <= own.Watermark.Index || m.log.containsPosition(last)
		return m.peers.isConnected(p) && (holdsNoMore || voter.Name == exemptName)
	})
	return m.log.getBatches(m.apply.index, m.log.getLastIndex()), isComplete
}
