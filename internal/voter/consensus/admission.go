package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node/config"
)

func (n *Node) isNamedBy(record membershipRecord) bool {
	return record.Membership != nil &&
		slices.ContainsFunc(record.Voters, func(voter batch.Voter) bool { return voter.Incarnation == n.options.Incarnation })
}

// isAdmitted reports whether this incarnation votes and acknowledges (I6). It
// keeps all that it has promised, so ordinary elections are safe whatever
// happens to disks between incarnations. Only those that a cold start names can save its record.
func (n *Node) isAdmitted() bool {
	return n.isNamedBy(n.log.getSavedRecord()) ||
		slices.ContainsFunc(n.log.records[1:], func(record membershipRecord) bool { return record.isColdStart() && n.isNamedBy(record) })
}

// isCounted reports whether this voter is part of its latest membership's quorums.
func (n *Node) isCounted() bool {
	voter, isMember := findVoter(n.getVoters(), n.self.name)
	return isMember && n.getCountedReport(voter) != nil
}

func (n *Node) updateAdmission() {
	switch saved := n.log.getSavedRecord(); {
	case n.state.Retired || saved.IsRetired(n.self.report.Disk):
		n.state.Retired, n.state.LostData = true, true
	case n.isNamedBy(saved) && n.disk.confirmed >= saved.index:
		n.state.LostData = false
	}
}

// GetMembershipChange returns the record that the writer's next batch must
// carry, or nil. A record changes one slot, and only when all earlier records
// are saved, so that the quorums before and after it intersect.
func (n *Node) GetMembershipChange() *batch.Membership {
	current := n.log.getLatestRecord()
	if n.role != RoleWriter || current.index > n.log.watermark.Index {
		return nil
	}
	changeSlot := func(slot int, voter batch.Voter) *batch.Membership {
		voters := slices.Clone(current.Voters)
		voters[slot] = voter
		return buildMembership(current.Membership, voters, current.Writer)
	}
	if slot := findSlot(current.Voters, n.writing.replacedName); slot >= 0 {
		return changeSlot(slot, n.writing.replacement)
	}
	for slot, voter := range current.Voters {
		p := n.findPeer(voter.Name)
		report := &p.report
		if !n.isPresent(p) || !report.canWrite() || current.IsRetired(report.Disk) {
			continue
		}
		// A voter of release 0.1.0 reports neither a disk nor a durable batch, and as the writer it records none.
		hasCaughtUp := report.Watermark.Index >= current.index && (report.Durable.Index > 0 || report.Disk == 0)
		if hasCaughtUp && (report.Incarnation != voter.Incarnation || report.Disk != voter.Disk) {
			voter.Durable = report.Durable
			return changeSlot(slot, admitIncarnation(voter, report, n.log.getLastIndex()+1))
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
func buildMembership(previous *batch.Membership, voters []batch.Voter, writerSlot int) *batch.Membership {
	next := &batch.Membership{Voters: voters, Writer: writerSlot}
	if previous == nil {
		return next
	}
	next.ReplacementCount, next.RetiredDisks = previous.ReplacementCount, slices.Clone(previous.RetiredDisks)
	for slot, old := range previous.Voters {
		voter := voters[slot]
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

// ReplaceVoter makes the writer give the slot of the voter oldName to
// replacement, which is admitted once it runs and has caught up. Asked to
// replace itself, the writer hands over and returns ErrNotWriter.
func (n *Node) ReplaceVoter(oldName string, replacement config.Slot) error {
	if !n.isWriting() {
		return ErrNotWriter
	}
	voters := n.getVoters()
	slots := make([]config.Slot, len(voters))
	for i, voter := range voters {
		if slots[i] = (config.Slot{Name: voter.Name, Region: voter.Region, Address: voter.Address}); voter.Name == oldName {
			slots[i] = replacement
		}
	}
	switch {
	case findSlot(voters, oldName) < 0:
		return fmt.Errorf("%q is not a voter", oldName)
	case oldName == replacement.Name:
		return fmt.Errorf("the replacement of %s needs another name", oldName)
	case findSlot(voters, n.writing.replacedName) >= 0:
		return fmt.Errorf("the replacement of %s is still in progress", n.writing.replacedName)
	case !n.hasAdmittedQuorum(func(voter *Report) bool { return voter.Name != oldName && n.isPresent(n.findPeer(voter.Name)) }):
		return fmt.Errorf("the voters that are running have no quorum without %s", oldName)
	}
	if err := config.ValidateSlots(slots); err != nil {
		return err
	}
	if oldName == n.self.name {
		_, _, err := n.HandOver("")
		return cmp.Or(err, ErrNotWriter)
	}
	n.writing.replacedName = oldName
	n.writing.replacement = batch.Voter{Name: replacement.Name, Region: replacement.Region, Address: replacement.Address}
	return nil
}
