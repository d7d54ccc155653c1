package consensus

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// baseState is what all roles share.
type baseState struct {
	preferredRegion string
	newClusterID    batch.ClusterID
	limits          Limits

	// now is the sum of all ticks, each capped at maxTickDuration. Timeouts are on this scale.
	now time.Duration
	// lastTick is the caller's time at now.
	lastTick time.Duration
	// electionTime is when this voter gives up on its writer or on the running election.
	electionTime time.Duration
	// isolationEndTime is isolationDuration after this voter last failed to save batches as a connected writer.
	isolationEndTime time.Duration
	// isolationEpoch is the epoch of that failure, or 0.
	isolationEpoch uint64
	// initialEpoch is the epoch in which this StateMachine began.
	initialEpoch uint64

	// state may be ahead of disk.state. It binds this voter at once, but a vote is reported only when durable.
	state      State
	log        memoryLog
	disk       diskTracker
	apply      applyTracker
	freshness  freshness
	starvation starvationDetector
	peers      peerSet
	self       *peer

	// minProofIndex is the least index of a State.AdmissionProof that ends the last exclusion of this voter's slot, or 0.
	minProofIndex uint64

	isStopping bool
	// failure is why this voter no longer uses its disk or acknowledges.
	failure error
	// failureTime is lastTick at that failure.
	failureTime time.Duration
	output      Output
}

func newBaseState(options Options) *baseState {
	recovered := options.Recovered
	s := &baseState{
		preferredRegion: options.PreferredRegion,
		newClusterID:    options.NewClusterID,
		limits:          options.Limits,
		lastTick:        options.Now,
		electionTime:    ElectionTimeout,
		initialEpoch:    recovered.State.Epoch,
		state:           recovered.State,
		log:             newMemoryLog(recovered.Base, recovered.Batches),
	}
	s.peers = newPeerSet(options, &s.log, &s.now)
	s.self = s.peers.self
	lastIndex := s.log.getLastIndex()
	s.disk = diskTracker{confirmed: lastIndex, synced: lastIndex, submitted: lastIndex, state: recovered.State}
	// At index 0, a restored store is ahead of a log that has no batch yet.
	// It may also have adopted a lower start cursor, which the log does not show yet.
	head, last := options.Head.Position, s.log.getLast()
	if head.Index <= recovered.Base.Index && head != recovered.Base && comparePositions(head, last) < 0 && !isSameBackup(head, last) {
		s.state.LostData = true // The store has lost the state that the log continues.
	}
	return s
}

// findWriter returns the peer that last reported being the writer of the current epoch, or nil.
func (s *baseState) findWriter() *peer {
	for _, p := range s.peers.all {
		if p.report.Role == RoleWriter && p.report.Epoch == s.state.Epoch {
			return p
		}
	}
	return nil
}

// findPresentWriter is findWriter unless that peer is absent.
func (s *baseState) findPresentWriter() *peer {
	if writer := s.findWriter(); writer != nil && s.peers.isPresent(writer) {
		return writer
	}
	return nil
}

// isPreVoting reports whether p is present and without a writer.
func (s *baseState) isPreVoting(p *peer) bool {
	return s.peers.isPresent(p) && p.report.SeeksWriter && p.report.Epoch == s.state.Epoch
}

// SetPreferredRegion replaces Options.PreferredRegion.
func (m *StateMachine) SetPreferredRegion(region string) { m.preferredRegion = region }

// compareRegions is positive if only a is in the preferred region, and negative if only b is.
func (s *baseState) compareRegions(a, b batch.Voter) int {
	return compareBools(a.Region == s.preferredRegion, b.Region == s.preferredRegion)
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func (s *baseState) sendMessage(name, address string, message Message) {
	s.output.Messages = append(s.output.Messages, Envelope{To: name, Address: address, Region: s.peers.getRegion(name), Message: message})
}

// updateDiskMarks updates State.Retired and State.LostData from the membership records.
func (s *baseState) updateDiskMarks() {
	switch {
	case s.state.Retired || s.log.getSavedRecord().IsRetired(s.self.report.Disk):
		s.state.Retired, s.state.LostData = true, true
	case s.log.admitsIncarnation(s.state.Incarnation, s.disk.confirmed):
		s.state.LostData = false
	}
}

// updateAdmissionProof sets State.AdmissionProof once the exclusion of this voter's slot has ended.
func (s *baseState) updateAdmissionProof() {
	saved := s.log.getSavedRecord()
	switch isExcluded := saved.excludesVoter(s.self.name); {
	case isExcluded && s.log.admitsIncarnation(s.state.Incarnation, s.log.getLastIndex()):
		s.minProofIndex = 0 // A cold start's record is saved only after this voter has acknowledged it.
	case isExcluded:
		s.minProofIndex = s.log.watermark.Index + 1
	case s.state.AdmissionProof.Index < s.minProofIndex && saved.index <= s.disk.confirmed:
		if proof, found := s.log.getPosition(min(s.disk.confirmed, s.log.watermark.Index)); found {
			s.state.AdmissionProof = proof
		}
	}
}

// lacksAdmissionProof reports whether a saved record admits this voter, but a cold start could still find its slot excluded.
func (s *baseState) lacksAdmissionProof() bool {
	return s.disk.state.AdmissionProof.Index < s.minProofIndex && s.log.getSavedRecord().namesIncarnation(s.state.Incarnation)
}

// haltIfRetired waits until the mark is durable, so that the disk stays retired without any contact.
func (s *baseState) haltIfRetired() {
	if s.disk.state.Retired || s.state.Retired && s.failure != nil {
		s.output.Halt = fmt.Errorf("%w: %s has no slot with this data directory (disk %v); keep it stopped, or wipe it to use it again",
			ErrRetired, s.self.name, s.self.report.Disk)
	}
}

// getReleasableIndex returns the last batch that this voter no longer needs for itself.
func (s *baseState) getReleasableIndex() uint64 {
	if s.failure != nil {
		return s.apply.index
	}
	return min(s.apply.index, s.disk.confirmed)
}

// releaseSavedBatches frees the saved batches that are confirmed and applied, and
// that either every member has or Limits.RetainedSize has no room for.
func (s *baseState) releaseSavedBatches() {
	releasable := s.getReleasableIndex()
	replicated := releasable
	for _, voter := range s.peers.getVoters() {
		report := &s.peers.findPeer(voter.Name).report
		replicated = min(replicated, report.Watermark.Index)
		if report.Ack != 0 {
			replicated = min(replicated, report.Ack) // A restart would take the peer back to here.
		}
	}
	for s.log.base.Index < releasable && (s.log.base.Index < replicated || s.log.getSize(s.log.base.Index, releasable) > s.limits.RetainedSize) {
		s.log.dropOldest()
	}
}
