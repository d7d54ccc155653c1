package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// treeHost implements tree.Host with goroutines and sockets.
type treeHost struct {
	node  *Replicator
	ctx   context.Context
	group sync.WaitGroup
	// mutex serializes the calls into the selector.
	mutex sync.Mutex
}

// followJournal keeps a replica in the tree until ctx ends.
func (n *Replicator) followJournal(ctx context.Context) {
	host := &treeHost{node: n, ctx: ctx}
	selector := tree.NewSelector(tree.Options{
		Self: n.self, Seeds: n.options.Seeds, Voters: peerpb.ListVoters(n.options.Store.GetHead().Membership), Referral: n.selectedSeed.Load(),
		Host: host, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), Logger: n.options.Logger,
	})
	host.runStep(selector.Tick)
	for ticks, leaving := time.After(clock.GetTickDelay(tree.TickInterval)), n.leaving; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			ticks = time.After(clock.GetTickDelay(tree.TickInterval))
			host.runStep(selector.Tick)
		case <-leaving:
			leaving = nil
			host.runStep(selector.Leave)
		}
	}
	host.runStep(func() {}) // Once the last step has returned, no goroutine starts.
	host.group.Wait()
	n.feed.Wait()
}

func (h *treeHost) runStep(step func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.ctx.Err() == nil {
		step()
	}
}

func (h *treeHost) GetLocalState() tree.LocalState {
	n, head := h.node, h.node.options.Store.GetHead()
	state := tree.LocalState{
		Now: n.options.Clock.GetElapsed(), AppliedIndex: head.Index, AppliedBytes: n.feed.GetAppliedBytes(), IsComplete: head.IsComplete(),
		IsLive: n.options.Liveness.GetState().Live, IsBusy: n.feed.IsBusy(), DiskError: n.options.Store.GetDiskError(),
	}
	n.children.FillLocalState(&state)
	return state
}

func (h *treeHost) PublishView(view tree.View, isUrgent bool) {
	h.node.view.Store(&view)
	h.node.options.Liveness.ObserveLag(view.Lag)
	if isUrgent {
		h.node.statusChanged.Broadcast()
	}
}

func (h *treeHost) ProbePeer(peer *peerpb.Peer, onResult func(*peerpb.NodeStatus, error)) {
	h.group.Go(func() {
		status, err := h.node.probePeer(h.ctx, peer, &peerpb.ProbeRequest{})
		h.runStep(func() { onResult(status, err) })
	})
}

func (h *treeHost) AttachToPeer(peer *peerpb.Peer, request *peerpb.AttachRequest, onReport func(tree.Report), onFailure func(error)) func() {
	ctx, cancel := context.WithCancel(h.ctx)
	h.group.Go(func() {
		err := h.node.pool.UseTarget(newTarget(peer, transport.ClassControl), func(connection *grpc.ClientConn) error {
			return h.node.receiveReports(ctx, connection, request, func(report tree.Report) { h.runStep(func() { onReport(report) }) })
		})
		if ctx.Err() == nil {
			h.runStep(func() { onFailure(convertError(err)) })
		}
	})
	return cancel
}

// receiveReports passes each report of an Attach stream to onReport, and returns why the stream ended.
func (n *Replicator) receiveReports(ctx context.Context, connection *grpc.ClientConn, request *peerpb.AttachRequest, onReport func(tree.Report)) error {
	stream, err := peerpb.NewReplicationClient(connection).Attach(ctx)
	if err != nil {
		return err
	}
	for ; ; request = (&peerpb.AttachRequest{HasStagnantBacklog: n.view.Load().HasStagnantBacklog}) {
		sentAt := n.options.Clock.GetElapsed()
		_ = stream.Send(request) // Recv returns the cause of a failure.
		status, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := n.checkCluster(status); err != nil {
			return err
		}
		n.limitReplay(status)
		onReport(tree.Report{NodeStatus: status, CreatedAt: sentAt + time.Duration(status.HeldNanos)})
	}
}

func (h *treeHost) SubscribeToPeer(peer *peerpb.Peer, mode tree.Mode, onFailure func(error)) tree.Subscription {
	return h.node.subscribeToPeer(h.ctx, &h.group, peer, mode, func(err error) {
		if mismatch, isMismatch := errors.AsType[*subscription.MismatchError](err); isMismatch {
			h.node.requestAudit(mismatch)
		}
		h.runStep(func() { onFailure(convertError(err)) })
	})
}

func (h *treeHost) InstallSnapshot(source *peerpb.NodeStatus, onResult func(error)) {
	h.group.Go(func() {
		h.node.feed.Wait()
		if err := h.node.installSnapshot(h.ctx, source, func() { h.runStep(func() { onResult(nil) }) }); err != nil {
			h.runStep(func() { onResult(err) })
		}
	})
}

func newTarget(peer *peerpb.Peer, class transport.Class) transport.Target {
	return transport.Target{Address: peer.Address, Region: peer.Region, Class: class}
}

// convertError returns the error of a stream as tree.Host reports it.
func convertError(err error) error {
	if grpcstatus.Code(err) == codes.ResourceExhausted {
		return fmt.Errorf("%w%s", tree.ErrNoCapacity, strings.TrimPrefix(rpc.DescribeError(err), tree.ErrNoCapacity.Error()))
	}
	return errors.New(rpc.DescribeError(err))
}
