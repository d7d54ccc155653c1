package admin

import (
	"context"

	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// PurgeHistory makes every archive and every store drop the changes that were saved before the call, up to request.MaxVersion.
func (s *Server) PurgeHistory(ctx context.Context, request *peerpb.PurgeHistoryRequest) (*peerpb.PurgeHistoryResponse, error) {
	if err := s.saveRequest(ctx, forward.Request{}); err != nil { // A barrier.
		return nil, err
	}
	head := s.Store.GetHead()
	cursor := head.Cursor
	if request.MaxVersion != nil {
		cursor = min(cursor, request.MaxVersion.Cursor)
	}
	if purgeCursor := head.GetPurgeCursor(); cursor <= purgeCursor {
		return &peerpb.PurgeHistoryResponse{Cursor: purgeCursor}, nil
	}
	row := store.NewPurgeRow(cursor)
	update := peerpb.NewStateUpdate(row)
	update.Expected = peerpb.EncodeStateRows(head.State.GetRow(row.Table, row.Key)) // A concurrent purge may be later.
	return &peerpb.PurgeHistoryResponse{Cursor: cursor}, s.saveRequest(ctx, forward.Request{StateUpdate: update})
}
