package etcd

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

// noWatchID marks a response that belongs to no watch, or to all of the stream.
const noWatchID = -1

// The reasons with which etcd rejects a create request.
const (
	emptyRangeReason  = "mvcc: watcher range is empty"
	duplicateIDReason = "mvcc: duplicate watch ID provided on the WatchStream"
)

// watchStream is one Watch call, which carries many watches. One goroutine sends
// all its responses, so a progress response cannot overtake an event.
type watchStream struct {
	*adapter
	stream           pb.Watch_WatchServer
	isLeaderRequired bool
	startTime        time.Time
	stalenessTimer   <-chan time.Time
	watchers         map[int64]*watcher
	nextID           int64
	hasReady         syncutil.Wakeup
	// sentSize is the total size of the events that were sent.
	sentSize int
	// isInRevision is true from a revision's first fragment until its last.
	isInRevision bool
	// isProgressRequested is true while the answer to a progress request waits for the fetch of a watch.
	isProgressRequested bool

	mutex sync.Mutex
	// ready holds the watchers to poll, each at most once.
	ready []*watcher
}

func (a *adapter) Watch(stream pb.Watch_WatchServer) error {
	ctx := stream.Context()
	if _, err := a.readState(ctx, true, func(service.View) error { return nil }); err != nil {
		return err
	}
	s := &watchStream{
		adapter: a, stream: stream, isLeaderRequired: isLeaderRequired(ctx), startTime: time.Now(),
		watchers: map[int64]*watcher{}, hasReady: syncutil.NewWakeup(), stalenessTimer: time.After(service.HeartbeatInterval),
	}
	defer func() {
		for _, w := range s.watchers {
			s.removeWatcher(w)
		}
	}()
	requests, stopped := server.StartReceiving(stream), syncutil.NewWakeup()
	defer a.service.CallAfterStop(stopped.Notify)()
	var err error
	for err == nil {
		select {
		case request := <-requests:
			// A client that closes its side still receives events.
			if request.Err == nil {
				err = s.handleRequest(request.Message)
				request.Release()
			} else if !errors.Is(request.Err, io.EOF) {
				err = request.Err
			}
		case <-s.hasReady:
			err = s.pollReadyWatchers()
		case <-s.stalenessTimer:
			err = s.checkStaleness(a.service.GetHeader().StaleReason)
		case <-stopped:
			err = a.service.CheckServing()
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err == nil && s.isProgressRequested {
			err = s.reportProgress()
		}
	}
	err = server.ConvertReadError(err)
	if status.Code(err) == codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCNoLeader) && !s.isInRevision {
		s.sendResumeRevisions()
	}
	return err
}

// sendResumeRevisions precedes an error after which the client resumes each watch from the last
// revision that it was told. That of an idle watch may be trimmed, although it has missed nothing.
// A restart is routine, and so shows a program this unrequested response only if the revision is trimmed here.
func (s *watchStream) sendResumeRevisions() {
	isStale, firstCursor := s.service.GetOutageDuration() >= leaderTimeout, s.service.GetFirstWatchCursor()
	for _, w := range s.watchers {
		if w.completeCursor > w.reportedCursor && (isStale || w.reportedCursor+1 < firstCursor) {
			_ = s.sendEvents(w, server.Response{}, s.getHeaderAt(w.completeCursor), false) // The stream ends anyway.
		}
	}
}

func (s *watchStream) handleRequest(request *pb.WatchRequest) error {
	switch request := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		return s.createWatcher(request.CreateRequest)
	case *pb.WatchRequest_CancelRequest:
		if w := s.watchers[request.CancelRequest.WatchId]; w != nil {
			s.removeWatcher(w)
			return s.sendControl(w.completeCursor, &pb.WatchResponse{WatchId: w.id, Canceled: true})
		}
	case *pb.WatchRequest_ProgressRequest:
		s.isProgressRequested = true
	}
	return nil
}

func (s *watchStream) createWatcher(request *pb.WatchCreateRequest) error {
	keys := getRange(request)
	if len(keys.Key) == 0 {
		keys.Key = []byte{0} // The smallest key.
	}
	switch {
	case request.StartRevision < 0:
		return s.rejectWatcher(rpctypes.ErrCompacted.Error())
	case !keys.IsSingleKey() && !keys.IsUnbounded() && bytes.Compare(keys.Key, keys.End) >= 0:
		return s.rejectWatcher(emptyRangeReason)
	case request.WatchId != 0 && s.watchers[request.WatchId] != nil:
		return s.rejectWatcher(duplicateIDReason)
	}
	w := &watcher{id: request.WatchId, startRevision: request.StartRevision, usesFragments: request.Fragment, reportsProgress: request.ProgressNotify}
	if takesLargeResponses(s.stream.Context(), request) {
		w.historyCursor = s.service.GetHeader().Cursor
	}
	options := service.WatchOptions{Keys: keys, FirstCursor: uint64(request.StartRevision), Format: getEventFormat(request)}
	watch, err := s.service.OpenWatch(s.stream.Context(), options, func() { s.markReady(w) })
	switch {
	case errors.Is(err, service.ErrUnavailable):
		return err // The client reconnects, and resumes all its watches.
	case err != nil && !errors.Is(err, store.ErrTrimmed):
		return s.rejectWatcher(convertReadError(err).Error())
	case err == nil:
		w.completeCursor = watch.GetCursor()
	default:
		w.completeCursor = max(uint64(request.StartRevision)-1, batch.Genesis.Cursor)
	}
	w.reportedCursor = w.completeCursor
	if request.StartRevision == 0 {
		// clientv3 resumes such a watch at the revision of the created response, and not after it. The genesis has no events.
		w.reportedCursor = max(w.completeCursor-1, batch.Genesis.Cursor)
	}
	if request.WatchId == 0 {
		w.id = s.allocateID()
	}
	if err == nil {
		w.watch, s.watchers[w.id] = watch, w
	}
	if sendError := s.sendControl(w.completeCursor, &pb.WatchResponse{WatchId: w.id, Created: true}); sendError != nil || err == nil {
		return sendError
	}
	return s.sendCompacted(w)
}

func (s *watchStream) allocateID() int64 {
	for s.watchers[s.nextID] != nil {
		s.nextID++
	}
	s.nextID++
	return s.nextID - 1
}

func (s *watchStream) rejectWatcher(reason string) error {
	return s.sendControl(s.service.GetHeader().Cursor, &pb.WatchResponse{WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason})
}

func (s *watchStream) removeWatcher(w *watcher) {
	w.watch.Close()
	delete(s.watchers, w.id)
}

// sendCompacted ends a watch whose next events are trimmed.
func (s *watchStream) sendCompacted(w *watcher) error {
	return s.sendControl(w.completeCursor, &pb.WatchResponse{WatchId: w.id, Canceled: true, CompactRevision: int64(s.service.GetFirstWatchCursor())})
}

// sendControl sends a header from which the client can resume a watch that is complete through completeCursor.
func (s *watchStream) sendControl(completeCursor uint64, response *pb.WatchResponse) error {
	header := s.service.GetHeader()
	header.Cursor = min(header.Cursor, completeCursor)
	response.Header = s.convertHeader(header)
	return s.stream.Send(response)
}

func (s *watchStream) markReady(w *watcher) {
	if w.isReady.Swap(true) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ready = append(s.ready, w)
	if len(s.ready) == 1 {
		s.hasReady.Notify()
	}
}

func (s *watchStream) takeReadyWatchers() (ready []*watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ready, s.ready = s.ready, nil
	return ready
}

// pollReadyWatchers lets newer events pass after each large response, which the remaining watchers may need too.
func (s *watchStream) pollReadyWatchers() error {
	for _, w := range s.takeReadyWatchers() {
		previousSize := s.sentSize
		err := s.pollWatchers(w)
		if err == nil && s.sentSize-previousSize >= fragmentSize {
			err = s.pollWatchers(s.takeReadyWatchers()...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *watchStream) pollWatchers(watchers ...*watcher) error {
	for _, w := range watchers {
		w.isReady.Store(false)
		if s.watchers[w.id] != w {
			continue
		}
		if err := s.advanceWatcher(w, w.watch.Poll); err != nil {
			return err
		}
	}
	return nil
}

// reportProgress brings every watch to the current revision, then reports it for
// the whole stream. A client resumes all watches after that revision, so no
// event beyond it may have been sent, and no watch may start beyond the next one.
func (s *watchStream) reportProgress() error {
	s.isProgressRequested = false
	header := s.service.GetHeader()
	for _, w := range s.watchers {
		if uint64(w.startRevision) > header.Cursor+1 {
			return nil
		}
		for s.watchers[w.id] == w && w.watch.GetCursor() < header.Cursor {
			if err := s.advanceWatcher(w, func() (service.Update, error) { return w.watch.PollThrough(header.Cursor) }); err != nil {
				return err
			}
			if w.watch.IsFetching() {
				s.isProgressRequested = true
				return nil
			}
		}
	}
	if len(s.watchers) == 0 {
		return nil
	}
	return s.stream.Send(&pb.WatchResponse{Header: s.convertHeader(header), WatchId: noWatchID})
}
