package sim

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// contactHistory is the simulator's own record of the reports that it has delivered to a core.
// It classifies a gap between saves without asking that core.
type contactHistory struct {
	// runningTime omits the process's pauses, in which the silence of the others shows nothing. It was updated at stepTime.
	runningTime, stepTime time.Duration
	senders               map[batch.Incarnation]*senderContact
	// lastSenders maps each name to the incarnation that reported last under it.
	lastSenders map[string]batch.Incarnation
	// lastShipped is the last batch that the core has sent to any follower as the writer.
	lastShipped batch.ID
	// loggedVoters are those of the last membership in the core's disk tasks. A writer needs their majority even before that record is saved.
	loggedVoters []batch.Voter
	// In the current gap, hasLostQuorum is true if a majority has been silent, and mayHaveLostQuorum unless a majority has worked throughout.
	hasLostQuorum, mayHaveLostQuorum bool
}

// senderContact holds the runningTime of the last report, of the last one with a new echo of this process, and at which its log last grew or lacked no shipped batch.
type senderContact struct {
	report                             *consensus.Report
	reportTime, echoTime, progressTime time.Duration
}

// recordReport takes the recipient's latest report as own, or nil before its first.
func (h *contactHistory) recordReport(report, own *consensus.Report) {
	if h.senders == nil {
		h.senders, h.lastSenders = map[batch.Incarnation]*senderContact{}, map[string]batch.Incarnation{}
	}
	h.lastSenders[report.Name] = report.Incarnation
	sender := h.senders[report.Incarnation]
	if sender == nil {
		sender = &senderContact{report: report, echoTime: -time.Hour, progressTime: -time.Hour}
		h.senders[report.Incarnation] = sender
	}
	if sender.reportTime = h.runningTime; report.Timestamp < sender.report.Timestamp {
		return
	}
	previousEcho := sender.report.Echo
	if report.Echo.Incarnation == previousEcho.Incarnation && report.Echo.Timestamp < previousEcho.Timestamp {
		return // An echo of an earlier report shows no new contact.
	}
	previousEcho.ProvenTimestamp = report.Echo.ProvenTimestamp
	if report.Echo != previousEcho && !report.Echo.IsDuplicate && own != nil && report.Echo.Incarnation == own.Incarnation {
		sender.echoTime = h.runningTime
	}
	if report.Last.Index > sender.report.Last.Index && report.Last.Epoch == report.Epoch && !report.CatchingUp {
		sender.progressTime = h.runningTime
	}
	sender.report = report
}

func (h *contactHistory) recordShipment(shipped *consensus.Append) {
	if id := shipped.Batch.GetPosition().GetID(); shipped.Epoch != consensus.NoWriterEpoch && h.lastShipped.IsBefore(id) {
		h.lastShipped = id
	}
}

func (h *contactHistory) recordLoggedVoters(task *consensus.DiskTask) {
	for _, b := range task.Batches {
		if membership := b.GetMembership(); membership != nil {
			h.loggedVoters = membership.Voters
		}
	}
}

// classifySaveGap follows each tick of the core.
func (p *process) classifySaveGap() {
	h, own, now := &p.voter.contacts, p.voter.report, p.GetElapsed()
	h.runningTime, h.stepTime = h.runningTime+min(now-h.stepTime, tickInterval), now
	if !p.voter.core.IsWriter() || !p.voter.saves.isInGap(now) || p.sim.journal.membership == nil {
		return
	}
	heardNames, workingNames := []string{p.voterName}, []string{p.voterName}
	for _, sender := range h.senders {
		if h.runningTime <= sender.reportTime+maxSaveGap {
			heardNames = append(heardNames, sender.report.Name)
		}
	}
	for _, voter := range h.loggedVoters {
		sender := h.senders[voter.Incarnation]
		if sender == nil || h.lastSenders[voter.Name] != voter.Incarnation {
			continue // A report from another process shows that this one may have ended.
		}
		if r := sender.report; r.Last.GetID() == h.lastShipped && !r.CatchingUp {
			sender.progressTime = h.runningTime
		}
		if h.runningTime > min(sender.echoTime+maxSaveGap, sender.progressTime+2*maxSaveGap) {
			continue
		}
		if r := sender.report; r.Admitted && !r.Failed && !r.CatchingUp && r.Epoch == own.Epoch && r.Last.Epoch == own.Epoch {
			workingNames = append(workingNames, voter.Name)
		}
	}
	h.hasLostQuorum = h.hasLostQuorum || !hasQuorum(h.loggedVoters, heardNames)
	h.mayHaveLostQuorum = h.mayHaveLostQuorum || !hasQuorum(h.loggedVoters, workingNames)
}

func (p *process) receiveConsensusMessage(message consensus.Message) {
	if report, isReport := message.(*consensus.Report); isReport {
		p.voter.contacts.recordReport(report, p.voter.report)
	}
	p.voter.core.Receive(message)
}
