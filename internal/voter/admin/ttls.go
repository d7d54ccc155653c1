package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var errDowntimeChanged = errors.New("the downtime has changed since the request was sent")

// GetStateVersion returns the condition for ResumeTTLs or PurgeHistory.
func (s *Server) GetStateVersion(ctx context.Context, _ *peerpb.GetStateVersionRequest) (*peerpb.StateVersion, error) {
	if err := s.saveRequest(ctx, forward.Request{}); err != nil { // A barrier.
		return nil, err
	}
	head := s.Store.GetHead()
	return &peerpb.StateVersion{Cursor: head.Cursor, DowntimeVersion: encodeDowntimeVersion(head)}, nil
}

// encodeDowntimeVersion includes the cluster ID, because two restores of one backup can have equal downtime rows.
func encodeDowntimeVersion(head *store.Head) []byte {
	return slices.Concat(head.ClusterID[:], []byte(lease.GetDowntime(head.State).EncodeRow().Value))
}

// ResumeTTLs fills the gap in the downtime, at most once however often it is called.
func (s *Server) ResumeTTLs(ctx context.Context, request *peerpb.ResumeTTLsRequest) (*peerpb.ResumeTTLsResponse, error) {
	outage := time.Duration(request.OutageNanos)
	if outage < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "the outage is %v, expected a duration that is not negative", outage)
	}
	err := s.saveRequest(ctx, forward.Request{}) // A barrier, since this voter may not have seen the gap yet.
	if err != nil {
		return nil, err
	}
	head := s.Store.GetHead()
	downtime := lease.GetDowntime(head.State)
	if !downtime.HasGap {
		return &peerpb.ResumeTTLsResponse{}, nil
	}
	if request.ExpectedVersion != nil && !slices.Equal(request.ExpectedVersion.DowntimeVersion, encodeDowntimeVersion(head)) {
		return nil, s.convertError(errDowntimeChanged)
	}
	update := peerpb.NewStateUpdate(downtime.FillGap(outage).EncodeRow())
	update.Expected = peerpb.EncodeStateRows(downtime.EncodeRow())
	err = s.saveRequest(ctx, forward.Request{StateUpdate: update})
	if err != nil && lease.GetDowntime(s.Store.GetHead().State) != downtime {
		return nil, status.Error(codes.Unavailable, "the downtime changed during the request") // Call repeats it.
	}
	return &peerpb.ResumeTTLsResponse{WasSuspended: true}, err
}
