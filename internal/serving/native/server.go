// Package native serves the native gRPC API, which api/tidemark.proto documents.
package native

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// Server implements api.TidemarkServer.
type Server struct {
	api.UnimplementedTidemarkServer
	service *service.Service
}

// Register adds the native API of backend to registrar. The result also serves the HTTP gateway.
func Register(registrar grpc.ServiceRegistrar, backend *service.Service) *Server {
	s := &Server{service: backend}
	description := api.Tidemark_ServiceDesc
	server.ReplaceHandler(&description, api.Tidemark_MultiGet_FullMethodName, s.streamMultiGet)
	server.ReplaceHandler(&description, api.Tidemark_List_FullMethodName, s.streamList)
	registrar.RegisterService(&description, s)
	return s
}

// GetStatus implements api.TidemarkServer.
func (s *Server) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.NodeStatus, error) {
	status := s.service.GetCallerStatus(ctx)
	response := &api.NodeStatus{
		Name:        status.Name,
		Role:        "replica",
		Region:      status.Region,
		Version:     status.Version,
		Upstream:    status.Upstream,
		State:       "live",
		Reason:      status.StaleReason,
		Admitted:    status.IsAdmitted,
		Serving:     status.IsServing,
		Complete:    status.IsComplete,
		ClusterId:   status.ClusterID,
		Cursor:      status.Cursor,
		BatchIndex:  status.Index,
		Epoch:       status.Epoch,
		TrimCursor:  status.TrimCursor,
		KeyCount:    status.KeyCount,
		Warnings:    status.Warnings,
		Phase:       status.Phase,
		CopiedBytes: uint64(status.CopiedBytes),
		TotalBytes:  uint64(status.TotalBytes),
		SecondsLeft: status.TimeLeft.Seconds(),

		MirrorCount:        uint32(status.Mirrors.StreamCount),
		MirrorLeaseCount:   uint32(status.Mirrors.LeaseCount),
		FleetTimeoutMs:     uint64(status.FleetTimeout.Milliseconds()),
		RollbackProtection: s.service.DescribeRollbackProtection(),
		FormatVersion:      s.service.GetFormatVersion(),
	}
	for _, b := range status.Bottlenecks {
		response.Bottlenecks = append(response.Bottlenecks, &api.Bottleneck{Kind: b.Kind, Node: b.Node, Peer: b.Peer, Description: b.Description})
	}
	for _, name := range slices.Sorted(maps.Keys(status.StageDurations)) {
		response.WriteStages = append(response.WriteStages, &api.WriteStage{Name: string(name), MeanMs: float64(status.StageDurations[name].Microseconds()) / 1000})
	}
	if status.IsVoter {
		response.Role = "voter"
	}
	if status.IsStale() {
		response.State = "stale"
	}
	if status.Membership != nil {
		response.Writer = status.Membership.GetWriter().Name
	}
	return response, nil
}

func convertHeader(header service.Header) *api.Header {
	return &api.Header{ClusterId: header.ClusterID, Cursor: header.Cursor, Stale: header.IsStale(), StaleReason: header.StaleReason}
}
