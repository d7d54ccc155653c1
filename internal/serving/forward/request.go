// Package forward sends a node's writes to the writer, and learns their
// outcomes from the node's own copy of the journal (I4). A write is saved when
// it appears there, and refused when a later epoch begins without it.
package forward

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Request has at most one of Transaction, Lease, CompactCursor, StateUpdate and UpgradeVersion. With none it is a read barrier.
type Request struct {
	// Transaction must have passed txn.Validate, and must not change afterwards.
	Transaction *txn.Transaction
	// UnsortedPush, if not nil, is Transaction in the caller's order. The fingerprint of format versions 1 and 2
	// covers that order, because a node of release 0.2.0 does not sort a push.
	UnsortedPush *txn.Transaction
	// Lease must be valid.
	Lease *peerpb.LeaseRequest
	// CompactCursor, if not 0, moves the trim point of the whole cluster.
	CompactCursor uint64
	// StateUpdate must be valid. It ends with ErrConditionFailed if an expected row differs.
	StateUpdate *peerpb.StateUpdate
	// UpgradeVersion, if not 0, raises the cluster's format version.
	UpgradeVersion uint32
	// ReportRecipient, if not empty, makes the fleet report to the member at that roster.Location.
	ReportRecipient string
	// ReturnsTTLClock adds the lease.TTLTimestamp at which Transaction is evaluated to Result.Numbers.
	ReturnsTTLClock bool
	// SchemaCheck is the result of validating Transaction. The zero value ends with ErrSchemaChanged if any schema applies.
	SchemaCheck schema.Check

	// TraceParent, if not empty, is the W3C traceparent under which the writer records its spans.
	TraceParent string

	Client identity.Client
	// Rights, if not nil, lets EncodeValues use the values that Client may read as bases.
	Rights ReadRights
	// IsOutdated, if not nil, reports whether the machine has been restored since the client connected.
	IsOutdated func() bool
	// OnValuesReleased, if not nil, lets the forwarder drop the values of Transaction while a node that is behind waits for the result.
	// It receives what is left, at most once and before the result. It runs under the Forwarder's lock, and must not block.
	OnValuesReleased func(remaining *txn.Transaction)
	// ID, if not empty, makes every attempt of Client return the result of the first.
	ID string
	// FingerprintKey is txn.GetFingerprintKey of the node's state. A Forwarder sets it.
	FingerprintKey string
	// IsFirstAttempt promises that no node has seen ID before.
	IsFirstAttempt bool
	// FirstAttemptEpoch, if not 0, is the earliest epoch in which another attempt with ID may have been ordered.
	// Unless every later epoch is known to be planned, this attempt only closes ID (P2).
	FirstAttemptEpoch uint64
	// RetryAfterCursor is a cursor that the client saw before its first attempt,
	// or 0. It lets the writer detect an attempt past the window of request IDs, which may be
	// a first attempt that was delayed for longer than its retry. Without it, the ID is kept for a day.
	RetryAfterCursor uint64

	encoded encodedTransaction
	// isEncodingDeferred is true if EncodeValues is to run when the request is first sent.
	isEncodingDeferred bool
}

// isOnlyAttempt reports whether the request's outcome follows from this attempt
// alone. If not, another forwarder may hold an attempt, and only a saved record can refuse it.
func (r *Request) isOnlyAttempt() bool { return r.ID == "" || r.IsFirstAttempt }

// hashRequestID gives a request ID a fixed size. The writer scopes the result to the client.
func hashRequestID(id string) batch.RequestID { return xxh3.HashString128(id).Bytes() }

// Outcome is what a caller may conclude about a request.
type Outcome uint8

const (
	// Unknown means that the request may or may not take effect.
	Unknown Outcome = iota
	// Saved means that the request's conditions held and its effects are durable.
	Saved
	// Refused means that the Then branch never takes effect. With ErrConditionFailed the Else branch did.
	Refused
)

func (o Outcome) String() string { return [...]string{"unknown", "saved", "refused"}[o] }

// Result is the answer to a Request.
type Result struct {
	Outcome Outcome
	// Err is nil if Outcome is Saved. Otherwise it wraps one of this package's errors, or a context's.
	Err error
	// IsIDOpen is true if only this first attempt is refused: no saved record keeps a later one with its ID from being applied.
	IsIDOpen bool
	// Cursor is 0 if the journal does not record the request. Otherwise it is the
	// request's own cursor if it changed data, or the cursor that it was evaluated at.
	// The node's store has reached it.
	Cursor uint64
	// ReportIndex is the batch that requests reports for Request.ReportRecipient, or 0.
	ReportIndex uint64
	// HasMutations reports whether this attempt changed data, and so was evaluated at Cursor - 1.
	HasMutations bool
	// IsRepeat reports whether the writer answered a StateUpdate with the result of an earlier attempt.
	IsRepeat bool
	// Numbers holds the result of each increment, or what a peerpb.LeaseAction returns.
	Numbers []int64
}

// Causes that the writer records in the journal.
var (
	ErrConditionFailed   = errors.New("a condition does not hold")
	ErrRequestClosed     = errors.New("the request ID was closed after its writer failed; use a new ID to write again")
	ErrRequestExpired    = errors.New("the cluster cannot tell whether the request ID was used: it is older than the remembered results, or than a restore, or its refusal cannot be compared")
	ErrTooManyRequestIDs = errors.New("this attempt was not applied, because the client has used up its 24-hour quota of request IDs without retry_after_cursor")
	ErrRequestIDReused   = errors.New("the request ID was already used for a different transaction")
	ErrTooLarge          = fmt.Errorf("the transaction's ranges cover more than %d keys, counting one more for each 4 KiB of a compared value, or %d bytes of keys; use narrower ones", kv.MaxScannedKeyCount, kv.MaxEffectSize)
	ErrKeyNotFound       = errors.New("the key whose value or TTL should be kept is absent")
	ErrUnreadable        = errors.New("the writer could not read a value that the transaction needs")
	ErrAlreadyCompacted  = errors.New("the cursor is already compacted")
	ErrFutureCursor      = errors.New("the journal has not reached the cursor")
	ErrForbidden         = errors.New("the writer does not allow it")
	ErrInvalid           = errors.New("the writer does not accept the request")
	ErrLeaseNotFound     = errors.New("the lease was never granted, or has ended")
	ErrLeaseExists       = errors.New("the lease ID is in use")
	ErrTooManyLeases     = errors.New("this client holds too many leases")
	ErrNotInteger        = errors.New("the value to increment is not a decimal 64-bit integer")
	ErrOverflow          = errors.New("the result of the increment does not fit in a signed 64-bit integer")
	ErrPrefixLocked      = errors.New("a migration has locked the prefix; write to etcd instead, or end the migration with tidemark migrate-etcd ADDRESS PREFIX --finish")
	ErrSchemaViolated    = errors.New("a value violates a schema")
	ErrSchemaChanged     = errors.New("the schemas changed after each validation of the write")
)

// Causes that the forwarding node determines.
var (
	ErrUnavailable   = errors.New("no writer is reachable")
	ErrStorageFailed = errors.New("the writer's storage failed")
	ErrWriterChanged = errors.New("the writer changed before the write was saved")
	ErrResultMissed  = errors.New("this node skipped the part of the journal that would hold the result")
)

var errorsByOutcome = [...]error{
	batch.OutcomeConditionFailed:  ErrConditionFailed,
	batch.OutcomeClosed:           ErrRequestClosed,
	batch.OutcomeExpired:          ErrRequestExpired,
	batch.OutcomeIDReused:         ErrRequestIDReused,
	batch.OutcomeTooLarge:         ErrTooLarge,
	batch.OutcomeKeyNotFound:      ErrKeyNotFound,
	batch.OutcomeUnreadable:       ErrUnreadable,
	batch.OutcomeAlreadyCompacted: ErrAlreadyCompacted,
	batch.OutcomeFutureCursor:     ErrFutureCursor,
	batch.OutcomeForbidden:        ErrForbidden,
	batch.OutcomeInvalid:          ErrInvalid,
	batch.OutcomeTooManyIDs:       ErrTooManyRequestIDs,
	batch.OutcomeLeaseNotFound:    ErrLeaseNotFound,
	batch.OutcomeLeaseExists:      ErrLeaseExists,
	batch.OutcomeTooManyLeases:    ErrTooManyLeases,
	batch.OutcomeNotInteger:       ErrNotInteger,
	batch.OutcomeOverflow:         ErrOverflow,
	batch.OutcomePrefixLocked:     ErrPrefixLocked,
	batch.OutcomeSchemaViolated:   ErrSchemaViolated,
	batch.OutcomeSchemaChanged:    ErrSchemaChanged,
}

// newRecordedResult returns the result that entry gives request.
func newRecordedResult(request *Request, entry *batch.Entry) Result {
	result := Result{Outcome: Refused, Err: errorsByOutcome[entry.Outcome], Cursor: entry.Cursor, HasMutations: entry.HasMutations(), Numbers: entry.Numbers.Decode()}
	result.IsRepeat = request.StateUpdate != nil && request.ID != "" && entry.RequestID.IsZero()
	if len(entry.Reason) > 0 {
		result.Err = fmt.Errorf("%w: %s", result.Err, entry.Reason)
	}
	switch {
	case entry.Outcome == batch.OutcomeApplied:
		result.Outcome = Saved
	case !entry.Outcome.DecidesRequestID():
		unordered := NewUnorderedResult(request, result.Err)
		result.Outcome, result.IsIDOpen = unordered.Outcome, unordered.IsIDOpen
	}
	return result
}

// NewUnorderedResult returns the result of an attempt that can never be ordered.
func NewUnorderedResult(request *Request, cause error) Result {
	if request.isOnlyAttempt() {
		return Result{Outcome: Refused, Err: cause, IsIDOpen: request.ID != ""}
	}
	return Result{Outcome: Unknown, Err: cause}
}
