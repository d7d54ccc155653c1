package replica

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/stripe"
)

const (
	// overlapDuration is how long a subscription must keep up before the one
	// that it replaces ends. It covers connecting to another region.
	overlapDuration = time.Second
	// lateThreshold is the delay after another subscription at which one is not keeping
	// up. New connections between regions need seconds of slow start at peak load.
	lateThreshold = 50 * time.Millisecond
)

// storeFault names this package to the liveness tracker.
const storeFault = "replica store"

// feed applies batches to the store, each from the subscription that delivers it first.
// While it runs, nothing else may call Store.Apply. Its methods are for one goroutine.
type feed struct {
	node *Node
	// merger is nil while the feed is stopped.
	merger *stripe.Merger
	// Each of these is nil until there has been such a subscription.
	current, previous, second *subscription
	group                     sync.WaitGroup
}

type subscription struct {
	source *peerpb.Peer
	cancel context.CancelFunc
	// ended is closed after err is set.
	ended chan struct{}
	err   error
}

// switchSource makes source the feed's upstream. If the store cannot resume
// from that node's journal, it first installs that node's index.
func (f *feed) switchSource(ctx context.Context, source *peerpb.NodeStatus) error {
	n := f.node
	// Restored voters differ in their cursor until the first writer's prevails.
	if source.Head.GetIndex() == 0 && !n.options.IsVoter {
		return fmt.Errorf("%s holds no batch yet", source.Peer.Name)
	}
	if !n.describeSeeker().NeedsSnapshot(source) {
		f.replaceSubscription(ctx, source.Peer)
		return nil
	}
	f.stopSubscriptions()
	n.isInstalling.Store(true)
	defer n.isInstalling.Store(false)
	startedAt := n.options.Clock.GetElapsed()
	n.options.Logger.Info("copying the index, because the journal cannot be replayed", "source", source.Peer.Name,
		"key_count", source.KeyCount, "own_index", n.options.Store.GetHead().Index, "source_trim_index", source.TrimIndex)
	transfer := snapshot.IndexTransfer{
		Store: n.options.Store, Pool: n.pool, Source: source.Peer, WithRequests: n.options.IsVoter,
		OnReceive: func(size int) { n.countBootstrapBytes(source.Peer, size) },
	}
	err := transfer.Install(ctx, func() {
		n.isInstalling.Store(false)
		n.snapshotCount.Add(1)
		n.options.Logger.Info("installed the index", "cut", n.options.Store.GetHead().Position,
			"duration", (n.options.Clock.GetElapsed() - startedAt).Round(time.Millisecond))
		f.replaceSubscription(ctx, source.Peer)
		n.copier.StartCopy()
		// The pin is needed until the batches that arrived during the transfer are applied.
		if latest, err := n.probePeer(ctx, source.Peer, &peerpb.ProbeRequest{}); err == nil {
			f.waitForIndex(ctx, latest.GetHead().GetIndex())
		}
	})
	if err != nil {
		n.stopOnMismatch(err)
		return fmt.Errorf("copy the index from %s: %w", source.Peer.Name, err)
	}
	return nil
}

// replaceSubscription starts to receive from source. The current subscription
// continues until the new one keeps up, so a change of upstream adds no delay.
func (f *feed) replaceSubscription(ctx context.Context, source *peerpb.Peer) {
	f.previous.cancelStreams()
	f.previous = f.current
	overlap := time.AfterFunc(overlapDuration, f.previous.cancelStreams)
	f.current = f.startSubscription(ctx, source, func() { overlap.Reset(overlapDuration) })
}

// setSecondSource makes the feed also receive from one of candidates, or from no
// second node if there is none. It resubscribes if that subscription has ended.
func (f *feed) setSecondSource(ctx context.Context, candidates []*peerpb.Peer) {
	if f.second != nil && (!peerpb.ContainsAddress(candidates, f.second.source.Address) || isClosed(f.second.ended)) {
		f.second.cancelStreams()
		f.second = nil
	}
	if f.second == nil && len(candidates) > 0 {
		f.second = f.startSubscription(ctx, candidates[0], func() {})
	}
}

// startSubscription calls onLate for each batch that was applied more than lateThreshold before it arrived.
func (f *feed) startSubscription(ctx context.Context, source *peerpb.Peer, onLate func()) *subscription {
	n := f.node
	head := n.options.Store.GetHead()
	if f.merger == nil {
		f.merger = stripe.NewMerger(head.Index + 1)
	}
	ctx, cancel := context.WithCancel(ctx)
	started, merger := &subscription{source: source, cancel: cancel, ended: make(chan struct{})}, f.merger
	request := fanout.Subscription{Pool: n.pool, Address: source.Address, Region: source.Region, AfterIndex: head.Index, ConnectionCount: 1}
	f.group.Go(func() {
		defer close(started.ended)
		err := request.Receive(ctx, func(ctx context.Context, received batch.Batch) error {
			if id := received.GetClusterID(); !bytes.Equal(id[:], n.getClusterID()) && n.getClusterID() != nil {
				return fmt.Errorf("%w: a batch has cluster ID %v", errForeignNode, id)
			}
			if n.isRemote(source) {
				n.wanTailBytes.Add(uint64(received.GetSize()))
			}
			if n.isLate(received) {
				onLate()
			}
			return merger.Deliver(ctx, received.GetIndex(), func() error { return n.applyBatch(ctx, received) })
		})
		n.stopOnMismatch(fmt.Errorf("journal from %s: %w", source.Name, err))
		started.err = fmt.Errorf("journal from %s: %s", source.Name, transport.DescribeError(err))
	})
	return started
}

// cancelStreams does not wait, and does nothing if s is nil.
func (s *subscription) cancelStreams() {
	if s != nil {
		s.cancel()
	}
}

// stopSubscriptions returns once no batch is being applied.
func (f *feed) stopSubscriptions() {
	f.current.cancelStreams()
	f.previous.cancelStreams()
	f.second.cancelStreams()
	f.group.Wait()
	f.merger = nil
}

// waitForIndex reports whether the store reached index. It gives up when the
// subscription ends, or when the store does not change for remoteTimeout.
func (f *feed) waitForIndex(ctx context.Context, index uint64) bool {
	for {
		changed := f.node.options.Store.GetChangeChannel()
		if f.node.options.Store.GetHead().Index >= index {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		case <-f.current.ended:
			return false
		case <-time.After(remoteTimeout):
			return false
		}
	}
}

func (n *Node) isLate(received batch.Batch) bool {
	if received.GetIndex() > n.options.Store.GetHead().Index {
		return false
	}
	appliedAt, isRecent := n.options.Liveness.GetApplyTime(received.GetIndex())
	return !isRecent || n.options.Clock.GetElapsed()-appliedAt > lateThreshold
}

// applyBatch retries while the disk fails: another upstream would not help, and flow control holds back this one.
func (n *Node) applyBatch(ctx context.Context, received batch.Batch) error {
	err := n.options.Store.Apply(received)
	if err != nil && !store.IsMismatch(err) {
		n.options.Liveness.SetFault(storeFault, n.self.Name+" cannot store batches: "+err.Error())
		defer n.options.Liveness.ClearFault(storeFault)
	}
	for err != nil && !store.IsMismatch(err) && ctx.Err() == nil {
		clock.Sleep(ctx, retryInterval)
		err = n.options.Store.Apply(received)
	}
	if err == nil {
		n.options.Liveness.ObserveBatch(received)
	}
	return err
}

func (n *Node) describeSeeker() fanout.Seeker {
	head := n.options.Store.GetHead()
	return fanout.Seeker{Peer: n.self, AppliedIndex: head.Index, IsEmpty: head.Index == 0}
}

func (n *Node) getConnectionCount(peer *peerpb.Peer) int {
	if n.isRemote(peer) {
		return stripe.WANConnectionCount
	}
	return 1
}
