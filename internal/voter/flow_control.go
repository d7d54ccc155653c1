package voter

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	// The window covers the longest round trip to a quorum, and as much again for large batches on slow machines.
	minWindowSize  = 8 << 20
	windowDuration = 400 * time.Millisecond
	// Bulk writes over minImportWriteSize are taken for an import, and smaller ones for the backlog of an ordinary client.
	minImportWriteSize = 64 << 10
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

	arrivalTime  time.Duration
	needsReceipt bool
	// These three are Voter's. trace may be nil.
	receipts  chan<- *peerpb.ForwardReceipt
	completed chan struct{}
	trace     *messageTrace
}

func (s *Submission) hasLargeWrites() bool {
	return s.Size > minImportWriteSize*max(len(s.GetWrites()), 1)
}

// isImport reports whether the request's client just waits if it is paced. Only such writes are paced for one slow node.
func (s *Submission) isImport() bool { return s.IsBulk && (!s.GetIsOpenLoop() || s.hasLargeWrites()) }

// flowController decides when the writer orders each request, so that a backlog waits in front of
// the journal, where requests can pass each other, and not in it. It has three rules, and no I/O:
//
//  1. The bytes that are ordered and not yet applied stay within a window, which follows the quorum's throughput.
//  2. Bulk writes are paced to the throughput of the paths to other clients' nodes, and imports to that of a region that falls behind.
//  3. While the voters' archives fall behind, all writes are throttled.
//
// Control requests (peerpb.ForwardRequest.IsControl) obey only the first, and take turns with the others.
// Within a class, clients get equal shares. Each forwarder's window passes the wait on to its node. See journal/flow-control.md.
type flowController struct {
	live, bulk, control admission.Queue[identity.Client, *Submission]
	// followsControl is true if the latest request was from control.
	followsControl bool
	window         admission.Window
	// pacer follows feedback, and regionPacer follows regions.
	pacer, regionPacer  pacer
	isRegionLimitingAll bool
	// unlimitedRate is the journal's latest rate without regionPacer, in bytes per second.
	unlimitedRate   float64
	intervalEndTime time.Duration
	// hasOtherClients and liveRate describe the latest interval.
	hasOtherClients bool
	liveRate        float64
	// passingSize counts the live bytes that have passed the first bulk request since it was ready. They pass at most its size.
	passingSize int
	throttle    archiveThrottle
	feedback    feedbackSet
	regions     regionLag
	// commonFeedDelay is the latest result of feedbackSet.measureCommonFeedDelay.
	commonFeedDelay time.Duration
	// receipts wait until their batches are applied, in the order of those. withheldReceipts then wait until their node's lag is its own.
	receipts, withheldReceipts, readyReceipts []Receipt

	// orderedSize and appliedSize are running totals of Submission.Size. appliedSize <= orderedSize.
	orderedSize, appliedSize int
	history                  batchHistory

	// waitDurations is as in flowlimit.Status, until waitRecordTime.
	waitDurations  [flowlimit.ReasonCount]time.Duration
	waitRecordTime time.Duration
}

func newFlowController() *flowController {
	return &flowController{window: admission.Window{MinSize: minWindowSize, Duration: windowDuration}, feedback: feedbackSet{}, regions: newRegionLag()}
}

func (f *flowController) advanceTime(now time.Duration) {
	f.recordWait(now)
	f.window.AdvanceTime(now)
	if now < f.intervalEndTime {
		return
	}
	f.intervalEndTime = now + pacerInterval
	f.commonFeedDelay = f.feedback.measureCommonFeedDelay(now)
	f.withheldReceipts = slices.DeleteFunc(f.withheldReceipts, f.resolveReceipt)
	load := f.feedback.measureLoad(now)
	path := f.feedback.selectMeasurement(now)
	f.hasOtherClients, f.liveRate = path != nil, load.unpacedRate
	f.pacer.adaptRate(path, load, now)
	regionPath, limitsAll := f.regions.selectMeasurement(now)
	f.isRegionLimitingAll = limitsAll
	if limitsAll {
		load = writeLoad{}
	}
	if f.regionPacer.capacity == 0 {
		f.unlimitedRate = float64(f.window.GetSize()-minWindowSize) / windowDuration.Seconds()
	}
	load.minPacedRate = max(load.minPacedRate, minPacedShare*f.unlimitedRate)
	f.regionPacer.adaptRate(regionPath, load, now)
}

func (f *flowController) enqueueSubmission(submission *Submission, now time.Duration) {
	submission.arrivalTime = now
	client := submission.GetWriteClient(0).Decode()
	f.feedback.observeSubmission(submission, client, &f.history, now)
	session := f.feedback[submission.Session]
	submission.needsReceipt = session.feed.isOwnLag(0)
	if !submission.IsBulk { // A paced request has waited in its stream, which looks like a lag.
		session.hasOwnLag = session.feed.isOwnLag(f.commonFeedDelay)
	}
	switch {
	case submission.IsBulk:
		f.bulk.PushItem(client, submission, submission.Size)
	case submission.IsControl():
		f.control.PushItem(client, submission, submission.Size)
	default:
		f.live.PushItem(client, submission, submission.Size)
	}
}

// getReadyTime returns when takeSubmission has a result. isKnown is false if that depends on a further input.
func (f *flowController) getReadyTime() (readyTime time.Duration, isKnown bool) {
	if f.control.GetLength() == 0 {
		readyTime = min(f.getLiveReadyTime(), f.getBulkReadyTime())
	}
	return readyTime, readyTime != noDelay && f.orderedSize-f.appliedSize < f.window.GetSize()
}

func (f *flowController) getLiveReadyTime() time.Duration {
	switch {
	case f.live.GetLength() == 0:
		return noDelay
	case f.isRegionLimitingAll:
		return max(f.throttle.getReadyTime(liveLane), f.regionPacer.readyTime)
	default:
		return f.throttle.getReadyTime(liveLane)
	}
}

func (f *flowController) getBulkReadyTime() time.Duration {
	if f.bulk.GetLength() == 0 {
		return noDelay
	}
	readyTime := max(f.throttle.getReadyTime(bulkLane), f.pacer.readyTime)
	if f.isPacedForRegion(f.bulk.PeekItem()) {
		return max(readyTime, f.regionPacer.readyTime)
	}
	return readyTime
}

func (f *flowController) isPacedForRegion(submission *Submission) bool {
	return f.isRegionLimitingAll || submission.isImport()
}

// takeSubmission returns the request that the writer must order next, or nil if all must wait.
func (f *flowController) takeSubmission(now time.Duration) *Submission {
	readyTime, isKnown := f.getReadyTime()
	if !isKnown || now < readyTime {
		return nil
	}
	var submission *Submission
	lane, isLiveReady, isBulkReady := liveLane, now >= f.getLiveReadyTime(), now >= f.getBulkReadyTime()
	f.followsControl = f.control.GetLength() > 0 && (!f.followsControl || !isLiveReady && !isBulkReady)
	switch {
	case f.followsControl:
		submission = f.control.PopItem()
	case isBulkReady && (!isLiveReady || f.passingSize >= f.bulk.PeekItem().Size):
		submission, lane, f.passingSize = f.bulk.PopItem(), bulkLane, 0
		if f.hasOtherClients && submission.hasLargeWrites() {
			f.pacer.startImport(f.liveRate)
		}
		f.pacer.recordPaced(submission.Size, now)
	default:
		submission = f.live.PopItem()
		if now-submission.arrivalTime > pacerInterval {
			f.feedback.discardSamples(submission.GetSession())
		}
		if isBulkReady {
			f.passingSize += submission.Size
		}
	}
	if f.isPacedForRegion(submission) {
		f.regionPacer.recordPaced(submission.Size, now)
	}
	f.orderedSize += submission.Size
	if !f.followsControl { // Nothing limits their rate, so their debt could stop the other writes.
		f.throttle.recordOrdered(lane, submission.Size)
	}
	return submission
}

// popSubmission ignores the rules. It returns nil if no request waits.
func (f *flowController) popSubmission() *Submission {
	switch {
	case f.control.GetLength() > 0:
		return f.control.PopItem()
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

func (f *flowController) recordApplied(index uint64, now time.Duration) {
	f.resolveAppliedReceipts(index)
	f.history.recordApplied(index, now)
	size := max(f.history.getRecord(index).orderedSize-f.appliedSize, 0)
	f.appliedSize += size
	f.window.RecordCompleted(size)
}
