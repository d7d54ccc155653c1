package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// A watch fetches from other nodes in the background, because one goroutine polls
// all watches of a stream. It does so only between transactions, whose events must stay together.

// maxLookaheadBatchCount exceeds the batches that a writer seals during one round trip between regions.
const maxLookaheadBatchCount = 512

// watchFetch is the one fetch of a watch that runs, or whose result is not delivered yet.
type watchFetch struct {
	cancel context.CancelFunc
	// skippedCursor, if not nil, is the cursor through which the watch has no events once the fetch has succeeded.
	skippedCursor *uint64
	// done is closed after the fields below are set.
	done chan struct{}
	// encoded, if not nil, holds the events at the watch's next cursor.
	encoded []EncodedEvents
	err     error
}

// startFetch passes run a context that ends when the result is collected or the watch closes.
func (w *Watch) startFetch(run func(context.Context) ([]EncodedEvents, error)) {
	ctx, cancel := context.WithCancel(w.ctx)
	fetch := &watchFetch{cancel: cancel, done: make(chan struct{})}
	w.fetch = fetch
	go func() {
		fetch.encoded, fetch.err = run(ctx)
		close(fetch.done)
		w.onReady()
	}()
}

// IsFetching reports whether the last poll stopped to wait for another node. The watch then calls onReady when it can continue.
func (w *Watch) IsFetching() bool { return w.fetch != nil }

// collectFetch adds the result of the fetch to update, if it has ended.
func (w *Watch) collectFetch(update *Update) error {
	fetch := w.fetch
	select {
	case <-fetch.done:
	default:
		return nil
	}
	w.fetch = nil
	fetch.cancel()
	if fetch.encoded != nil {
		w.cursor++
		update.Encoded = fetch.encoded
	}
	if fetch.err == nil && fetch.skippedCursor != nil {
		w.cursor = max(w.cursor, *fetch.skippedCursor)
	}
	return fetch.err
}

// replacedValue names the value of key at cursor. key is a copy, so that a fetch keeps no later batch in memory.
type replacedValue struct {
	key    []byte
	cursor uint64
}

// missingValues lists the values that the changes of one block replaced before this node had copied them.
type missingValues struct {
	once       sync.Once
	references []replacedValue
	changes    map[*batch.SavedChange]bool
	// fetchMutex keeps several watches from each fetching the same values.
	fetchMutex sync.Mutex
}

func (s *Service) getMissingPrevious(block *changeBlock) *missingValues {
	missing := &block.missingPrevious
	missing.once.Do(func() {
		missing.changes = map[*batch.SavedChange]bool{}
		for _, chunk := range block.chunks {
			for i := range chunk.changes {
				c := &chunk.changes[i]
				if _, isMissing := s.options.Store.FindMissingValue(c.Key, c.Cursor-1); isMissing {
					missing.references, missing.changes[c] = append(missing.references, replacedValue{slices.Clone(c.Key), c.Cursor - 1}), true
				}
			}
		}
	})
	return missing
}

// fetchPreviousValues starts a fetch if the events of the watch in block need one.
func (w *Watch) fetchPreviousValues(block *changeBlock) {
	if w.format == nil || !w.format.WithPrevious || w.fetchedIndex >= block.batchIndex {
		return
	}
	w.fetchedIndex = block.batchIndex
	references := w.appendMissingPrevious(nil, block)
	if len(references) == 0 {
		return
	}
	w.startFetch(func(ctx context.Context) ([]EncodedEvents, error) {
		for window := range slices.Chunk(w.includePendingBatches(references), fetchWindow) {
			block.missingPrevious.fetchMutex.Lock()
			err := w.service.fetchReplacedValues(ctx, window)
			block.missingPrevious.fetchMutex.Unlock()
			if err != nil && !errors.Is(err, store.ErrValueMissing) {
				return nil, fmt.Errorf("%w: fetch the previous values of events from a peer: %w", ErrUnavailable, err)
			}
		}
		return nil, nil
	})
}

func (w *Watch) appendMissingPrevious(references []replacedValue, block *changeBlock) []replacedValue {
	for _, reference := range w.service.getMissingPrevious(block).references {
		if w.keys.ContainsKey(reference.key) {
			references = append(references, reference)
		}
	}
	return references
}

// includePendingBatches fills references up to fetchWindow from the batches after fetchedIndex, and advances
// that. With a round trip for each batch, the watch would lag ever further behind the writer.
func (w *Watch) includePendingBatches(references []replacedValue) []replacedValue {
	lastIndex := min(w.service.options.Store.GetHead().Index, w.fetchedIndex+maxLookaheadBatchCount)
	for ; w.fetchedIndex < lastIndex && len(references) < fetchWindow; w.fetchedIndex++ {
		const isSequential = true
		block, err := w.service.events.getBlock(w.fetchedIndex+1, isSequential)
		if err != nil {
			break // The poll that reaches this batch reads it again.
		}
		references = w.appendMissingPrevious(references, block)
	}
	return references
}

// fetchReplacedValues fetches those of values that are still missing.
func (s *Service) fetchReplacedValues(ctx context.Context, values []replacedValue) error {
	var references []store.ValueRef
	for _, value := range values {
		if reference, isMissing := s.options.Store.FindMissingValue(value.key, value.cursor); isMissing {
			references = append(references, reference)
		}
	}
	return View{ctx: ctx, service: s}.fetchReferences(references)
}

// fetchTrimmedEvents encodes the events at cursor, of which the store has the state but not the
// changes. A voter's archive names their keys. It uses no field of w that changes.
func (w *Watch) fetchTrimmedEvents(ctx context.Context, cursor uint64) ([]EncodedEvents, error) {
	grant, err := admission.GetCall(ctx).BeginArchiveRead(ctx, archive.PageMemorySize)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error()) // clientv3 resumes a watch only after that.
	}
	defer grant.Release()
	encoded := []EncodedEvents{}
	query := archive.Query{Keys: w.keys, Start: archive.NewPositionAfter(cursor - 1), End: archive.NewPositionAfter(cursor)}
	for !query.IsFinished() {
		page, err := w.service.options.ReadArchive(ctx, query)
		if errors.Is(err, archive.ErrNotArchived) {
			return w.deriveTrimmedEvent(ctx, cursor)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		query.Advance(page)
		for _, event := range convertChanges(page.Changes) {
			// The store has no previous records at cursor, and cannot tell whether a key had one.
			if w.format.WithPrevious {
				return nil, &store.TrimmedError{TrimCursor: cursor}
			}
			event.Metadata, err = w.service.options.Store.GetMetadata(event.Key, cursor)
			if err != nil {
				return nil, err
			}
			if encoded, err = w.appendArchivedEvent(ctx, encoded, &event); err != nil {
				return nil, &store.TrimmedError{TrimCursor: cursor}
			}
		}
	}
	return encoded, nil
}

// appendArchivedEvent starts a new buffer after maxUpdateSize, so that a response can end a fragment there. No other
// watch shares this memory (I10), so each full buffer counts in ArchivedEvents until ctx ends. It fails if that pool is full.
func (w *Watch) appendArchivedEvent(ctx context.Context, encoded []EncodedEvents, event *Event) ([]EncodedEvents, error) {
	if len(encoded) > 0 {
		last := encoded[len(encoded)-1].Buffer
		if len(last.Data) <= maxUpdateSize {
			last.Data = w.format.AppendEvent(last.Data, event)
			return encoded, nil
		}
		grant, err := w.service.options.Admission.ArchivedEvents.TryAcquire(admission.GetCall(ctx).GetClient(), int64(cap(last.Data)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, grant.Release)
	}
	if data := w.format.AppendEvent(nil, event); len(data) > 0 { // A format can omit an event.
		encoded = append(encoded, EncodedEvents{Buffer: &admission.SharedBuffer{Data: data}})
	}
	return encoded, nil
}

// deriveTrimmedEvent is fetchTrimmedEvents without an archive. The state at cursor determines
// the events only for a single key that exists there: any absent key may have been deleted at cursor.
func (w *Watch) deriveTrimmedEvent(ctx context.Context, cursor uint64) ([]EncodedEvents, error) {
	saved, key := w.service.options.Store, w.keys.Key
	metadata, err := saved.GetMetadata(key, cursor)
	switch {
	case err != nil:
		return nil, err
	case !w.keys.IsSingleKey() || !metadata.Exists() || metadata.Version == cursor && w.format.WithPrevious:
		return nil, &store.TrimmedError{TrimCursor: cursor}
	case metadata.Version < cursor:
		return []EncodedEvents{}, nil
	}
	view := View{ctx: ctx, service: w.service, cursor: cursor}
	fetchErr := view.fetchMissingValues([][]byte{key})
	record, err := saved.Get(key, cursor, nil)
	if err != nil {
		return nil, view.convertMissingValue(err, fetchErr)
	}
	return w.appendArchivedEvent(ctx, []EncodedEvents{}, &Event{Record: record, Cursor: cursor})
}
