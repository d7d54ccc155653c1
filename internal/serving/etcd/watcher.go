package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// defaultProgressInterval is the time between the responses of an idle watch with progress_notify.
	defaultProgressInterval = 5 * time.Second
	// fragmentSize ends a fragment.
	fragmentSize = 1 << 20
	// maxJoinedUpdateCount bounds a response with history, and so the time for which it delays the stream's other watches.
	maxJoinedUpdateCount = 16
)

var errRevisionTooLarge = fmt.Errorf("%w: one revision has more than %d bytes of events; watch with the fragment option",
	service.ErrInvalid, server.MaxResponseSize)

// watcher is one watch of a watchStream.
type watcher struct {
	id    int64
	watch *service.Watch
	// These come from the create request, which can be large and so is not kept.
	startRevision                  int64
	usesFragments, reportsProgress bool
	// historyCursor is the node's cursor at the creation of a watch whose client takes large responses, and otherwise 0.
	// The events through it are joined, since programs written for etcd expect a short history in one response.
	historyCursor uint64
	// Every event through completeCursor was sent. The client would resume the watch after reportedCursor.
	completeCursor, reportedCursor uint64
	// idleSince is zero until the first poll without events after a response.
	idleSince time.Time
	// isReady is true from when the watcher is queued for a poll until that poll begins.
	isReady atomic.Bool
}

// takesLargeResponses is true with fragments, and for clientv3, which alone sends its version and by
// default accepts 2 GiB. Other gRPC clients accept 4 MiB.
func takesLargeResponses(ctx context.Context, request *pb.WatchCreateRequest) bool {
	return request.Fragment || len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0
}

func getEventFormat(request *pb.WatchCreateRequest) *service.EventFormat {
	return eventFormats[eventOptions{
		withPrevious: request.PrevKv,
		omitsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		omitsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
	}]
}

// advanceWatcher sends what poll returns. The returned error ends the stream.
//
// Only trimmed history cancels a single watch. clientv3 drops the reason of any other
// cancellation of an established watch, and closes its channel as if the caller had asked for that.
func (s *watchStream) advanceWatcher(w *watcher, poll func() (service.Update, error)) error {
	switch err := s.sendWholeRevisions(w, poll); {
	case err == nil:
		return nil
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

// sendWholeRevisions joins updates until one ends with a complete revision.
func (s *watchStream) sendWholeRevisions(w *watcher, poll func() (service.Update, error)) error {
	var response server.Response
	var unsent []service.EncodedEvents
	for updateCount := 1; ; updateCount++ {
		update, err := poll()
		if err != nil {
			return err
		}
		if update.IsStale() {
			if err := s.checkStaleness(update.StaleReason); err != nil {
				return err
			}
		}
		if update.IsPartial {
			update.Cursor++ // A client takes the header of the first fragment for that of all.
		}
		unsent = append(unsent, update.Encoded...)
		if update.Cursor < w.historyCursor && updateCount < maxJoinedUpdateCount {
			continue // The first fragment waits until the last revision is known.
		}
		for _, events := range unsent {
			if w.usesFragments && response.GetSize() >= fragmentSize {
				if err := s.sendEvents(w, response, update.Header, true); err != nil {
					return err
				}
				response = server.Response{}
			}
			response.AppendEvents(events)
		}
		unsent = nil
		switch {
		case response.GetSize() > server.MaxResponseSize:
			return errRevisionTooLarge
		case update.IsPartial:
		default:
			w.completeCursor = update.Cursor
			if response.GetSize() == 0 && !s.isProgressDue(w, update.Cursor) {
				return nil
			}
			return s.sendEvents(w, response, update.Header, false)
		}
	}
}

func (s *watchStream) sendEvents(w *watcher, response server.Response, header service.Header, isFragment bool) error {
	w.idleSince, s.sentSize = time.Time{}, s.sentSize+response.GetSize()
	w.reportedCursor, s.isInRevision = header.Cursor, isFragment
	response.Tail = wire.AppendVarintField(s.appendHeader(response.Tail, header), watchIDField, uint64(w.id))
	response.Tail = wire.AppendVarintField(response.Tail, watchFragmentField, protowire.EncodeBool(isFragment))
	return s.stream.SendMsg(&response)
}

func (s *watchStream) isProgressDue(w *watcher, cursor uint64) bool {
	if !w.reportsProgress {
		return false
	}
	if w.idleSince.IsZero() {
		w.idleSince = time.Now()
	}
	// The cursor of a watch that starts in the future is not a revision of the store yet.
	return time.Since(w.idleSince) >= cmp.Or(s.service.GetEtcdProgressInterval(), defaultProgressInterval) && cursor <= s.service.GetHeader().Cursor
}
