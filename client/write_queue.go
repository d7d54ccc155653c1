package client

import (
	"cmp"
	"container/list"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/semaphore"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	maxPendingWriteBytes = 256 << 20
	// elementOverheadBytes approximates the memory of a decoded write, condition
	// or operation beyond its serialized size.
	elementOverheadBytes = 128
	// writeBatchBytes ends a WriteBatch; one larger write travels alone.
	writeBatchBytes = 256 << 10
	// Writes are stalled after stallTimeout without a result, plus the time to upload a batch at minUploadRate bytes a second.
	stallTimeout  = time.Second
	minUploadRate = 16 << 10
)

// unknownTypePattern matches the refusal of a node whose release lacks an operation type, and so has only a number for it.
var unknownTypePattern = regexp.MustCompile(`^invalid request: operation \d+: type \d+ `)

// pendingWrite is a write without a result. The queue's mutex guards its state.
type pendingWrite struct {
	request  *api.TransactRequest
	size     int
	callback func(Result, error)
	// neverSent holds while no node can have seen the request ID.
	neverSent bool
	// firstEpoch is the epoch that the node had reported before the first attempt, or 0.
	firstEpoch uint64
	// firstCaller is the connection.caller of the first attempt.
	firstCaller string
	// unsentElement is set while the write is in writeQueue.unsent.
	unsentElement *list.Element
	// lastReason explains the latest attempt that ended without an outcome.
	lastReason   string
	stopDeadline func() bool
}

// writeQueue resends each write, across sessions, until it has an outcome.
type writeQueue struct {
	client          *Client
	capacity        *semaphore.Weighted
	requestIDPrefix string
	requestIDCount  atomic.Uint64
	hasUnsent       syncutil.Wakeup

	mutex sync.Mutex
	// pending holds every write whose callback is still due, and is nil once the
	// queue is closed. Whoever removes a write calls its callback.
	pending map[*pendingWrite]struct{}
	unsent  list.List
	// unanswered holds the writes sent in the current session, by sequence.
	unanswered   map[uint64]*pendingWrite
	nextSequence uint64
	// While unanswered is not empty, progressTime is the time of its first write or of the
	// latest result, and maxBatchSize is the size of the largest batch since that write.
	progressTime time.Time
	maxBatchSize int
}

func newWriteQueue(c *Client) *writeQueue {
	return &writeQueue{
		client:          c,
		capacity:        semaphore.NewWeighted(maxPendingWriteBytes),
		requestIDPrefix: rand.Text() + "-",
		hasUnsent:       syncutil.NewWakeup(),
		pending:         map[*pendingWrite]struct{}{},
		unanswered:      map[uint64]*pendingWrite{},
	}
}

func (q *writeQueue) submitWrite(ctx context.Context, request *api.TransactRequest, callback func(Result, error)) {
	write := &pendingWrite{request: request, callback: callback, neverSent: request.Options.RequestId == ""}
	if write.neverSent {
		request.Options.RequestId = q.requestIDPrefix + strconv.FormatUint(q.requestIDCount.Add(1), 36)
	}
	if trace.SpanContextFromContext(ctx).IsValid() {
		headers := propagation.MapCarrier{}
		propagation.TraceContext{}.Inject(ctx, headers)
		request.Traceparent, request.Tracestate = headers["traceparent"], headers["tracestate"]
	}
	if err := checkLimits(request); err != nil {
		callback(Result{}, write.newError(&api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID, Reason: err.Error()}))
		return
	}
	write.size = request.SizeVT() + elementOverheadBytes*(1+len(request.Conditions)+len(request.Operations))
	if err := q.capacity.Acquire(ctx, int64(write.size)); err != nil {
		callback(Result{}, write.newLocalError(err))
		return
	}

	q.mutex.Lock()
	if q.pending == nil {
		q.mutex.Unlock()
		q.capacity.Release(int64(write.size))
		callback(Result{}, write.newLocalError(context.Cause(q.client.lifetime)))
		return
	}
	q.pending[write] = struct{}{}
	write.stopDeadline = context.AfterFunc(ctx, func() { q.abandonWrite(write, q.client.addConnectionError(context.Cause(ctx))) })
	q.enqueueLocked(write)
	q.mutex.Unlock()
}

func (q *writeQueue) enqueueLocked(write *pendingWrite) {
	if _, isPending := q.pending[write]; isPending {
		write.unsentElement = q.unsent.PushBack(write)
		q.hasUnsent.Notify()
	}
}

// removeLocked reports whether the write was pending. If so, the caller must
// call completeWrite after unlocking.
func (q *writeQueue) removeLocked(write *pendingWrite) bool {
	_, isPending := q.pending[write]
	delete(q.pending, write)
	if write.unsentElement != nil {
		q.unsent.Remove(write.unsentElement)
		write.unsentElement = nil
	}
	return isPending
}

func (q *writeQueue) completeWrite(write *pendingWrite, result Result, err error) {
	write.stopDeadline()
	q.capacity.Release(int64(write.size))
	write.callback(result, err)
}

// abandonWrite stops waiting for the outcome of a write.
func (q *writeQueue) abandonWrite(write *pendingWrite, cause error) {
	q.mutex.Lock()
	wasPending := q.removeLocked(write)
	q.mutex.Unlock()
	if wasPending {
		q.completeWrite(write, Result{}, write.newLocalError(cause))
	}
}

// takeBatch also returns an upper bound of the encoded size. clusterID, if set, is the only cluster that may save the writes.
func (q *writeQueue) takeBatch(epoch uint64, clusterID, caller string) (_ *api.WriteBatch, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &api.WriteBatch{}
	for q.unsent.Len() > 0 {
		write := q.unsent.Front().Value.(*pendingWrite)
		if size+write.size > writeBatchBytes && len(batch.Writes) > 0 {
			break
		}
		q.unsent.Remove(write.unsentElement)
		write.unsentElement = nil
		write.firstCaller = cmp.Or(write.firstCaller, caller)
		if caller != "" && caller != write.firstCaller {
			cause := fmt.Errorf("the write was sent as %s, and a repeat as %s could apply it twice", write.firstCaller, caller)
			q.client.workers.Go(func() { q.abandonWrite(write, cause) })
			continue
		}
		size += write.size

		options := write.request.Options
		options.ClusterId = cmp.Or(options.ClusterId, clusterID)
		options.FirstAttempt, write.neverSent = write.neverSent, false
		options.FirstAttemptEpoch, write.firstEpoch = write.firstEpoch, cmp.Or(write.firstEpoch, epoch)
		// Another process may have used the caller's own ID before this client saw any cursor.
		if options.FirstAttempt {
			options.RetryAfterCursor = q.client.GetCursor()
			options.RequestId = kv.AppendRetryCursor(options.RequestId, options.RetryAfterCursor)
		}
		if len(q.unanswered) == 0 {
			q.progressTime, q.maxBatchSize = time.Now(), 0
		}
		q.maxBatchSize = max(q.maxBatchSize, size)
		q.unanswered[q.nextSequence] = write
		q.nextSequence++
		batch.Writes = append(batch.Writes, write.request)
	}
	return batch, size
}

func (q *writeQueue) hasPending() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending) > 0
}

func (q *writeQueue) isStalled() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.unanswered) > 0 && time.Since(q.progressTime) > stallTimeout+time.Duration(q.maxBatchSize)*time.Second/minUploadRate
}

// handleResults takes a message of the stream whose first write has firstSequence.
func (q *writeQueue) handleResults(s *session, message *api.WriteResultBatch, firstSequence uint64) error {
	if len(message.Sequences) != len(message.Results) {
		return errMalformedResponse
	}
	q.client.observeCursor(message.GetHeader().GetCursor())
	now := time.Now()
	for i, result := range message.Results {
		q.client.observeCursor(result.Cursor)
		if result.Code == api.WriteCode_WRITE_CODE_UNAVAILABLE {
			s.unavailableCall.Store(new(probeFunc(passBarrier)))
		}
		write := q.recordResult(firstSequence+message.Sequences[i], result, now)
		switch {
		case write == nil:
		case result.Outcome == api.Outcome_OUTCOME_SAVED:
			q.completeWrite(write, decodeResult(result), nil)
		default:
			q.completeWrite(write, Result{}, write.newError(result))
		}
	}
	return nil
}

// recordResult returns the write that result completes, or nil if the write was
// abandoned or will be resent.
func (q *writeQueue) recordResult(sequence uint64, result *api.WriteResponse, now time.Time) *pendingWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	write := q.unanswered[sequence]
	delete(q.unanswered, sequence)
	q.progressTime = now
	if _, isPending := q.pending[write]; !isPending {
		return nil
	}
	if !write.request.Options.FirstAttempt && result.Code == api.WriteCode_WRITE_CODE_INVALID && unknownTypePattern.MatchString(result.Reason) {
		result.Outcome = api.Outcome_OUTCOME_UNKNOWN // A node of a later release may have accepted an earlier attempt.
	}
	if !write.request.Options.FirstAttempt && result.Code == api.WriteCode_WRITE_CODE_REQUEST_ID_REUSED && hasExcludedKeys(write.request) {
		result.Outcome = api.Outcome_OUTCOME_UNKNOWN // A node of an earlier release ignores them, so it submits another transaction.
		result.Reason = "a node of another release may have received an earlier attempt: " + result.Reason
	}
	if write.request.Options.FirstAttempt && result.GetAttemptRefused() {
		result.Outcome = api.Outcome_OUTCOME_REFUSED // Nobody else learns the generated ID, so no attempt can follow.
	}
	if isFinal(result) {
		q.removeLocked(write)
		return write
	}
	write.lastReason = result.Reason
	time.AfterFunc(retryDelay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.enqueueLocked(write)
	})
	return nil
}

func hasExcludedKeys(request *api.TransactRequest) bool {
	return slices.ContainsFunc(request.Conditions, func(condition *api.Condition) bool { return len(condition.Unchanged.GetExcludedKeys()) > 0 })
}

// isFinal reports whether another attempt would end as result did.
func isFinal(result *api.WriteResponse) bool {
	switch result.Code {
	case api.WriteCode_WRITE_CODE_INVALID, api.WriteCode_WRITE_CODE_PERMISSION_DENIED,
		api.WriteCode_WRITE_CODE_REQUEST_ID_EXPIRED, api.WriteCode_WRITE_CODE_REQUEST_ID_REUSED, api.WriteCode_WRITE_CODE_CLUSTER_CHANGED:
		return true
	}
	return result.Outcome != api.Outcome_OUTCOME_UNKNOWN
}

// requeueUnanswered prepares the queue for the next session.
func (q *writeQueue) requeueUnanswered() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, sequence := range slices.Sorted(maps.Keys(q.unanswered)) {
		q.enqueueLocked(q.unanswered[sequence])
	}
	clear(q.unanswered)
	q.nextSequence = 0
}

// abandonPending abandons the writes that are pending now.
func (q *writeQueue) abandonPending(cause error) {
	q.mutex.Lock()
	writes := maps.Clone(q.pending)
	q.mutex.Unlock()
	for write := range writes {
		q.abandonWrite(write, cause)
	}
}

// abandonAll abandons every write, after the last session has ended.
func (q *writeQueue) abandonAll() {
	q.mutex.Lock()
	writes := q.pending
	q.pending = nil
	q.mutex.Unlock()
	for write := range writes {
		q.completeWrite(write, Result{}, write.newLocalError(context.Cause(q.client.lifetime)))
	}
}

func (w *pendingWrite) newError(result *api.WriteResponse) *WriteError {
	err := &WriteError{Outcome: result.Outcome, Code: result.Code, Reason: result.Reason, Cursor: result.Cursor}
	if result.Outcome == api.Outcome_OUTCOME_UNKNOWN {
		err.RequestID = w.request.Options.RequestId
		err.RetryAfterCursor = cmp.Or(w.request.Options.RetryAfterCursor, result.RetryAfterCursor)
	}
	return err
}

// newLocalError describes a write that ended without a result from a node.
func (w *pendingWrite) newLocalError(cause error) *WriteError {
	result := &api.WriteResponse{Code: api.WriteCode_WRITE_CODE_RESULT_MISSED, Reason: cause.Error()}
	if w.neverSent {
		result.Outcome, result.Code = api.Outcome_OUTCOME_REFUSED, api.WriteCode_WRITE_CODE_UNAVAILABLE
	}
	if errors.Is(cause, ErrClusterChanged) {
		result.Code = api.WriteCode_WRITE_CODE_CLUSTER_CHANGED
	}
	if w.lastReason != "" {
		result.Reason += ": " + w.lastReason
	}
	err := w.newError(result)
	err.cause = cause
	return err
}
