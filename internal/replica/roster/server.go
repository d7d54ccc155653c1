package roster

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Register adds the Fleet and FleetAdmin services to registrar.
func (a *Agent) Register(registrar grpc.ServiceRegistrar) {
	peerpb.RegisterFleetServer(registrar, fleetServer{agent: a})
	peerpb.RegisterFleetAdminServer(registrar, adminServer{agent: a})
}

type fleetServer struct {
	peerpb.UnsafeFleetServer
	agent *Agent
}

// SendReports checks the sender's certificate for each report, since a stream outlasts a revocation.
func (s fleetServer) SendReports(stream peerpb.Fleet_SendReportsServer) error {
	a := s.agent
	transport.SendServerID(stream, a.options.Entry.Address)
	var childID uint64
	defer a.updateAggregator(func(time.Duration) { a.aggregator.RemoveChild(childID) })
	for {
		report, err := stream.Recv()
		if err != nil {
			return err
		}
		sender, err := a.options.Authenticate(stream.Context())
		owner := peerpb.FormatOwner(sender)
		switch {
		case err != nil:
			return status.Error(codes.PermissionDenied, err.Error())
		case !report.IsForParent:
			a.mutex.Lock()
			a.recordReport(report, owner)
			a.mutex.Unlock()
		case MayMergeReports(a.options.GetOwner(), owner):
			childID = report.SenderId
			a.updateAggregator(func(now time.Duration) { a.aggregator.ObserveChild(report, now) })
		default:
			return status.Errorf(codes.FailedPrecondition, "%s merges only the reports of its own certificate's name", a.options.Entry.Name)
		}
	}
}

func (s fleetServer) ListMembers(_ context.Context, request *peerpb.ListMembersRequest) (*peerpb.ListMembersResponse, error) {
	if len(request.MemberIds) > 0 {
		return selectMembers(s.agent.ListMembers(), request.MemberIds), nil
	}
	response := s.agent.ListMembers()
	if s.agent.options.Entry.IsVoter {
		response.Agents = s.agent.ListAgents()
	}
	return response, nil
}
