package native

import (
	"context"
	"fmt"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

var errEmptyRevertPrefix = fmt.Errorf("%w: prefix is empty, which would revert every key", service.ErrInvalid)

// PlanRevert implements api.TidemarkServer.
func (s *Server) PlanRevert(ctx context.Context, request *api.PlanRevertRequest) (*api.PlanRevertResponse, error) {
	if len(request.Prefix) == 0 {
		return nil, server.ConvertReadError(errEmptyRevertPrefix)
	}
	plan, err := s.service.PlanRevert(ctx, request.ClusterId, kv.NewPrefixRange(request.Prefix), request.ToCursor)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	push := &api.TransactRequest{
		Conditions: []*api.Condition{{Unchanged: &api.PrefixState{Prefix: request.Prefix, Cursor: plan.Cursor, KeyCount: plan.KeyCount}}},
		Options:    &api.WriteOptions{ClusterId: plan.ClusterID},
		Push:       true,
	}
	for _, change := range plan.Changes {
		operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: change.Key, Value: change.Value}
		if change.IsDelete {
			operation.Type = api.OperationType_OPERATION_TYPE_DELETE
		}
		push.Operations = append(push.Operations, operation)
	}
	return &api.PlanRevertResponse{Header: convertHeader(plan.Header), Transaction: push}, nil
}

// ListRevertChanges implements api.TidemarkServer.
func (s *Server) ListRevertChanges(ctx context.Context, request *api.ListRevertChangesRequest) (*api.ListRevertChangesResponse, error) {
	if len(request.Prefix) == 0 {
		return nil, server.ConvertReadError(errEmptyRevertPrefix)
	}
	query := service.RevertQuery{Keys: kv.NewPrefixRange(request.Prefix), ToCursor: request.ToCursor, ThroughCursor: request.ThroughCursor}
	if err := parsePageToken(request.PageToken, &query.Start); err != nil {
		return nil, server.ConvertReadError(err)
	}
	page, err := s.service.ListRevertChanges(ctx, convertReadOptions(request.Options), query)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	response := &api.ListRevertChangesResponse{Header: convertHeader(page.Header), KeyCount: page.KeyCount}
	for _, change := range page.Changes {
		response.Changes = append(response.Changes, &api.RevertChange{
			Key: change.Key, Value: change.Value, Deleted: change.IsDelete, Restored: change.IsRestored, Version: change.Version,
		})
	}
	if page.Next != nil {
		response.NextPageToken = fmt.Sprintf(pageTokenFormat, page.Next.Cursor, page.Next.Index)
	}
	return response, nil
}
