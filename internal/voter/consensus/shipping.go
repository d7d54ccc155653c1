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
		for progress.sent < endIndex && w.log.getSize(progress.matched, progress.sent) < w.limits.WindowSize {
			progress.sent++
			w.sendMessage(p.name, p.address, &Append{Epoch: w.state.Epoch, Batch: w.log.getBatch(progress.sent)})
		}
	}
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
	transferDuration := time.Duration(log.getSize(matched, matched+1)) * time.Second / minTransferRate
	if now >= f.progressTime+transferDuration+f.retransmitTimeout {
		f.sent, f.progressTime, f.retransmitTimeout = matched, now, min(2*f.retransmitTimeout, maxRetransmitTimeout)
	}
}
