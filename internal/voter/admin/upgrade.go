package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

var errConcurrentChange = errors.New("another administrator's change was saved first; check tidemark admin permissions show, and then repeat yours")

// Upgrade raises the cluster's format version. The caller has checked that every node reads it.
func (s *Server) Upgrade(ctx context.Context, request *peerpb.UpgradeRequest) (*peerpb.UpgradeResponse, error) {
	if err := s.saveRequest(ctx, forward.Request{UpgradeVersion: request.FormatVersion}); err != nil {
		return nil, err
	}
	return &peerpb.UpgradeResponse{FormatVersion: s.Store.GetHead().FormatVersion}, nil
}

// saveRequest forwards an idempotent request from this voter, and returns once its store shows the effect.
func (s *Server) saveRequest(ctx context.Context, request forward.Request) error {
	reason := s.Voter.GetStatus().StaleReason
	if reason != "" && s.Store.GetHead().Index == 0 { // A new cluster can wait for a voter indefinitely.
		return newRedirectError(errors.New(reason), nil)
	}
	if s.Voter.HasLostWriter() {
		return s.convertError(fmt.Errorf("%w, and reaches none: %s", consensus.ErrNotWriter, reason))
	}
	request.Client = auth.GetClient(ctx) // The writer authorizes it in order.
	return s.convertResult(s.Forwarder.Write(ctx, request))
}

func (s *Server) convertResult(result forward.Result) error {
	switch {
	case result.Outcome == forward.Saved:
		return nil
	case result.Outcome == forward.Unknown:
		return status.Error(codes.DeadlineExceeded, result.Err.Error())
	case errors.Is(result.Err, forward.ErrUnavailable), errors.Is(result.Err, forward.ErrWriterChanged):
		return status.Error(codes.Unavailable, result.Err.Error())
	case errors.Is(result.Err, forward.ErrConditionFailed):
		return s.convertError(errConcurrentChange)
	default:
		return s.convertError(result.Err)
	}
}
