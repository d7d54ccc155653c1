package forward

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// While its path to the writer has outages, a forwarder also sends the live class's messages through
// a voter in a third region. The writer orders the copy that arrives first. See journal/dark-paths.md.
const (
	maxQueuedCopyCount = 64
	// maxCopySize keeps a group of copies within transport.MaxRequestSize.
	maxCopySize = 64 << 10
	// detourInterval groups the copies, nearly all of which the writer discards.
	detourInterval = 3 * time.Millisecond
	detourBackoff  = time.Second
)

type messageCopy struct {
	*peerpb.ForwardRequest
	lastSequence uint64
}

// chooseDetour returns the nearest voter in a third region if the path to the writer is flapping, and otherwise the zero value.
func chooseDetour(membership *batch.Membership, paths []datagram.PathStatus) (chosen batch.Voter) {
	pathsByAddress := map[string]datagram.PathStatus{}
	for _, path := range paths {
		pathsByAddress[path.Address] = path
	}
	writer := membership.GetWriter()
	if !pathsByAddress[writer.Address].IsFlapping {
		return chosen
	}
	for _, voter := range membership.Voters {
		// A voter in the forwarder's region has no path, and so no round trip.
		roundTrip := pathsByAddress[voter.Address].RoundTrip
		if voter.Region != writer.Region && roundTrip > 0 && (chosen.Address == "" || roundTrip < pathsByAddress[chosen.Address].RoundTrip) {
			chosen = voter
		}
	}
	return chosen
}

// maintainDetour starts or stops the detour. After a failure it chooses the voter anew.
func (c *connectionSet) maintainDetour() {
	f := c.forwarder
	if f.options.Network.Endpoint == nil {
		return
	}
	voter, isRunning := chooseDetour(c.membership, f.options.Network.Endpoint.ListPaths()), f.copies.Load() != nil
	if voter.Address == "" && isRunning {
		c.stopDetour()
	}
	if voter.Address == "" || isRunning {
		return
	}
	if connection := c.connectToVoter(voter, transport.ClassJournal); connection != nil {
		ctx, cancel := context.WithCancel(c.ctx)
		copies := make(chan messageCopy, maxQueuedCopyCount)
		c.stopDetour = cancel
		f.copies.Store(&copies)
		c.streams.Go(func() {
			defer f.copies.Store(nil)
			defer cancel()
			f.options.Logger.Debug("detour ended", "voter", voter.Name, "error", f.sendCopies(ctx, connection, copies))
			clock.Sleep(ctx, detourBackoff)
		})
	}
}

// offerCopy queues sent, the form in which message travels, if there is a detour with room for it.
func (f *Forwarder) offerCopy(message, sent *peerpb.ForwardRequest) {
	if copies := f.copies.Load(); copies != nil && sent.SizeVT() <= maxCopySize {
		select {
		case *copies <- messageCopy{sent, message.GetLastSequence()}:
		default:
		}
	}
}

func (f *Forwarder) sendCopies(ctx context.Context, connection *grpc.ClientConn, copies <-chan messageCopy) error {
	stream, err := peerpb.NewDetourClient(connection).RelayCopies(ctx)
	for err == nil && clock.Sleep(ctx, detourInterval) {
		group := &peerpb.DetourGroup{Session: f.session.id}
		for len(group.Requests) == 0 || len(copies) > 0 && len(group.Requests) < maxQueuedCopyCount {
			select {
			case <-ctx.Done():
				return nil
			case copied := <-copies:
				encoded, err := copied.MarshalVT()
				if err != nil {
					return err
				}
				group.Requests, group.LastSequence = append(group.Requests, encoded), copied.lastSequence
			}
		}
		err = stream.Send(group)
	}
	return err
}
