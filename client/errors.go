package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// Errors to test for with errors.Is. Every failed write matches exactly one of
// ErrRefused and ErrUnknown.
var (
	// ErrRefused means that the write will never appear on any node.
	ErrRefused = errors.New("write refused")
	// ErrUnknown means that the write may have been saved, or may be saved
	// later. See WriteError.RequestID.
	ErrUnknown = errors.New("write outcome unknown")
	// ErrConditionFailed is the refusal of a write with an outdated version.
	ErrConditionFailed = errors.New("condition failed")
	// ErrTrimmed means that the requested history is no longer retained.
	ErrTrimmed = kv.ErrTrimmed
	// ErrClusterChanged means that the endpoints serve another history, as after
	// a restore. Discard all cursors and cached records, and create a new Client.
	ErrClusterChanged = mirror.ErrClusterChanged
	// ErrClosed means that the Client or the Mirror was closed.
	ErrClosed = mirror.ErrClosed
)

// WriteError is the error of a write that is not known to be saved.
type WriteError struct {
	// Outcome is api.Outcome_OUTCOME_REFUSED or api.Outcome_OUTCOME_UNKNOWN.
	Outcome api.Outcome
	Code    api.WriteCode
	Reason  string
	// Cursor is the cursor at which a failed condition was evaluated.
	Cursor uint64
	// RequestID and RetryAfterCursor are set for an unknown outcome. To resolve
	// it, copy them into the same Transaction and submit that again.
	RequestID        string
	RetryAfterCursor uint64

	// cause is the local error that ended the write, if any.
	cause error
}

func (e *WriteError) Error() string {
	return fmt.Sprintf("%v: %s", e.getOutcomeError(), e.Reason)
}

// Is matches the sentinel errors that describe the outcome and the code.
func (e *WriteError) Is(target error) bool {
	return target == e.getOutcomeError() ||
		target == ErrConditionFailed && e.Code == api.WriteCode_WRITE_CODE_CONDITION_FAILED ||
		target == ErrClusterChanged && e.Code == api.WriteCode_WRITE_CODE_CLUSTER_CHANGED
}

// Unwrap returns the context error or ErrClosed that ended the write, if any.
func (e *WriteError) Unwrap() error {
	return e.cause
}

func (e *WriteError) getOutcomeError() error {
	if e.Outcome == api.Outcome_OUTCOME_REFUSED {
		return ErrRefused
	}
	return ErrUnknown
}

// statusError is a gRPC status that prints as its message alone.
type statusError struct {
	status *status.Status
}

func convertStatus(err error) error {
	return statusError{status.Convert(err)}
}

func (e statusError) Error() string              { return rpc.DescribeError(e.status.Err()) }
func (e statusError) GRPCStatus() *status.Status { return e.status }

func (e statusError) Is(target error) bool {
	return target == ErrTrimmed && e.status.Code() == codes.OutOfRange ||
		target == ErrClusterChanged && e.status.Code() == codes.FailedPrecondition
}
