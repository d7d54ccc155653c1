package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrDiverged reports two voters that have saved different batches at one
// index. It takes more lost disks than the fault model allows, or a wrong force-quorum.
var ErrDiverged = errors.New("journals have diverged")

// peer is what a Node knows of one voter. The Node is its own peer too, so
// that no rule needs a special case for it.
type peer struct {
	name    string
	address string
	// report is the latest accepted one. It is zero before the first.
	report Report
	// absentTime is when the peer counts as absent, unless it reports again.
	absentTime time.Duration
	// rejection says why the peer's reports are ignored, if they are.
	rejection error
	shipment  shipment
	// duplicate is the last other process that has reported with this name, or nil. It only receives reports.
	duplicate *peer
}

// hasSavedAfter reports whether a process with p's name knows of a saved batch after last.
func (p *peer) hasSavedAfter(last batch.Position) bool {
	return comparePositions(p.report.Watermark, last) > 0 || p.duplicate != nil && p.duplicate.rejection == nil && p.duplicate.hasSavedAfter(last)
}

func (n *Node) findPeer(name string) *peer {
	for _, p := range n.peers {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (n *Node) isPresent(p *peer) bool { return n.now < p.absentTime }

func (n *Node) isMember(p *peer) bool { return findSlot(n.getVoters(), p.name) >= 0 }

// findWriter returns the peer that last reported being the writer of the current epoch, or nil.
func (n *Node) findWriter() *peer {
	for _, p := range n.peers {
		if p.report.Role == RoleWriter && p.report.Epoch == n.state.Epoch {
			return p
		}
	}
	return nil
}

// updatePeers gives every member a peer, and forgets absent voters that are not members.
func (n *Node) updatePeers() {
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool { return p != n.self && !n.isPresent(p) && !n.isMember(p) })
	for _, voter := range n.getVoters() {
		if n.findPeer(voter.Name) != nil {
			continue
		}
		if slot := findSlot(n.configuredVoters, voter.Name); slot >= 0 {
			voter.Address = n.configuredVoters[slot].Address
		}
		n.peers = append(n.peers, &peer{name: voter.Name, address: voter.Address})
	}
}

// receiveReport also accepts voters that are not members: this voter's
// membership may be out of date, and a replaced voter must learn that it is.
func (n *Node) receiveReport(report *Report) {
	p := n.findPeer(report.Name)
	if p == n.self || p == nil && len(n.peers) >= maxPeerCount {
		return
	}
	if p == nil {
		p = &peer{name: report.Name}
		n.peers = append(n.peers, p)
	}
	isSameIncarnation := report.Incarnation == p.report.Incarnation
	if isSameIncarnation && report.Timestamp < p.report.Timestamp {
		return
	}
	if report.Echo.RetiredDisk != 0 && report.Echo.RetiredDisk == n.self.report.Disk {
		n.state.Retired = true
		return
	}
	rejection := n.checkHistory(report)
	if n.isDuplicate(p, report) {
		p.duplicate = &peer{name: p.name, address: report.Address, report: *report, absentTime: n.now + ElectionTimeout, rejection: rejection}
		return
	}
	if p.rejection = rejection; rejection != nil {
		return
	}
	if !isSameIncarnation {
		p.shipment = shipment{}
	}
	if p == n.findWriter() && report.Role != RoleWriter {
		n.electionTime = n.now // The writer has stepped down or restarted.
	}
	p.address, p.report, p.absentTime = report.Address, *report, n.now+ElectionTimeout
	n.observeEpoch(report.Epoch)
	if report.Role == RoleWriter && report.Epoch == n.state.Epoch {
		n.followWriter()
		n.following.writerName, n.following.handover = report.Name, report.Handover
	}
}

// checkHistory returns an error if report's sender has saved another history
// than this voter. It halts this voter if this is the one that must yield.
func (n *Node) checkHistory(report *Report) error {
	local := &n.self.report
	if n.isForeign(report.ClusterID) {
		return fmt.Errorf("voter %s has cluster ID %v, expected %v", report.Name, report.ClusterID, local.ClusterID)
	}
	if own, other := local.Last, report.Last; isRestored(own) && isRestored(other) && own.Digest != other.Digest {
		return fmt.Errorf("voters %s and %s were restored from different backups", local.Name, report.Name)
	}
	if missesReplacement(local, report) {
		n.output.Halt = fmt.Errorf("%w: this voter saved %v without a voter replacement that %s saved before %v; wipe its data directory",
			ErrDiverged, local.Watermark, report.Name, report.Watermark)
		return n.output.Halt
	}
	saved := report.Watermark
	position, found := n.log.getPosition(saved.Index)
	if missesReplacement(report, local) || found && saved.Index > 0 && saved.Index <= n.log.watermark.Index && position != saved {
		return fmt.Errorf("%w: voter %s saved %v, which is not in this voter's journal", ErrDiverged, report.Name, saved)
	}
	return nil
}

// isRestored reports whether a log that ends at last holds a backup and nothing else.
func isRestored(last batch.Position) bool { return last.Index == 0 && last != batch.Genesis }

func (n *Node) isForeign(clusterID batch.ClusterID) bool {
	return !clusterID.IsZero() && !n.log.clusterID.IsZero() && clusterID != n.log.clusterID
}

// missesReplacement reports whether a has saved past b but counts fewer
// replacements, which shows that replaced voters have formed a second cluster.
func missesReplacement(a, b *Report) bool {
	return a.ReplacementCount < b.ReplacementCount && (a.Watermark.Epoch > b.Watermark.Epoch || a.Watermark.Index >= b.Watermark.Index)
}

// Disconnect tells the Node that the named peer's connections have closed, as
// they do when its process ends. It only saves the wait for ElectionTimeout.
func (n *Node) Disconnect(name string) {
	p := n.findPeer(name)
	if p == nil || p == n.self {
		return
	}
	if p.absentTime = n.now; p == n.findWriter() {
		n.electionTime = n.now
	}
}

// updateOwnReport makes this voter's entry in peers current.
func (n *Node) updateOwnReport() {
	report := &n.self.report
	report.ClusterID = n.log.clusterID
	if saved := n.log.getSavedRecord(); saved.Membership != nil {
		report.ReplacementCount = saved.ReplacementCount
	}
	report.Epoch, report.Role = n.state.Epoch, n.role
	report.Vote = n.getDurableVote()
	report.SeeksWriter = n.role == RoleFollower && n.now >= n.electionTime
	report.ForcesQuorum = n.now < n.forceQuorumEndTime
	report.Handover = n.writing.handover
	report.Ack = n.getAck()
	report.Progress = Progress{
		Base: n.log.base, Watermark: n.log.watermark, Last: n.log.getLast(),
		Matched: n.following.matched, Lag: n.lastTick - n.freshness.provenTime,
	}
	if durable, found := n.log.getPosition(min(n.disk.confirmed, n.log.watermark.Index)); found && n.recoveredLast.IsBefore(durable.GetID()) {
		report.Durable = durable.GetID()
	}
	report.Health = Health{
		Admitted:   n.isAdmitted(),
		Intact:     !n.state.LostData && n.holdsSlot(report),
		Failed:     n.failure != nil,
		SlowDisk:   n.disk.slowCount >= slowTaskCount,
		Stalled:    n.isStorageStalled(),
		CatchingUp: n.isCatchingUp,
		Stopping:   n.isStopping,
	}
	n.self.absentTime = n.now + ElectionTimeout
}

// broadcastReport sends the report if it is due. A change in Progress alone waits for the next one.
func (n *Node) broadcastReport() {
	n.updateOwnReport()
	n.sentReport.Progress = n.self.report.Progress
	if n.sentReport == n.self.report && n.now < n.reportTime {
		return
	}
	n.self.report.Timestamp = max(n.self.report.Timestamp+1, n.lastTick)
	n.sentReport, n.reportTime = n.self.report, n.now+ReportInterval
	for _, p := range n.peers {
		if p == n.self {
			continue
		}
		if p.duplicate != nil && !n.isPresent(p.duplicate) {
			p.duplicate = nil
		}
		// A link keeps only its latest report, so the one that matters more goes last.
		if !n.isPresent(p) {
			for _, address := range n.listAddresses(p) {
				n.sendReport(&peer{name: p.name, address: address, report: p.report}, false)
			}
		}
		if p.duplicate != nil {
			n.sendReport(p.duplicate, true)
		}
		if n.isPresent(p) {
			n.sendReport(p, false)
		}
	}
}

// listAddresses returns p's last, configured and recorded addresses. Any may be that of a replaced machine.
func (n *Node) listAddresses(p *peer) []string {
	addresses := []string{p.address}
	for _, voters := range [...][]batch.Voter{n.configuredVoters, n.getVoters()} {
		if voter, found := findVoter(voters, p.name); found && !slices.Contains(addresses, voter.Address) {
			addresses = append(addresses, voter.Address)
		}
	}
	return addresses
}

func (n *Node) sendReport(p *peer, isDuplicate bool) {
	report := n.self.report
	report.Echo = Echo{Incarnation: p.report.Incarnation, Timestamp: p.report.Timestamp, IsDuplicate: isDuplicate}
	if n.log.getSavedRecord().IsRetired(p.report.Disk) {
		report.Echo.RetiredDisk = p.report.Disk
	}
	n.sendMessage(p, &report)
}

func (n *Node) sendMessage(p *peer, message Message) {
	envelope, voters := Envelope{To: p.name, Address: p.address, Message: message}, n.getVoters()
	if slot := findSlot(voters, p.name); slot >= 0 {
		envelope.Region = voters[slot].Region
	}
	n.output.Messages = append(n.output.Messages, envelope)
}
