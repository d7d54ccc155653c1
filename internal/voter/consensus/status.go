package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// VoterState is one voter's condition, as another sees it.
type VoterState string

// The states. Only a voter in StateAdmitted counts toward a quorum.
const (
	StateAdmitted   VoterState = "admitted"
	StateJoining    VoterState = "awaiting admission"
	StateCatchingUp VoterState = "catching up"
	StateStopping   VoterState = "stopping"
	StateFailed     VoterState = "storage failed"
	StateMissing    VoterState = "missing"
	StateRetired    VoterState = "replaced disk"
	StateRejected   VoterState = "from another history"
)

// VoterStatus describes one slot.
type VoterStatus struct {
	batch.Voter
	State VoterState
}

// Status is a snapshot of a Node, for operators and tests.
type Status struct {
	Name  string
	Role  Role
	Epoch uint64
	// Writer is empty if this voter knows of none in Epoch.
	Writer string
	Progress
	Health
	Voters []VoterStatus
	// MissingVoters names the members that send no usable reports.
	MissingVoters []string
	// Problem is the result of DescribeProblem.
	Problem string
}

// GetStatus returns the Node's status as of the last Flush.
func (n *Node) GetStatus() Status {
	status := Status{
		Name:          n.self.name,
		Role:          n.role,
		Epoch:         n.state.Epoch,
		Progress:      n.self.report.Progress,
		Health:        n.self.report.Health,
		MissingVoters: n.listMissingVoters(),
		Problem:       n.DescribeProblem(),
	}
	if writer := n.findWriter(); writer != nil && n.isPresent(writer) {
		status.Writer = writer.name
	}
	for _, voter := range n.getVoters() {
		voter.Address = n.findPeer(voter.Name).address
		status.Voters = append(status.Voters, VoterStatus{Voter: voter, State: n.getVoterState(voter)})
	}
	return status
}

// listMissingVoters returns the names of the voters that send no usable reports.
func (n *Node) listMissingVoters() (names []string) {
	for _, voter := range n.getVoters() {
		if !n.isAvailable(n.findPeer(voter.Name)) {
			names = append(names, voter.Name)
		}
	}
	return names
}

func (n *Node) getVoterState(voter batch.Voter) VoterState {
	switch p := n.findPeer(voter.Name); {
	case p.rejection != nil:
		return StateRejected
	case !n.isPresent(p):
		return StateMissing
	case n.getClaim(&p.report) == claimRetired:
		return StateRetired
	case p.report.Failed:
		return StateFailed
	case p.report.CatchingUp:
		return StateCatchingUp
	case p.report.Stopping:
		return StateStopping
	case n.getCountedReport(voter) == nil:
		return StateJoining
	default:
		return StateAdmitted
	}
}

// DescribeProblem returns why this voter is stale or takes no part in writes, or "".
func (n *Node) DescribeProblem() string {
	switch {
	case n.failure != nil:
		return n.failure.Error()
	case !n.isMember(n.self):
		return n.self.name + " has no voter slot: it was replaced, or replace-voter has not yet named it"
	case (!n.isAdmitted() || !n.isFresh()) && slices.ContainsFunc(n.peers, func(p *peer) bool {
		return n.isPresent(p) && p.report.Echo.IsDuplicate && p.report.Echo.Incarnation == n.options.Incarnation
	}):
		return "another process is running as voter " + n.self.name + ": stop one of the two"
	case n.self.report.SeeksWriter:
		return n.explainMissingWriter()
	case !n.isFresh():
		return "voter " + n.self.name + " is behind the writer or cannot reach it"
	default:
		return ""
	}
}

func (n *Node) explainMissingWriter() string {
	voters, missingNames := n.getVoters(), n.listMissingVoters()
	rejected := slices.IndexFunc(n.peers, func(p *peer) bool { return p.rejection != nil })
	switch {
	case rejected >= 0:
		return fmt.Sprintf("no writer: %v", n.peers[rejected].rejection)
	case len(missingNames) > 0:
		return "no writer: missing voters " + strings.Join(missingNames, ", ")
	case !hasQuorum(voters, func(voter batch.Voter) bool { return n.isIntact(n.findPeer(voter.Name)) }):
		return "no writer: a majority of voters have lost their data, or were never formatted with tidemark init"
	default:
		return "no writer: an election is in progress"
	}
}
