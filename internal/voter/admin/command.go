package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var (
	// errCommandConflict means that no attempt with the header ever takes effect. A caller that still runs starts again with a new one.
	errCommandConflict = status.Error(codes.Aborted, "a concurrent change was saved first")
	errNoCommandHeader = errors.New("the command has no request ID; use the CLI of this voter's release")
)

// GetCommandHeader begins a command. When it returns, this voter has every change that was saved before the call.
func (s *Server) GetCommandHeader(ctx context.Context, _ *peerpb.GetCommandHeaderRequest) (*peerpb.CommandHeader, error) {
	if err := s.saveRequest(ctx, forward.Request{}); err != nil { // A barrier.
		return nil, err
	}
	head := s.Store.GetHead()
	return &peerpb.CommandHeader{RequestId: rand.Text(), ClusterId: head.ClusterID[:], Cursor: head.Cursor, StateVersion: head.State.GetVersion()}, nil
}

// SaveCommand saves update as the one write of the command with header, unless a row of update has changed since the header was issued.
// If another attempt was recorded first, it returns the result of that one with isRepeat, and discards update.
//
// A command that finds nothing to change must save an empty update, so that a delayed attempt changes nothing either.
func (s *Server) SaveCommand(ctx context.Context, header *peerpb.CommandHeader, update *peerpb.StateUpdate) (isRepeat bool, err error) {
	head := s.Store.GetHead()
	switch {
	case header.GetRequestId() == "":
		return false, s.convertError(errNoCommandHeader)
	case !bytes.Equal(header.ClusterId, head.ClusterID[:]):
		return false, s.convertError(fmt.Errorf("the command is for cluster %.32x, but this is cluster %v", header.ClusterId, head.ClusterID))
	}
	if head.GetFeatures().HasVersionedRows {
		update.MaxRowVersion = new(header.StateVersion)
	}
	result := s.Forwarder.Write(ctx, forward.Request{StateUpdate: update, Client: auth.GetClient(ctx), ID: header.RequestId, RetryAfterCursor: header.Cursor})
	if errors.Is(result.Err, forward.ErrConditionFailed) || errors.Is(result.Err, forward.ErrRequestClosed) {
		return false, errCommandConflict
	}
	return result.IsRepeat, s.convertResult(result)
}
