package service

import (
	"context"
	"fmt"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// maxIdlePageCount bounds the reads of an archive, after which a watch from a trimmed cursor fails. A timeout would also count its waits in the queue.
const maxIdlePageCount = 32

// skipIfUnchanged advances the watch into the store's history if a voter's archive shows that
// none of its keys has changed until then. Otherwise the watch fails as trimmed.
func (w *Watch) skipIfUnchanged() {
	reads, skippedCursor := w.newReplay(), w.cursor
	reads.limit = 1
	w.startFetch(func(ctx context.Context) ([]EncodedEvents, error) {
		for pageCount := 1; skippedCursor < w.service.options.Store.GetHead().TrimCursor; pageCount++ {
			page, grant, err := reads.readPage(ctx, archive.NewPositionAfter(skippedCursor))
			grant.Release()
			if ctx.Err() != nil {
				return nil, fmt.Errorf("%w: %s", ErrUnavailable, ctx.Err().Error()) // clientv3 resumes a watch only after that.
			}
			trimCursor := w.service.options.Store.GetHead().TrimCursor
			if err != nil || pageCount > maxIdlePageCount || len(page.Changes) > 0 && page.Changes[0].Cursor <= trimCursor {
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
