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

// skipIfUnchanged advances the watch to trimCursor if a voter's archive shows that
// none of its keys has changed until then. Otherwise the watch fails as trimmed.
func (w *Watch) skipIfUnchanged(trimCursor uint64) {
	query := archive.Query{Keys: w.keys, Start: archive.NewPositionAfter(w.cursor), End: archive.NewPositionAfter(trimCursor), Limit: 1}
	w.startFetch(func(ctx context.Context) ([]EncodedEvents, error) {
		grant, err := admission.GetCall(ctx).BeginArchiveRead(ctx, archive.PageMemorySize)
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // clientv3 resumes a watch only after that.
		}
		defer grant.Release()
		ctx, cancel := context.WithTimeout(ctx, idleCheckTimeout)
		defer cancel()
		for !query.IsFinished() {
			page, err := w.service.options.ReadArchive(ctx, query)
			if err != nil || len(page.Changes) > 0 {
				return nil, &store.TrimmedError{TrimCursor: trimCursor}
			}
			query.Advance(page)
		}
		return nil, nil
	})
	w.fetch.skippedCursor = trimCursor
}
