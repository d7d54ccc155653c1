package roster

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// deregisterThroughVoters removes the process's rows, each with the certificate of its owner.
// Unlike a forwarded update, it needs no current store, no forwarder and no slot.
func (a *Agent) deregisterThroughVoters(ctx context.Context) error {
	state := a.rows.resolveRows(a.options.Store.GetHead())
	var formerOwners []string
	if state.IsListed {
		formerOwners = append(formerOwners, state.entry.Owner)
	}
	for _, entry := range state.formerEntries {
		formerOwners = append(formerOwners, entry.Owner)
	}
	var removals errgroup.Group
	removals.Go(func() error { return a.requestDeregistration(ctx, a.options.Network) })
	for _, owner := range formerOwners {
		if owner == "" || owner == a.options.GetOwner() {
			continue
		}
		removals.Go(func() error {
			network, err := a.options.NewFormerNetwork(owner)
			if err != nil {
				return err
			}
			return a.requestDeregistration(ctx, network)
		})
	}
	return removals.Wait()
}

// requestDeregistration asks all other voters to remove the rows that the certificate of network owns, and returns nil once one has.
func (a *Agent) requestDeregistration(ctx context.Context, network transport.Network) error {
	head := a.options.Store.GetHead()
	voters := peerpb.ExcludeAddress(peerpb.ListVoters(head.Membership), a.options.Entry.Address)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, indirectRegistrationTimeout)
	defer cancel()
	results := make(chan error, len(voters))
	for _, voter := range voters {
		calls.Go(func() {
			results <- callNodeOn(network, voter.Address, func(connection *grpc.ClientConn) error {
				_, err := peerpb.NewFleetClient(connection).Deregister(ctx, &peerpb.DeregisterRequest{ClusterId: head.ClusterID[:], MemberId: a.options.Entry.MemberId})
				return err
			})
		})
	}
	err := ErrUnreachable
	for range voters {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// Deregister completes the removal even if the caller exits first, or loses its connection with its slot.
func (s fleetServer) Deregister(ctx context.Context, request *peerpb.DeregisterRequest) (*peerpb.DeregisterResponse, error) {
	a := s.agent
	if err := s.checkIsVoterOf(request.ClusterId); err != nil {
		return nil, err
	}
	if request.MemberId%2 == 0 {
		return nil, status.Errorf(codes.InvalidArgument, "member_id is %d, expected an odd number", request.MemberId)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), indirectRegistrationTimeout)
	defer cancel()
	for {
		// A voter without a quorum refuses early, so that it does not delay the shutdown of a whole cluster.
		liveDuration := a.options.GetSafeTime() + maxLiveStaleness - a.options.Clock.GetElapsed()
		if liveDuration <= 0 {
			return nil, status.Errorf(codes.Unavailable, "%s is stale", a.options.Entry.Name)
		}
		attempt, cancelAttempt := context.WithTimeout(ctx, liveDuration)
		err := a.removeProcessRows(attempt, request.MemberId)
		cancelAttempt()
		if errors.Is(err, errUnauthenticated) {
			return nil, status.Error(codes.PermissionDenied, err.Error())
		}
		if err == nil || !clock.Sleep(ctx, retryInterval) {
			return &peerpb.DeregisterResponse{}, convertSaveError(err)
		}
	}
}

var errUnauthenticated = errors.New("the caller's certificate does not count")

// removeProcessRows removes the rows with processID that the caller in ctx owns.
func (a *Agent) removeProcessRows(ctx context.Context, processID uint64) error {
	if _, err := a.options.SaveRequest(ctx, Request{}); err != nil { // The store then has every saved registration and revocation.
		return err
	}
	caller, err := a.options.AuthenticateWithoutSlot(ctx)
	if err != nil {
		return errors.Join(errUnauthenticated, err)
	}
	removal := newUpdate(a.options.Store.GetHead().State)
	for _, table := range clusterstate.MemberTables {
		for key, value := range removal.state.GetRows(table).ListFrom("") {
			if entry := peerpb.DecodeRosterEntry(value); entry.GetProcessID() == processID && ownership.IsWritableBy(entry, peerpb.FormatOwner(caller)) {
				removal.removeEntry(table, Location(key))
			}
		}
	}
	if len(removal.Changes) > 0 {
		_, err = a.options.SaveRequest(ctx, Request{StateUpdate: removal.StateUpdate})
	}
	return err
}

// checkIsVoterOf returns a gRPC error unless this node is a voter of the cluster with clusterID.
func (s fleetServer) checkIsVoterOf(clusterID []byte) error {
	if err := (adminServer{agent: s.agent}).checkIsVoter(); err != nil {
		return err
	}
	if own := s.agent.options.Store.GetHead().ClusterID; !bytes.Equal(clusterID, own[:]) {
		return status.Errorf(codes.FailedPrecondition, "cluster_id is %.16x, expected %v", clusterID, own)
	}
	return nil
}
