package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var errNoProgress = fmt.Errorf("no batch has arrived for %v", remoteTimeout)

// installSnapshot replaces the store's index with that of source. Unless it fails, it calls subscribe,
// and keeps the source's pin until that subscription has delivered the batches that arrived meanwhile.
func (n *Replicator) installSnapshot(ctx context.Context, source *peerpb.NodeStatus, subscribe func()) error {
	n.isInstalling.Store(true)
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
		subscribe()
		n.copier.StartCopy()
		if latest, err := n.probePeer(ctx, source.Peer, &peerpb.ProbeRequest{}); err == nil {
			_ = n.waitForIndex(ctx, latest.GetHead().GetIndex()) // The subscription reports its own failure.
		}
	})
	if err != nil {
		n.isInstalling.Store(false)
		return fmt.Errorf("copy the index from %s: %w", source.Peer.Name, err)
	}
	return nil
}

// waitForIndex returns once the store has reached index, or has not changed for remoteTimeout.
func (n *Replicator) waitForIndex(ctx context.Context, index uint64) error {
	for {
		changed := n.options.Store.GetChangeChannel()
		if n.options.Store.GetHead().Index >= index {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(remoteTimeout):
			return errNoProgress
		}
	}
}
