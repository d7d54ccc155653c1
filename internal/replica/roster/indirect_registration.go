package roster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// indirectRegistrationTimeout covers the handshakes with a voter in any region, and a commit.
const indirectRegistrationTimeout = 3 * time.Second

// registerThroughFollower sends the registration that is still needed, if any, to one random voter other than the writer.
// Its success is no proof, because the store need not have applied the registration.
func (a *Agent) registerThroughFollower(ctx context.Context) error {
	head := a.options.Store.GetHead()
	registration := a.NewRegistration(head)
	if registration == nil {
		return nil
	}
	followers := peerpb.ExcludeAddress(peerpb.ListVoters(head.Membership), head.Membership.GetWriter().Address)
	if a.options.Entry.IsVoter || len(followers) == 0 {
		return ErrUnreachable
	}
	a.unresolvedRegistration = registration // Even a saved one may not be in the store yet.
	ctx, cancel := context.WithTimeout(ctx, indirectRegistrationTimeout)
	defer cancel()
	return a.callNode(followers[rand.N(len(followers))].Address, func(connection *grpc.ClientConn) error {
		_, err := peerpb.NewFleetClient(connection).ForwardRegistration(ctx, &peerpb.ForwardRegistrationRequest{Update: registration, ClusterId: head.ClusterID[:]})
		return err
	})
}

// ForwardRegistration applies the writer's rule for a replica's updates itself, because the writer trusts a voter with every entry.
func (s fleetServer) ForwardRegistration(ctx context.Context, request *peerpb.ForwardRegistrationRequest) (*peerpb.ForwardRegistrationResponse, error) {
	a, head, submitted := s.agent, s.agent.options.Store.GetHead(), request.Update
	if err := s.checkIsVoterOf(request.ClusterId); err != nil {
		return nil, err
	}
	if err := validateRegistration(submitted); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	caller, err := a.options.Authenticate(ctx)
	if err == nil {
		err = ownership.AuthorizeUpdate(head.Cluster, caller, submitted)
	}
	if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	// The update fails if a row that the authorization has read changes first.
	pinned := update{head.State, submitted}
	for _, change := range peerpb.DecodeStateRows(submitted.Changes) {
		pinned.expectRow(clusterstate.Roster, change.Key)
		pinned.expectRow(clusterstate.ExpiredMembers, change.Key)
	}
	_, err = a.options.SaveRequest(ctx, Request{StateUpdate: submitted, Client: caller})
	return &peerpb.ForwardRegistrationResponse{}, convertSaveError(err)
}

func validateRegistration(registration *peerpb.StateUpdate) error {
	if len(registration.GetChanges()) == 0 {
		return errors.New("update has no changes, expected a registration")
	}
	for _, row := range registration.Changes {
		if !clusterstate.Table(row.Table).HoldsMembers() {
			return fmt.Errorf("update changes table %d, expected only tables of members", row.Table)
		}
	}
	return registration.Validate()
}

// callNode gives call a connection of its own to address.
func (a *Agent) callNode(address string, call func(*grpc.ClientConn) error) error {
	return callNodeOn(a.options.Network, address, call)
}

func callNodeOn(network transport.Network, address string, call func(*grpc.ClientConn) error) error {
	connection, err := network.Connect(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(connection)
}
