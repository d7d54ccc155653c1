package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	lagCheckInterval = 100 * time.Millisecond
	// minProofGain separates a new proof from a repetition of the last one.
	minProofGain = 50 * time.Millisecond
)

var errCycle = errors.New("the upstream's path contains this node")

// upstreamState is what a replica knows about the nodes above it. Attachments
// update it directly, so it stays current while the follower is busy.
type upstreamState struct {
	mutex sync.Mutex
	// attachment belongs to the node that feeds this one. It and status are nil for an orphan or a voter.
	attachment *attachment
	status     *peerpb.NodeStatus
	monitor    liveness.LagMonitor
	lag        liveness.Lag
	// searchError says why no upstream was found. It is nil unless the node is searching.
	searchError error
	// ranking is nil unless this node is a relay.
	ranking *fanout.VoterRanking
}

func (u *upstreamState) getStatus() *peerpb.NodeStatus {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.status
}

func (u *upstreamState) getLag() liveness.Lag {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.lag
}

// getPath returns the nodes from the root down to the upstream.
func (u *upstreamState) getPath() []*peerpb.Peer { return buildPath(u.getStatus()) }

// getRelays returns the relays of region, as the upstream knows them.
func (u *upstreamState) getRelays(region string) []*peerpb.Peer {
	return listRelays(u.getStatus(), region)
}

// useRanking calls use while no report can change the ranking.
func (u *upstreamState) useRanking(use func(*fanout.VoterRanking)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	use(u.ranking)
}

func (u *upstreamState) setRanking(ranking *fanout.VoterRanking) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.ranking = ranking
}

func buildPath(upstream *peerpb.NodeStatus) []*peerpb.Peer {
	if upstream == nil {
		return nil
	}
	return append(slices.Clip(upstream.Path), upstream.Peer)
}

func listRelays(status *peerpb.NodeStatus, region string) []*peerpb.Peer {
	if status.GetIsVoter() {
		return peerpb.FilterByRegion(status.Children, region)
	}
	return peerpb.FilterByRegion(status.GetRelays(), region)
}

// setUpstream makes attached, which may be nil, the source of this node's path and lag.
func (n *Node) setUpstream(attached *attachment) {
	n.upstream.mutex.Lock()
	defer n.upstream.mutex.Unlock()
	n.upstream.attachment = attached
	if attached == nil {
		n.upstream.status = nil
		n.statusChanged.Broadcast()
		return
	}
	n.adoptReport(attached.latest.Load())
}

func (n *Node) setSearchError(err error) {
	n.upstream.mutex.Lock()
	defer n.upstream.mutex.Unlock()
	n.upstream.searchError = err
}

// observeReport is called for each report of any attachment.
func (n *Node) observeReport(attached *attachment) {
	n.upstream.mutex.Lock()
	defer n.upstream.mutex.Unlock()
	status := attached.latest.Load()
	if status.IsVoter && n.upstream.ranking != nil {
		n.upstream.ranking.ObserveStatus(status.NodeStatus, n.options.Clock.GetElapsed())
	}
	if attached != n.upstream.attachment {
		return
	}
	if peerpb.ContainsAddress(status.Path, n.self.Address) {
		// Two nodes that moved at once can close a cycle, in which paths would grow without end.
		attached.cancel(errCycle)
		return
	}
	n.adoptReport(status)
}

// adoptReport requires upstream.mutex.
func (n *Node) adoptReport(received *report) {
	status := received.NodeStatus
	hasSamePath := slices.EqualFunc(buildPath(n.upstream.status), buildPath(status), func(a, b *peerpb.Peer) bool { return a.Address == b.Address })
	n.upstream.status = status
	if !hasSamePath {
		n.statusChanged.Broadcast()
	}
	n.upstream.monitor.ObserveReport(liveness.Report{
		CreatedAt: received.createdAt, HeadIndex: status.GetHead().GetIndex(), StaleReason: status.StaleReason,
		Lag: time.Duration(status.LagNanos), ProofAge: time.Duration(status.ProofAgeNanos),
	})
	n.publishLag()
}

// publishLag requires upstream.mutex.
func (n *Node) publishLag() {
	provenAt := n.upstream.lag.ProvenAt
	n.upstream.lag = n.upstream.monitor.MeasureLag(n.options.Store.GetHead().Index, n.options.Clock.GetElapsed())
	// A proof that waited for the next report at every level would expire on its way down a deep tree.
	if n.upstream.lag.ProvenAt > provenAt+minProofGain {
		n.statusChanged.Broadcast()
	}
	if n.upstream.lag.StaleReason != "" && n.upstream.searchError != nil {
		n.upstream.lag.StaleReason = "no upstream: " + n.upstream.searchError.Error()
	}
	n.options.Liveness.ObserveLag(n.upstream.lag)
}

// monitorLag measures the lag between reports too, because their absence also makes the node stale.
func (n *Node) monitorLag(ctx context.Context) {
	ticker := time.NewTicker(lagCheckInterval)
	defer ticker.Stop()
	for {
		n.upstream.mutex.Lock()
		n.publishLag()
		n.upstream.mutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
