package native

import (
	"context"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/server"
)

// ListSchemas implements api.TidemarkServer.
func (s *Server) ListSchemas(ctx context.Context, request *api.ListSchemasRequest) (*api.ListSchemasResponse, error) {
	schemas, header, err := s.service.ListSchemas(ctx, convertReadOptions(request.Options), request.Prefix)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	response := &api.ListSchemasResponse{Header: convertHeader(header)}
	for _, listed := range schemas {
		response.Schemas = append(response.Schemas, &api.Schema{Prefix: []byte(listed.Prefix), Document: listed.Document})
	}
	return response, nil
}
