package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// coldStart is an election without an admitted majority. No voter can prove
// that its disk is current, so every voter takes part: while at most a minority
// has lost data, one of the rest holds each saved batch.
//
// One round of votes is not enough. A voter could vote for one candidate, be
// restored from a backup, and vote for another. So the pre-vote fixes each
// slot's incarnation, and only that incarnation's vote counts. All of them were
// then running when the election began, and any rival that holds the vote of an
// earlier incarnation is one of them, and has either refused or given up.
//
// A retired disk takes no part, even as one that has lost data. Of the retired
// disks that try, one was retired first, and a majority of the other slots saved
// that record. So the winner's log has it, and replaced voters form no second cluster.
type coldStart struct {
	// participants are the incarnations that answered the pre-vote, and must all vote.
	participants []batch.Voter
	// voters is the membership to begin with. It admits the intact participants.
	voters []batch.Voter
}

func (n *Node) isIntact(p *peer) bool { return p.report.Intact && n.holdsSlot(&p.report) }

func (n *Node) isAvailable(p *peer) bool {
	return n.isPresent(p) && n.getClaim(&p.report) > claimFailed
}

// planColdStart returns nil unless the reports show that this voter would win a cold start.
func (n *Node) planColdStart() *coldStart {
	isForced := slices.ContainsFunc(n.peers, func(p *peer) bool { return n.isPresent(p) && p.report.ForcesQuorum })
	var plan coldStart
	for _, voter := range n.getVoters() {
		p := n.findPeer(voter.Name)
		participant := admitIncarnation(voter, &p.report, n.log.getLastIndex()+1)
		voter.Incarnation, voter.AdmissionIndex = batch.Incarnation{}, 0
		if isForced && !n.isAvailable(p) {
			plan.voters = append(plan.voters, voter)
			continue
		}
		if !n.isAvailable(p) || !n.isPreVoting(p) || !n.wouldVote(&p.report, n.log.getLast(), true) {
			return nil
		}
		if n.isIntact(p) {
			voter = participant
		}
		plan.participants, plan.voters = append(plan.participants, participant), append(plan.voters, voter)
	}
	if !n.isIntact(n.self) || !hasQuorum(plan.voters, func(voter batch.Voter) bool { return !voter.Incarnation.IsZero() }) {
		return nil
	}
	return &plan
}

func (n *Node) stepColdStart() {
	for _, participant := range n.candidacy.coldStart.participants {
		report := &n.findPeer(participant.Name).report
		if report.Incarnation != participant.Incarnation || !n.hasVotedForSelf(report) {
			return
		}
	}
	n.becomeWriter(n.candidacy.coldStart.voters)
}

// ForceQuorum lets the voters that are running hold a cold start without the
// others. It returns their names and the next epoch. That is safe only if the
// others are stopped, and no running voter's disk was restored from an older copy.
func (n *Node) ForceQuorum() (absentNames []string, epoch uint64, err error) {
	if writer := n.findWriter(); writer != nil && n.isPresent(writer) {
		return nil, 0, fmt.Errorf("the cluster has a quorum: %s is the writer of epoch %d", writer.name, n.state.Epoch)
	}
	voters := n.getVoters()
	var intactNames []string
	for _, voter := range voters {
		if p := n.findPeer(voter.Name); !n.isAvailable(p) {
			absentNames = append(absentNames, voter.Name)
		} else if n.isIntact(p) {
			intactNames = append(intactNames, voter.Name)
		}
	}
	if !hasQuorum(voters, func(voter batch.Voter) bool { return slices.Contains(intactNames, voter.Name) }) {
		return nil, 0, fmt.Errorf("%d of %d voters must be running with intact data, but only these are: [%s]",
			len(voters)/2+1, len(voters), strings.Join(intactNames, ", "))
	}
	if len(absentNames) == 0 {
		return nil, 0, errors.New("every voter is running, so they elect a writer without force")
	}
	n.forceQuorumEndTime = n.now + forceQuorumDuration
	return absentNames, n.state.Epoch + 1, nil
}
