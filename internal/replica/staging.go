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
	maxStagingDuration = 2 * time.Minute
	// maxStagingStall ends a staging in which no value arrives.
	maxStagingStall = 5 * time.Second
)

// staging decides when a replica switches to a staged index.
type staging struct {
	node     *Replicator
	source   *peerpb.Peer
	deadline time.Duration
}

// beginStaging returns nil if the replica should switch to a new index at once. It stages once for each
// outage: on a link that is too slow for it, the replica would otherwise never follow the journal again.
func (n *Replicator) beginStaging(source *peerpb.Peer) *staging {
	outageCount := n.options.Liveness.GetState().StaleCount
	if !n.servesAllKeys() || n.stagedOutageCount.Swap(outageCount) == outageCount {
		return nil
	}
	return &staging{node: n, source: source, deadline: n.options.Clock.GetElapsed() + maxStagingDuration}
}

func (n *Replicator) servesAllKeys() bool {
	return !n.options.IsVoter && n.options.IsServing != nil && n.options.IsServing() && n.options.Store.GetHead().IsComplete()
}

// waitForValues returns when the index that is staged at cut should be committed, or has become too old to continue the journal from.
func (s *staging) waitForValues(ctx context.Context, cut batch.Position) (needsNewerIndex bool) {
	n := s.node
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
		case now > s.deadline || now-progressAt > maxStagingStall:
			return false
		case err == nil && status.TrimIndex > cut.Index:
			return true
		}
	}
	return false
}
