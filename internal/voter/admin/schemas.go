package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// SetSchema sets or deletes the schema of a prefix. The writer checks the limits on all schemas together.
func (s *Server) SetSchema(ctx context.Context, request *peerpb.SetSchemaRequest) (*peerpb.SetSchemaResponse, error) {
	head, row := s.Store.GetHead(), clusterstate.Change{Table: clusterstate.Schemas, Key: string(request.Prefix)}
	if !head.GetFeatures().HasSchemas {
		return nil, s.convertError(errors.New("schemas need format version 4; run tidemark admin upgrade"))
	}
	if request.Document != nil {
		compiled, err := schema.New(row.Key, request.Document)
		if err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		row = compiled.EncodeRow()
	}
	current := head.State.GetRow(row.Table, row.Key)
	// An unchanged row gets a new version too, which refuses the delayed request of an abandoned command.
	update := &peerpb.StateUpdate{Expected: peerpb.EncodeStateRows(current), Changes: peerpb.EncodeStateRows(row)}
	isRepeat, err := s.SaveCommand(ctx, request.Header, update)
	if err == nil && !isRepeat && row.Value == "" && current.Value == "" {
		err = s.convertError(fmt.Errorf("prefix %.256q has no schema; tidemark admin schema show lists those that have one", row.Key))
	}
	return &peerpb.SetSchemaResponse{Cursor: s.Store.GetHead().Cursor}, err
}
