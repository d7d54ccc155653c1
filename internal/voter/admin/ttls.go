package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ResumeTTLs fills the gap in the downtime, at most once however often it is called.
func (s *Server) ResumeTTLs(ctx context.Context, request *peerpb.ResumeTTLsRequest) (*peerpb.ResumeTTLsResponse, error) {
	outage := time.Duration(request.OutageNanos)
	if outage < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "the outage is %v, expected a duration that is not negative", outage)
	}
	downtime, update := lease.GetDowntime(s.Store.GetHead().State), peerpb.NewStateUpdate()
	if downtime.HasGap {
		update.Expected = peerpb.EncodeStateRows(downtime.EncodeRow())
		update.Changes = peerpb.EncodeStateRows(downtime.FillGap(outage).EncodeRow())
	}
	isRepeat, err := s.SaveCommand(ctx, request.Header, update)
	return &peerpb.ResumeTTLsResponse{WasSuspended: downtime.HasGap && !isRepeat}, err
}
