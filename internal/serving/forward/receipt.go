package forward

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// valueRetention is how long a request with a receipt keeps its values. A change of the schemas within that time still lets its caller repeat it.
const valueRetention = 500 * time.Millisecond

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
func (s *Session) applyReceipt(pending *pendingRequest, now time.Duration) {
	pending.hasHeldReceipt = s.lacksFeed(now)
	if pending.hasHeldReceipt || !pending.isInFlight || pending.mayBeDeferred {
		return
	}
	window := &s.windows[pending.class]
	window.recordResult(pending, &s.path, now)
	window.setInFlight(pending, false)
	s.addPendingSize(pending, -pending.size)
	pending.hasReceipt = true
}

// applyHeldReceipts follows the first batch after lacksFeed. After a partition, the stream to the writer can open before the feed does.
func (s *Session) applyHeldReceipts(now time.Duration) {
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
