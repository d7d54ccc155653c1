package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
)

// keySizePerWatch is the size of the keys whose copies in the index take as much memory as one more watch.
const keySizePerWatch = 512

// ErrTransactionTrimmed ends a watch within a transaction that a new watch can take from an archive.
var ErrTransactionTrimmed = fmt.Errorf("%w: it has trimmed the rest of a transaction", ErrUnavailable)

// WatchOptions selects the changes that a watch delivers.
type WatchOptions struct {
	Keys kv.Range
	// FirstCursor is the first cursor to deliver, which may be in the future.
	// 0 means the one after the node's current cursor.
	FirstCursor uint64
	// ClusterID, if set, must be the node's.
	ClusterID string
	// Format, if set, makes the watch deliver encoded events.
	Format *EventFormat
	// IsEmbedded is as in ReadOptions.
	IsEmbedded bool
}

// Watch is a position in the journal. It queues no events: Poll reads them from
// the store, so a watch that is never polled costs nothing further (I10).
// One goroutine at a time may call its methods.
type Watch struct {
	ctx            context.Context
	service        *Service
	grant          admission.Grant
	format         *EventFormat
	access         auth.Access
	keys           kv.Range
	onReady        func()
	stopHeartbeats func()
	// cursor is the cursor through which every change has been delivered.
	cursor uint64
	// isPartial is true if the transaction at cursor + 1 is delivered up to position.
	isPartial bool
	position  changePosition
	// search, if not nil, covers the cursors after cursor. emptyStepCount counts the latest steps of readEvents without an event.
	search         *store.ChangeSearch
	emptyStepCount int
	// scanCost is the bulk work of scanning the journal since the watch last started a search, or was current.
	scanCost int
	// staleCount is the liveness.State.StaleCount that has been reported.
	staleCount uint64
	fetch      *watchFetch
	// fetchedIndex is the last batch for which the watch has asked for previous values. A running fetch owns it.
	fetchedIndex uint64

	// The watch is group.watches[groupIndex]. The dispatcher's mutex guards both.
	group        *watchGroup
	groupIndex   int
	connectionID uint64

	mutex sync.Mutex
	// pending covers every undelivered change to keys up to the dispatcher's cursor.
	pending cursorSpan
}

// cursorSpan holds the cursors from first through last. The zero value is empty.
type cursorSpan struct{ first, last uint64 }

func (s cursorSpan) isEmpty() bool { return s.last == 0 }

func (s *cursorSpan) includeSpan(other cursorSpan) {
	s.first, s.last = min(cmp.Or(s.first, other.first), other.first), max(s.last, other.last)
}

// RunWatch calls send when the watch opens, for changes of data or liveness, and otherwise every HeartbeatInterval.
// It takes the changes that the node has trimmed from a voter's archive. It returns the error that ends the watch.
func (s *Service) RunWatch(ctx context.Context, options WatchOptions, send func(Update) error) error {
	ready := syncutil.NewWakeup()
	watch, err := s.openWatch(ctx, options, ready.Notify, s.hasArchives())
	if err != nil {
		return err
	}
	defer watch.Close()
	for {
		sentCursor, wasPartial := watch.cursor, watch.isPartial
		update, err := watch.Poll()
		switch isArchived := errors.Is(err, store.ErrTrimmed) && s.hasArchives(); {
		case isArchived && wasPartial: // An archive orders a transaction's changes differently, so the client must drop the part.
			err = fmt.Errorf("%w; resume the watch after cursor %d", ErrTransactionTrimmed, sentCursor)
		case isArchived:
			watch.cursor, watch.isPartial, watch.search = sentCursor, false, nil
			err = watch.replayArchive(send)
			ready.Notify()
		case err == nil:
			watch.markIfBehind(&update, kv.LaggingWatchReason)
			err = send(update)
		}
		if err != nil {
			return err
		}
		var earlyHeartbeat <-chan time.Time
		if delay := update.SilenceTimeout / 2; 0 < delay && delay < HeartbeatInterval {
			earlyHeartbeat = time.After(delay)
		}
		select {
		case <-ready:
		case <-earlyHeartbeat:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// OpenWatch starts a watch, which the caller must close. It calls onReady, which
// must not block, when Poll has something to report and every HeartbeatInterval.
func (s *Service) OpenWatch(ctx context.Context, options WatchOptions, onReady func()) (*Watch, error) {
	return s.openWatch(ctx, options, onReady, false)
}

// openWatch accepts a first cursor that is trimmed or compacted if canReplay is true.
func (s *Service) openWatch(ctx context.Context, options WatchOptions, onReady func(), canReplay bool) (*Watch, error) {
	access := s.getAccess(ctx, options.IsEmbedded)
	serving := s.GetServingState()
	if err := cmp.Or(serving.Refusal, s.checkClusterID(options.ClusterID)); err != nil {
		return nil, err // checkReadable would record a denial, by grants that may be missing or another cluster's.
	}
	if err := cmp.Or(checkReadable(access, options.Keys), serving.CheckRange(options.Keys)); err != nil {
		return nil, err
	}
	watch := &Watch{ctx: ctx, service: s, format: options.Format, access: access, keys: options.Keys, onReady: onReady}
	watch.connectionID = admission.GetCall(ctx).GetConnectionID()
	watch.staleCount = serving.Liveness.StaleCount
	head := s.options.Store.GetHead()
	watch.cursor = head.Cursor
	// etcd's clients watch from the revision that they have just read, which can be the oldest one.
	startsAtTrimCursor := !canReplay && options.Format != nil && s.hasArchives() && head.TrimCursor > batch.Genesis.Cursor && options.FirstCursor == head.TrimCursor
	// clientv3 resumes an idle watch from its last response, which may precede the history of this node.
	mayBeIdle := !canReplay && options.Format != nil && s.hasArchives()
	if options.FirstCursor != 0 {
		// A compaction keeps the changes at its own cursor, as in etcd.
		watch.cursor = max(options.FirstCursor-1, batch.Genesis.Cursor)
		if !canReplay && (options.FirstCursor < head.CompactCursor || watch.cursor < head.TrimCursor && !mayBeIdle) {
			return nil, &store.TrimmedError{TrimCursor: getTrimCursor(head)}
		}
	}
	weight := 1 + (len(options.Keys.Key)+len(options.Keys.End))/keySizePerWatch
	grant, err := s.options.Admission.Watches.TryAcquire(admission.GetCall(ctx).GetClient(), int64(weight))
	if err != nil {
		return nil, err
	}
	watch.grant = grant
	s.dispatcher.addWatch(watch)
	watch.stopHeartbeats = s.StartHeartbeats(ctx, onReady)
	if startsAtTrimCursor {
		watch.startFetch(func(ctx context.Context) ([]EncodedEvents, error) {
			return watch.fetchTrimmedEvents(ctx, options.FirstCursor)
		})
	} else if mayBeIdle && watch.cursor < head.TrimCursor {
		watch.skipIfUnchanged()
	}
	return watch, nil
}

// GetFirstWatchCursor returns the lowest cursor at which a watch can start, once history has been trimmed.
func (s *Service) GetFirstWatchCursor() uint64 {
	head := s.options.Store.GetHead()
	return max(head.TrimCursor+1, head.CompactCursor)
}

// Close ends the watch. It must be called once.
func (w *Watch) Close() {
	w.service.dispatcher.removeWatch(w)
	w.stopHeartbeats()
	w.grant.Release()
	if w.IsFetching() {
		w.fetch.cancel()
	}
}

// GetCursor returns the cursor through which every change has been delivered.
func (w *Watch) GetCursor() uint64 { return w.cursor }

func (w *Watch) markPending(span cursorSpan) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending.includeSpan(span)
}

// Poll returns the next update, which may have no events. After an error the watch must be closed.
func (w *Watch) Poll() (Update, error) { return w.PollThrough(w.service.dispatcher.cursor.Load()) }

// PollThrough is Poll toward exactly targetCursor, which the store must have reached.
func (w *Watch) PollThrough(targetCursor uint64) (Update, error) {
	if err := w.checkAllowed(); err != nil {
		return Update{}, err
	}
	var update Update
	if err := w.advanceCursor(&update, targetCursor); err != nil {
		return Update{}, err
	}
	if w.trimPending() && !w.IsFetching() {
		w.onReady()
	}
	update.Header, update.IsPartial = w.getHeader(), w.isPartial
	if !update.IsStale() {
		update.LiveDuration = max(w.service.options.Liveness.GetLiveDuration(), time.Millisecond)
		update.SilenceTimeout = w.service.options.Liveness.GetNoticeTimeout()
	}
	return update, nil
}

func (w *Watch) advanceCursor(update *Update, targetCursor uint64) error {
	if w.IsFetching() {
		return w.collectFetch(update)
	}
	unread := w.getUnreadSpan(targetCursor)
	if !unread.isEmpty() {
		w.cursor = unread.first - 1
		if err := w.readEvents(update, unread.last); err != nil {
			return err
		}
	}
	if w.cursor >= unread.last {
		w.cursor, w.search, w.scanCost = max(w.cursor, targetCursor), nil, 0
	}
	return nil
}

// checkAllowed precedes each update, because permissions can be withdrawn while a watch runs.
func (w *Watch) checkAllowed() error {
	serving := w.service.GetServingState()
	if serving.Refusal != nil {
		return serving.Refusal
	}
	return cmp.Or(w.access.CheckRead(w.keys), serving.CheckRange(w.keys))
}

// getUnreadSpan returns a span that holds every undelivered change through targetCursor.
func (w *Watch) getUnreadSpan(targetCursor uint64) cursorSpan {
	// The dispatcher marks before it advances, so its cursor is read first.
	if dispatchedCursor := w.service.dispatcher.cursor.Load(); dispatchedCursor < targetCursor {
		w.markPending(cursorSpan{dispatchedCursor + 1, targetCursor})
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unread := cursorSpan{max(w.pending.first, w.cursor+1), min(w.pending.last, targetCursor)}
	if unread.first > unread.last {
		return cursorSpan{}
	}
	return unread
}

// trimPending removes the delivered cursors from pending, and reports whether any remain.
func (w *Watch) trimPending() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending.last <= w.cursor {
		w.pending = cursorSpan{}
	}
	return !w.pending.isEmpty()
}

// getHeader reports every stale period, also one that ended between two polls (I9).
func (w *Watch) getHeader() Header {
	serving := w.service.GetServingState()
	state := serving.Liveness
	header, _ := w.service.observeHead(serving)
	header.Cursor = w.cursor
	if state.Live && state.StaleCount != w.staleCount {
		header.StaleReason = state.LastStaleReason
		w.onReady()
	}
	w.staleCount = state.StaleCount
	return header
}
