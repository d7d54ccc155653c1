package admin

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// searchTimeout outlasts an election.
	searchTimeout = 5 * time.Second
	retryInterval = 100 * time.Millisecond
)

// RepeatThroughElection repeats attempt while it returns codes.Unavailable, for up to searchTimeout.
func RepeatThroughElection(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(searchTimeout); ; {
		err := attempt()
		if status.Code(err) != codes.Unavailable {
			return err
		}
		if time.Now().After(deadline) {
			return status.Errorf(codes.Unavailable, "no voter can carry out the request (last answer: %s)", status.Convert(err).Message())
		}
		if !clock.Sleep(ctx, retryInterval) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// Call calls call with one node after another, following redirects, until one
// does not answer codes.Unavailable. It returns the last answer, or ErrUnknownOutcome.
func Call(ctx context.Context, network transport.Network, addresses []string, call func(peerpb.AdminClient) error) error {
	var attempts Attempts
	return attempts.ConvertError(RepeatThroughElection(ctx, func() error {
		return callEachNode(network, addresses, func(connection *grpc.ClientConn) error {
			return call(peerpb.NewAdminClient(attempts.TrackCalls(connection)))
		})
	}))
}

func callEachNode(network transport.Network, queue []string, call func(*grpc.ClientConn) error) (err error) {
	connections := map[string]*grpc.ClientConn{}
	defer func() {
		for _, connection := range connections {
			connection.Close()
		}
	}()
	var tried []string
	for len(queue) > 0 {
		if err := startConnections(network, queue, connections); err != nil {
			return err
		}
		tried = append(tried, queue[0])
		err = call(connections[queue[0]])
		if status.Code(err) != codes.Unavailable {
			return err
		}
		if findRedirect(err) == nil {
			network.ReportFailure(queue[0])
		}
		queue = slices.Concat(findRedirect(err).GetAddresses(), queue)
		queue = slices.DeleteFunc(queue, func(address string) bool { return slices.Contains(tried, address) })
	}
	return err
}

// startConnections dials all new addresses at once, so that the timeouts of silent nodes do not add up.
func startConnections(network transport.Network, addresses []string, connections map[string]*grpc.ClientConn) error {
	for _, address := range addresses {
		if connections[address] != nil {
			continue
		}
		connection, err := network.Connect(address)
		if err != nil {
			return err
		}
		connection.Connect()
		connections[address] = connection
	}
	return nil
}
