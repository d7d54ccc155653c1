package forward

import (
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// newPendingRequest does the work that is proportional to the request's size,
// so that the Forwarder can call it outside its lock.
func newPendingRequest(request Request, callback func(Result)) *pendingRequest {
	write := &peerpb.ForwardedWrite{Transaction: request.Transaction, CompactCursor: request.CompactCursor}
	if request.ID != "" {
		id := hashRequestID(request.ID)
		write.RequestId, write.Fingerprint = id[:], txn.ComputeFingerprint(request.Transaction)
		write.RetryAfterCursor = request.RetryAfterCursor
	}
	return &pendingRequest{Request: request, write: write, callback: callback, size: write.SizeVT()}
}

// newCloseRequest returns a new message, because a sender may still be encoding write.
func newCloseRequest(write *peerpb.ForwardedWrite) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{
		Sequence: write.Sequence, RequestId: write.RequestId, Fingerprint: write.Fingerprint,
		RetryAfterCursor: write.RetryAfterCursor, CloseRequest: true,
	}
}
