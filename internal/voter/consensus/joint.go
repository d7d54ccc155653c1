package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// departureTimeout is how long a joint record stays in force for outgoing voters that have not left the roster.
const departureTimeout = 5 * time.Second

// ErrChangeInProgress reports an earlier change of the voters that can no longer be amended. The caller may retry.
var ErrChangeInProgress = errors.New("an earlier change of the voters is being completed")

// VoterChange edits the intended voters, which are those that remain after any change in progress.
type VoterChange struct {
	// Slots are added, unless they are among the intended voters.
	Slots []config.Slot
	// RemovesOthers removes every voter that Slots lacks.
	RemovesOthers bool
	// RemovedName, if not empty, is a voter to remove.
	RemovedName string
	// WaivesRollbackTolerance allows a change that ends I16.
	WaivesRollbackTolerance bool
	// AbandonsHistory removes voters without waiting for the copy of their history; see listAbandonedNames.
	AbandonsHistory bool
	// ExpectedChangeCount is the saved Membership.ChangeCount from before the command's first attempt.
	ExpectedChangeCount uint64
}

// ChangeVoters makes the writer start, amend or abandon a change by joint consensus; see journal/joint-consensus.md.
// The change is complete with the first record that has the returned Membership.ChangeCount and no transition.
// The caller checks Features.HasJointMembership.
func (m *StateMachine) ChangeVoters(change VoterChange) (changeCount uint64, err error) {
	w := m.writer
	if !w.IsWriting() || w.isDraining {
		return 0, ErrNotWriter
	}
	if w.requestedSlots != nil || w.replacedName != "" {
		return 0, ErrChangeInProgress
	}
	current := w.log.getLatestRecord()
	slots, err := change.applyTo(current.Membership)
	switch {
	case err != nil:
		return 0, err
	case slices.Equal(slots, convertToSlots(listNewSlots(current.Voters))):
		if change.AbandonsHistory {
			w.abandonedNames = w.peers.listAbandonedNames(slots)
		}
		return current.ChangeCount, nil
	case w.log.getSavedRecord().ChangeCount != current.ChangeCount:
		return 0, ErrChangeInProgress
	case change.ExpectedChangeCount != current.ChangeCount:
		return 0, errors.New("another administrator has changed the voters since this command began")
	case isJoint(current.Voters): // The new voters alone may save the next record, so it cannot be one that they are no quorum of.
		return 0, ErrChangeInProgress
	}
	if err := w.checkNewSlots(slots, change.WaivesRollbackTolerance); err != nil {
		return 0, err
	}
	var abandonedNames []string
	if change.AbandonsHistory {
		abandonedNames = w.peers.listAbandonedNames(slots)
	}
	if err := w.peers.checkMixedRetirement(slots, abandonedNames); err != nil {
		return 0, err
	}
	w.requestedSlots, w.abandonedNames = slots, abandonedNames
	return current.ChangeCount + 1, nil
}

// applyTo returns the new voters, in the order of current's slots.
func (c VoterChange) applyTo(current *batch.Membership) ([]config.Slot, error) {
	if c.RemovedName != "" && !current.HasVoter(c.RemovedName) && !slices.Contains(current.RemovedNames, c.RemovedName) {
		return nil, fmt.Errorf("%q is not a voter", c.RemovedName)
	}
	if c.RemovesOthers {
		if err := config.ValidateSlots(c.Slots); err != nil {
			return nil, err
		}
	}
	var slots []config.Slot
	for _, voter := range current.Voters {
		index := slices.IndexFunc(c.Slots, func(slot config.Slot) bool { return slot.Name == voter.Name })
		switch {
		case index < 0 && (c.RemovesOthers || voter.Name == c.RemovedName || voter.Transition.IsRemoval()):
		case index < 0:
			slots = append(slots, convertToSlot(voter))
		case c.Slots[index] == convertToSlot(voter) || voter.Transition == batch.TransitionLearner:
			slots = append(slots, c.Slots[index])
		default:
			return nil, fmt.Errorf("voter %q is in region %q at %s, not in %q at %s; a voter in another region needs another name, and a voter's address follows its own configuration file",
				voter.Name, voter.Region, voter.Address, c.Slots[index].Region, c.Slots[index].Address)
		}
	}
	for _, slot := range c.Slots {
		if !current.HasVoter(slot.Name) {
			slots = append(slots, slot)
		}
	}
	return slots, nil
}

func convertToSlot(voter batch.Voter) config.Slot {
	return config.Slot{Name: voter.Name, Region: voter.Region, Address: voter.Address}
}

func convertToSlots(voters []batch.Voter) (slots []config.Slot) {
	for _, voter := range voters {
		slots = append(slots, convertToSlot(voter))
	}
	return slots
}

// checkNewSlots returns an error unless slots are a safe placement that can form a quorum once its learners run.
func (w *Writer) checkNewSlots(slots []config.Slot, waivesRollbackTolerance bool) error {
	if err := config.ValidateSlots(slots); err != nil {
		return err
	}
	oldSlots := listOldSlots(w.peers.getVoters())
	if config.HasRollbackTolerance(len(oldSlots)) && !config.HasRollbackTolerance(len(slots)) && !waivesRollbackTolerance {
		return fmt.Errorf("with %d voters instead of %d, one voter that is reverted to a snapshot could lose saved writes; keep an even count, or pass --rollback-tolerance 0",
			len(slots), len(oldSlots))
	}
	for _, old := range oldSlots {
		if slices.ContainsFunc(slots, func(slot config.Slot) bool { return slot.Address == old.Address && slot.Name != old.Name }) {
			return fmt.Errorf("voter %q keeps the address %s until the change is complete; use another address, or tidemark admin replace-voter", old.Name, old.Address)
		}
	}
	newSlots := listNewSlots(markTransitions(w.peers.getVoters(), slots))
	isUnusable := func(voter batch.Voter) bool {
		return voter.Transition != batch.TransitionLearner && !w.hasAcknowledged(voter, 0)
	}
	if !hasMajority(newSlots, func(voter batch.Voter) bool { return !isUnusable(voter) }) {
		return fmt.Errorf("the %d new voters would have no quorum, because these are not admitted and running: %s",
			len(newSlots), strings.Join(listNames(newSlots, isUnusable), ", "))
	}
	return nil
}

// markTransitions returns the slots of the record that prepares a change from voters, which are not joint, to newSlots.
// That record has the same quorums as its predecessor.
func markTransitions(voters []batch.Voter, newSlots []config.Slot) (marked []batch.Voter) {
	for _, voter := range listOldSlots(voters) {
		voter.Transition = batch.TransitionLeaving
		marked = append(marked, voter)
	}
	for _, slot := range newSlots {
		if index := findSlotIndex(marked, slot.Name); index >= 0 {
			marked[index].Transition = ""
			continue
		}
		learner, _ := findVoter(voters, slot.Name)
		learner.Name, learner.Region, learner.Address, learner.Transition = slot.Name, slot.Region, slot.Address, batch.TransitionLearner
		marked = append(marked, learner)
	}
	return marked
}

// planTransition returns the next record of a change of the voters, or nil. All earlier records must be saved.
func (w *Writer) planTransition() *batch.Membership {
	voters := w.peers.getVoters()
	switch {
	case w.requestedSlots != nil:
		next := w.buildRecord(markTransitions(voters, w.requestedSlots))
		next.ChangeCount++
		return next
	case w.canEnterJoint(w.jointIndex):
		return w.buildRecord(advanceTransitions(voters))
	case isJoint(voters) && !w.isOutgoing() && !slices.ContainsFunc(voters, w.isDeparting):
		return w.buildRecord(advanceTransitions(listNewSlots(voters)))
	default:
		return nil
	}
}

func (w *Writer) buildRecord(voters []batch.Voter) *batch.Membership {
	current := w.log.getLatestRecord().Membership
	next := buildMembership(current, voters, findSlotIndex(voters, w.self.name))
	names := slices.Concat(current.RemovedNames, listNames(current.Voters, func(batch.Voter) bool { return true }))
	names = slices.DeleteFunc(names, next.HasVoter)
	next.RemovedNames = names[max(len(names)-maxRemovedNameCount, 0):]
	return next
}

func advanceTransitions(voters []batch.Voter) []batch.Voter {
	voters = slices.Clone(voters)
	for index, voter := range voters {
		switch voter.Transition {
		case batch.TransitionLearner:
			voters[index].Transition = batch.TransitionIncoming
		case batch.TransitionLeaving:
			voters[index].Transition = batch.TransitionOutgoing
		default:
			voters[index].Transition = ""
		}
	}
	return voters
}

// canEnterJoint reports whether a change is prepared, and every learner and a majority of the new voters have acknowledged ackIndex.
// The new voters must also have copied the history of those that leave.
func (w *Writer) canEnterJoint(ackIndex uint64) bool {
	voters := w.peers.getVoters()
	if !hasTransition(voters, batch.TransitionLearner, batch.TransitionLeaving) {
		return false
	}
	isReady := func(voter batch.Voter) bool {
		p := w.peers.findPeer(voter.Name)
		return w.hasAcknowledged(voter, ackIndex) && (p == w.self || w.getProgress(p).sent >= w.log.watermark.Index)
	}
	isAwaited := func(voter batch.Voter) bool { return voter.Transition == batch.TransitionLearner && !isReady(voter) }
	return !slices.ContainsFunc(voters, isAwaited) && hasMajority(listNewSlots(voters), isReady) &&
		w.peers.checkRetirement(isLeavingVoter, w.abandonedNames) == nil
}

// isDeparting reports whether voter is outgoing, and may still need its slot to leave the roster. It reports Stopping once it has.
func (w *Writer) isDeparting(voter batch.Voter) bool {
	p := w.peers.findPeer(voter.Name)
	return voter.Transition == batch.TransitionOutgoing && w.peers.isConnected(p) && w.peers.getCountedReport(voter) != nil &&
		!p.report.Stopping && w.now < w.jointTime+departureTimeout
}

// isOutgoing reports whether the writer must leave the last record of a change to a successor.
func (w *Writer) isOutgoing() bool {
	own, _ := findVoter(w.peers.getVoters(), w.self.name)
	return own.Transition == batch.TransitionOutgoing
}

// IsQuorum reports whether the named voters are a quorum of the latest membership.
func (s Status) IsQuorum(names []string) bool {
	var voters []batch.Voter
	for _, slot := range s.Voters {
		voters = append(voters, slot.Voter)
	}
	return hasQuorum(voters, func(voter batch.Voter) bool { return slices.Contains(names, voter.Name) })
}
