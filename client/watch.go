package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// watchSilenceTimeout marks a watch stale. A healthy node sends a response at
// least every 500 ms.
const watchSilenceTimeout = 1500 * time.Millisecond

// staleNoticeTimeout is how long after the time at which a node would become stale the watch waits
// for a response. It exceeds the interval of 500 ms, since the node may have got news and stayed live.
const staleNoticeTimeout = 600 * time.Millisecond

// timedUpdate is an Update with the silence after it that marks the watch stale.
type timedUpdate struct {
	Update
	silenceTimeout time.Duration
}

// getSilenceTimeout is shorter if the node is about to become stale, since a paused node cannot send that notice.
func getSilenceTimeout(response *api.WatchResponse) time.Duration {
	timeout := watchSilenceTimeout
	if response.StaleAfterMs != nil {
		timeout = min(timeout, time.Duration(response.GetStaleAfterMs())*time.Millisecond+staleNoticeTimeout)
	}
	if response.SilenceTimeoutMs != nil {
		timeout = min(timeout, time.Duration(response.GetSilenceTimeoutMs())*time.Millisecond)
	}
	return timeout
}

// Event is one change to one key.
type Event struct {
	Key string
	// Value is the new value, unless Deleted is set.
	Value []byte
	// Cursor is the cursor of the transaction that made the change.
	Cursor  uint64
	Deleted bool
	// Author is the name in the certificate of the client that made the change. It is empty without
	// TLS, and for the delete at the end of a TTL or a lease. Time is the writer's wall time,
	// which is information only. ListHistory and WatchWithAuthors set both, and Watch sets neither.
	Author string
	Time   time.Time
}

func decodeEvent(event *api.Event) Event {
	decoded := Event{Key: string(event.Key), Value: event.Value, Cursor: event.Cursor, Deleted: event.Deleted, Author: event.GetAuthor()}
	if event.Time != nil {
		decoded.Time = event.Time.AsTime()
	}
	return decoded
}

// GetCursor returns e.Cursor.
func (e Event) GetCursor() uint64 { return e.Cursor }

// Update is one step of a watch. Every change up to Cursor has been delivered.
type Update struct {
	Header
	// Events holds whole transactions, in order. It is empty if only the header
	// has changed.
	Events []Event
}

// Watch yields the changes under prefix whose cursor is greater than afterCursor,
// or than the current cursor if afterCursor is 0. That is at least GetCursor. The first update
// comes at once, unless afterCursor is 0 and the Client has never reached a node.
// To mirror a prefix, List it and then watch from the pages' cursor.
//
// The watch resumes by itself after a failover. Updates are marked Stale while
// the node is stale, and while the connection to it is lost or silent.
//
// The sequence ends with an error: ctx's, ErrTrimmed if changes are no longer
// retained, ErrClusterChanged, ErrClosed, or the node's refusal.
func (c *Client) Watch(ctx context.Context, prefix string, afterCursor uint64) iter.Seq2[Update, error] {
	return c.watchPrefix(ctx, prefix, afterCursor, false)
}

// WatchWithAuthors is Watch with the Author and Time of each event.
func (c *Client) WatchWithAuthors(ctx context.Context, prefix string, afterCursor uint64) iter.Seq2[Update, error] {
	return c.watchPrefix(ctx, prefix, afterCursor, true)
}

func (c *Client) watchPrefix(ctx context.Context, prefix string, afterCursor uint64, withAuthors bool) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		updates := make(chan timedUpdate, 1)
		var watchError error
		w := watcher{client: c, prefix: prefix, withAuthors: withAuthors, updates: updates, knownCursor: c.GetCursor()}
		w.startCursor.Store(afterCursor)
		go func() {
			defer close(updates)
			watchError = w.followSessions(ctx)
		}()

		var last Header
		lastTimeout := watchSilenceTimeout
		silence := time.NewTimer(watchSilenceTimeout)
		defer silence.Stop()
		for {
			update := timedUpdate{silenceTimeout: watchSilenceTimeout}
			var isOpen bool
			select {
			case update, isOpen = <-updates:
				if !isOpen {
					yield(Update{}, watchError)
					return
				}
			case <-silence.C:
				update.Header = last
				update.Cursor = max(last.Cursor, w.fixStartCursor(0))
				if !last.Stale {
					update.Stale, update.StaleReason = true, c.addConnectionError(fmt.Errorf("no response from a node for %v", lastTimeout)).Error()
				}
			}
			if update.Cursor != 0 && update.Header != last && !yield(update.Update, nil) {
				return
			}
			last, lastTimeout = update.Header, update.silenceTimeout
			silence.Reset(lastTimeout)
		}
	}
}

// watcher joins the watch streams of successive sessions into one sequence.
type watcher struct {
	client      *Client
	prefix      string
	withAuthors bool
	updates     chan<- timedUpdate
	// knownCursor is the Client's cursor when the watch began.
	knownCursor uint64
	// startCursor is the cursor after which changes are delivered, or 0 until the first update.
	startCursor atomic.Uint64
	// cursor is the cursor of the last update, from which a new stream resumes.
	cursor uint64
	// hasOpened is true once a node has accepted the watch.
	hasOpened bool
	// extendedTimeout replaces readSilenceTimeout until extensionEndTime.
	extendedTimeout  time.Duration
	extensionEndTime time.Time
}

// receiveResponse calls cancel, which must end stream, if that is silent. It then doubles the
// timeout, so that a later stream passes a link whose delay or pauses exceed it.
func (w *watcher) receiveResponse(stream api.Tidemark_WatchClient, cancel func()) (*api.WatchResponse, error) {
	timeout := readSilenceTimeout
	if time.Now().Before(w.extensionEndTime) {
		timeout = w.extendedTimeout
	}
	timer, response := time.AfterFunc(timeout, cancel), new(api.WatchResponse)
	err := rpc.ReceiveChunks(stream, response, func() { timer.Reset(timeout) })
	if !timer.Stop() {
		const extensionFactor = 16
		w.extendedTimeout, w.extensionEndTime = 2*timeout, time.Now().Add(extensionFactor*timeout)
		return nil, errUnhealthyStream
	}
	return response, err
}

// fixStartCursor returns startCursor, which it sets if necessary. nodeCursor is the cursor at which a
// node has opened the watch, or 0. The result is 0 only if the Client has never reached a node.
func (w *watcher) fixStartCursor(nodeCursor uint64) uint64 {
	w.startCursor.CompareAndSwap(0, cmp.Or(max(nodeCursor, w.knownCursor), w.client.GetCursor()))
	return w.startCursor.Load()
}

func (w *watcher) followSessions(ctx context.Context) error {
	_, err := callWithRetry(ctx, w.client, func(s *session) (_ struct{}, err error) {
		for err == nil {
			err = w.followStream(ctx, s, math.MaxUint64)
			if w.hasOpened && status.Code(err) == codes.ResourceExhausted { // The node may still count the watch's earlier stream.
				err = status.Error(codes.Unavailable, status.Convert(err).Message())
			}
			s.recordIfUnavailable(err, newWatchProbe(w.newRequest(s)))
			lastCursor := max(w.client.GetCursor(), w.cursor+1)
			err = w.client.retryIfTrimmed(ctx, s, err, lastCursor, func(other *session) error { return w.followStream(ctx, other, lastCursor) })
		}
		if isTransient(s, err) {
			w.cursor = max(w.cursor, w.fixStartCursor(0))
		}
		if isTransient(s, err) && !s.isRenewed() { // If the renewal is slow, the silence marks the watch stale.
			w.publishUpdate(ctx, Update{Header: Header{
				ClusterID: s.clusterID, Cursor: w.cursor,
				Stale: true, StaleReason: "the connection to " + s.endpoint + " was lost",
			}}, watchSilenceTimeout)
		}
		return struct{}{}, err
	})
	return err
}

func (w *watcher) newRequest(s *session) *api.WatchRequest {
	return &api.WatchRequest{Prefix: []byte(w.prefix), AfterCursor: w.cursor, ClusterId: s.clusterID, WithAuthors: w.withAuthors}
}

func newWatchProbe(request *api.WatchRequest) probeFunc {
	return func(ctx context.Context, s *session) error {
		stream, err := s.useReadConnection(0).Watch(ctx, request)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
}

// followStream publishes the updates of one stream, and returns why it ended. It returns
// nil at lastCursor, if the node has opened the watch at another cursor than startCursor, and if
// the stream stays stale in a live session, as it can behind an HTTP/2 load balancer.
func (w *watcher) followStream(ctx context.Context, s *session, lastCursor uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.cursor = max(w.cursor, w.startCursor.Load())
	request := w.newRequest(s)
	stream, err := s.useReadConnection(0).Watch(rpc.RequestChunks(ctx), request)
	if err != nil {
		return err
	}
	// events ends with the received part of a split transaction, if any. That
	// part is dropped with the stream, because the next stream repeats it.
	var events []Event
	var staleness streamStaleness
	for {
		response, err := w.receiveResponse(stream, cancel)
		if errors.Is(err, io.EOF) {
			return status.Error(codes.Unavailable, "the node ended the watch")
		} else if err != nil {
			return err
		}
		w.hasOpened = true
		events = slices.Grow(events, len(response.Events))
		for _, event := range response.Events {
			events = append(events, decodeEvent(event))
		}
		header := decodeHeader(response.Header)
		if w.cursor == 0 {
			nodeCursor := header.Cursor
			if len(events) > 0 {
				nodeCursor = events[0].Cursor - 1
			}
			if w.cursor = w.fixStartCursor(nodeCursor); w.cursor != nodeCursor {
				return nil
			}
		}
		hasAdvanced := header.Cursor > request.AfterCursor // A node reports AfterCursor also before it has reached it.
		if hasAdvanced {
			w.client.observeCursor(header.Cursor)
		}
		w.cursor = max(w.cursor, header.Cursor)
		header.Cursor = w.cursor
		w.publishUpdate(ctx, Update{Header: header, Events: kv.CutWholeTransactions(&events, w.cursor)}, getSilenceTimeout(response))
		if hasAdvanced && w.cursor >= lastCursor {
			return nil
		}
		if !kv.IsWatchLagReason(header.StaleReason) && staleness.observeHeader(s, response.Header) && len(events) == 0 {
			return nil
		}
	}
}

// publishUpdate blocks while the consumer is busy. An update is dropped only once ctx
// has ended, and then so is every later one.
func (w *watcher) publishUpdate(ctx context.Context, update Update, silenceTimeout time.Duration) {
	if ctx.Err() != nil {
		return
	}
	select {
	case w.updates <- timedUpdate{update, silenceTimeout}:
	case <-ctx.Done():
	}
}
