package consensus

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrRetired reports a voter whose data directory has lost its slot.
var ErrRetired = errors.New("this voter was replaced or removed")

// precedence orders the processes that run with one
// name: a replaced machine that has booted again, a clone, or a replacement that was started early.
type precedence uint8

const (
	precedenceRetired precedence = iota
	precedenceFailed
	precedenceOtherDisk
	precedenceAdmittedDisk
	precedenceAdmittedIncarnation
	// precedenceAdmittedLater is an admission in a part of the journal that this voter has not seen saved.
	precedenceAdmittedLater
)

func (s *peerSet) getPrecedence(report *Report) precedence {
	voter, _ := findVoter(s.getVoters(), report.Name)
	switch {
	case s.log.getLatestRecord().IsRetired(report.Disk), report.Disk != voter.Disk && s.predatesRetiredDisks(report):
		return precedenceRetired
	case report.Failed:
		return precedenceFailed
	case report.Incarnation == voter.Incarnation && report.Admitted:
		return precedenceAdmittedIncarnation
	case report.Admitted && report.Watermark.Index > s.log.watermark.Index,
		report.Intact && report.Disk != voter.Disk && comparePositions(report.Last, s.log.getLast()) > 0:
		return precedenceAdmittedLater
	case report.Disk == voter.Disk:
		return precedenceAdmittedDisk
	default:
		return precedenceOtherDisk
	}
}

// predatesRetiredDisks reports whether the journal of report's sender ends before the oldest replacement that the latest record lists.
func (s *peerSet) predatesRetiredDisks(report *Report) bool {
	record := s.log.getLatestRecord()
	return record.Membership != nil && report.Last.Index > 0 && report.ReplacementCount+maxRetiredDiskCount < record.ReplacementCount
}

// isDuplicate reports whether the sender of report must not replace the process that p describes.
func (s *peerSet) isDuplicate(p *peer, report *Report) bool {
	if s.log.getSavedRecord().IsRetired(report.Disk) {
		return true
	}
	if report.Incarnation == p.report.Incarnation || !s.isPresent(p) {
		return false
	}
	return cmp.Or(cmp.Compare(s.getPrecedence(report), s.getPrecedence(&p.report)), comparePositions(report.Last, p.report.Last)) <= 0
}

// updateReservation takes a disk that has failed to work only once it has stored a later
// batch. One that reopens and fails on each batch would otherwise keep its slot for good.
func (s *peerSet) updateReservation(p *peer, report *Report) {
	if report.Failed {
		p.recoveryIndex = report.Last.Index + 1
	}
	if s.getPrecedence(report) == precedenceAdmittedIncarnation && report.Ack >= p.recoveryIndex {
		p.workingTime, p.isReleased, p.recoveryIndex = *s.now, report.Stopping, 0
	}
}

// isReserved reports whether voter's incarnation may soon work again, and a record that is planned now would remove it:
// for a process at another address, which does not show that the incarnation has ended, or as a witness.
// A removed incarnation returns only through a quorum of the other slots, so waiting for it tolerates more faults.
func (s *peerSet) isReserved(voter batch.Voter) bool {
	p := s.findPeer(voter.Name)
	if voter.Incarnation.IsZero() || !s.isPresent(p) || p.isReleased || *s.now >= p.workingTime+s.reservationDuration {
		return false
	}
	if p.report.Incarnation == voter.Incarnation {
		return p.report.Failed
	}
	return p.report.Address != voter.Address
}

// listReservedVoters returns the voters that a cold start waits for. It waits for
// none if no running voter is admitted, because no admitted quorum could then return.
func (s *peerSet) listReservedVoters() []string {
	if !slices.ContainsFunc(s.all, func(p *peer) bool { return s.isPresent(p) && p.report.Admitted }) {
		return nil
	}
	return listNames(s.getVoters(), s.isReserved)
}

// holdsSlot reports whether the journal has no evidence that the disk of report lacks a batch which its slot acknowledged.
func (s *peerSet) holdsSlot(report *Report) bool {
	voter, isMember := findVoter(s.getVoters(), report.Name)
	switch {
	case !isMember || s.log.getLastIndex() == 0:
		return isMember
	case voter.Disk == 0: // The slot is new, or release 0.1.0 wrote the record.
		return !voter.Incarnation.IsZero()
	default:
		return isRecordedDisk(voter, report)
	}
}

func isRecordedDisk(voter batch.Voter, report *Report) bool {
	return report.Disk == voter.Disk && !report.Last.GetID().IsBefore(voter.Durable)
}

// holdsRemovedSlot reports whether this voter holds an outgoing slot whose removal is not known to be saved.
// The removal may be lost, and a cold start then needs this voter under the joint record.
func (s *peerSet) holdsRemovedSlot() bool {
	for _, record := range slices.Backward(s.log.records) {
		if record.Membership != nil && record.HasVoter(s.self.name) {
			own, _ := findVoter(record.Voters, s.self.name)
			return own.Transition == batch.TransitionOutgoing && isRecordedDisk(own, &s.self.report)
		}
	}
	return false
}

// isIntact reports whether p's disk holds every saved batch that its slot acknowledged, unless it was restored.
func (s *peerSet) isIntact(p *peer) bool { return p.report.Intact && s.holdsSlot(&p.report) }

// isAvailable reports whether p is running on a disk that it may use.
func (s *peerSet) isAvailable(p *peer) bool {
	return s.isPresent(p) && s.getPrecedence(&p.report) > precedenceFailed
}

// isWitness reports whether p cannot write to its disk, but knows what its log holds.
func (s *peerSet) isWitness(p *peer) bool {
	return s.isPresent(p) && s.getPrecedence(&p.report) == precedenceFailed && p.report.Disk != 0
}
