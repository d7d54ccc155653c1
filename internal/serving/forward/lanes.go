package forward

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// lane is a send queue with its own connection to the writer, so that heavy clients do not delay the others (I12).
type lane int

const (
	liveLane lane = iota
	bulkLane
	laneCount
)

const (
	maxSmallWriteSize = 64 << 10
	// A client's write is bulk if its pending bytes exceed these, for a small and a large
	// write. The first is the peak load for the commit latency of the farthest region.
	maxLivePendingSize, maxLiveLargePendingSize = 8 << 20, 256 << 10

	reopenBackoff = 50 * time.Millisecond
)

// selectLane returns the lane of a write of size bytes. clientPendingSize includes them.
func selectLane(size, clientPendingSize int) lane {
	if clientPendingSize > maxLivePendingSize || size > maxSmallWriteSize && clientPendingSize > maxLiveLargePendingSize {
		return bulkLane
	}
	return liveLane
}

// runLane keeps one stream open to the writer of epoch, until ctx ends.
func (f *Forwarder) runLane(ctx context.Context, connection *grpc.ClientConn, l lane, epoch uint64) {
	if l == bulkLane {
		ctx = peerpb.MarkBulkStream(ctx)
	}
	for ctx.Err() == nil {
		err := f.runStream(ctx, peerpb.NewForwardingClient(connection), l, epoch)
		f.options.Logger.Debug("stream to the writer ended", "target", connection.Target(), "epoch", epoch, "error", err)
		f.updateSession(func(session *Session) {
			if session.GetApplied().Epoch == epoch {
				session.ResendAll()
			}
		})
		clock.Sleep(ctx, reopenBackoff)
	}
}

// runStream takes messages only once the connection is up. Until then requests
// stay unsent, so that a failover delays them instead of refusing them.
func (f *Forwarder) runStream(ctx context.Context, client peerpb.ForwardingClient, l lane, epoch uint64) error {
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
			f.updateSession(func(session *Session) { session.ObserveRefusal(refusal) })
		}
	})
	// A failed Send leaves it to Recv to report why the stream ended, after any last refusals.
	for message := f.waitForMessage(ctx, l, epoch); message != nil; message = f.waitForMessage(ctx, l, epoch) {
		packed := f.packMessage(message)
		if stream.Send(packed) != nil {
			break
		}
		if l == liveLane {
			f.offerCopy(message, packed)
		}
	}
	return group.Wait()
}

// packMessage compresses message if it crosses regions. Before the upgrade, the writer may be unable to unpack it.
func (f *Forwarder) packMessage(message *peerpb.ForwardRequest) *peerpb.ForwardRequest {
	head := f.options.Store.GetHead()
	if head.FormatVersion < batch.FormatVersion2 || head.Membership.GetWriter().Region == f.options.Network.Region {
		return message
	}
	return message.Pack()
}

// waitForMessage returns the next message for the writer of epoch, or nil once ctx or the epoch has ended.
func (f *Forwarder) waitForMessage(ctx context.Context, l lane, epoch uint64) (message *peerpb.ForwardRequest) {
	for sessionEpoch := epoch; message == nil && sessionEpoch == epoch; {
		select {
		case <-f.sendable[l]:
		case <-ctx.Done():
			return nil
		}
		f.updateSession(func(session *Session) {
			if sessionEpoch = session.GetApplied().Epoch; sessionEpoch == epoch {
				message = session.takeLaneMessage(l, f.options.Clock.GetElapsed())
			}
		})
	}
	return message
}
