package native

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// pageTokenFormat encodes the position at which a query continues.
const pageTokenFormat = "%d.%d"

// ListHistory implements api.TidemarkServer.
func (s *Server) ListHistory(ctx context.Context, request *api.ListHistoryRequest) (*api.ListHistoryResponse, error) {
	query, err := convertHistoryRequest(request)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	options := convertReadOptions(request.Options)
	if request.PageToken != "" && !query.IsFinished() {
		options.MinCursor = max(options.MinCursor, query.GetNextCursor()) // The previous page may be from a node that is further ahead.
	}
	page, err := s.service.ReadHistory(ctx, options, query)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	response := &api.ListHistoryResponse{Header: convertHeader(page.Header), Events: make([]*api.Event, len(page.Events)), TrimCursor: page.TrimCursor}
	for i := range page.Events {
		response.Events[i] = convertEventWithAuthor(&page.Events[i])
	}
	if end := page.Remaining.End; !page.Remaining.IsFinished() && page.TrimCursor == 0 {
		response.NextPageToken = fmt.Sprintf(pageTokenFormat, end.Cursor, end.Index)
	}
	return response, nil
}

func convertHistoryRequest(request *api.ListHistoryRequest) (archive.Query, error) {
	const maxCursor = math.MaxUint64 - 1
	query := archive.Query{
		Keys: kv.Range{Key: request.Key}, IsDescending: true, Limit: int(request.Limit), Since: convertTime(request.Since), Until: convertTime(request.Until),
		Start: archive.NewPositionAfter(min(request.AfterCursor, maxCursor)), End: archive.NewPositionAfter(min(cmp.Or(request.ThroughCursor, maxCursor), maxCursor)),
	}
	if request.Prefix {
		query.Keys = kv.NewPrefixRange(request.Key)
	}
	err := parsePageToken(request.PageToken, &query.End)
	return query, err
}

// parsePageToken leaves position unchanged if token is empty.
func parsePageToken(token string, position *archive.Position) error {
	if token == "" {
		return nil
	}
	if _, err := fmt.Sscanf(token+"\n", pageTokenFormat+"\n", &position.Cursor, &position.Index); err != nil {
		return fmt.Errorf("%w: page_token is %.64q, expected the next_page_token of a response", service.ErrInvalid, token)
	}
	return nil
}

func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}
