package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// followerProgress is what the writer knows of one incarnation of a follower.
type followerProgress struct {
	incarnation batch.Incarnation
	// changeIndex is that of the first batch which the writer sealed after a change to the follower's slot became due.
	changeIndex uint64
	// The batches in (matched, sent] are in flight.
	matched, sent uint64
	// arrivalCount is the last one that the follower has reported. A change in it or in matched is progress.
	arrivalCount uint64
	// The batches are sent again if there is no progress for retransmitTimeout after progressTime.
	progressTime      time.Duration
	retransmitTimeout time.Duration
	// deliveryTime is when there was last progress, or no batch was in flight, outside a catch-up.
	deliveryTime time.Duration
	backlog      backlogPacer

	// probeIndex was the writer's last synced batch at probeTime. Both advance when the follower acknowledges it.
	probeIndex uint64
	probeTime  time.Duration
	// unqualifiedTime is when the follower last failed to qualify as successor.
	unqualifiedTime time.Duration
}

func (w *Writer) getProgress(p *peer) *followerProgress {
	progress := w.followers[p.name]
	if progress == nil || progress.incarnation != p.report.Incarnation {
		progress = &followerProgress{incarnation: p.report.Incarnation, changeIndex: w.log.getLastIndex() + 1, deliveryTime: w.now, unqualifiedTime: w.now}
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
		w.updateBacklog(progress)
		if !w.peers.isPresent(p) || p.report.CatchingUp || progress.matched < w.log.base.Index {
			progress.sent = progress.matched
			continue
		}
		for progress.sent < endIndex && w.log.getSize(progress.matched, progress.sent) < w.limits.WindowSize && w.reserveNextBatch(progress) {
			progress.sent++
			w.sendMessage(p.name, p.address, &Append{Epoch: w.state.Epoch, Batch: w.log.getBatch(progress.sent), IsSaved: progress.sent <= w.log.watermark.Index})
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

// updateMatched also takes the batches in flight as lost if there is no progress,
// or if matched has decreased because the follower has restarted.
func (f *followerProgress) updateMatched(log *memoryLog, report *Report, now time.Duration) {
	matched := findMatchedIndex(log, report)
	if matched < f.matched {
		f.sent = matched
	}
	if matched != f.matched || report.ArrivalCount != f.arrivalCount || f.sent == f.matched {
		f.matched, f.sent, f.arrivalCount = matched, max(f.sent, matched), report.ArrivalCount
		f.progressTime, f.retransmitTimeout = now, minRetransmitTimeout
		if !report.CatchingUp {
			f.deliveryTime = now
		}
		return
	}
	if now >= f.progressTime+f.getTransferDuration(log)+f.retransmitTimeout {
		f.sent, f.progressTime, f.retransmitTimeout = matched, now, min(2*f.retransmitTimeout, maxRetransmitTimeout)
	}
}

// getTransferDuration returns the time that the first batch in flight may take because of its size.
func (f *followerProgress) getTransferDuration(log *memoryLog) time.Duration {
	return time.Duration(log.getSize(f.matched, min(f.matched+1, f.sent))) * time.Second / minTransferRate
}
