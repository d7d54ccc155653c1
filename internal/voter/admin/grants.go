package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// ErrNoGrantRows refuses what a node of the previous release would misread.
var ErrNoGrantRows = errors.New("templates, manage, clients and the change of one grant need format version 4: run tidemark admin upgrade")

// editGrants changes some grants. The writer checks that the caller may do so.
func (s *Server) editGrants(ctx context.Context, request *peerpb.ReplaceGrantsRequest) (*peerpb.PolicyChange, error) {
	if err := s.checkPolicyAvailable(); err != nil {
		return nil, err
	}
	if !s.Store.GetHead().GetFeatures().HasGrantRows {
		return nil, s.convertError(ErrNoGrantRows)
	}
	edit, err := sequencer.DecodeGrantEdit(request.Edit)
	if err == nil {
		err = edit.Validate()
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	update := &peerpb.StateUpdate{GrantEdit: request.Edit, Description: describeEdit(edit)}
	_, err = s.SaveCommand(ctx, request.Header, update)
	s.Logger.Info("administrator applies permissions", "name", auth.GetClient(ctx).Name, "change", update.Description, "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

func describeEdit(edit access.Edit) string {
	description := fmt.Sprint(len(edit.Rows), " grants")
	for line := range edit.DescribeRows {
		line = fmt.Sprintf("%.*s", audit.MaxChangeSize+1, line)
		if len(edit.Rows) == 1 {
			return line
		}
		description += "; " + line
		if len(description) > audit.MaxChangeSize {
			break
		}
	}
	return description
}
