package etcd

import (
	"cmp"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

// etcdErrors lists the causes for which etcd defines an error that implies no
// effect. Clients match these by their exact text. The first match applies.
var etcdErrors = []struct{ cause, status error }{
	{auth.ErrPermissionDenied, rpctypes.ErrGRPCPermissionDenied},
	{forward.ErrForbidden, rpctypes.ErrGRPCPermissionDenied},
	{service.ErrOverloaded, rpctypes.ErrGRPCRequestTooManyRequests},
	{store.ErrTrimmed, rpctypes.ErrGRPCCompacted},
	{store.ErrFutureCursor, rpctypes.ErrGRPCFutureRev},
	{forward.ErrFutureCursor, rpctypes.ErrGRPCFutureRev},
	{forward.ErrAlreadyCompacted, rpctypes.ErrGRPCCompacted},
	{forward.ErrKeyNotFound, rpctypes.ErrGRPCKeyNotFound},
	{forward.ErrLeaseNotFound, rpctypes.ErrGRPCLeaseNotFound},
	{forward.ErrLeaseExists, rpctypes.ErrGRPCLeaseExist},
	{txn.ErrDuplicateKey, rpctypes.ErrGRPCDuplicateKey},
}

func findEtcdError(err error) error {
	for _, entry := range etcdErrors {
		if errors.Is(err, entry.cause) {
			return entry.status
		}
	}
	return nil
}

func convertReadError(err error) error {
	if etcdError := findEtcdError(err); etcdError != nil {
		return etcdError
	}
	return server.ConvertReadError(err)
}

// newAmbiguousError returns the status of a write that is or may be saved. It must not be DeadlineExceeded
// or Canceled, on which clientv3 sends any call again while its caller's context is live.
func newAmbiguousError(format string, arguments ...any) error {
	return status.Errorf(codes.Unavailable, format, arguments...)
}

// convertWriteError returns the status of a write that was not saved. It is
// Unavailable if the outcome is unknown, and otherwise only as errNotServing.
func convertWriteError(result forward.Result) error {
	if result.Outcome == forward.Unknown {
		return newAmbiguousError("the outcome of the write is unknown: %v", result.Err)
	}
	if etcdError := findEtcdError(result.Err); etcdError != nil {
		return etcdError
	}
	if errors.Is(result.Err, forward.ErrSchemaViolated) {
		return status.Error(codes.InvalidArgument, "the write was refused: "+result.Err.Error())
	}
	if errors.Is(result.Err, service.ErrUnavailable) {
		return errNotServing
	}
	if errors.Is(result.Err, service.ErrInvalid) && !errors.Is(result.Err, service.ErrCannotConfirm) {
		return rpctypes.ErrGRPCRequestTooLarge // The translation has ruled out everything but sizes.
	}
	return newRefusal(result.Err.Error())
}

// convertRepeatableError returns the status of a request that the client may send again, whatever its outcome.
func convertRepeatableError(err error) error {
	return cmp.Or(findEtcdError(err), status.Error(codes.Unavailable, err.Error()))
}

func newRefusal(reason string) error {
	return status.Error(codes.Aborted, "the write was refused: "+reason)
}
