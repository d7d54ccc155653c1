package forward

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/stripe"
)

const (
	// A TCP connection has about 3 MB in flight at most with Linux's default
	// buffers, so one more is opened for each laneCapacity bytes that are pending.
	laneCapacity = 1 << 20
	// On a lossy path, one more is opened for each lossyLaneCapacity pending
	// requests, because a lost packet delays every message behind it on its lane.
	lossyLaneCapacity = 16
	// maxCopiedPendingSize excludes a bulk load, which needs the bandwidth more than copies.
	maxCopiedPendingSize = 4 << 20
	// idleTimeout closes unused connections, so that the writer's cost does not grow with the fleet.
	idleTimeout   = time.Minute
	reopenBackoff = 50 * time.Millisecond
)

// laneGroup holds the connections to the writer of one epoch. Only Run uses it.
type laneGroup struct {
	forwarder *Forwarder

	epoch       uint64
	laneCount   int
	lastUseTime time.Duration
	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
}

// connectToWriter opens as many lanes to the current writer as the pending requests need.
func (g *laneGroup) connectToWriter(ctx context.Context) {
	f := g.forwarder
	head := f.options.Store.GetHead()
	f.mutex.Lock()
	sessionEpoch, pendingSize, pendingCount := f.session.GetApplied().Epoch, f.session.GetPendingSize(), f.session.GetPendingCount()
	f.mutex.Unlock()
	// If the epochs differ, the store has changed and Run is about to call again.
	if head.Membership == nil || head.Epoch != sessionEpoch {
		return
	}
	g.lastUseTime = f.options.Clock.GetElapsed()
	if g.laneCount == 0 || g.epoch != head.Epoch {
		g.closeAll()
		g.epoch = head.Epoch
		g.ctx, g.cancel = context.WithCancel(ctx)
	}
	neededCount := 1 + pendingSize/laneCapacity
	if f.loss.IsLossy() {
		neededCount += 1 + pendingCount/lossyLaneCapacity
	}
	for laneContext := g.ctx; g.laneCount < min(neededCount, stripe.WANConnectionCount); g.laneCount++ {
		g.running.Go(func() { f.runLane(laneContext, head.Membership.GetWriter().Address, head.Epoch) })
	}
}

func (g *laneGroup) closeIfIdle() {
	if g.forwarder.options.Clock.GetElapsed()-g.lastUseTime >= idleTimeout {
		g.closeAll()
	}
}

func (g *laneGroup) closeAll() {
	if g.laneCount > 0 {
		g.cancel()
		g.running.Wait()
		g.laneCount = 0
	}
}

// runLane keeps one stream open to the writer of epoch, until ctx ends.
func (f *Forwarder) runLane(ctx context.Context, address string, epoch uint64) {
	connection, err := f.options.Network.Connect(address)
	if err != nil {
		f.options.Logger.Error("cannot connect to the writer", "address", address, "error", err)
		return
	}
	defer connection.Close()
	for ctx.Err() == nil {
		err := f.runStream(ctx, peerpb.NewForwardingClient(connection), epoch)
		f.options.Logger.Debug("stream to the writer ended", "address", address, "epoch", epoch, "error", err)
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
func (f *Forwarder) runStream(ctx context.Context, client peerpb.ForwardingClient, epoch uint64) error {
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
	for message := f.waitForMessage(ctx, epoch); message != nil && stream.Send(message) == nil; {
		message = f.waitForMessage(ctx, epoch)
	}
	return group.Wait()
}

// waitForMessage returns the next message for the writer of epoch, or nil once ctx or the epoch has ended.
func (f *Forwarder) waitForMessage(ctx context.Context, epoch uint64) (message *peerpb.ForwardRequest) {
	for sessionEpoch := epoch; message == nil && sessionEpoch == epoch; {
		select {
		case copied := <-f.copies:
			if copied.Epoch == epoch {
				return copied
			}
			continue
		case <-f.sendable:
		case <-ctx.Done():
			return nil
		}
		var pendingSize int
		f.updateSession(func(session *Session) {
			if sessionEpoch = session.GetApplied().Epoch; sessionEpoch == epoch {
				message, pendingSize = session.TakeMessage(f.options.Clock.GetElapsed()), session.GetPendingSize()
			}
		})
		if message != nil && pendingSize <= maxCopiedPendingSize && f.loss.IsLossy() {
			select {
			case f.copies <- message:
			default:
			}
		}
	}
	return message
}
