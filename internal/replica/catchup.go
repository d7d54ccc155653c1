package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// CatchUp feeds a voter's store from the first node among addresses that can
// supply it. It returns once the store is complete and has reached a recent
// head of that node, whether or not the cluster has a writer. Run must be
// running, and nothing else may call Store.Apply meanwhile.
func (n *Replicator) CatchUp(ctx context.Context, addresses []string) error {
	defer n.catchUpSource.Store(nil)
	failures := []error{errors.New("no node could supply saved data")}
	startIndex := n.options.Store.GetHead().Index
	for _, address := range addresses {
		err := n.catchUpFromPeer(ctx, &peerpb.Peer{Address: address})
		// The voter must report any progress first: the other sources may not know that it is saved, and so lack its values.
		if err == nil || store.IsMismatch(err) || ctx.Err() != nil || n.options.Store.GetHead().Index > startIndex {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (n *Replicator) catchUpFromPeer(ctx context.Context, peer *peerpb.Peer) error {
	source, err := n.probePeer(ctx, peer, &peerpb.ProbeRequest{})
	if err != nil {
		return err
	}
	if !source.HasData() {
		return fmt.Errorf("%s has no saved data", source.Peer.Name)
	}
	n.catchUpSource.Store(source.Peer)
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer n.feed.Wait()
	defer cancel(nil)
	// The subscription must exceed the write rate, which ClassBulk may never reach on a path with jitter.
	subscribe := func() { n.subscribeToPeer(ctx, &group, source.Peer, tree.ModePush, cancel) }
	if head := n.options.Store.GetHead(); !head.LacksRequests && !tree.NeedsSnapshot(head.Index, source) {
		subscribe()
	} else if err := n.installSnapshot(ctx, source, subscribe); err != nil {
		return err
	}
	return n.followSource(ctx, source.Peer)
}

// maxLastRoundDuration bounds the lag at the end of a catch-up. At the peak load the writer's log covers
// 2 s, and a voter that is further behind syncs its store, resets its log and subscribes again.
const maxLastRoundDuration = 250 * time.Millisecond

// followSource waits in rounds for the head that peer reports. The last round starts with
// a complete store, and is either short or no shorter than the one before it.
func (n *Replicator) followSource(ctx context.Context, peer *peerpb.Peer) error {
	for previousDuration := time.Duration(math.MaxInt64); ; {
		head := n.options.Store.GetHead()
		if !head.IsComplete() {
			clock.Sleep(ctx, retryInterval)
		}
		source, err := n.probeSource(ctx, peer)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if !n.options.Store.GetHead().IsComplete() && !tree.CanCompleteStore(head.Index, source) {
			return fmt.Errorf("%s has neither the missing values nor a batch after index %d", source.Peer.Name, head.Index)
		}
		probedAt := n.options.Clock.GetElapsed()
		if err := n.waitForIndex(ctx, source.Head.GetIndex()); err != nil {
			return fmt.Errorf("journal from %s: %w", source.Peer.Name, err)
		}
		if duration := n.options.Clock.GetElapsed() - probedAt; head.IsComplete() {
			if duration <= maxLastRoundDuration || duration >= previousDuration {
				return nil
			}
			previousDuration = duration
		}
	}
}
