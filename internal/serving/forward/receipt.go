package forward

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// valueRetention is how long a request with a receipt keeps its values.
	valueRetention = 500 * time.Millisecond
	// The requests with receipts stay within minReceiptWindowSize plus the bytes that the feed has carried in about
	// the last receiptWindowDuration. That bounds what its own writes add to its lag (K1033).
	minReceiptWindowSize, receiptWindowDuration = 1 << 20, 3 * time.Second
	// encodingLossDecay makes an encodingLoss follow about the last 32 writes.
	encodingLossDecay = 1 - 1.0/32
)

// measureFeedSize counts an edit as its delta, and any other value in its stored form (K1080).
func measureFeedSize(saved batch.Batch) int {
	if saved.HasDeltas() {
		return len(saved.Pack())
	}
	return saved.GetSize()
}

// recordAppliedSize adds the size of saved in the feed to the receipt window.
func (s *Session) recordAppliedSize(saved batch.Batch, now time.Duration) {
	s.receiptWindow.AdvanceTime(now)
	s.receiptWindow.RecordCompleted(s.MeasureFeedSize(saved))
}

// encodingLoss measures how much of what its encodings save a session's own writes lose in the feed. The writer drops
// them with disable_compression, and a feed has no deltas during a backoff (K1265). Both sums decay with each write.
type encodingLoss struct{ savedSize, lostSize float64 }

// recordResult measures pending, whose result is entry of saved. A batch with deltas is assumed to have those of pending.
func (l *encodingLoss) recordResult(pending *pendingRequest, entry *batch.Entry, saved batch.Batch) {
	encodedSize := int(pending.encodedSize.Load())
	if encodedSize >= pending.size || !entry.HasMutations() {
		return
	}
	storedSize := 0
	if !saved.HasDeltas() {
		for mutation := range entry.GetMutations() {
			storedSize += len(mutation.Value.Data)
		}
	}
	l.savedSize = encodingLossDecay*l.savedSize + float64(pending.size-encodedSize)
	l.lostSize = encodingLossDecay*l.lostSize + float64(min(max(storedSize, encodedSize), pending.size)-encodedSize)
}

// estimateFeedSize returns the bytes that pending will take in the feed.
func (l *encodingLoss) estimateFeedSize(pending *pendingRequest) int {
	encodedSize := int(pending.encodedSize.Load())
	return encodedSize + int(float64(max(pending.size-encodedSize, 0))*l.lostSize/max(l.savedSize, 1))
}

// ObserveReceipt takes the requests of receipt out of their windows, whose latency then excludes this node's own lag (K869).
// Their results still come from the journal.
func (s *Session) ObserveReceipt(receipt *peerpb.ForwardReceipt, now time.Duration) {
	if receipt.Session != s.id || receipt.Epoch != s.applied.Epoch {
		return
	}
	for _, sequence := range receipt.Sequences {
		if pending := s.findRequest(sequence); pending != nil {
			s.applyReceipt(pending, now)
		}
	}
}

// applyReceipt holds the receipt back while the node lacks a feed. It could answer no further writes, so its windows must fill.
// It does the same while the receipt window is full. Later receipts then wait too, so that the send windows measure that delay.
func (s *Session) applyReceipt(pending *pendingRequest, now time.Duration) {
	s.isReceiptWindowFull = s.isReceiptWindowFull || s.receiptSize >= s.receiptWindow.GetSize()
	pending.hasHeldReceipt = !pending.hasReceipt && (s.lacksFeed(now) || s.isReceiptWindowFull)
	if pending.hasHeldReceipt || !pending.isInFlight || pending.mayBeDeferred {
		return
	}
	window := &s.windows[pending.class]
	window.recordResult(pending, &s.path, now)
	window.setInFlight(pending, false)
	s.addPendingSize(pending, -pending.size)
	pending.hasReceipt, pending.receiptSize = true, s.encodingLoss.estimateFeedSize(pending)
	s.receiptSize += pending.receiptSize
}

// applyHeldReceipts follows the first batch after lacksFeed. After a partition, the stream to the writer can open before the feed does.
// It also follows each Tick while isReceiptWindowFull.
func (s *Session) applyHeldReceipts(now time.Duration) {
	s.isReceiptWindowFull = false
	s.visitRequests(func(pending *pendingRequest) {
		if pending.hasHeldReceipt {
			s.applyReceipt(pending, now)
		}
	})
}

func (s *Session) lacksFeed(now time.Duration) bool { return now-s.path.batchTime >= SendTimeout }

// discardReceipt lets a request be sent again, after an epoch has ended without it.
func (s *Session) discardReceipt(pending *pendingRequest) {
	pending.hasHeldReceipt = false
	if pending.hasReceipt {
		pending.hasReceipt = false
		s.receiptSize -= pending.receiptSize
		s.addPendingSize(pending, pending.size)
	}
}

// releaseValues frees most of the memory of a request with a receipt, so that a node can wait for the results of its whole lag (K1001).
// The transaction can never be sent again: only a close of its ID remains of the write.
func (p *pendingRequest) releaseValues() {
	p.Transaction = txn.OmitValues(p.Transaction, func(*txn.Operation) bool { return true })
	p.write, p.UnsortedPush, p.encoded, p.lacksValues = newCloseRequest(p.write), nil, encodedTransaction{}, true
	p.OnValuesReleased(p.Transaction)
}
