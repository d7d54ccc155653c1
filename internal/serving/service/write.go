package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

const (
	// MaxRequestIDSize bounds a client's request ID, in bytes.
	MaxRequestIDSize = 256
	// minPendingWriteSize estimates the memory of a small write in the forwarder.
	minPendingWriteSize = 1 << 10
	// minWaitingWriteSize adds the goroutine of a call that waits for the result.
	minWaitingWriteSize = 13 << 10
	// leaseAccountSuffix gives a client's lease requests an account of their own, which its import cannot fill.
	leaseAccountSuffix = " (leases)"
)

// WriteRequest is a transaction, a lease request or a compaction, as a client sent it.
type WriteRequest struct {
	forward.Request
	// ClusterID, if set, must be the node's.
	ClusterID string
	// Reads holds every key whose record the caller will show from
	// ReadBeforeWrite. The write is refused unless the client may read them all.
	Reads []kv.Range
	// RequiresDistinctKeys refuses a transaction that fails txn.CheckDistinctKeys, as etcd does.
	RequiresDistinctKeys bool
	// WaitFleet, if not nil, makes the fleet report the write, for ConfirmWrite.
	WaitFleet *FleetOptions
	// CallerTrace is set by a request that carries its own trace, as one on a shared stream must.
	CallerTrace TraceContext
}

// SubmitWrite starts a write, and calls onResult exactly once, possibly before
// it returns. onResult must not block. ctx only identifies the caller.
func (s *Service) SubmitWrite(ctx context.Context, request WriteRequest, onResult func(forward.Result)) {
	if endSpan := s.startSpan(ctx, &request); endSpan != nil {
		passResult := onResult
		onResult = func(result forward.Result) {
			endSpan(result)
			passResult(result)
		}
	}
	grant, err := s.admitWrite(ctx, &request, minPendingWriteSize)
	if err != nil {
		onResult(newUnsentResult(&request, err))
		return
	}
	s.submitValidated(ctx, request.Request, grant, onResult)
}

// Write returns the result of a write. The outcome is unknown if ctx ends first (I4).
// It reports the end of a lease only after the lease's last key is deleted.
func (s *Service) Write(ctx context.Context, request WriteRequest) (result forward.Result) {
	if endSpan := s.startSpan(ctx, &request); endSpan != nil {
		defer func() { endSpan(result) }()
	}
	grant, err := s.admitWrite(ctx, &request, minWaitingWriteSize)
	if err != nil {
		return newUnsentResult(&request, err)
	}
	defer grant.Release()
	defer admission.GetCall(ctx).ResumeHandler()
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	result = s.writeValidated(ctx, request.Request)
	if err := s.waitForRevocation(ctx, listEndedLeases(&request.Request, result)); err != nil {
		return forward.Result{Outcome: forward.Unknown, Err: fmt.Errorf("wait until the keys of a lease are deleted: %w", err)}
	}
	return result
}

// DescribeCaller returns a text that differs between two callers unless they share their request IDs.
func (s *Service) DescribeCaller(ctx context.Context) string {
	return s.options.Permissions.GetAccess(ctx).GetClient().String()
}

// admitWrite returns the memory that request holds until it has a result.
func (s *Service) admitWrite(ctx context.Context, request *WriteRequest, minSize int) (admission.Grant, error) {
	if err := s.checkWrite(ctx, request); err != nil {
		return admission.Grant{}, err
	}
	request.IsOutdated = vmgeneration.GetOutdatedCheck(ctx)
	client := admission.GetCall(ctx).GetClient()
	if request.Client.Name == "" {
		request.Client.Connection = xxh3.HashString(string(client))
	}
	if request.Lease != nil {
		client += leaseAccountSuffix
	}
	return s.options.Admission.PendingWrites.TryAcquire(client, estimateWriteMemory(request.Transaction, minSize))
}

func estimateWriteMemory(transaction *txn.Transaction, minSize int) int64 {
	return int64(max(transaction.SizeVT()+txn.CountElements(transaction)*wire.MessageOverhead, minSize))
}

// submittedWrite is what SubmitWrite holds until the result.
type submittedWrite struct {
	request forward.Request
	grant   admission.Grant
	// lacksValues is true once request cannot be repeated.
	lacksValues bool
}

// releaseValues implements forward.Request.OnValuesReleased.
func (w *submittedWrite) releaseValues(remaining *txn.Transaction) {
	w.request.Transaction, w.request.UnsortedPush, w.lacksValues = remaining, nil, true
	w.grant.Shrink(estimateWriteMemory(remaining, minPendingWriteSize))
}

// PreviewWrite checks request as Write does but, instead of sending it, calls
// readView with a linearizable state. The view is like that of ReadBeforeWrite.
func (s *Service) PreviewWrite(ctx context.Context, request WriteRequest, readView func(View) error) error {
	if err := s.checkWrite(ctx, &request); err != nil {
		return err
	}
	if _, err := s.waitForOptions(ctx, &ReadOptions{Linearizable: true}); err != nil {
		return err
	}
	return s.runWriteView(ctx, &request, View{cursor: s.options.Store.GetHead().Cursor}, readView)
}

// ReadBeforeWrite calls readView with the state that request was evaluated in. request must have
// ReturnsTTLClock, and result must be recorded in the journal. The view ignores a compaction that followed the write.
func (s *Service) ReadBeforeWrite(ctx context.Context, request *WriteRequest, result forward.Result, readView func(View) error) error {
	cursor := result.Cursor
	if result.HasMutations {
		cursor--
	}
	return s.runWriteView(ctx, request, View{cursor: cursor, isBeforeWrite: true}, func(view View) error {
		view.SetTTLClock(lease.DecodeTTLTimestamp(result.Numbers))
		return readView(view)
	})
}

// runWriteView checks request.Reads again, because the state of view may follow a withdrawal that
// the node had not received when it admitted the write. The view itself checks nothing, since
// a response also depends on the metadata of keys that the caller may only write.
func (s *Service) runWriteView(ctx context.Context, request *WriteRequest, view View, readView func(View) error) error {
	if err := request.checkReads(s.options.Permissions.GetAccess(ctx)); err != nil {
		return err
	}
	view.ctx, view.service = ctx, s
	return runView(view, s.options.Store.GetHead(), 0, true, readView)
}

func (r *WriteRequest) checkReads(access auth.Access) error {
	for _, keys := range r.Reads {
		if err := checkReadable(access, keys); err != nil {
			return err
		}
	}
	return nil
}

// newUnsentResult returns the result of an attempt that this node did not forward.
// An earlier attempt may have been sent through another node, unless no node would accept it.
func newUnsentResult(request *WriteRequest, cause error) forward.Result {
	if errors.Is(cause, ErrInvalid) && !errors.Is(cause, ErrCannotConfirm) {
		return forward.Result{Outcome: forward.Refused, Err: cause}
	}
	return forward.NewUnorderedResult(&request.Request, cause)
}

func (s *Service) checkWrite(ctx context.Context, request *WriteRequest) (err error) {
	if err := validateWrite(request); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := s.checkCluster(request.ClusterID); err != nil {
		return err
	}
	access := s.options.Permissions.GetAccess(ctx)
	request.Client, request.Rights = access.GetClient(), access
	if request.WaitFleet != nil {
		if request.ReportRecipient, err = s.getReportRecipient(ctx, *request.WaitFleet); err != nil {
			return err
		}
	}
	if request.Lease != nil {
		return s.checkLeaseRequest(ctx, access, request.Lease)
	}
	if request.Transaction == nil {
		return access.CheckCompact()
	}
	if err := request.checkReads(access); err != nil {
		return err
	}
	return access.CheckTransaction(request.Transaction)
}

func validateWrite(request *WriteRequest) error {
	if len(request.ID) > MaxRequestIDSize {
		return fmt.Errorf("request ID has %d bytes; the limit is %d", len(request.ID), MaxRequestIDSize)
	}
	if request.Lease != nil {
		return request.Lease.Validate()
	}
	if request.Transaction == nil {
		return nil
	}
	if err := txn.Validate(request.Transaction); err != nil || !request.RequiresDistinctKeys {
		return err
	}
	return txn.CheckDistinctKeys(request.Transaction)
}
