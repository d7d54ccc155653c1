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
	// maxQueuedReceiptCount bounds the receipts that wait for one stream. Without one, a write stays in its window until its result.
	maxQueuedReceiptCount = 256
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
	return 0
}

// queueReceipt follows the ordering of submission. isInOpenBatch is false if all of its writes are in sealed batches.
func (f *flowController) queueReceipt(submission *Submission, isInOpenBatch bool) {
	receipt := Receipt{&peerpb.ForwardReceipt{Epoch: submission.Epoch, Session: submission.Session}, f.history.lastIndex, submission.receipts}
	if isInOpenBatch {
		receipt.index++
	}
	for _, write := range submission.Writes {
		receipt.Sequences = append(receipt.Sequences, write.Sequence)
	}
	f.receipts = append(f.receipts, receipt)
}

// takeReceipts returns those whose batches the writer has applied.
func (f *flowController) takeReceipts() []Receipt {
	count := 0
	for count < len(f.receipts) && f.receipts[count].index <= f.appliedIndex {
		count++
	}
	taken := f.receipts[:count:count]
	f.receipts = f.receipts[count:]
	return taken
}

func sendReceipts(receipts []Receipt) {
	for _, receipt := range receipts {
		trySend(receipt.stream, receipt.ForwardReceipt)
	}
}
