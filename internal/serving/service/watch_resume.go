package service

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// idleCheckTimeout bounds the wait for an archive, after which a watch from a trimmed cursor fails.
const idleCheckTimeout = 5 * time.Second

// skipIfUnchanged advances the watch into the store's history if a voter's archive shows that
// none of its keys has changed until then. Otherwise the watch fails as trimmed.
func (w *Watch) skipIfUnchanged() {
	skippedCursor := w.cursor
	w.startFetch(func(ctx context.Context) ([]EncodedEvents, error) {
		grant, err := admission.GetCall(ctx).BeginArchiveRead(ctx, archive.PageMemorySize)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // clientv3 resumes a watch only after that.
		}
		defer grant.Release()
		ctx, cancel := context.WithTimeout(ctx, idleCheckTimeout)
		defer cancel()
		for skippedCursor < w.service.options.Store.GetHead().TrimCursor {
			query := w.newArchiveQuery(archive.NewPositionAfter(skippedCursor))
			query.Limit = 1
			page, err := w.service.options.ReadArchive(ctx, query)
			if trimCursor := w.service.options.Store.GetHead().TrimCursor; err != nil || len(page.Changes) > 0 && page.Changes[0].Cursor <= trimCursor {
				return nil, &store.TrimmedError{TrimCursor: trimCursor}
			}
			if skippedCursor = page.Next.Cursor - 1; len(page.Changes) > 0 {
				skippedCursor = page.Changes[0].Cursor - 1
			}
		}
		return nil, nil
	})
	w.fetch.skippedCursor = &skippedCursor
}
