package admin

import (
	"context"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// PurgeHistory makes every archive and every store drop the changes that were saved before the command began.
func (s *Server) PurgeHistory(ctx context.Context, request *peerpb.PurgeHistoryRequest) (*peerpb.PurgeHistoryResponse, error) {
	head, update := s.Store.GetHead(), peerpb.NewStateUpdate()
	cursor := min(head.Cursor, request.Header.GetCursor())
	if cursor > head.GetPurgeCursor() {
		row := store.NewPurgeRow(cursor)
		update.Expected = peerpb.EncodeStateRows(head.State.GetRow(row.Table, row.Key)) // A concurrent purge may be later.
		update.Changes = peerpb.EncodeStateRows(row)
	}
	_, err := s.SaveCommand(ctx, request.Header, update)
	return &peerpb.PurgeHistoryResponse{Cursor: s.Store.GetHead().GetPurgeCursor()}, err
}
