package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	// The window covers the longest round trip to a quorum, and as much again for large batches on slow machines.
	minWindowSize  = 4 << 20
	windowDuration = 400 * time.Millisecond
)

// Submission is a forwarded request from its arrival until the writer has ordered or rejected it.
type Submission struct {
	sequencer.Request
	// Size is that of the request's uncompressed encoding. It is the unit of flow control.
	Size int
	// IsBulk makes the request yield to all others (I12).
	IsBulk bool
	// Err is set when the submission appears in Output.Completed. It is nil if the writes were ordered.
	Err error

	// completed is Voter's.
	completed chan struct{}
}

// flowController decides when the writer orders each request, so that a backlog waits in front of
// the journal, where requests can pass each other, and not in it. It has three rules, and no I/O:
//
//  1. The bytes that are ordered and not yet applied stay within a window, which follows the quorum's throughput.
//  2. While other clients write, bulk writes are paced to the throughput of the paths to those clients' nodes.
//  3. While the voters' archives fall behind, all writes are throttled.
//
// Within a class, clients get equal shares. See journal/flow-control.md.
type flowController struct {
	live, bulk admission.Queue[identity.Client, *Submission]
	window     admission.Window
	pacer      pacer
	throttle   archiveThrottle
	feedback   feedbackSet

	// orderedSize and appliedSize are running totals of Submission.Size. appliedSize <= orderedSize.
	orderedSize, appliedSize int
	history                  batchHistory
}

func newFlowController() *flowController {
	return &flowController{window: admission.Window{MinSize: minWindowSize, Duration: windowDuration}, feedback: feedbackSet{}}
}

func (f *flowController) advanceTime(now time.Duration) {
	f.window.AdvanceTime(now)
	if f.pacer.isIntervalOver(now) {
		f.pacer.adaptRate(f.feedback.selectMeasurement(now), now)
	}
}

func (f *flowController) enqueueSubmission(submission *Submission, now time.Duration) {
	client := submission.GetWriteClient(0).Decode()
	f.feedback.observeSubmission(submission, client, &f.history, now)
	if submission.IsBulk {
		f.bulk.PushItem(client, submission, submission.Size)
	} else {
		f.live.PushItem(client, submission, submission.Size)
	}
}

// getReadyTime returns when takeSubmission has a result. isKnown is false if that depends on a further input.
func (f *flowController) getReadyTime() (readyTime time.Duration, isKnown bool) {
	inFlightSize, windowSize := f.orderedSize-f.appliedSize, f.window.GetSize()
	if f.live.GetLength() > 0 {
		return f.throttle.getReadyTime(), inFlightSize < windowSize
	}
	if f.pacer.isLimiting() {
		windowSize /= 2 // The other half stays free for the other clients.
	}
	return max(f.pacer.readyTime, f.throttle.getReadyTime()), f.bulk.GetLength() > 0 && inFlightSize < windowSize
}

// takeSubmission returns the request that the writer must order next, or nil if all must wait.
func (f *flowController) takeSubmission(now time.Duration) *Submission {
	readyTime, isKnown := f.getReadyTime()
	if !isKnown || now < readyTime {
		return nil
	}
	submission := f.popSubmission()
	f.orderedSize += submission.Size
	f.throttle.recordOrdered(submission.Size)
	f.pacer.recordOrdered(submission.Size, submission.IsBulk, now)
	return submission
}

// popSubmission ignores the rules. It returns nil if no request waits.
func (f *flowController) popSubmission() *Submission {
	switch {
	case f.live.GetLength() > 0:
		return f.live.PopItem()
	case f.bulk.GetLength() > 0:
		return f.bulk.PopItem()
	default:
		return nil
	}
}

// recordSealed attributes all requests that were ordered so far to the batches through index.
func (f *flowController) recordSealed(index uint64, now time.Duration) {
	f.history.appendRecord(index, batchRecord{sealTime: now, orderedSize: f.orderedSize})
}

func (f *flowController) recordApplied(index uint64) {
	size := max(f.history.getRecord(index).orderedSize-f.appliedSize, 0)
	f.appliedSize += size
	f.window.RecordCompleted(size)
}
