package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ErrUnknownOutcome replaces the failure of a repeated call. The earlier attempt's effect can be the very cause of a refusal.
var ErrUnknownOutcome = errors.New("an attempt ended without a result, and no repeat succeeded")

// Attempts tracks whether any attempt of one command may have taken effect.
type Attempts struct{ hasUnknownOutcome bool }

// TrackCalls returns connection, with its unary calls recorded in a.
func (a *Attempts) TrackCalls(connection grpc.ClientConnInterface) grpc.ClientConnInterface {
	return trackedConnection{connection, a}
}

// ConvertError returns the command's result, given that of its last attempt.
func (a *Attempts) ConvertError(err error) error {
	if code := status.Code(err); a.hasUnknownOutcome && (code == codes.FailedPrecondition || code == codes.Unavailable) {
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, status.Convert(err).Message())
	}
	return err
}

type trackedConnection struct {
	grpc.ClientConnInterface
	attempts *Attempts
}

func (c trackedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	var server peer.Peer
	err := c.ClientConnInterface.Invoke(ctx, method, request, response, append(options, grpc.Peer(&server))...)
	if HasUnknownOutcome(err, server) {
		c.attempts.hasUnknownOutcome = true
	}
	return err
}

// HasUnknownOutcome reports whether a call that returned err will be repeated although it may have taken effect.
// server is the result of its grpc.Peer option, which gRPC sets only if the call was given to a connection.
func HasUnknownOutcome(err error, server peer.Peer) bool {
	return status.Code(err) == codes.Unavailable && server.Addr != nil && findRedirect(err) == nil
}

// findRedirect returns nil unless a node has answered that it did not carry out the call.
func findRedirect(err error) *peerpb.AdminRedirect {
	for _, detail := range status.Convert(err).Details() {
		if redirect, isRedirect := detail.(*peerpb.AdminRedirect); isRedirect {
			return redirect
		}
	}
	return nil
}
