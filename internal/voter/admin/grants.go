package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/serving/admission"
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
	_, err = s.SaveCommand(ctx, request.Header, &peerpb.StateUpdate{GrantEdit: request.Edit})
	caller := auth.GetClient(ctx)
	s.Logger.Info("administrator applies permissions", "name", caller.Name, "role", caller.Role,
		"grant_count", len(edit.Rows), "first_change", fmt.Sprintf("%.1000s", edit.DescribeRows()[0]), "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

// encodeManagedRows returns the grants that the caller may change. A manager's call counts as a scan, and its response as that of a read.
func encodeManagedRows(ctx context.Context, policy access.Policy) ([]byte, error) {
	call := admission.GetCall(ctx)
	scan, err := call.BeginScan(ctx)
	if err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	defer scan.Release()
	rights := policy.GetRights(auth.GetClient(ctx))
	encoded := access.EncodeRows(rights.ListManagedRows(policy.Grants))
	if err := call.ReserveResponseMemory(ctx, int64(len(encoded))); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	return encoded, nil
}
