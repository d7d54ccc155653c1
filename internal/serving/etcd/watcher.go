package etcd

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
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

// advanceWatcher sends what poll returns. The returned error ends the stream.
//
// Only trimmed history cancels a single watch. clientv3 drops the reason of any other
// cancellation of an established watch, and closes its channel as if the caller had asked for that.
func (s *watchStream) advanceWatcher(w *watcher, poll func() (service.Update, error)) error {
	update, err := s.pollWholeRevisions(poll)
	if err == nil {
		err = s.sendUpdate(w, update)
	}
	switch {
	case errors.Is(err, store.ErrTrimmed):
		s.removeWatcher(w)
		return s.sendCompacted(w)
	case errors.Is(err, auth.ErrPermissionDenied) && len(s.watchers) > 1:
		// The client then resumes each watch, and reports the reason with which this one is rejected.
		return status.Errorf(codes.Unavailable, "watch %d must be created again: %v", w.id, err)
	default:
		return convertReadError(err)
	}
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
