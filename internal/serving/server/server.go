// Package server holds what the API adapters in its subpackages share. An
// adapter only translates: every decision is made by package service.
package server

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

// ConvertReadError returns the gRPC status of a failed read or watch. It
// returns nil and errors that already have a status unchanged.
func ConvertReadError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Error(getReadCode(err), err.Error())
}

func getReadCode(err error) codes.Code {
	switch {
	case errors.Is(err, store.ErrTrimmed), errors.Is(err, store.ErrFutureCursor):
		return codes.OutOfRange
	case errors.Is(err, service.ErrInvalid), errors.Is(err, mirroring.ErrInvalid):
		return codes.InvalidArgument
	case errors.Is(err, auth.ErrPermissionDenied):
		return codes.PermissionDenied
	case errors.Is(err, service.ErrClusterChanged), errors.Is(err, mirroring.ErrOtherLineage):
		return codes.FailedPrecondition
	case errors.Is(err, mirroring.ErrNoLeases):
		return codes.Unimplemented
	case errors.Is(err, service.ErrTTLUndecided):
		return codes.Aborted // Clients would take Unavailable for a failure of the node.
	case errors.Is(err, service.ErrOverloaded):
		return codes.ResourceExhausted
	case errors.Is(err, context.DeadlineExceeded):
		return codes.DeadlineExceeded
	case errors.Is(err, context.Canceled):
		return codes.Canceled
	default:
		return codes.Unavailable
	}
}
