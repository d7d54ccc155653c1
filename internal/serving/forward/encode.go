package forward

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// newPendingRequest does the work that is proportional to the request's size,
// so that the Forwarder can call it outside its lock.
func newPendingRequest(request Request, callback func(Result)) *pendingRequest {
	write := &peerpb.ForwardedWrite{ReportRecipient: []byte(request.ReportRecipient), ReturnsTtlClock: request.ReturnsTTLClock}
	switch {
	case request.Transaction != nil:
		write.Kind = &peerpb.ForwardedWrite_Transaction{Transaction: request.Transaction}
	case request.Lease != nil:
		write.Kind = &peerpb.ForwardedWrite_Lease{Lease: request.Lease}
	case request.CompactCursor != 0:
		write.Kind = &peerpb.ForwardedWrite_CompactCursor{CompactCursor: request.CompactCursor}
	case request.StateUpdate != nil:
		write.Kind = &peerpb.ForwardedWrite_StateUpdate{StateUpdate: request.StateUpdate}
	case request.UpgradeVersion != 0:
		write.Kind = &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: request.UpgradeVersion}
	default:
		write.Kind = &peerpb.ForwardedWrite_Barrier{Barrier: true}
	}
	write.SchemaVersion = request.SchemaCheck.Version
	for _, rejection := range request.SchemaCheck.Rejections {
		write.RejectedPuts = append(write.RejectedPuts, &peerpb.RejectedPut{OperationIndex: uint32(rejection.OperationIndex), KeptVersion: rejection.KeptVersion})
	}
	if request.ID != "" {
		id := hashRequestID(request.ID)
		write.RequestId, write.Fingerprint = id[:], txn.ComputeFingerprint(cmp.Or(request.UnsortedPush, request.Transaction))
		write.RetryAfterCursor = cmp.Or(request.RetryAfterCursor, kv.ParseRetryCursor(request.ID))
		if request.FingerprintKey != "" {
			write.KeyedFingerprint = new(txn.ComputeKeyedFingerprint(request.FingerprintKey, write.RequestId, request.Transaction))
		}
	}
	plainSize := write.SizeVT()
	request.encoded.replaceValues(write)
	pending := &pendingRequest{Request: request, write: write, callback: callback, size: plainSize}
	// The writer checks the keys of a large lease in a scan, before it revokes that lease.
	pending.mayBeDeferred = mayBeDeferred(request.Transaction) || request.Lease.GetAction() == peerpb.LeaseAction_LEASE_ACTION_REVOKE
	pending.encodedSize.Store(int64(write.SizeVT()))
	return pending
}

// newCloseRequest returns a new message, because a sender may still be encoding write.
func newCloseRequest(write *peerpb.ForwardedWrite) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{
		Sequence: write.Sequence, Nonce: write.Nonce, RequestId: write.RequestId, Fingerprint: write.Fingerprint, KeyedFingerprint: write.KeyedFingerprint,
		RetryAfterCursor: write.RetryAfterCursor, Kind: &peerpb.ForwardedWrite_CloseRequest{CloseRequest: true},
	}
}
