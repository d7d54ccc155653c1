package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A joiner has caught up when it reaches its source's latest head within caughtUpDelay, or after maxCatchUpRounds.
// It needs the source's pin until it reaches that head within maxUnpinnedLag.
const (
	caughtUpDelay    = 10 * time.Millisecond
	maxCatchUpRounds = 4
	maxUnpinnedLag   = time.Second
)

// maxSourceProbeCount ends the probes of a source that has failed while another one feeds the node.
const maxSourceProbeCount = 20

// heapBytesPerKey is about what an index with short keys, and the garbage of its transfer, add to the heap.
const heapBytesPerKey = 200

var errNoProgress = fmt.Errorf("no part of a batch has arrived for %v", remoteTimeout)

// installSnapshot replaces the store's index with that of source. Unless it fails, it calls subscribe,
// and keeps the source's pin until that subscription has delivered the batches that arrived meanwhile.
func (n *Replicator) installSnapshot(ctx context.Context, source *peerpb.NodeStatus, subscribe func()) error {
	n.isInstalling.Store(true)
	startedAt := n.options.Clock.GetElapsed()
	n.options.Logger.Info("copying the index, because the journal cannot be replayed", "source", source.Peer.Name,
		"key_count", source.KeyCount, "own_index", n.options.Store.GetHead().Index, "source_trim_index", source.TrimIndex)
	gcpacer.PrepareGrowth(source.KeyCount * heapBytesPerKey)
	transfer := n.newIndexTransfer(source.Peer)
	// The copy of values would take the bandwidth that the subscription needs to catch up.
	resumeCopy := sync.OnceFunc(n.copier.Suspend())
	defer resumeCopy()
	if staging := n.beginStaging(source); staging != nil {
		transfer.WaitForValues = staging.waitForValues
		resumeCopy()
	}
	err := transfer.Install(ctx, func() {
		n.isInstalling.Store(false)
		n.snapshotCount.Add(1)
		n.options.Logger.Info("installed the index", "cut", n.options.Store.GetHead().Position,
			"duration", (n.options.Clock.GetElapsed() - startedAt).Round(time.Millisecond))
		subscribe()
		n.copier.StartCopy()
		n.waitUntilCaughtUp(ctx, source.Peer, resumeCopy)
	})
	if err != nil {
		n.isInstalling.Store(false)
		n.recordForgery(source.Peer, err)
		return fmt.Errorf("copy the index from %s: %w", source.Peer.Name, err)
	}
	return nil
}

func (n *Replicator) newIndexTransfer(source *peerpb.Peer) snapshot.IndexTransfer {
	transfer := snapshot.IndexTransfer{
		Store: n.options.Store, Pool: n.feed.Pool, Source: source, WithRequests: n.options.IsVoter,
		OnReceive: func(size int) { n.countBootstrapBytes(source, size) },
	}
	if n.feed.Verifier != nil {
		transfer.FetchHash = n.voters.fetchSnapshotHash
	}
	return transfer
}

// waitUntilCaughtUp also returns after a failure, which the subscription reports itself.
func (n *Replicator) waitUntilCaughtUp(ctx context.Context, source *peerpb.Peer, resumeCopy func()) {
	for roundCount, maxLag := 1, caughtUpDelay; ; roundCount++ {
		latest, err := n.probeSource(ctx, source)
		if err != nil {
			return
		}
		probedAt := n.options.Clock.GetElapsed()
		if n.waitForIndex(ctx, latest.GetHead().GetIndex()) != nil {
			return
		}
		if roundCount == maxCatchUpRounds {
			resumeCopy()
			maxLag = maxUnpinnedLag
		}
		if n.options.Clock.GetElapsed()-probedAt <= maxLag {
			return
		}
	}
}

// probeSource repeats a failed probe while a subscription is receiving, because that can fill the link.
func (n *Replicator) probeSource(ctx context.Context, source *peerpb.Peer) (status *peerpb.NodeStatus, err error) {
	for range maxSourceProbeCount {
		status, err = n.probePeer(ctx, source, &peerpb.ProbeRequest{})
		if err == nil || n.feed.Progress.GetSilence() >= remoteTimeout {
			break
		}
	}
	return status, err
}

// waitForIndex returns once the store has reached index, or for remoteTimeout has neither applied a batch nor been sent a byte of one.
func (n *Replicator) waitForIndex(ctx context.Context, index uint64) error {
	for {
		appliedIndex := n.options.Store.GetHead().Index
		if appliedIndex >= index {
			return nil
		}
		// Values that reads fetch also change the store, but are no progress of the journal.
		applied := n.options.Store.GetBatchChannel(appliedIndex + 1)
		if n.options.Store.GetHead().Index > appliedIndex {
			continue
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(remoteTimeout):
			if n.feed.Progress.GetSilence() >= remoteTimeout {
				return errNoProgress
			}
		}
	}
}
