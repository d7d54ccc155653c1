package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	// ArchiveState is zero for a voter that is missing, or whose storage has failed.
	ArchiveState
	// RecordedAddress is the membership's. Address is the last reported or configured one, which may be that of an earlier voter with this name.
	RecordedAddress string
}

// Status is a snapshot of a StateMachine, for operators and tests.
type Status struct {
	Name        string
	Incarnation batch.Incarnation
	Role        Role
	Epoch       uint64
	// Writer is empty if this voter knows of none in Epoch.
	Writer string
	Progress
	Health
	// SafeTime is 0, or a time on the scale of Tick such that the store has every batch that was saved before it.
	// Unlike Progress.Lag, it stays true while the process is paused.
	SafeTime time.Duration
	Voters   []VoterStatus
	// MissingVoters names the members that send no usable reports.
	MissingVoters []string
	// StaleReason is the result of GetStaleReason.
	StaleReason string
}

// GetStatus returns the status as of the last Flush.
func (m *StateMachine) GetStatus() Status {
	status := Status{
		Name:          m.self.name,
		Incarnation:   m.state.Incarnation,
		Role:          m.getRole(),
		Epoch:         m.state.Epoch,
		Progress:      m.self.report.Progress,
		Health:        m.self.report.Health,
		SafeTime:      m.freshness.provenTime,
		MissingVoters: m.peers.listMissingVoters(),
		StaleReason:   m.GetStaleReason(),
	}
	if writer := m.findPresentWriter(); writer != nil {
		status.Writer = writer.name
	}
	for _, voter := range m.peers.getVoters() {
		recordedAddress := voter.Address
		p := m.peers.findPeer(voter.Name)
		voter.Address = p.address
		slot := VoterStatus{Voter: voter, State: m.peers.getVoterState(voter), RecordedAddress: recordedAddress}
		if m.peers.hasWorkingArchive(p) {
			slot.ArchiveState = p.report.ArchiveState
		}
		status.Voters = append(status.Voters, slot)
	}
	return status
}

const electionReason = "no writer: an election is in progress"

// GetStaleReason returns why this voter is stale or takes no part in writes, or "".
func (m *StateMachine) GetStaleReason() string {
	isFresh := m.freshness.isFresh(m.lastTick)
	switch {
	case m.failure != nil:
		return m.failure.Error()
	case !m.peers.isMember(m.self):
		return m.self.name + " has no voter slot: it was replaced or removed, or no add-voter, set-voters or replace-voter has named it yet"
	case (!m.self.report.Admitted || !isFresh) && m.peers.isSelfDuplicate():
		return "another process is running as voter " + m.self.name + ": stop one of the two"
	case m.self.report.SeeksWriter:
		return m.peers.explainMissingWriter()
	case !isFresh:
		return m.explainLag()
	case m.freshness.failoverEpoch != 0: // The last proof outlasts the pre-vote, and would keep this voter and the replicas live without a writer.
		return electionReason
	default:
		return ""
	}
}

// listMissingVoters returns the names of the voters that send no usable reports.
func (s *peerSet) listMissingVoters() []string {
	return listNames(s.getVotingSlots(), func(voter batch.Voter) bool { return !s.isAvailable(s.findPeer(voter.Name)) })
}

// findRetiredVoter returns the name of a member that runs on a disk which the latest record retires, or "".
func (s *peerSet) findRetiredVoter() string {
	for _, p := range s.all {
		if s.isPresent(p) && s.getPrecedence(&p.report) == precedenceRetired && s.isVoting(p) {
			return p.name
		}
	}
	return ""
}

func (s *peerSet) getVoterState(voter batch.Voter) VoterState {
	p := s.findPeer(voter.Name)
	switch {
	case p.rejection != nil:
		return StateRejected
	case !s.isPresent(p):
		return StateMissing
	case s.getPrecedence(&p.report) == precedenceRetired:
		return StateRetired
	case p.report.Failed:
		return StateFailed
	case p.report.CatchingUp:
		return StateCatchingUp
	case p.report.Stopping:
		return StateStopping
	case s.getCountedReport(voter) == nil:
		return StateJoining
	default:
		return StateAdmitted
	}
}

func (s *peerSet) isSelfDuplicate() bool {
	return slices.ContainsFunc(s.all, func(p *peer) bool {
		return s.isPresent(p) && p.report.Echo.IsDuplicate && p.report.Echo.Incarnation == s.self.report.Incarnation
	})
}

func (s *peerSet) explainMissingWriter() string {
	missingNames, reservedNames := s.listMissingVoters(), s.listReservedVoters()
	rejectedIndex := slices.IndexFunc(s.all, func(p *peer) bool { return p.rejection != nil })
	// The record that retires a disk may be in one voter's log only.
	retiredIndex := slices.IndexFunc(s.all, func(p *peer) bool { return s.isPresent(p) && p.report.RetiredVoter != "" })
	disconnectedNames := listNames(s.getVotingSlots(), func(voter batch.Voter) bool { return !s.isConnected(s.findPeer(voter.Name)) })
	coldStartErr, forkErr := s.checkColdStart(false), s.checkFork()
	switch {
	case rejectedIndex >= 0:
		return fmt.Sprintf("no writer: %v", s.all[rejectedIndex].rejection)
	case retiredIndex >= 0: // The record may be saved, so a cold start with that disk could fork the journal.
		return "no writer: voter " + s.all[retiredIndex].report.RetiredVoter + " is on a disk that was replaced; start it on the newer disk, or wipe its data directory"
	case len(reservedNames) > 0:
		return fmt.Sprintf("no writer: a cold start waits up to %v for the admitted process of %s to work again", s.reservationDuration, strings.Join(reservedNames, ", "))
	case forkErr != nil:
		return "no writer: " + forkErr.Error()
	case len(missingNames) > 0:
		return "no writer: missing voters " + strings.Join(missingNames, ", ")
	case errors.Is(coldStartErr, errNeedsForce):
		return "no writer: " + coldStartErr.Error()
	case coldStartErr != nil:
		return "no writer: a majority of voters have lost their data, or were never formatted with tidemark init"
	case len(disconnectedNames) > 0:
		return "no writer: this voter's reports do not reach " + strings.Join(disconnectedNames, ", ")
	default:
		return electionReason
	}
}
