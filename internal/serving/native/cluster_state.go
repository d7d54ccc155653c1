package native

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
)

// GetClusterState implements api.TidemarkServer. Before the upgrade it answers as a node of format version 1 does.
func (s *Server) GetClusterState(ctx context.Context, request *api.GetClusterStateRequest) (*api.GetClusterStateResponse, error) {
	header, uptime, state, err := s.service.ExportClusterState(ctx, convertReadOptions(request.Options))
	if errors.Is(err, forward.ErrNotUpgraded) {
		return nil, status.Error(codes.Unimplemented, err.Error())
	} else if err != nil {
		return nil, server.ConvertReadError(err)
	}
	return &api.GetClusterStateResponse{Header: convertHeader(header), State: state, UptimeNs: uint64(uptime)}, nil
}
