package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

var errNoArchives = fmt.Errorf("%w: this node cannot read the history", ErrInvalid)

// hasArchives reports whether the voters archive their changes.
func (s *Service) hasArchives() bool {
	return s.options.ReadArchive != nil
}

// HistoryPage is a part of the result of an archive.Query.
type HistoryPage struct {
	Header
	Events []Event
	// Remaining selects the further pages, unless it is finished or TrimCursor is set.
	Remaining archive.Query
	// TrimCursor, if not 0, is the next cursor of the query, which no voter has.
	TrimCursor uint64
}

// ReadHistory returns the first page of query, up to the cursor of the state that options select. Only the last page is empty.
func (s *Service) ReadHistory(ctx context.Context, options ReadOptions, query archive.Query) (page HistoryPage, err error) {
	checkQuery := func(view View) error { return view.checkRange(query.Keys) }
	page.Header, err = s.Read(ctx, options, checkQuery)
	if err != nil {
		return HistoryPage{}, err
	}
	if !s.hasArchives() {
		return HistoryPage{}, errNoArchives
	}
	if err := admission.GetCall(ctx).ReserveResponseMemory(ctx, archive.PageMemorySize); err != nil {
		return HistoryPage{}, err
	}
	query.Start.Cursor = max(query.Start.Cursor, batch.Genesis.Cursor+1)
	if query.End.Cursor > page.Cursor {
		query.End = archive.NewPositionAfter(page.Cursor)
	}
	for len(page.Events) == 0 && !query.IsFinished() && page.TrimCursor == 0 {
		archived, err := s.options.ReadArchive(ctx, query)
		switch {
		case errors.Is(err, archive.ErrNotArchived):
			page.TrimCursor = query.GetNextCursor()
		case err != nil:
			return HistoryPage{}, err
		default:
			query.Advance(archived)
			page.Events = convertChanges(archived.Changes)
		}
	}
	page.Remaining = query
	return page, nil
}

// convertChanges returns events whose metadata has only the version.
func convertChanges(changes []archive.Change) []Event {
	events := make([]Event, len(changes))
	for i, change := range changes {
		events[i] = Event{Record: kv.Record{Key: change.Key, Value: change.Value}, Cursor: change.Cursor, Author: change.Author, Time: change.Time}
		if !change.IsDelete {
			events[i].Version = change.Cursor
		}
	}
	return events
}

// replayedPage is a page of an archive as the update of a watch, without its header.
type replayedPage struct {
	Update
	next archive.Position
	err  error
}

// replayArchive sends at least one page of changes from the voters' archives, and further ones until the store has the rest.
// If none supplies them, the watch fails as trimmed, so that its client reloads from this node.
func (w *Watch) replayArchive(send func(Update) error) error {
	if head := w.service.options.Store.GetHead(); w.cursor < archive.GetRestoreGap(head).LastCursor {
		return &store.TrimmedError{TrimCursor: getTrimCursor(head)} // The client may have received changes that the restore has lost.
	}
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	heartbeats := time.NewTicker(HeartbeatInterval)
	defer heartbeats.Stop()
	pages := make(chan replayedPage, 1)
	reads, start := w.newReplay(), archive.NewPositionAfter(w.cursor)
	for isReading := false; ; {
		if !isReading {
			isReading = true
			go func(start archive.Position) { pages <- w.readArchivePage(ctx, reads, start) }(start)
		}
		var page replayedPage
		select {
		case <-heartbeats.C:
		case page = <-pages:
			isReading, start = false, page.next
		}
		if err := cmp.Or(ctx.Err(), w.checkAllowed(), page.err); err != nil {
			return err
		}
		w.cursor = start.Cursor - 1
		page.Header, page.IsPartial = w.getHeader(), start.Index > 0
		w.markIfBehind(&page.Update, kv.StalledReplayReason)
		if err := send(page.Update); err != nil || !isReading && !page.IsPartial && w.cursor >= getTrimCursor(w.service.options.Store.GetHead()) {
			return err
		}
	}
}

// readArchivePage uses no field of w that changes.
func (w *Watch) readArchivePage(ctx context.Context, reads *replay, start archive.Position) replayedPage {
	archived, grant, err := reads.readPage(ctx, start)
	defer grant.Release()
	if err != nil {
		trimmed := &store.TrimmedError{TrimCursor: getTrimCursor(w.service.options.Store.GetHead())}
		return replayedPage{err: fmt.Errorf("%w, and %w", trimmed, err)}
	}
	page := replayedPage{next: archived.Next, Update: Update{Events: convertChanges(archived.Changes)}}
	if w.format == nil || len(page.Events) == 0 {
		return page
	}
	work := admission.StartBulkWork(ctx)
	defer work.Finish()
	encoded := new(admission.SharedBuffer)
	for i := range page.Events {
		encoded.Data = w.format.AppendEvent(encoded.Data, &page.Events[i])
		work.AddCost(len(page.Events[i].Value) + eventOverhead)
	}
	page.Update = Update{Encoded: []EncodedEvents{{Buffer: encoded}}}
	return page
}
