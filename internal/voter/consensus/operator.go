package consensus

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/config"
)

// HandOver starts an operator's handover, and returns the successor and its
// epoch. If name is empty it picks one. A named successor stays the writer in any region.
func (m *StateMachine) HandOver(name string) (successorName string, epoch uint64, err error) {
	if !m.writer.IsWriting() {
		return "", 0, ErrNotWriter
	}
	return m.writer.handOverTo(name)
}

// ReplaceVoter makes the writer give the slot of the voter oldName to
// replacement, which is admitted once it runs and has caught up. Asked to
// replace itself, the writer hands over and returns ErrNotWriter.
func (m *StateMachine) ReplaceVoter(oldName string, replacement config.Slot) error {
	if !m.writer.IsWriting() {
		return ErrNotWriter
	}
	return m.writer.replaceVoter(oldName, replacement)
}

// LostDataError reports that the voter Name cannot force a quorum, because it has lost its data.
type LostDataError struct {
	Name string
	// IntactAddresses are those of the running voters that have their data.
	IntactAddresses []string
}

func (e *LostDataError) Error() string {
	return fmt.Sprintf("voter %s has lost its data; give the command to a voter that has not", e.Name)
}

// ForceQuorum lets the voters that are running hold a cold start without the others. It
// returns their names and the next epoch. That is safe only if the others have not been forced to continue without
// these, and no running voter was restored from an older copy, or one if the membership tolerates that (I16).
func (m *StateMachine) ForceQuorum() (absentNames []string, epoch uint64, err error) {
	return m.ForceQuorumWithLogOf("")
}

// ForceQuorumWithLogOf is ForceQuorum after a fork that leaves several logs which may hold saved batches. That of chosenVoter continues.
func (m *StateMachine) ForceQuorumWithLogOf(chosenVoter string) (absentNames []string, epoch uint64, err error) {
	if writer := m.findPresentWriter(); writer != nil {
		return nil, 0, fmt.Errorf("the cluster has a quorum: %s is the writer of epoch %d", writer.name, m.state.Epoch)
	}
	if !m.peers.isIntact(m.self) {
		lostData := &LostDataError{Name: m.self.name}
		for _, voter := range m.peers.getVotingSlots() {
			if m.peers.isIntactParticipant(voter) {
				lostData.IntactAddresses = append(lostData.IntactAddresses, m.peers.findPeer(voter.Name).address)
			}
		}
		return nil, 0, lostData
	}
	if err := m.peers.checkColdStart(true); err != nil {
		return nil, 0, err
	}
	if err := m.peers.checkChosenVoter(chosenVoter); err != nil {
		return nil, 0, err
	}
	absentNames = m.peers.listMissingVoters()
	if chosenVoter == "" && len(absentNames) == 0 && m.peers.checkColdStart(false) == nil {
		return nil, 0, errors.New("every voter is running, so they elect a writer without force")
	}
	m.forceQuorumEndTime, m.chosenVoter = m.now+forceQuorumDuration, chosenVoter
	return absentNames, m.state.Epoch + 1, nil
}

// Stop begins a graceful shutdown: this voter hands over if it is the writer, and never becomes one.
func (m *StateMachine) Stop() { m.isStopping = true }

// IsHandoverPending reports whether a stopping voter should stay a little longer, to let a successor take over.
func (m *StateMachine) IsHandoverPending() bool {
	if m.writer != nil {
		return m.writer.findSuccessor(m.writer.isQualifiedSuccessor) != ""
	}
	// Its vote may be needed until the successor has won.
	last := &m.follower.writerReport
	return last.Handover.Successor != "" && last.Name == m.self.name
}
