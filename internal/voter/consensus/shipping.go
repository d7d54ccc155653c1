package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// followerProgress is what the writer knows of one incarnation of a follower.
type followerProgress struct {
	incarnation batch.Incarnation
	// The batches in (matched, sent] are in flight.
	matched, sent uint64
	// They are sent again if matched does not advance for retransmitTimeout after progressTime.
	progressTime      time.Duration
	retransmitTimeout time.Duration
	// cascadeTarget names the follower that this one passes batches on to, if any.
	cascadeTarget string
	// directUntil is the time before which the follower is in no cascade.
	directUntil time.Duration

	// probeIndex was the writer's last synced batch at probeTime. Both advance when the follower acknowledges it.
	probeIndex uint64
	probeTime  time.Duration
	// unqualifiedTime is when the follower last failed to qualify as successor.
	unqualifiedTime time.Duration
}

func (w *Writer) getProgress(p *peer) *followerProgress {
	progress := w.followers[p.name]
	if progress == nil || progress.incarnation != p.report.Incarnation {
		progress = &followerProgress{incarnation: p.report.Incarnation, unqualifiedTime: w.now}
		w.followers[p.name] = progress
	}
	return progress
}

// shipBatches sends each follower what its window allows. A batch leaves the
// writer only after its first sync, so a failed sync leaves no copy (I3).
func (w *Writer) shipBatches() {
	endIndex := w.disk.synced
	if w.handover.Successor != "" {
		endIndex = min(endIndex, w.handover.Index)
	}
	recipients := w.appendRecipients(make([]recipient, 0, maxPeerCount))
	w.updateCascades(recipients)
	canSend := func(r recipient) bool {
		return r.sent < endIndex && w.log.getSize(r.matched, r.sent) < w.limits.WindowSize
	}
	// Sources go first. A target then gets from the writer only what it cannot get from its source.
	for _, hasTarget := range [...]bool{true, false} {
		for _, r := range recipients {
			for target, found := findRecipient(recipients, r.cascadeTarget); found == hasTarget && canSend(r); {
				message := &Append{Epoch: w.state.Epoch, Batch: w.log.getBatch(r.sent + 1)}
				if found && target.sent == r.sent && canSend(target) {
					message.CascadeTo = target.name
					target.sent++
				}
				r.sent++
				w.sendMessage(r.name, r.address, message)
			}
		}
	}
}

// appendRecipients also updates the progress of each follower from its report.
func (w *Writer) appendRecipients(recipients []recipient) []recipient {
	for _, p := range w.peers.all {
		if p == w.self || p.report.Epoch != w.state.Epoch {
			continue
		}
		progress := w.getProgress(p)
		progress.updateMatched(&w.log, &p.report, w.now)
		if !w.peers.isPresent(p) || p.report.CatchingUp || progress.matched < w.log.base.Index {
			progress.sent = progress.matched
			continue
		}
		recipients = append(recipients, recipient{p, progress})
	}
	return recipients
}

// findMatchedIndex returns the index through which the log of report's sender is known
// to equal the writer's. A follower with a conflicting suffix is sent everything
// past its watermark, which needs no search for the point of divergence.
func findMatchedIndex(log *memoryLog, report *Report) uint64 {
	if log.containsPosition(report.Last) {
		return report.Last.Index
	}
	return min(max(report.Matched, report.Watermark.Index), log.getLastIndex())
}

// updateMatched also takes the batches in flight as lost if matched has stalled,
// or has decreased because the follower has restarted.
func (f *followerProgress) updateMatched(log *memoryLog, report *Report, now time.Duration) {
	matched := findMatchedIndex(log, report)
	if matched < f.matched {
		f.sent = matched
	}
	if matched != f.matched || f.sent == f.matched {
		f.matched, f.sent = matched, max(f.sent, matched)
		f.progressTime, f.retransmitTimeout = now, minRetransmitTimeout
		return
	}
	if f.isStalled(log, now, f.retransmitTimeout) {
		f.directUntil = now + cascadeRetryDelay
		f.sent, f.progressTime, f.retransmitTimeout = matched, now, min(2*f.retransmitTimeout, maxRetransmitTimeout)
	}
}

// isStalled reports whether the next batch in flight is overdue by timeout.
func (f *followerProgress) isStalled(log *memoryLog, now, timeout time.Duration) bool {
	return f.sent > f.matched && now >= f.progressTime+timeout+time.Duration(log.getSize(f.matched, f.matched+1))*time.Second/minTransferRate
}
