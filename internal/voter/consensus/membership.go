package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// GetMembershipChange returns the record that the writer's next batch must
// carry, or nil. A record changes one slot or takes one step of joint consensus, and only when
// all earlier records are saved, so that the quorums before and after it intersect.
func (w *Writer) GetMembershipChange() *batch.Membership {
	current := w.log.getLatestRecord()
	if current.index > w.log.watermark.Index {
		return nil
	}
	if next := w.planTransition(); next != nil {
		return next
	}
	for slotIndex, voter := range current.Voters {
		next, isChanged := w.planSlot(voter)
		// A voter that failed before the change became due may still look healthy, but acknowledges nothing since.
		if isChanged && w.hasQuorumWithout(voter.Name, w.getProgress(w.peers.findPeer(voter.Name)).changeIndex) {
			voters := slices.Clone(current.Voters)
			voters[slotIndex] = next
			return buildMembership(current.Membership, voters, current.Writer)
		}
	}
	return nil
}

// DeferMembershipChange makes the next change wait until a quorum of the other slots has acknowledged a batch that is not sealed yet.
func (w *Writer) DeferMembershipChange() {
	w.jointIndex = w.log.getLastIndex() + 1
	for _, progress := range w.followers {
		progress.changeIndex = w.log.getLastIndex() + 1
	}
}

func (w *Writer) updateChangeIndexes() {
	if !isJoint(w.peers.getVoters()) {
		w.jointTime = w.now
	}
	if !w.canEnterJoint(0) {
		w.jointIndex = w.log.getLastIndex() + 1
	}
	for _, voter := range w.peers.getVoters() {
		if _, isChanged := w.planSlot(voter); !isChanged {
			w.getProgress(w.peers.findPeer(voter.Name)).changeIndex = w.log.getLastIndex() + 1
		}
	}
}

// planSlot returns what voter's slot should become: a replacement, a new incarnation that has caught up, or the same one at a new address.
func (w *Writer) planSlot(voter batch.Voter) (next batch.Voter, isChanged bool) {
	if voter.Name == w.replacedName {
		return w.replacement, true
	}
	current, p := w.log.getLatestRecord(), w.peers.findPeer(voter.Name)
	report := &p.report
	if w.peers.getCountedReport(voter) != nil && report.Address != voter.Address {
		voter.Address = report.Address
		return voter, true
	}
	isNew := report.Incarnation != voter.Incarnation && w.peers.isPresent(p) && !current.IsRetired(report.Disk)
	hasCaughtUp := report.canFollow() && report.Watermark.Index >= current.index && report.Durable.Index > 0
	if !isNew || !hasCaughtUp || w.peers.isReserved(voter) {
		return voter, false
	}
	voter.Durable = report.Durable
	return admitIncarnation(voter, report, w.log.getLastIndex()+1), true
}

// hasQuorumWithout reports whether the other slots have acknowledged ackIndex, and can save a change to the named one.
// Until they have, neither its old nor its new incarnation counts, so a change that they cannot save would stop all writes.
func (w *Writer) hasQuorumWithout(name string, ackIndex uint64) bool {
	return hasQuorum(w.peers.getVoters(), func(voter batch.Voter) bool { return voter.Name != name && w.hasAcknowledged(voter, ackIndex) })
}

// hasAcknowledged reports whether voter's admitted incarnation has acknowledged ackIndex, and can save more batches.
func (w *Writer) hasAcknowledged(voter batch.Voter, ackIndex uint64) bool {
	p := w.peers.findPeer(voter.Name)
	return w.peers.getCountedReport(voter) != nil && w.isResponsive(p) && p.report.canWrite() && p.report.Ack >= ackIndex
}

// admitIncarnation returns voter's slot as the record at index gives it to the sender of report.
func admitIncarnation(voter batch.Voter, report *Report, index uint64) batch.Voter {
	if voter.Incarnation != report.Incarnation {
		voter.Incarnation, voter.AdmissionIndex = report.Incarnation, index
	}
	voter.Address, voter.Disk, voter.AdmissionDeferred = report.Address, report.Disk, false
	return voter
}

// buildMembership returns the record that follows previous, which is nil at index 0.
// It retires each disk that loses its slot.
func buildMembership(previous *batch.Membership, voters []batch.Voter, writerIndex int) *batch.Membership {
	next := &batch.Membership{Voters: voters, Writer: writerIndex}
	if previous == nil {
		return next
	}
	next.PlannedSinceEpoch, next.ChangeCount, next.RemovedNames = previous.PlannedSinceEpoch, previous.ChangeCount, previous.RemovedNames
	next.ReplacementCount, next.RetiredDisks = previous.ReplacementCount, slices.Clone(previous.RetiredDisks)
	for _, voter := range voters {
		if voter.Transition == batch.TransitionLearner && !previous.HasVoter(voter.Name) {
			next.ReplacementCount++
		}
	}
	for _, old := range previous.Voters {
		voter, _ := findVoter(voters, old.Name)
		// A slot has no disk before its first admission, or if release 0.1.0 wrote the record.
		if voter.Name == old.Name && (voter.Disk == old.Disk || old.Disk == 0) {
			continue
		}
		next.ReplacementCount++
		if old.Disk != 0 {
			next.RetiredDisks = append(next.RetiredDisks, old.Disk)
		}
	}
	next.RetiredDisks = next.RetiredDisks[max(len(next.RetiredDisks)-maxRetiredDiskCount, 0):]
	return next
}

// replaceVoter implements StateMachine.ReplaceVoter.
func (w *Writer) replaceVoter(oldName string, replacement config.Slot) error {
	voters := w.peers.getVoters()
	slots := make([]config.Slot, len(voters))
	for i, voter := range voters {
		slots[i] = convertToSlot(voter)
		if voter.Name == oldName {
			slots[i] = replacement
		}
	}
	next := batch.Voter{Name: replacement.Name, Region: replacement.Region, Address: replacement.Address, PreviousName: oldName}
	switch {
	case findSlotIndex(voters, oldName) < 0:
		return fmt.Errorf("%q is not a voter", oldName)
	case w.log.getLatestRecord().IsChanging() || w.requestedSlots != nil:
		return errors.New("a change of the voters is in progress; wait for it, or amend it with tidemark admin set-voters")
	case oldName == replacement.Name:
		return fmt.Errorf("the replacement of %s needs another name", oldName)
	case findSlotIndex(voters, w.replacedName) >= 0 && next != w.replacement:
		return fmt.Errorf("the replacement of %s is still in progress", w.replacedName)
	case !w.hasQuorumWithout(oldName, 0):
		return fmt.Errorf("the voters that are running have no quorum without %s", oldName)
	}
	if err := config.ValidateSlots(slots); err != nil {
		return err
	}
	if oldName == w.self.name {
		_, _, err := w.handOverTo("")
		return cmp.Or(err, ErrNotWriter)
	}
	w.replacedName, w.replacement = oldName, next
	return nil
}
