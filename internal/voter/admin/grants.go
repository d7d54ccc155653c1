package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// The bulk work for each row and byte of the grants, in the unit of admission.BulkWork.
const (
	listingCostPerRow, listingCostPerByte = 64, 4
	editCostPerByte                       = 128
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
	edit, err := decodeValidEdit(ctx, request.Edit)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	_, err = s.SaveCommand(ctx, request.Header, &peerpb.StateUpdate{GrantEdit: request.Edit})
	caller := auth.GetClient(ctx)
	s.Logger.Info("administrator applies permissions", "name", caller.Name, "role", caller.Role,
		"grant_count", len(edit.Rows), "first_change", fmt.Sprintf("%.1000s", edit.DescribeRows()[0]), "error", err)
	return &peerpb.PolicyChange{Cursor: s.Store.GetHead().Cursor}, err
}

// decodeValidEdit refuses a client's edit by its size first, since its rules take many times that once they are decoded.
func decodeValidEdit(ctx context.Context, message *peerpb.GrantEdit) (access.Edit, error) {
	if size := len(message.Rows); size > access.MaxPartialEditSize && auth.GetClient(ctx).Role == identity.RoleClient {
		return access.Edit{}, fmt.Errorf("the edit has %d bytes; the limit is %d", size, access.MaxPartialEditSize)
	}
	work := admission.StartBulkWork(ctx)
	defer work.Finish()
	work.AddCost(editCostPerByte * len(message.Rows))
	edit, err := sequencer.DecodeGrantEdit(message)
	if err != nil {
		return edit, err
	}
	return edit, edit.Validate()
}

// encodeManagedRows returns the grants that the caller may change. It measures them first, so a manager's call holds nothing until it has the memory.
func encodeManagedRows(ctx context.Context, policy access.Policy) (encoded []byte, _ error) {
	size := 0
	err := visitManagedRows(ctx, policy, func(row clusterstate.Change) {
		encoded = clusterstate.AppendChange(encoded[:0], row)
		size += len(encoded)
	})
	if err != nil || size == 0 {
		return nil, err
	}
	if err := admission.GetCall(ctx).ReserveResponseMemory(ctx, 2*int64(size)); err != nil { // The response's encoding is a copy.
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	encoded = make([]byte, 0, size)
	err = visitManagedRows(ctx, policy, func(row clusterstate.Change) { encoded = clusterstate.AppendChange(encoded, row) })
	return encoded, err
}

// visitManagedRows reads all grants, as bulk work, and passes on what the caller may change.
func visitManagedRows(ctx context.Context, policy access.Policy, visit func(clusterstate.Change)) error {
	work := admission.StartBulkWork(ctx)
	defer work.Finish()
	rights := policy.GetRights(auth.GetClient(ctx))
	for row, wholeSize := range rights.ListManagedRows(policy.Grants) {
		if err := ctx.Err(); err != nil {
			return status.FromContextError(err).Err()
		}
		if row.Value != "" {
			visit(row)
		}
		work.AddCost(listingCostPerRow + listingCostPerByte*wholeSize)
	}
	return nil
}
