package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ErrUnknownOutcome replaces the failure of a repeated call. The earlier attempt's effect can be the very cause of a refusal.
var ErrUnknownOutcome = errors.New("an attempt ended without a result, and no repeat succeeded")

var errPreviousRelease = errors.New("the node runs an earlier release; upgrade one voter, or use the CLI of the voters' release")

// Attempts is the state that the attempts of one command share.
type Attempts struct {
	// header is nil until a voter has issued one, and once the journal has decided it.
	header            *peerpb.CommandHeader
	hasUnknownOutcome bool
}

// TrackCalls returns connection, with its unary calls recorded in a. It fills in the field "header" of each request that has one.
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
	command, isCommand := request.(commandRequest)
	if !isCommand {
		return c.sendAttempt(ctx, method, request, response, options)
	}
	for {
		// Every attempt asks for a header, because a voter that cannot issue one would also ignore it.
		header, err := fetchCommandHeader(ctx, peerpb.NewAdminClient(c.ClientConnInterface))
		if err != nil {
			return err
		}
		c.attempts.header = cmp.Or(c.attempts.header, header)
		err = c.sendAttempt(ctx, method, copyWithHeader(command, c.attempts.header), response, options)
		isConflict := errors.Is(err, errCommandConflict)
		if err == nil || isConflict {
			*c.attempts = Attempts{} // The journal has decided the request ID, and with it every earlier attempt.
		}
		if !isConflict {
			return err
		}
	}
}

// commandRequest is the request of a command that ends in Server.SaveCommand.
type commandRequest interface {
	proto.Message
	GetHeader() *peerpb.CommandHeader
}

func copyWithHeader(request commandRequest, header *peerpb.CommandHeader) proto.Message {
	message := proto.Clone(request).ProtoReflect()
	message.Set(message.Descriptor().Fields().ByName("header"), protoreflect.ValueOfMessage(header.ProtoReflect()))
	return message.Interface()
}

// fetchCommandHeader redirects the caller to the other voters if node runs the previous release.
func fetchCommandHeader(ctx context.Context, node peerpb.AdminClient) (*peerpb.CommandHeader, error) {
	header, err := node.GetCommandHeader(ctx, &peerpb.GetCommandHeaderRequest{})
	if status.Code(err) != codes.Unimplemented {
		return header, err
	}
	response, err := node.ListVoters(ctx, &peerpb.ListVotersRequest{})
	return nil, newRedirectError(errPreviousRelease, append(findRedirect(err).GetAddresses(), listAddresses(response)...))
}

func (c trackedConnection) sendAttempt(ctx context.Context, method string, request, response any, options []grpc.CallOption) error {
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
