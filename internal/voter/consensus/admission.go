package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node/config"
)

// admission is this incarnation's standing in the journal (I6). An incarnation
// is admitted at most once. It keeps all that it has promised in memory, so
// ordinary elections are safe whatever happens to disks between incarnations.
type admission struct {
	isActive bool
	// position is a batch at or after the admission record.
	position batch.Position
}

func (n *Node) isNamedBy(record membershipRecord) bool {
	return record.Membership != nil &&
		slices.ContainsFunc(record.Voters, func(voter batch.Voter) bool { return voter.Incarnation == n.options.Incarnation })
}

// isCounted reports whether this voter is part of its latest membership's quorums.
func (n *Node) isCounted() bool { return n.admission.isActive && n.isNamedBy(n.log.getLatestRecord()) }

func (n *Node) updateAdmission() {
	if !n.admission.isActive {
		n.findAdmission()
		return
	}
	if n.disk.confirmed >= n.admission.position.Index && n.isCounted() {
		n.state.LostData = false
	}
	if n.log.watermark.Epoch >= n.admission.position.Epoch && !n.isNamedBy(n.log.getSavedRecord()) {
		n.stopParticipating(fmt.Errorf("the journal no longer admits this incarnation of voter %s", n.self.name))
	}
}

// findAdmission activates the incarnation once its record is saved. Its slot
// has then had no part in saving it, so a quorum of the other slots has stopped
// counting the previous incarnation. A cold start has fenced those by itself.
func (n *Node) findAdmission() {
	if n.isNamedBy(n.log.getSavedRecord()) {
		n.admission = admission{isActive: true, position: n.log.watermark}
		return
	}
	for _, record := range n.log.records[1:] {
		if record.isColdStart() && n.isNamedBy(record) {
			n.admission = admission{isActive: true, position: n.log.getBatch(record.index).GetPosition()}
		}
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
		next := &batch.Membership{Voters: slices.Clone(current.Voters), Writer: current.Writer, ReplacementCount: current.ReplacementCount}
		if next.Voters[slot] = voter; voter.Name != current.Voters[slot].Name {
			next.ReplacementCount++
		}
		return next
	}
	if slot := findSlot(current.Voters, n.writing.replacedName); slot >= 0 {
		return changeSlot(slot, n.writing.replacement)
	}
	for slot, voter := range current.Voters {
		p := n.findPeer(voter.Name)
		// A voter that has seen every record saved, and is not admitted, has caught up and never was admitted.
		isWaiting := !p.report.Admitted && p.report.Watermark.Index >= current.index && p.report.Incarnation != voter.Incarnation
		if isWaiting && n.isPresent(p) && p.report.canWrite() {
			voter.Address, voter.Incarnation = p.address, p.report.Incarnation
			return changeSlot(slot, voter)
		}
	}
	return nil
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
