package consensus

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// hasQuorum reports whether the voters that satisfy isCounted are a majority in at least two regions (I1).
func hasQuorum(voters []batch.Voter, isCounted func(batch.Voter) bool) bool {
	count, region, spansRegions := 0, "", false
	for _, voter := range voters {
		if isCounted(voter) {
			spansRegions = spansRegions || count > 0 && voter.Region != region
			count, region = count+1, voter.Region
		}
	}
	return 2*count > len(voters) && spansRegions
}

// findQuorumIndex returns the highest index that a quorum of voters has acknowledged.
func findQuorumIndex(voters []batch.Voter, getAck func(batch.Voter) uint64) (quorumIndex uint64) {
	for _, voter := range voters {
		index := getAck(voter)
		if index > quorumIndex && hasQuorum(voters, func(other batch.Voter) bool { return getAck(other) >= index }) {
			quorumIndex = index
		}
	}
	return quorumIndex
}

// findSlot returns the index of the voter with that name, or -1.
func findSlot(voters []batch.Voter, name string) int {
	return slices.IndexFunc(voters, func(voter batch.Voter) bool { return voter.Name == name })
}

func findVoter(voters []batch.Voter, name string) (voter batch.Voter, found bool) {
	if slot := findSlot(voters, name); slot >= 0 {
		return voters[slot], true
	}
	return batch.Voter{}, false
}

// isUnanimous reports whether every slot that has an incarnation satisfies isCounted.
func isUnanimous(voters []batch.Voter, isCounted func(batch.Voter) bool) bool {
	return !slices.ContainsFunc(voters, func(voter batch.Voter) bool { return !voter.Incarnation.IsZero() && !isCounted(voter) })
}

// getVoters returns the slots of the latest membership, saved or not, or the configured ones if there is none.
func (n *Node) getVoters() []batch.Voter {
	if record := n.log.getLatestRecord(); record.Membership != nil {
		return record.Voters
	}
	return n.configuredVoters
}

// getAdmittedReport returns the latest report of voter's slot, or nil unless it
// is from the incarnation that voter names and that incarnation takes part (I6).
func (n *Node) getAdmittedReport(voter batch.Voter) *Report {
	if p := n.findPeer(voter.Name); p != nil && p.report.Incarnation == voter.Incarnation && p.report.Admitted && !p.report.Failed {
		return &p.report
	}
	return nil
}

// getCountedReport is getAdmittedReport once the admission is saved. No quorum
// then counts the slot's previous incarnation, which may still be running.
func (n *Node) getCountedReport(voter batch.Voter) *Report {
	if voter.AdmissionIndex > n.log.watermark.Index {
		return nil
	}
	return n.getAdmittedReport(voter)
}

// hasAdmittedQuorum reports whether a quorum of the latest membership's incarnations satisfies isCounted.
func (n *Node) hasAdmittedQuorum(isCounted func(*Report) bool) bool {
	return hasQuorum(n.getVoters(), func(voter batch.Voter) bool {
		report := n.getCountedReport(voter)
		return report != nil && isCounted(report)
	})
}
