package consensus

import (
	"errors"
	"fmt"
)

// ErrRetired reports a voter whose data directory has lost its slot.
var ErrRetired = errors.New("this voter was replaced")

// claim is the strength of a process's title to its name. Several can run with one
// name: a replaced machine that has booted again, a clone, or a replacement that was started early.
type claim uint8

const (
	claimRetired claim = iota
	claimFailed
	claimWithoutDiskID
	claimOtherDisk
	claimAdmittedDisk
	claimAdmittedIncarnation
	// claimAdmittedLater is an admission in a part of the journal that this voter has not seen saved.
	claimAdmittedLater
)

func (n *Node) getClaim(report *Report) claim {
	switch voter, _ := findVoter(n.getVoters(), report.Name); {
	case n.log.getLatestRecord().IsRetired(report.Disk):
		return claimRetired
	case report.Failed:
		return claimFailed
	case report.Incarnation == voter.Incarnation && report.Admitted:
		return claimAdmittedIncarnation
	case report.Admitted && report.Watermark.Index > n.log.watermark.Index:
		return claimAdmittedLater
	case report.Disk == 0:
		return claimWithoutDiskID
	case report.Disk == voter.Disk:
		return claimAdmittedDisk
	default:
		return claimOtherDisk
	}
}

// isDuplicate reports whether the sender of report must not replace the process that p describes.
func (n *Node) isDuplicate(p *peer, report *Report) bool {
	if n.log.getSavedRecord().IsRetired(report.Disk) {
		return true
	}
	if report.Incarnation == p.report.Incarnation || !n.isPresent(p) {
		return false
	}
	offered, current := n.getClaim(report), n.getClaim(&p.report)
	if offered == claimAdmittedLater && current == claimAdmittedLater {
		return report.Watermark.Index <= p.report.Watermark.Index
	}
	return offered <= current
}

// holdsSlot reports whether the journal has no evidence that the disk of report lacks a batch which its slot acknowledged.
func (n *Node) holdsSlot(report *Report) bool {
	switch voter, isMember := findVoter(n.getVoters(), report.Name); {
	case !isMember || n.log.getLastIndex() == 0:
		return isMember
	case voter.Disk == 0:
		return !voter.Incarnation.IsZero()
	default:
		return report.Disk == voter.Disk && !report.Last.GetID().IsBefore(voter.Durable)
	}
}

// haltIfRetired waits until the mark is durable, so that the disk stays retired without any contact.
func (n *Node) haltIfRetired() {
	if n.disk.state.Retired || n.state.Retired && n.failure != nil {
		n.output.Halt = fmt.Errorf("%w: the slot of %s went from this data directory (disk %v) to another; keep it stopped, or wipe it to use it again",
			ErrRetired, n.self.name, n.self.report.Disk)
	}
}
