package consensus

import (
	"cmp"
	"errors"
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

func (s *peerSet) getClaim(report *Report) claim {
	switch voter, _ := findVoter(s.getVoters(), report.Name); {
	case s.log.getLatestRecord().IsRetired(report.Disk):
		return claimRetired
	case report.Failed:
		return claimFailed
	case report.Incarnation == voter.Incarnation && report.Admitted:
		return claimAdmittedIncarnation
	case report.Admitted && report.Watermark.Index > s.log.watermark.Index,
		report.Intact && report.Disk != voter.Disk && comparePositions(report.Last, s.log.getLast()) > 0:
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
func (s *peerSet) isDuplicate(p *peer, report *Report) bool {
	if s.log.getSavedRecord().IsRetired(report.Disk) {
		return true
	}
	if report.Incarnation == p.report.Incarnation || !s.isPresent(p) {
		return false
	}
	return cmp.Or(cmp.Compare(s.getClaim(report), s.getClaim(&p.report)), comparePositions(report.Last, p.report.Last)) <= 0
}

// holdsSlot reports whether the journal has no evidence that the disk of report lacks a batch which its slot acknowledged.
func (s *peerSet) holdsSlot(report *Report) bool {
	switch voter, isMember := findVoter(s.getVoters(), report.Name); {
	case !isMember || s.log.getLastIndex() == 0:
		return isMember
	case voter.Disk == 0:
		return !voter.Incarnation.IsZero()
	default:
		return report.Disk == voter.Disk && !report.Last.GetID().IsBefore(voter.Durable)
	}
}

// isIntact reports whether p's disk holds every saved batch that its slot acknowledged, unless it was restored.
func (s *peerSet) isIntact(p *peer) bool { return p.report.Intact && s.holdsSlot(&p.report) }

// isAvailable reports whether p is running on a disk that it may use.
func (s *peerSet) isAvailable(p *peer) bool {
	return s.isPresent(p) && s.getClaim(&p.report) > claimFailed
}

// isWitness reports whether p cannot write to its disk, but knows what its log holds.
func (s *peerSet) isWitness(p *peer) bool {
	return s.isPresent(p) && s.getClaim(&p.report) == claimFailed && p.report.Disk != 0
}
