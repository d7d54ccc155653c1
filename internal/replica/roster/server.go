package roster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// responseTimeout is ample time for every member that runs to report, or to renew its entry.
const responseTimeout = 2 * time.Second

// Register adds the Fleet and FleetAdmin services to registrar.
func (a *Agent) Register(registrar grpc.ServiceRegistrar) {
	peerpb.RegisterFleetServer(registrar, fleetServer{agent: a})
	peerpb.RegisterFleetAdminServer(registrar, adminServer{agent: a})
}

type fleetServer struct {
	peerpb.UnsafeFleetServer
	agent *Agent
}

func (s fleetServer) SendReports(stream peerpb.Fleet_SendReportsServer) error {
	a := s.agent
	for childID := uint64(0); ; {
		switch report, err := stream.Recv(); {
		case err != nil:
			a.updateAggregator(func(time.Duration) { a.aggregator.RemoveChild(childID) })
			return err
		case report.IsForParent:
			childID = report.SenderId
			a.updateAggregator(func(now time.Duration) { a.aggregator.ObserveChild(report, now) })
		default:
			a.mutex.Lock()
			a.recordReport(report)
			a.mutex.Unlock()
		}
	}
}

func (s fleetServer) ListMembers(context.Context, *peerpb.ListMembersRequest) (*peerpb.ListMembersResponse, error) {
	return s.agent.ListMembers(), nil
}

type adminServer struct {
	peerpb.UnsafeFleetAdminServer
	agent *Agent
}

func (s adminServer) checkNode() error {
	switch options := s.agent.options; {
	case !options.Entry.IsVoter:
		return status.Errorf(codes.Unavailable, "%s is not a voter", options.Entry.Name)
	case options.Store.GetHead().FormatVersion < batch.FormatVersion2:
		return status.Error(codes.FailedPrecondition, ErrInactive.Error())
	}
	return nil
}

func (s adminServer) saveUpdate(ctx context.Context, update *peerpb.StateUpdate) error {
	switch _, err := s.agent.options.SaveRequest(ctx, Request{StateUpdate: update}); {
	case err == nil:
		return nil
	case errors.Is(err, ErrRefused):
		return status.Error(codes.FailedPrecondition, err.Error())
	default:
		return status.Error(codes.DeadlineExceeded, err.Error())
	}
}

// RemoveMembers first asks the fleet to report. Several entries can share a name, and only the silent ones are removed.
func (s adminServer) RemoveMembers(ctx context.Context, request *peerpb.RemoveMembersRequest) (*peerpb.RemoveMembersResponse, error) {
	if err := s.checkNode(); err != nil {
		return nil, err
	}
	a := s.agent
	index, err := a.passBarrier(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	head := a.options.Store.GetHead()
	entries := a.listEntries(head)
	for _, name := range request.Names {
		if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Name == name }) {
			return nil, status.Errorf(codes.FailedPrecondition, "the roster has no node named %q", name)
		}
	}
	waiting, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	confirmation := a.runConfirmation(waiting, Target{Index: index})
	a.mutex.Lock()
	silent := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return confirmation.hasConfirmed(entry.RosterEntry) })
	a.mutex.Unlock()
	var locations []Location
	for _, name := range request.Names {
		previousCount := len(locations)
		for _, entry := range silent {
			if entry.Name == name {
				locations = append(locations, entry.Location)
			}
		}
		if len(locations) == previousCount {
			return nil, status.Errorf(codes.FailedPrecondition, "node %q is running; it leaves the roster when it is stopped", name)
		}
	}
	return &peerpb.RemoveMembersResponse{}, s.saveUpdate(ctx, NewRemoval(head.State, locations...))
}

func (s adminServer) SetMaxStaleness(ctx context.Context, request *peerpb.SetMaxStalenessRequest) (*peerpb.SetMaxStalenessResponse, error) {
	bound := time.Duration(request.MaxStalenessNanos)
	if err := ValidateMaxStaleness(bound); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.checkNode(); err != nil {
		return nil, err
	}
	if err := s.saveUpdate(ctx, NewMaxStalenessUpdate(bound, rand.Uint64())); err != nil {
		return nil, err
	}
	listEntries := func() []Entry { return s.agent.listEntries(s.agent.options.Store.GetHead()) }
	ctx, cancel := context.WithTimeout(ctx, responseTimeout+renewalSpacing*time.Duration(len(listEntries())))
	defer cancel()
	for ; ; clock.Sleep(ctx, retryInterval) {
		response := &peerpb.SetMaxStalenessResponse{}
		for _, entry := range listEntries() {
			if entry.MaxStalenessNanos != request.MaxStalenessNanos {
				response.PendingNames = append(response.PendingNames, entry.Name)
			}
		}
		if slices.Sort(response.PendingNames); len(response.PendingNames) == 0 || ctx.Err() != nil {
			return response, nil
		}
	}
}
