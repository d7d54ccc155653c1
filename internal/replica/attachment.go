package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// attachTimeout is how long an upstream may take to answer an Attach request.
const attachTimeout = time.Second

var errNoReport = errors.New("the upstream did not answer a probe in time")

// attachment is this node's slot at a parent or a voter, and its out-of-band probe of that node.
type attachment struct {
	peer   *peerpb.Peer
	latest atomic.Pointer[report]
	cancel context.CancelCauseFunc
	// ended is closed after err is set.
	ended chan struct{}
	err   error
}

// report is a status, with a local elapsed time at or before its creation.
type report struct {
	*peerpb.NodeStatus
	createdAt time.Duration
}

// attachToPeer returns once peer has granted a slot. The attachment lasts until
// ctx ends, it is closed or peer stops answering. relayLimit is for a voter.
func (n *Node) attachToPeer(ctx context.Context, peer *peerpb.Peer, relayLimit int) (*attachment, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	attached := &attachment{peer: peer, cancel: cancel, ended: make(chan struct{})}
	granted := make(chan struct{})
	go func() {
		defer close(attached.ended)
		defer cancel(nil)
		silence := time.AfterFunc(n.getTimeout(peer), func() { cancel(errNoReport) })
		defer silence.Stop()
		request := &peerpb.AttachRequest{Peer: n.self, RelayLimit: uint32(relayLimit)}
		attached.err = n.receiveReports(ctx, peer, request, func(received *report) {
			silence.Reset(attachTimeout)
			if attached.latest.Swap(received) == nil {
				close(granted)
			}
			n.observeReport(attached)
		})
		if ctx.Err() != nil {
			attached.err = context.Cause(ctx)
		}
	}()
	select {
	case <-granted:
		return attached, nil
	case <-attached.ended:
		return nil, attached.err
	}
}

// receiveReports passes each report of peer to onReport, and returns why the stream ended.
func (n *Node) receiveReports(ctx context.Context, peer *peerpb.Peer, request *peerpb.AttachRequest, onReport func(*report)) error {
	return n.pool.UseTarget(transport.Target{Address: peer.Address, Region: peer.Region, Class: transport.ClassControl}, func(connection *grpc.ClientConn) error {
		stream, err := peerpb.NewReplicationClient(connection).Attach(ctx)
		if err != nil {
			return err
		}
		for ; ; request = (&peerpb.AttachRequest{}) {
			sentAt := n.options.Clock.GetElapsed()
			_ = stream.Send(request) // Recv returns the cause of a failure.
			status, err := stream.Recv()
			if err != nil {
				return err
			}
			if err := n.checkCluster(status); err != nil {
				return err
			}
			onReport(&report{NodeStatus: status, createdAt: sentAt + time.Duration(status.HeldNanos)})
		}
	})
}

func (a *attachment) getStatus() *peerpb.NodeStatus { return a.latest.Load().NodeStatus }

// releaseSlot ends the attachment.
func (a *attachment) releaseSlot() {
	a.cancel(nil)
	<-a.ended
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
