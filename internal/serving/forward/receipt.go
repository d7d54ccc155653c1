package forward

import (
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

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
