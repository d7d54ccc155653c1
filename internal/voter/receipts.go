package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// A feed's delay is its node's own if it exceeds ownLagFactor times the common delay by minOwnLag.
	ownLagFactor, minOwnLag = 2, 30 * time.Millisecond
	// The nodes with at most the common delay forward 1/commonShareDivisor of the bytes.
	commonShareDivisor = 3
	// maxFeedBaseLag exceeds the round trip to any node. It is the base of a session that starts while its node is behind.
	maxFeedBaseLag = 300 * time.Millisecond
	// maxCommonDelay is the common delay while no node forwards anything.
	maxCommonDelay = time.Hour
	// maxQueuedReceiptCount bounds the receipts that wait for one stream. Without one, a write stays in its window until its result.
	maxQueuedReceiptCount = 1024
)

// Receipt replaces a result in the send window of a node that lags for a reason of its own. Results reach that node late,
// but fewer writes through it would not shorten its lag (K869). A lag that the nodes with most of the writes share
// does show the journal's capacity, and gets no receipts. See journal/flow-control.md.
type Receipt struct {
	*peerpb.ForwardReceipt
	// index is that of the batch with the last of the writes.
	index  uint64
	stream chan<- *peerpb.ForwardReceipt
}

// feedDelay measures how long the batches that the writer has applied wait on their way into one forwarder's store.
type feedDelay struct {
	// baseLag is the least upper bound of the lag so far, and delay the latest lower bound beyond it.
	baseLag, delay time.Duration
	appliedIndex   uint64
	// forwardedSize counts the writes of about the last loadDuration.
	forwardedSize admission.Window
}

func newFeedDelay() feedDelay {
	return feedDelay{baseLag: maxFeedBaseLag, forwardedSize: admission.Window{Duration: loadDuration}}
}

func (d *feedDelay) observeSubmission(submission *Submission, history *batchHistory, now time.Duration) {
	getAge := func(index uint64) time.Duration { return now - cmp.Or(history.getRecord(index).applyTime, now) }
	if submission.AppliedIndex > history.firstIndex {
		d.baseLag = min(d.baseLag, getAge(submission.AppliedIndex))
	}
	d.delay = max(getAge(submission.AppliedIndex+1)-d.baseLag, 0)
	d.appliedIndex = max(d.appliedIndex, submission.AppliedIndex)
	d.forwardedSize.RecordCompleted(submission.Size)
}

func (d *feedDelay) isOwnLag(commonDelay time.Duration) bool {
	return d.delay > ownLagFactor*commonDelay+minOwnLag
}

// measureCommonFeedDelay must be called in each pacerInterval.
func (s feedbackSet) measureCommonFeedDelay(now time.Duration) time.Duration {
	var feeds []feedDelay
	totalSize := 0
	for _, session := range s {
		if size := session.feed.forwardedSize.GetSize(); size > 0 {
			feeds, totalSize = append(feeds, session.feed), totalSize+size
		}
		session.feed.forwardedSize.AdvanceTime(now)
	}
	slices.SortFunc(feeds, func(a, b feedDelay) int { return cmp.Compare(a.delay, b.delay) })
	size := 0
	for _, feed := range feeds {
		if size += feed.forwardedSize.GetSize(); commonShareDivisor*size >= totalSize {
			return feed.delay
		}
	}
	return maxCommonDelay
}

// queueReceipt follows the ordering of submission. isInOpenBatch is false if all of its writes are in sealed batches.
// It omits the writes for which needsValues is true, because a node releases the values of a write with a receipt (K1034).
func (f *flowController) queueReceipt(submission *Submission, isInOpenBatch bool, needsValues func(session, sequence uint64) bool) {
	receipt := Receipt{&peerpb.ForwardReceipt{Epoch: submission.Epoch, Session: submission.Session}, f.history.lastIndex, submission.receipts}
	if isInOpenBatch {
		receipt.index++
	}
	for _, write := range submission.Writes {
		if !needsValues(submission.Session, write.Sequence) {
			receipt.Sequences = append(receipt.Sequences, write.Sequence)
		}
	}
	f.receipts = append(f.receipts, receipt)
}

func (f *flowController) resolveAppliedReceipts(appliedIndex uint64) {
	for len(f.receipts) > 0 && f.receipts[0].index <= appliedIndex {
		if !f.resolveReceipt(f.receipts[0]) {
			f.withheldReceipts = append(f.withheldReceipts, f.receipts[0])
		}
		f.receipts = f.receipts[1:]
	}
}

// resolveReceipt makes receipt ready, or finds it obsolete. After false it must be called again: a window
// that has filled while the node's lag was common would otherwise stay full for that whole lag.
func (f *flowController) resolveReceipt(receipt Receipt) (isResolved bool) {
	session := f.feedback[receipt.Session]
	if session == nil || receipt.index <= max(session.feed.appliedIndex, f.history.firstIndex) {
		return true
	}
	isOwnLag := session.feed.isOwnLag(f.commonFeedDelay)
	if isOwnLag {
		f.readyReceipts = append(f.readyReceipts, receipt)
	}
	return isOwnLag
}

func (f *flowController) takeReceipts() (receipts []Receipt) {
	receipts, f.readyReceipts = f.readyReceipts, nil
	return receipts
}

func sendReceipts(receipts []Receipt) {
	for _, receipt := range receipts {
		trySend(receipt.stream, receipt.ForwardReceipt)
	}
}
