package forward

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// writeClass selects a send queue with its own connection to the writer, so that heavy clients do not delay the others (I12).
type writeClass int

const (
	liveClass writeClass = iota
	bulkClass
	// controlClass has its own stream on the live connection, since the writer stops reading a stream whose writes it holds back.
	controlClass
	writeClassCount
	// progressClass has a stream, but no writes.
	progressClass
)

const (
	// A client's writes over maxSmallWriteSize share the live connection only up to one message, since none can pass them there.
	maxSmallWriteSize = 64 << 10

	reopenBackoff = 50 * time.Millisecond
	// maxStreamAttempts bounds the streams that fail on one connection, which an outdated DNS record may have led to another node.
	maxStreamAttempts = 10
)

// selectWriteClass makes a write bulk if its client has more pending than the path carries without a backlog.
// clientPendingSize includes the write.
func (s *Session) selectWriteClass(pending *pendingRequest, clientPendingSize int, now time.Duration) writeClass {
	live, bulk := &s.windows[liveClass], &s.windows[bulkClass]
	switch {
	case pending.write.IsControl() && !pending.write.GetCloseRequest():
		return controlClass
	case pending.size > maxSmallWriteSize && clientPendingSize > maxMessageSize:
		return bulkClass
	case bulk.resultTime == 0 && float64(live.pendingSize+pending.size) <= live.size:
		return liveClass // The bulk connection needs three round trips to open. Meanwhile the live window must not stay empty (K760).
	case float64(clientPendingSize) > live.size+min(bulk.pipeSize, float64(bulk.inFlightSize)),
		bulk.isFull(now) && s.sendQueues[bulkClass].HasClient(pending.getSizeAccount()):
		return bulkClass
	default:
		return liveClass
	}
}

// maintainStream keeps one stream open to the writer of epoch, until ctx ends or maxStreamAttempts streams have failed.
func (f *Forwarder) maintainStream(ctx context.Context, connection *grpc.ClientConn, class writeClass, epoch uint64) {
	if class == bulkClass {
		ctx = peerpb.MarkBulkStream(ctx)
	}
	for attempt := 0; attempt < maxStreamAttempts && ctx.Err() == nil; attempt++ {
		err := f.runStream(ctx, peerpb.NewForwardingClient(connection), class, epoch)
		f.options.Logger.Debug("stream to the writer ended", "target", connection.Target(), "epoch", epoch, "error", err)
		if status.Convert(err).Message() == batch.ErrBaseMissing.Error() {
			f.deltaResumeTime.Store(int64(f.options.Clock.GetElapsed() + deltaSuspension))
		}
		f.updateSession(func(session *Session) {
			if class != progressClass && session.GetApplied().Epoch == epoch {
				session.ResendAll()
			}
		})
		clock.Sleep(ctx, reopenBackoff)
	}
}

// runStream takes messages only once the connection is up. Until then requests
// stay unsent, so that a failover delays them instead of refusing them.
func (f *Forwarder) runStream(ctx context.Context, client peerpb.ForwardingClient, class writeClass, epoch uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	stream, err := client.Forward(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	group.Go(func() error {
		for {
			refusal, err := stream.Recv()
			if err != nil {
				return err
			}
			f.updateSession(func(session *Session) {
				if refusal.Receipt != nil {
					session.ObserveReceipt(refusal.Receipt, f.options.Clock.GetElapsed())
				} else {
					session.ObserveRefusal(refusal)
				}
			})
		}
	})
	// A failed Send leaves it to Recv to report why the stream ended, after any last refusals.
	for message := f.waitForMessage(ctx, class, epoch); message != nil; message = f.waitForMessage(ctx, class, epoch) {
		if stream.Send(f.packMessage(message)) != nil {
			break
		}
	}
	return group.Wait()
}

// packMessage compresses message if it crosses regions, unless it is small and its values are encoded already.
func (f *Forwarder) packMessage(message *peerpb.ForwardRequest) *peerpb.ForwardRequest {
	head := f.options.Store.GetHead()
	if head.Membership.GetWriter().Region == f.options.Network.Region || head.GetFeatures().HasEncodedValues && message.SizeVT() <= compression.MaxValueSize {
		return message
	}
	return message.Pack()
}

// waitForMessage returns the next message for the writer of epoch, or nil once ctx or the epoch has ended.
func (f *Forwarder) waitForMessage(ctx context.Context, class writeClass, epoch uint64) (message *peerpb.ForwardRequest) {
	wakeup := f.reportDue
	if class != progressClass {
		wakeup = f.sendable[class]
	}
	var deferredWrites []deferredWrite
	for sessionEpoch := epoch; message == nil && sessionEpoch == epoch; {
		select {
		case <-wakeup:
		case <-ctx.Done():
			return nil
		}
		f.updateSession(func(session *Session) {
			sessionEpoch = session.GetApplied().Epoch
			switch {
			case sessionEpoch != epoch:
			case class == progressClass:
				message = session.NewProgressReport(f.options.Network.Region)
			default:
				message = session.takeClassMessage(class, f.options.Clock.GetElapsed())
				deferredWrites = session.takeDeferredWrites(message)
			}
		})
	}
	encodeDeferredWrites(message, deferredWrites, f.options.Store)
	return message
}
