package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node/config"
)

// GetMembershipChange returns the record that the writer's next batch must
// carry, or nil. A record changes one slot, and only when all earlier records
// are saved, so that the quorums before and after it intersect.
func (w *Writer) GetMembershipChange() *batch.Membership {
	current := w.log.getLatestRecord()
	if current.index > w.log.watermark.Index {
		return nil
	}
	changeSlot := func(slotIndex int, voter batch.Voter) *batch.Membership {
		voters := slices.Clone(current.Voters)
		voters[slotIndex] = voter
		return buildMembership(current.Membership, voters, current.Writer)
	}
	if slotIndex := findSlotIndex(current.Voters, w.replacedName); slotIndex >= 0 {
		return changeSlot(slotIndex, w.replacement)
	}
	for slotIndex, voter := range current.Voters {
		p := w.peers.findPeer(voter.Name)
		report := &p.report
		if !w.peers.isPresent(p) || !report.canWrite() || current.IsRetired(report.Disk) {
			continue
		}
		// A voter of release 0.1.0 reports neither a disk nor a durable batch, and as the writer it records none.
		hasCaughtUp := report.Watermark.Index >= current.index && (report.Durable.Index > 0 || report.Disk == 0)
		if hasCaughtUp && (report.Incarnation != voter.Incarnation || report.Disk != voter.Disk) {
			voter.Durable = report.Durable
			return changeSlot(slotIndex, admitIncarnation(voter, report, w.log.getLastIndex()+1))
		}
	}
	return nil
}

// admitIncarnation returns voter's slot as the record at index gives it to the sender of report.
func admitIncarnation(voter batch.Voter, report *Report, index uint64) batch.Voter {
	if voter.Incarnation != report.Incarnation {
		voter.Incarnation, voter.AdmissionIndex = report.Incarnation, index
	}
	voter.Address, voter.Disk = report.Address, report.Disk
	return voter
}

// buildMembership returns the record that follows previous, which is nil at index 0.
// It retires each disk that loses its slot.
func buildMembership(previous *batch.Membership, voters []batch.Voter, writerIndex int) *batch.Membership {
	next := &batch.Membership{Voters: voters, Writer: writerIndex}
	if previous == nil {
		return next
	}
	next.ReplacementCount, next.RetiredDisks = previous.ReplacementCount, slices.Clone(previous.RetiredDisks)
	for slotIndex, old := range previous.Voters {
		voter := voters[slotIndex]
		if voter.Name == old.Name && (voter.Disk == old.Disk || voter.Disk == 0 || old.Disk == 0) {
			continue
		}
		if next.ReplacementCount++; old.Disk != 0 {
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
		if slots[i] = (config.Slot{Name: voter.Name, Region: voter.Region, Address: voter.Address}); voter.Name == oldName {
			slots[i] = replacement
		}
	}
	switch {
	case findSlotIndex(voters, oldName) < 0:
		return fmt.Errorf("%q is not a voter", oldName)
	case oldName == replacement.Name:
		return fmt.Errorf("the replacement of %s needs another name", oldName)
	case findSlotIndex(voters, w.replacedName) >= 0:
		return fmt.Errorf("the replacement of %s is still in progress", w.replacedName)
	case !w.peers.hasAdmittedQuorum(func(voter *Report) bool {
		return voter.Name != oldName && w.peers.isPresent(w.peers.findPeer(voter.Name))
	}):
		return fmt.Errorf("the voters that are running have no quorum without %s", oldName)
	}
	if err := config.ValidateSlots(slots); err != nil {
		return err
	}
	if oldName == w.self.name {
		_, _, err := w.handOverTo("")
		return cmp.Or(err, ErrNotWriter)
	}
	w.replacedName = oldName
	w.replacement = batch.Voter{Name: replacement.Name, Region: replacement.Region, Address: replacement.Address}
	return nil
}
