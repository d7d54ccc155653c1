package subscription

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// pullDelay lets a batch that is already in this machine's buffers arrive before it is pulled.
	pullDelay = time.Millisecond
	// MaxPullDelay is the longest that a backup parent holds a batch before it is pulled, without the network's delay.
	MaxPullDelay = 2*announcementDelay + pullDelay
)

// Subscription is one stream of a Feed.
type Subscription struct {
	feed          *Feed
	source        transport.Target
	cancel        context.CancelFunc
	receivedIndex atomic.Uint64
}

// Subscribe starts to receive the batches after the store's head from source.
// It calls onFailure if the stream fails before it is canceled or ctx ends.
func (f *Feed) Subscribe(ctx context.Context, source transport.Target, isBackup bool, onFailure func(error)) *Subscription {
	ctx, cancel := context.WithCancel(ctx)
	s := &Subscription{feed: f, source: source, cancel: cancel}
	receive := s.receivePushes
	if isBackup {
		receive = s.receiveAnnouncements
	}
	f.group.Go(func() {
		defer cancel()
		err := f.Pool.UseTargetWithProgress(source, &f.Progress, func(connection *grpc.ClientConn) error {
			return receiveAcrossEncodings(func() error {
				d := f.startDelivery(ctx, !isBackup)
				defer d.pipeline.Close()
				return receive(connection, d)
			})
		})
		if ctx.Err() == nil {
			onFailure(err)
		}
	})
	return s
}

// errEncodingChanged ends a stream whose subscriber has begun or ceased to accept deltas.
var errEncodingChanged = errors.New("the subscriber needs another encoding")

// receiveAcrossEncodings opens a new stream whenever receive returns errEncodingChanged.
func receiveAcrossEncodings(receive func() error) error {
	for {
		if err := receive(); !errors.Is(err, errEncodingChanged) {
			return err
		}
	}
}

// Cancel does not wait for the stream to end.
func (s *Subscription) Cancel() { s.cancel() }

// GetReceivedIndex returns the newest batch that has arrived on this stream, first or not, or 0.
func (s *Subscription) GetReceivedIndex() uint64 { return s.receivedIndex.Load() }

// receivePushes delivers the batches on the goroutine that reads connection.
func (s *Subscription) receivePushes(connection *grpc.ClientConn, d *delivery) error {
	requested := s.feed.selectEncoding()
	request := s.feed.buildSubscribeRequest(d.ctx, connection, requested)
	afterIndex := request.AfterIndex
	err := bypass.ReceiveResponses(d.ctx, connection, peerpb.Replication_Subscribe_FullMethodName, request, transport.MaxResponseSize, func(encoding []byte) error {
		var group peerpb.BatchGroup
		if err := group.UnmarshalOwned(encoding); err != nil {
			return err
		}
		err := s.deliverBatches(d, afterIndex, &group)
		if err == nil && s.feed.selectEncoding() > requested {
			return errEncodingChanged
		}
		afterIndex += uint64(len(group.Batches))
		return err
	})
	err = cmp.Or(d.pipeline.Wait(), err)
	if requested != encodingWhole && errors.Is(err, batch.ErrBaseMissing) {
		return errEncodingChanged
	}
	return err
}

// receiveAnnouncements pulls from the first announced batch that is overdue, until a push subscription has caught up.
func (s *Subscription) receiveAnnouncements(connection *grpc.ClientConn, d *delivery) error {
	stream, err := peerpb.NewReplicationClient(connection).SubscribeBackup(d.ctx)
	if err != nil {
		return err
	}
	for request, sentAt := (&peerpb.PullRequest{}), time.Now(); ; {
		group, err := stream.Recv()
		if err != nil {
			return err
		}
		// Without the wait, a pull would stay ahead of a push subscription that has caught up.
		err = s.deliverBatches(d, group.AfterIndex, group)
		err = cmp.Or(d.pipeline.Wait(), err)
		if errors.Is(err, batch.ErrBaseMissing) {
			return errEncodingChanged
		}
		if err != nil {
			return err
		}
		pushedIndex := s.feed.pushedIndex.Load()
		hasCaughtUp := pushedIndex > request.AfterIndex && pushedIndex >= group.AfterIndex
		switch {
		case request.IsPulling && hasCaughtUp || !request.IsPulling && s.feed.isOverdue(d.ctx, group.AfterIndex):
			request = s.feed.buildPullRequest(!request.IsPulling, s.feed.Store.GetHead().Index)
		case request.IsPulling && !request.AcceptsDeltas && time.Since(sentAt) >= updateInterval:
			request = s.feed.buildPullRequest(true, request.AfterIndex)
		default:
			continue
		}
		sentAt = time.Now()
		_ = stream.Send(request) // Recv returns the cause of a failure.
	}
}

// isOverdue waits until the store reaches index, or no push subscription has delivered for pullDelay.
// While one is delivering, this node is the bottleneck, and a second copy would only slow it further.
func (f *Feed) isOverdue(ctx context.Context, index uint64) bool {
	for wasIdle := false; f.Store.GetHead().Index < index && ctx.Err() == nil; clock.Sleep(ctx, pullDelay) {
		isIdle := !f.IsBusy()
		if wasIdle && isIdle {
			return true
		}
		wasIdle = isIdle
	}
	return false
}

func (s *Subscription) deliverBatches(d *delivery, afterIndex uint64, group *peerpb.BatchGroup) error {
	d.addPushingCount(1)
	defer d.addPushingCount(-1)
	signatures := s.feed.Verifier.parseSignatures(group.Signatures, len(group.Batches), &d.keys)
	for offset, data := range group.Batches {
		index := afterIndex + 1 + uint64(offset)
		s.receivedIndex.Store(index)
		if s.source.Region != s.feed.Region {
			s.feed.remoteBytes.Add(uint64(len(data)))
		}
		if err := d.deliverBatch(index, data, signatures[offset]); err != nil {
			return err
		}
	}
	return nil
}
