package etcd

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// progressInterval is the time between the responses of an idle watch with progress_notify.
	progressInterval = 5 * time.Second
	// fragmentSize ends a fragment, and maxResponseSize bounds a response that
	// may not be fragmented. The events of one revision stay below it, unless prev_kv adds to them.
	fragmentSize    = 1 << 20
	maxResponseSize = 128 << 20
)

var errResponseTooLarge = fmt.Errorf("%w: one revision has more than %d bytes of events; watch with the fragment option",
	service.ErrInvalid, maxResponseSize)

// watcher is one watch of a watchStream.
type watcher struct {
	id      int64
	request *pb.WatchCreateRequest
	watch   *service.Watch
	// idleSince is zero until the first poll without events after a response.
	idleSince time.Time
	// isReady is guarded by the mutex of the stream.
	isReady bool
}

// advanceWatcher sends what poll returns. An error of the watch cancels only
// that watch; the returned error ends the stream.
func (s *watchStream) advanceWatcher(w *watcher, poll func() (service.Update, error)) error {
	update, err := s.pollWholeRevisions(poll)
	if err == nil {
		err = s.sendUpdate(w, update)
	}
	if err == nil || errors.Is(err, service.ErrUnavailable) || errors.Is(err, rpctypes.ErrGRPCNoLeader) || s.stream.Context().Err() != nil {
		return err
	}
	s.removeWatcher(w)
	return s.sendCancellation(w, err)
}

// pollWholeRevisions joins updates until one ends with a complete revision.
func (s *watchStream) pollWholeRevisions(poll func() (service.Update, error)) (service.Update, error) {
	var events []service.Event
	for {
		update, err := poll()
		if err != nil {
			return update, err
		}
		if update.IsStale() && s.isLeaderRequired {
			return update, rpctypes.ErrGRPCNoLeader
		}
		events = append(events, update.Events...)
		if len(events) == 0 || events[len(events)-1].Cursor <= update.Cursor {
			update.Events = events
			return update, nil
		}
	}
}

func (s *watchStream) sendUpdate(w *watcher, update service.Update) error {
	events := slices.DeleteFunc(update.Events, func(event service.Event) bool {
		if event.Exists() {
			return slices.Contains(w.request.Filters, pb.WatchCreateRequest_NOPUT)
		}
		return slices.Contains(w.request.Filters, pb.WatchCreateRequest_NODELETE)
	})
	if len(events) == 0 {
		return s.sendPeriodicProgress(w, update.Header)
	}
	w.idleSince = time.Time{}
	for len(events) > 0 {
		response := &pb.WatchResponse{Header: s.convertHeader(update.Header), WatchId: w.id}
		for size := 0; len(events) > 0 && (size < fragmentSize || !w.request.Fragment); events = events[1:] {
			event, err := s.convertEvent(events[0], w.request.PrevKv)
			if err != nil {
				return err
			}
			response.Events = append(response.Events, event)
			if size += len(event.Kv.Key) + len(event.Kv.Value) + len(event.PrevKv.GetValue()); size > maxResponseSize {
				return errResponseTooLarge
			}
		}
		response.Fragment = len(events) > 0
		if err := s.stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func (s *watchStream) sendPeriodicProgress(w *watcher, header service.Header) error {
	if !w.request.ProgressNotify {
		return nil
	}
	if w.idleSince.IsZero() {
		w.idleSince = time.Now()
	}
	// The cursor of a watch that starts in the future is not a revision of the store yet.
	if time.Since(w.idleSince) < progressInterval || header.Cursor > s.service.GetHeader().Cursor {
		return nil
	}
	w.idleSince = time.Time{}
	return s.stream.Send(&pb.WatchResponse{Header: s.convertHeader(header), WatchId: w.id})
}

func (s *watchStream) convertEvent(event service.Event, withPrevious bool) (*mvccpb.Event, error) {
	converted := &mvccpb.Event{Kv: convertRecord(event.Record)}
	if !event.Exists() {
		converted.Type, converted.Kv.ModRevision = mvccpb.Event_DELETE, int64(event.Cursor)
	}
	if !withPrevious || event.PutCount == 1 {
		return converted, nil
	}
	_, err := s.service.Read(s.stream.Context(), service.ReadOptions{AtCursor: event.Cursor - 1}, func(view service.View) error {
		previous, err := view.Get(event.Key, nil)
		converted.PrevKv = convertRecord(previous)
		return err
	})
	if errors.Is(err, store.ErrTrimmed) { // etcd also omits a compacted prev_kv.
		converted.PrevKv, err = nil, nil
	}
	return converted, err
}
