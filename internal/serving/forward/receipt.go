package forward

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// valueRetention is how long a request with a receipt keeps its values. A change of the schemas within that time still lets its caller repeat it.
const valueRetention = 500 * time.Millisecond

// ObserveReceipt takes the requests of receipt out of their windows, whose latency then excludes this node's own lag (K869).
// Their results still come from the journal. A node that has applied no batch for SendTimeout could not answer further writes, and ignores receipt.
func (s *Session) ObserveReceipt(receipt *peerpb.ForwardReceipt, now time.Duration) {
	if receipt.Session != s.id || receipt.Epoch != s.applied.Epoch || now-s.path.batchTime >= SendTimeout {
		return
	}
	for _, sequence := range receipt.Sequences {
		pending := s.findRequest(sequence)
		if pending == nil || !pending.isInFlight || pending.mayBeDeferred {
			continue
		}
		window := &s.windows[pending.class]
		window.recordResult(pending, &s.path, now)
		window.setInFlight(pending, false)
		s.addPendingSize(pending, -pending.size)
		pending.hasReceipt = true
	}
}

// discardReceipt lets a request be sent again, after an epoch has ended without it.
func (s *Session) discardReceipt(pending *pendingRequest) {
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
