package forward

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxMessageSize keeps one message from delaying others on its connection.
	maxMessageSize = 256 << 10
	// minElementSize is the least that a write, and each of its conditions and operations, counts
	// toward maxMessageSize. Their fields can take 2 bytes each, and must stay within wire.CheckFields.
	minElementSize = 64
	// writeOverhead is added to the size of each write in its client's share, because a small write costs more processor time than bytes.
	// Barriers have none, since the reads of all clients share their one turn.
	writeOverhead = 1 << 10

	// SendTimeout is how long a request waits for a connection to the writer. It outlasts a failover.
	SendTimeout = 3 * time.Second
	// ResultTimeout is how long a request waits for its result.
	ResultTimeout = 15 * time.Second
)

// resendIntervals is far above each class's commit latency, because a broken stream triggers a resend by itself.
var resendIntervals = [writeClassCount]time.Duration{liveClass: 2 * time.Second, bulkClass: 10 * time.Second, controlClass: 2 * time.Second}

// Session is the forwarding protocol as a state machine without I/O. Callbacks
// do not run inside its methods: the caller collects them with TakeCompletions.
type Session struct {
	// ClusterID, if set, is the only cluster that accepts the session's messages.
	ClusterID []byte
	// Features is what the writer understands.
	Features batch.Features
	// MeasureFeedSize returns the bytes that a batch took on the link to this node. A simulated link may replace it.
	MeasureFeedSize func(batch.Batch) int

	id uint64
	// applied is the last batch read. No pending request is in it or before it.
	applied batch.Position
	// failedEpoch is the latest epoch whose writer has reported a failed sync. A write that was
	// sent to it afterwards would have to be refused, so requests wait for the next epoch.
	failedEpoch uint64
	// failedIndex, if not 0, is that of a batch whose sync failed. failedEpoch reaches it only if its writer was reverted to before the failure.
	failedIndex uint64
	// plannedSinceEpoch is the earliest epoch after which each one is known to be planned.
	plannedSinceEpoch uint64
	// tickTime is the argument of the last Tick.
	tickTime time.Duration
	// resultTime is when the session last read one of its requests in a batch, even an abandoned one.
	resultTime time.Duration

	// window[i] is the request with sequence number firstSequence + i, or nil once it has completed.
	// window[0] is never nil.
	window        []*pendingRequest
	firstSequence uint64
	pendingCount  int
	// pendingSizes holds the bytes of each client's pending requests without a receipt. Admission bounds them (I10).
	pendingSizes map[sizeAccount]int
	// sendQueues holds, by class, the sequence numbers of the requests with isQueued, and of some completed ones.
	sendQueues [writeClassCount]admission.Queue[sizeAccount, uint64]
	// sendTimes holds when each class last took a message. A queue that moves is no lack of a connection.
	sendTimes [writeClassCount]time.Duration
	windows   [writeClassCount]sendWindow
	path      pathState
	overload  overloadDetector
	// receiptSize counts the requests with hasReceipt, and receiptWindow bounds it.
	receiptSize         int
	encodingLoss        encodingLoss
	receiptWindow       admission.Window
	isReceiptWindowFull bool

	completions []Completion
	// closeCounts holds the number of pending requests with isClosing for each ID.
	closeCounts map[scopedRequestID]int
}

type scopedRequestID struct{ role, name, id string }

type pendingRequest struct {
	Request
	write     *peerpb.ForwardedWrite
	callback  func(Result)
	size      int
	class     writeClass
	startTime time.Duration
	sendTime  time.Duration
	isQueued  bool
	// isInFlight is true while the request counts toward its sendWindow.
	isInFlight    bool
	flight        flightRecord
	mayBeDeferred bool
	// hasReceipt is true once the writer has reported that the request has left the path. It then counts toward no window, and is not resent in that epoch.
	hasReceipt bool
	// encodedSize is the size of the write with its encoded values, which encodeDeferredWrites sets without the lock.
	// receiptSize is the estimate of its size in the feed when the receipt arrived.
	encodedSize atomic.Int64
	receiptSize int
	// hasHeldReceipt is as in applyReceipt, and lacksValues is true after releaseValues.
	hasHeldReceipt, lacksValues bool
	// isSent is true if a copy was sent in the epoch of Session.applied, and so may be ordered.
	isSent bool
	// isAnswered is true for the close of a request whose caller has its result.
	isAnswered bool
	// isClosing is true if the write's sync may have failed. The session then closes its ID, however long that takes (P2).
	isClosing bool
	// storageFailure is set once the writer has reported that the write's sync failed.
	storageFailure error
	// firstAttemptFailure is set once an epoch has ended without a first attempt, whose ID is not closed yet.
	firstAttemptFailure error
}

func (p *pendingRequest) getScopedID() scopedRequestID {
	return scopedRequestID{p.Client.Role, p.Client.Name, p.ID}
}

// isRepeatable reports whether the request writes no key, and so is sent again after a failure of the writer.
func (p *pendingRequest) isRepeatable() bool {
	return p.write.GetBarrier() || p.Lease != nil && p.Lease.Action != peerpb.LeaseAction_LEASE_ACTION_REVOKE
}

// sizeAccount separates a client's small writes from its large ones, and its
// lease requests from both, so that its own import does not delay them.
type sizeAccount struct {
	client           identity.Client
	isLarge, isLease bool
}

func (p *pendingRequest) getSizeAccount() sizeAccount {
	return sizeAccount{p.Client, p.size > maxSmallWriteSize, p.Lease != nil}
}

// Completion is a result that is ready for its callback.
type Completion struct {
	Callback func(Result)
	Result   Result
}

// NewSession returns a session whose id, which must be random, tags its requests in the journal.
func NewSession(id uint64) *Session {
	return &Session{
		id: id, firstSequence: 1, pendingSizes: map[sizeAccount]int{}, closeCounts: map[scopedRequestID]int{},
		windows: [...]sendWindow{{size: initialWindowSize}, {size: initialWindowSize}, {size: initialWindowSize}}, path: newPathState(),
		receiptWindow: admission.Window{MinSize: minReceiptWindowSize, Duration: receiptWindowDuration}, MeasureFeedSize: measureFeedSize,
	}
}

// GetApplied returns the position of the last batch that the session has read.
func (s *Session) GetApplied() batch.Position { return s.applied }

// GetPendingCount returns the number of requests without a result, and of IDs that remain to be closed.
func (s *Session) GetPendingCount() int { return s.pendingCount }

// Submit queues request and returns its sequence number.
func (s *Session) Submit(request Request, callback func(Result), now time.Duration) uint64 {
	return s.submitPending(newPendingRequest(request, callback), now)
}

func (s *Session) submitPending(pending *pendingRequest, now time.Duration) uint64 {
	pending.startTime = now
	pending.write.Sequence = s.firstSequence + uint64(len(s.window))
	pending.write.Nonce = s.GetNonce(now)
	s.window = append(s.window, pending)
	if s.pendingCount == 0 {
		s.path.batchTime = now // An idle forwarder reads no batches, which is no stall.
	}
	s.pendingCount++
	s.windows[liveClass].resetIfIdle(initialWindowSize, now)
	s.windows[controlClass].resetIfIdle(initialWindowSize, now)
	s.windows[bulkClass].resetIfIdle(min(s.windows[liveClass].size, initialWindowSize), now)
	pending.class = s.selectWriteClass(pending, s.pendingSizes[pending.getSizeAccount()]+pending.size, now)
	if bulk := &s.windows[bulkClass]; pending.class == bulkClass && bulk.pendingSize == 0 && pending.size <= maxSmallWriteSize {
		bulk.size = max(bulk.size, s.windows[liveClass].size) // The client's whole rate moves to this window.
	}
	s.addPendingSize(pending, pending.size)
	s.enqueueRequest(pending)
	return pending.write.Sequence
}

// addPendingSize adds size, which may be negative, to the accounts of the client and the class of pending.
func (s *Session) addPendingSize(pending *pendingRequest, size int) {
	account := pending.getSizeAccount()
	s.windows[pending.class].pendingSize += size
	if s.pendingSizes[account] += size; s.pendingSizes[account] == 0 {
		delete(s.pendingSizes, account)
	}
}

// GetNonce returns the nonce of a request that is submitted at now. A snapshot of the machine
// also restores the state of every random generator, but the clock's nanoseconds differ afterwards.
func (s *Session) GetNonce(now time.Duration) uint32 {
	if !s.Features.HasWriteNonces {
		return 0
	}
	return uint32(now)
}

// Cancel completes a request at once: as refused if it can no longer be ordered, otherwise as unknown.
func (s *Session) Cancel(sequence uint64, cause error) {
	if pending := s.findRequest(sequence); pending != nil {
		s.abandonRequest(pending, cause)
	}
}

// CancelAll cancels every request.
func (s *Session) CancelAll(cause error) {
	s.visitRequests(func(pending *pendingRequest) { s.abandonRequest(pending, cause) })
}

// TakeMessage returns the next message for the writer of GetApplied().Epoch, or nil if nothing is queued.
func (s *Session) TakeMessage(now time.Duration) *peerpb.ForwardRequest {
	if message := s.TakeLiveMessage(now); message != nil {
		return message
	}
	return s.takeClassMessage(bulkClass, now)
}

// TakeLiveMessage is TakeMessage without bulk writes.
func (s *Session) TakeLiveMessage(now time.Duration) *peerpb.ForwardRequest {
	if message := s.takeClassMessage(controlClass, now); message != nil {
		return message
	}
	return s.takeClassMessage(liveClass, now)
}

func (s *Session) takeClassMessage(class writeClass, now time.Duration) *peerpb.ForwardRequest {

	var writes []*peerpb.ForwardedWrite
	var clients []identity.Client
	var traceParents []string
	for size := 0; s.getSendableCount(class, now) > 0 && size < maxMessageSize; {
		if pending := s.findRequest(s.sendQueues[class].PopItem()); pending != nil {
			pending.isQueued, pending.isSent, pending.sendTime = false, true, now
			if pending.ID != "" && s.mayRepeatFailedWrite(pending) {
				pending.write = newCloseRequest(pending.write)
			}
			s.windows[class].recordSend(pending, now)
			writes, clients = append(writes, pending.write), append(clients, pending.Client)
			if pending.TraceParent != "" && len(traceParents) < peerpb.MaxTraceParentCount {
				traceParents = append(traceParents, pending.TraceParent)
			}
			size += max(pending.size, minElementSize*(1+txn.CountElements(pending.Transaction)))
		}
	}
	if len(writes) == 0 {
		return nil
	}
	s.sendTimes[class] = now
	message := s.newMessage(writes)
	message.SetClients(clients)
	message.TraceParents, message.IsOpenLoop = traceParents, class == bulkClass && s.overload.isOpenLoop
	return message
}

func (s *Session) newMessage(writes []*peerpb.ForwardedWrite) *peerpb.ForwardRequest {
	return &peerpb.ForwardRequest{
		Epoch: s.applied.Epoch, Session: s.id, AppliedIndex: s.applied.Index,
		LowestPendingSequence: s.firstSequence, Writes: writes, ClusterId: s.ClusterID,
	}
}

// mayRepeatFailedWrite reports whether the sync of an earlier attempt with the ID of pending may have failed.
func (s *Session) mayRepeatFailedWrite(pending *pendingRequest) bool {
	return pending.FirstAttemptEpoch != 0 && pending.FirstAttemptEpoch < s.plannedSinceEpoch || s.closeCounts[pending.getScopedID()] > 0
}

// getSendableCount returns the length of the queue of class, or 0 while its requests must wait.
func (s *Session) getSendableCount(class writeClass, now time.Duration) int {
	hasWriterFailed := s.failedEpoch != 0 && s.failedEpoch == s.applied.Epoch && (s.failedIndex == 0 || s.applied.Index < s.failedIndex)
	if hasWriterFailed || s.windows[class].isFull(now) {
		return 0
	}
	return s.sendQueues[class].GetLength()
}

// hasFullMessage estimates from the first request whether the queue of class fills a message. The queue must not be empty.
func (s *Session) hasFullMessage(class writeClass) bool {
	queue := &s.sendQueues[class]
	first := s.findRequest(queue.PeekItem())
	return first == nil || first.size*queue.GetLength() >= maxMessageSize
}

// TakeCompletions returns the results determined since the last call.
func (s *Session) TakeCompletions() []Completion {
	completions := s.completions
	s.completions = nil
	return completions
}

// ObserveBatch reads a saved batch. It ignores any but the one after GetApplied.
func (s *Session) ObserveBatch(saved batch.Batch, now time.Duration) {
	if saved.GetIndex() != s.applied.Index+1 {
		return
	}
	if saved.GetEpoch() != s.applied.Epoch {
		cause := saved.GetMembership().EpochCause
		if !cause.Planned {
			s.plannedSinceEpoch = saved.GetEpoch()
		}
		s.endEpoch(cause)
		s.path = newPathState() // The writer may be in another region.
	}
	lackedFeed := s.lacksFeed(now)
	if s.path.observeBatch(saved, now) {
		s.windows[liveClass].startProbe()
		s.windows[bulkClass].startProbe()
	}
	s.recordAppliedSize(saved, now)
	if lackedFeed {
		s.applyHeldReceipts(now)
	}
	s.applied = saved.GetPosition()
	for entry := range saved.GetEntries() {
		if peerpb.GetSessionKey(entry.Session) != peerpb.GetSessionKey(s.id) {
			continue
		}
		s.resultTime = now
		if pending := s.findEntryRequest(entry.Origin); pending != nil {
			result := newRecordedResult(&pending.Request, &entry)
			if pending.firstAttemptFailure != nil && entry.Outcome == batch.OutcomeClosed {
				result.Err = pending.firstAttemptFailure
			}
			if pending.ReportRecipient != "" {
				result.ReportIndex = saved.GetIndex()
			}
			if !pending.hasReceipt {
				s.windows[pending.class].recordResult(pending, &s.path, now)
			}
			s.encodingLoss.recordResult(pending, &entry, saved)
			s.completeRequest(pending, result)
		}
	}
}

// endEpoch handles the requests that an epoch ended without. The session has
// read every batch of that epoch, and no later writer accepts its messages.
func (s *Session) endEpoch(cause *batch.EpochCause) {
	s.visitRequests(func(pending *pendingRequest) {
		if !pending.isSent {
			return
		}
		pending.isSent = false
		s.discardReceipt(pending)
		// After a failure a write is not resent, since its sync may be what failed (I3).
		failure := pending.storageFailure
		mayResend := cause.Planned || pending.isRepeatable()
		if failure == nil && (!mayResend || pending.lacksValues) {
			failure = fmt.Errorf("%w: %s", ErrWriterChanged, cause.Reason)
		}
		if failure == nil || s.failWrite(pending, failure) {
			s.enqueueRequest(pending)
		}
	})
}

// SkipTo continues after head without reading the batches up to it. They may
// hold any request that was sent, so those become unknown.
func (s *Session) SkipTo(head batch.Position) {
	if head.Epoch != s.applied.Epoch {
		s.path = newPathState()
	}
	s.applied, s.plannedSinceEpoch = head, head.Epoch
	s.visitRequests(func(pending *pendingRequest) {
		if pending.isSent {
			s.abandonRequest(pending, ErrResultMissed)
		}
	})
}

// ObserveRefusal handles a writer's report that its sync failed. The writes are refused once the epoch has ended without
// them, whatever its cause (P2). Until then the writer could be reverted to before the failure, and save them (I16).
func (s *Session) ObserveRefusal(refusal *peerpb.ForwardRefusal) {
	if peerpb.GetSessionKey(refusal.Session) != peerpb.GetSessionKey(s.id) || refusal.Epoch != s.applied.Epoch {
		return
	}
	s.failedEpoch, s.failedIndex = refusal.Epoch, refusal.Index
	for _, sequence := range refusal.Sequences {
		pending := s.findRequest(sequence)
		if pending != nil && !pending.isRepeatable() {
			pending.storageFailure = fmt.Errorf("%w: %s", ErrStorageFailed, refusal.Reason)
			if pending.ID != "" {
				s.startClose(pending)
			}
		}
	}
}

// ResendAll queues every request again, after a stream to the writer broke. The writer ends a stream if it lacks a base.
func (s *Session) ResendAll() {
	s.visitRequests(func(pending *pendingRequest) {
		pending.restorePlainValues()
		s.enqueueRequest(pending)
	})
}

// Tick applies the timeouts, and resends overdue requests.
func (s *Session) Tick(now time.Duration) {
	s.tickTime = now
	s.visitRequests(func(pending *pendingRequest) {
		switch age := now - pending.startTime; {
		case age >= ResultTimeout, pending.sendTime == 0 && !pending.isSent && age >= SendTimeout && s.lacksConnection(pending.class, now):
			s.abandonRequest(pending, ErrUnavailable)
		case pending.hasReceipt:
			if age >= valueRetention && pending.OnValuesReleased != nil && !pending.lacksValues {
				pending.releaseValues()
			}
		case s.windows[pending.class].isOverdue(pending, now):
			s.enqueueRequest(pending)
		}
	})
	if s.isReceiptWindowFull { // This comes last, because lacksConnection needs the send windows to be still full.
		s.applyHeldReceipts(now)
	}
}

// lacksConnection reports whether the queue of class has not moved for SendTimeout. A node that is
// behind still applies batches, and its window stays full until it reaches their results.
func (s *Session) lacksConnection(class writeClass, now time.Duration) bool {
	isBehind := s.windows[class].isFull(now) && !s.lacksFeed(now)
	return now-s.sendTimes[class] >= SendTimeout && !isBehind
}

func (s *Session) findRequest(sequence uint64) *pendingRequest {
	if index := sequence - s.firstSequence; index < uint64(len(s.window)) {
		return s.window[index]
	}
	return nil
}

// findEntryRequest returns nil unless origin is that of a pending request, and not of one that
// the node has forgotten in a revert (I16).
func (s *Session) findEntryRequest(origin batch.Origin) *pendingRequest {
	pending := s.findRequest(origin.Sequence)
	if pending == nil || origin.Session != peerpb.TagSession(s.id, pending.write.Nonce) {
		return nil
	}
	return pending
}

// visitRequests calls visit for each pending request in order; visit may complete that request.
func (s *Session) visitRequests(visit func(*pendingRequest)) {
	for _, pending := range s.window {
		if pending != nil {
			visit(pending)
		}
	}
}

func (s *Session) enqueueRequest(pending *pendingRequest) {
	if !pending.isQueued && !pending.hasReceipt {
		pending.isQueued = true
		s.windows[pending.class].setInFlight(pending, false)
		cost := pending.size
		if pending.Transaction != nil {
			cost += writeOverhead
		}
		s.sendQueues[pending.class].PushItem(pending.getSizeAccount(), pending.write.Sequence, cost)
	}
}

func (s *Session) abandonRequest(pending *pendingRequest, cause error) {
	switch {
	case pending.firstAttemptFailure != nil:
		s.completeRequest(pending, NewUnorderedResult(&pending.Request, pending.firstAttemptFailure))
	case pending.isSent:
		s.completeRequest(pending, Result{Outcome: Unknown, Err: cause})
	default:
		s.completeRequest(pending, NewUnorderedResult(&pending.Request, cause))
	}
	if pending.isClosing {
		s.resubmitClose(pending)
	}
}

// resubmitClose continues the close of abandoned under a new sequence number, because the window cannot advance past a pending one (I10).
func (s *Session) resubmitClose(abandoned *pendingRequest) {
	pending := &pendingRequest{Request: Request{Client: abandoned.Client, ID: abandoned.ID}, write: abandoned.write, isAnswered: true}
	s.startClose(pending)
	pending.size = pending.write.SizeVT()
	s.submitPending(pending, s.tickTime)
}

func (s *Session) startClose(pending *pendingRequest) {
	if !pending.isClosing {
		pending.write, pending.isClosing = newCloseRequest(pending.write), true
		s.closeCounts[pending.getScopedID()]++
	}
}

// failWrite ends the attempt of a write whose sync may have failed, and reports whether the request stays pending
// to close its ID. The refusal waits for that record, which a repeat through another node could otherwise overtake.
func (s *Session) failWrite(pending *pendingRequest, cause error) (isPending bool) {
	if pending.ID == "" {
		s.completeRequest(pending, Result{Outcome: Refused, Err: cause})
		return false
	}
	if pending.IsFirstAttempt && pending.firstAttemptFailure == nil {
		pending.firstAttemptFailure = cause
	}
	s.startClose(pending)
	return true
}

func (s *Session) completeRequest(pending *pendingRequest, result Result) {
	if !pending.isAnswered {
		s.completions = append(s.completions, Completion{pending.callback, result})
	}
	s.pendingCount--
	if id := pending.getScopedID(); pending.isClosing {
		if s.closeCounts[id]--; s.closeCounts[id] == 0 {
			delete(s.closeCounts, id)
		}
	}
	s.windows[pending.class].setInFlight(pending, false)
	if pending.hasReceipt {
		s.receiptSize -= pending.receiptSize
	} else {
		s.addPendingSize(pending, -pending.size)
	}
	s.window[pending.write.Sequence-s.firstSequence] = nil
	for len(s.window) > 0 && s.window[0] == nil {
		s.window = s.window[1:]
		s.firstSequence++
	}
	if pending.isQueued {
		s.sendQueues[pending.class].DiscardItems(pending.getSizeAccount(), func(sequence uint64) bool { return s.findRequest(sequence) == nil })
	}
}
