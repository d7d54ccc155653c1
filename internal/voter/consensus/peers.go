package consensus

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
)

// peer is what this voter knows of one voter. It is its own peer too, so that no rule needs a special case for it.
type peer struct {
	name    string
	address string
	// report is the latest accepted one. It is zero before the first.
	report Report
	// listedCoverage stands in for the HistoryCoverage of report's incarnation, if that has LacksCoverage.
	listedCoverage *coverage.Summary
	// acks holds the acknowledgements of report's incarnation and epoch.
	acks referenceQueue
	// absentTime is when the peer counts as absent, unless it reports again.
	absentTime time.Duration
	// disconnectedTime is when the peer counts as not receiving this voter's reports, unless it echoes a later one.
	disconnectedTime time.Duration
	echoSilence      silenceTracker
	// workingTime is when the slot's admitted incarnation last reported a working disk. It is 0, which is this
	// voter's start, before the first such report. isReleased is true if that report announced a shutdown.
	workingTime time.Duration
	isReleased  bool
	// recoveryIndex, unless it is 0, is the acknowledgement which shows that a failed disk works again.
	recoveryIndex uint64
	// rejection says why the peer's reports are ignored, if they are.
	rejection error
	// rejectedIndex is the watermark index of the report that caused rejection.
	rejectedIndex uint64
	// duplicate is the last other process that is reporting with this name, or nil. It only receives reports.
	duplicate *peer
	backoff   writerBackoff
}

// hasSavedAfter reports whether a process with p's name knows of a saved batch after last.
func (p *peer) hasSavedAfter(last batch.Position) bool {
	saved := p.report.Watermark
	return comparePositions(saved, last) > 0 && !isSameBackup(saved, last) || p.duplicate != nil && p.duplicate.rejection == nil && p.duplicate.hasSavedAfter(last)
}

// peerSet holds the latest reports, and judges them by the log's membership records. It never changes the log.
type peerSet struct {
	log                 *memoryLog
	now                 *time.Duration
	configuredVoters    []batch.Voter
	reservationDuration time.Duration
	// all holds self, every member, and any other voter that is present.
	all  []*peer
	self *peer
	// savedBatches holds the batches that writers have called saved.
	savedBatches referenceQueue
}

func newPeerSet(options Options, log *memoryLog, now *time.Duration) peerSet {
	s := peerSet{log: log, now: now, reservationDuration: options.Limits.ReservationDuration}
	for _, slot := range options.Slots {
		s.configuredVoters = append(s.configuredVoters, batch.Voter{Name: slot.Name, Region: slot.Region, Address: slot.Address})
	}
	own, _ := findVoter(s.configuredVoters, options.Name)
	s.self = &peer{name: own.Name, address: own.Address, report: Report{Name: own.Name, Address: own.Address, Disk: options.Recovered.Disk}}
	s.all = []*peer{s.self}
	return s
}

// getVoters returns the slots of the latest membership, saved or not, or the configured ones if there is none.
func (s *peerSet) getVoters() []batch.Voter {
	if record := s.log.getLatestRecord(); record.Membership != nil {
		return record.Voters
	}
	return s.configuredVoters
}

// getVotingSlots is getVoters without the learners, for which no election waits.
func (s *peerSet) getVotingSlots() []batch.Voter {
	return omitTransitions(s.getVoters(), batch.TransitionLearner)
}

// getRegion returns "" unless name is a member.
func (s *peerSet) getRegion(name string) string {
	voter, _ := findVoter(s.getVoters(), name)
	return voter.Region
}

func (s *peerSet) findPeer(name string) *peer {
	for _, p := range s.all {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (s *peerSet) isPresent(p *peer) bool { return *s.now < p.absentTime }

// isConnected reports whether reports pass between p and this voter in both directions.
func (s *peerSet) isConnected(p *peer) bool {
	return p == s.self || s.isPresent(p) && *s.now < p.disconnectedTime
}

func (s *peerSet) isMember(p *peer) bool { return findSlotIndex(s.getVoters(), p.name) >= 0 }

func (s *peerSet) isVoting(p *peer) bool { return findSlotIndex(s.getVotingSlots(), p.name) >= 0 }

// updateMembers gives every member a peer, and forgets the other processes once they are absent.
func (s *peerSet) updateMembers() {
	s.all = slices.DeleteFunc(s.all, func(p *peer) bool { return p != s.self && !s.isPresent(p) && !s.isMember(p) && p.duplicate == nil })
	for _, p := range s.all {
		if p.duplicate != nil && !s.isPresent(p.duplicate) {
			p.duplicate = nil
		}
	}
	for _, voter := range s.getVoters() {
		if s.findPeer(voter.Name) != nil {
			continue
		}
		if configured, found := findVoter(s.configuredVoters, voter.Name); found {
			voter.Address = configured.Address
		}
		s.all = append(s.all, &peer{name: voter.Name, address: voter.Address})
	}
}

// acceptReport returns the sender's peer, or nil if it ignores the report.
// halt is set if the report shows that this voter's history must yield.
func (s *peerSet) acceptReport(report *Report) (p *peer, halt error) {
	p = s.findPeer(report.Name)
	if p == s.self || p == nil && len(s.all) >= maxPeerCount {
		return nil, nil
	}
	if p == nil {
		p = &peer{name: report.Name}
		s.all = append(s.all, p)
	}
	if report.Incarnation == p.report.Incarnation && (report.Timestamp < p.report.Timestamp || hasForgotten(report, &p.report)) {
		return nil, nil
	}
	mustHalt, rejection := checkHistory(s.log, &s.self.report, report)
	switch {
	case mustHalt:
		return nil, rejection
	case s.isDuplicate(p, report):
		p.duplicate = &peer{
			name: p.name, address: report.Address, report: *report, absentTime: *s.now + ElectionTimeout,
			rejection: rejection, rejectedIndex: report.Watermark.Index,
		}
		return nil, nil
	case rejection != nil:
		p.rejection, p.rejectedIndex = rejection, report.Watermark.Index
		return nil, nil
	default:
		if !report.Echo.namesSameReport(p.report.Echo) && report.Echo.accepts(s.self.report.Incarnation) {
			p.echoSilence.recordMessage(0, *s.now, *s.now)
			p.disconnectedTime = *s.now + p.echoSilence.extendTimeout(ElectionTimeout, maxEchoTimeout)
		}
		if report.Incarnation != p.report.Incarnation || !s.isPresent(p) {
			p.listedCoverage = nil
		}
		s.updateReservation(p, report)
		s.recordReferences(p, report)
		p.address, p.report, p.absentTime, p.rejection = report.Address, *report, *s.now+ElectionTimeout, nil
		return p, nil
	}
}

// listAddresses returns p's last, configured and recorded addresses. Any may be that of a replaced machine.
func (s *peerSet) listAddresses(p *peer) (addresses []string) {
	configured, _ := findVoter(s.configuredVoters, p.name)
	recorded, _ := findVoter(s.getVoters(), p.name)
	for _, address := range [...]string{p.address, configured.Address, recorded.Address} {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// listOtherContacts returns the configured voters and the peers' writers that listAddresses does not cover.
// A voter that was away during a replacement or a move finds the writer among them.
func (s *peerSet) listOtherContacts() (contacts []Contact) {
	for _, voter := range s.configuredVoters {
		contacts = append(contacts, Contact{Name: voter.Name, Address: voter.Address})
	}
	for _, p := range s.all {
		if s.isPresent(p) && p.report.Writer != (Contact{}) && !slices.Contains(contacts, p.report.Writer) {
			contacts = append(contacts, p.report.Writer)
		}
	}
	return slices.DeleteFunc(contacts, func(contact Contact) bool {
		p := s.findPeer(contact.Name)
		return p != nil && (s.isPresent(p) || slices.Contains(s.listAddresses(p), contact.Address))
	})
}
