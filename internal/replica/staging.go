package replica

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A replica that serves an old state copies the values of a new index before it switches to it. Otherwise most
// of its reads would wait for a peer, possibly in another region. The price is that it stays stale for longer.
const (
	// maxStagingDuration bounds the sum of the stagings on a path of the tree, since a node's begins when that of its parent has ended.
	maxStagingDuration = 2 * time.Minute
	// maxStagingStall ends a staging in which no value arrives.
	maxStagingStall = 5 * time.Second
)

// staging decides when a replica switches to a staged index.
type staging struct {
	node   *Replicator
	source *peerpb.Peer
	// startedAt is earlier than this staging by the stagings of the node's ancestors.
	startedAt time.Duration
}

// stagingDelay is the time for which the stagings of a node and its ancestors have delayed its latest snapshot.
type stagingDelay struct{ startedAt, endedAt time.Duration }

// getStagingDelay returns 0 once the node's children have had maxStagingDuration to take a snapshot themselves.
func (n *Replicator) getStagingDelay() time.Duration {
	delay := n.stagingDelay.Load()
	if delay == nil || n.options.Clock.GetElapsed() > delay.endedAt+maxStagingDuration {
		return 0
	}
	return delay.endedAt - delay.startedAt
}

// beginStaging returns nil if the replica should switch to a new index at once. It stages once for each
// outage: on a link that is too slow for it, the replica would otherwise never follow the journal again.
func (n *Replicator) beginStaging(source *peerpb.NodeStatus) *staging {
	now := n.options.Clock.GetElapsed()
	startedAt := now - time.Duration(source.StagingDelayNanos)
	n.stagingDelay.Store(&stagingDelay{startedAt: startedAt, endedAt: now})
	outageCount := n.options.Liveness.GetState().StaleCount
	if !n.servesAllKeys() || n.stagedOutageCount.Swap(outageCount) == outageCount || now-startedAt >= maxStagingDuration {
		return nil
	}
	return &staging{node: n, source: source.Peer, startedAt: startedAt}
}

func (n *Replicator) servesAllKeys() bool {
	return !n.options.IsVoter && n.options.IsServing != nil && n.options.IsServing() && n.options.Store.GetHead().IsComplete()
}

// waitForValues returns when the index that is staged at cut should be committed, or has become too old to continue the journal from.
func (s *staging) waitForValues(ctx context.Context, cut batch.Position) (needsNewerIndex bool) {
	n := s.node
	defer func() {
		n.stagingDelay.Store(&stagingDelay{startedAt: s.startedAt, endedAt: n.options.Clock.GetElapsed()})
	}()
	missingCount, progressAt := n.options.Store.GetHead().CopyTarget.MissingCount, n.options.Clock.GetElapsed()
	n.options.Logger.Info("serving the old state while the values of the new index are copied", "cut", cut, "missing_count", missingCount)
	n.copier.StartCopy()
	for missingCount > 0 && n.servesAllKeys() && n.options.Store.HasSpaceForCopy() && clock.Sleep(ctx, retryInterval) {
		status, err := n.probePeer(ctx, s.source, &peerpb.ProbeRequest{})
		now, remainingCount := n.options.Clock.GetElapsed(), n.options.Store.GetHead().CopyTarget.MissingCount
		if remainingCount < missingCount {
			missingCount, progressAt = remainingCount, now
		}
		switch {
		case now-s.startedAt > maxStagingDuration || now-progressAt > maxStagingStall:
			return false
		case err == nil && status.TrimIndex > cut.Index:
			return true
		}
	}
	return false
}
