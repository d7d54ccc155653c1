package mirror

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The causes for which a mirror refuses a read. Package client documents them.
var (
	ErrLeaseExpired     = errors.New("the mirror has no lease")
	ErrStalenessBound   = errors.New("the mirror may be further behind than the cluster's max-staleness")
	ErrTTLUnknown       = errors.New("the mirror cannot tell whether a TTL has passed")
	ErrNotMirrored      = errors.New("outside the mirror's prefixes")
	ErrPermissionDenied = errors.New("the mirror may not read its prefixes")
	ErrMemoryLimit      = errors.New("the mirror's records exceed its memory limit")
	ErrClusterChanged   = errors.New("cluster identity changed")
	ErrClosed           = errors.New("client is closed")
)

var (
	errNoRenewal      = fmt.Errorf("%w: no node has shown in the last 5 s that it is current", ErrLeaseExpired)
	errInvalidRequest = errors.New("the node refuses the mirror's request")
	// errRecordsDiffer ends a stream, and makes the next one send every value.
	errRecordsDiffer     = errors.New("the mirror's records differ from the node's")
	errMalformedResponse = errors.New("malformed response")
	errRestored          = errors.New("a restore has replaced the cluster")
)

// isWithdrawal reports whether err ends the mirror's right to answer from its records, even with Options.AllowStale.
func isWithdrawal(err error) bool {
	return errors.Is(err, ErrPermissionDenied) || errors.Is(err, errRestored)
}

// classifyStatus adds the matching error of this package to the gRPC status of a stream.
func classifyStatus(err error) error {
	switch status.Code(err) {
	case codes.PermissionDenied, codes.Unauthenticated:
		return fmt.Errorf("%w: %w", ErrPermissionDenied, err)
	case codes.FailedPrecondition:
		return fmt.Errorf("%w: %w", ErrClusterChanged, err)
	case codes.Unimplemented:
		return fmt.Errorf("%w: mirrors need a cluster in format version 4: %w", errors.ErrUnsupported, err)
	case codes.InvalidArgument:
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	default:
		return err
	}
}

// IsTemporary reports whether the cause of a refusal can end without an operator's action.
func IsTemporary(err error) bool {
	for _, lasting := range []error{ErrPermissionDenied, ErrMemoryLimit, ErrClusterChanged, ErrClosed, errors.ErrUnsupported, errInvalidRequest} {
		if errors.Is(err, lasting) {
			return false
		}
	}
	return true
}
