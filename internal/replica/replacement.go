package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// replacementCheckInterval is how often a replica whose upstream is missing or leaving checks that its cluster still exists.
	replacementCheckInterval = 500 * time.Millisecond
	// staleCheckInterval is the same for a replica with a stale upstream, which may be a node of a replaced cluster. It outlasts a failover.
	staleCheckInterval = 5 * time.Second
)

// GetRejoinChannel returns a channel that receives the status of a voter of another cluster, once
// an administrator has told the replica to discard its data and join that cluster.
func (n *Replicator) GetRejoinChannel() <-chan *peerpb.NodeStatus { return n.rejoin }

// monitorCluster runs a lineage.Detector on probes of the replica's seeds and voters, until the replica must rejoin.
func (n *Replicator) monitorCluster(ctx context.Context) {
	// A replica's certificate must not be enough to stop or erase other replicas.
	voterPool := transport.NewPool(n.options.VoterNetwork)
	defer voterPool.Close()
	var detector lineage.Detector
	var wasReplaced bool
	var staleCheckTime time.Duration
	for ; ctx.Err() == nil; clock.SleepUntilTick(ctx, replacementCheckInterval) {
		upstream, now := n.view.Load().Upstream, n.options.Clock.GetElapsed()
		isLive, isEmpty := n.options.Liveness.GetState().Live, n.options.Store.GetHead().ClusterID.IsZero()
		lacksUpstream := !isEmpty && (upstream == nil || upstream.IsLeaving)
		isDue := lacksUpstream || wasReplaced || !isLive && now >= staleCheckTime
		if isLive || isDue {
			staleCheckTime = now + clock.AddJitter(staleCheckInterval)
		}
		if !isDue || n.getClusterID() == nil {
			continue
		}
		ownStatus := n.selectedSeed.Load()
		if !isEmpty || ownStatus == nil {
			ownStatus = n.buildNodeStatus()
		}
		answers, statuses := n.probeClusters(ctx, voterPool, ownStatus)
		own := newLineageNode(ownStatus)
		liveness := n.options.Liveness.GetState()
		own.IsLive = liveness.Live
		decision := detector.ObserveAnswers(n.options.Clock.GetElapsed(), own, answers)
		reason := describeReplacement(own, decision.Successor)
		if reason == "" && !isEmpty && !liveness.Live && liveness.StaleCount == 0 {
			reason = describeForeignVoter(own, answers) // The replica has never been live, so it has yet to serve (I17).
		}
		if reason != "" && !wasReplaced {
			n.options.Logger.Error("node refuses reads", "error", reason)
		}
		wasReplaced = reason != ""
		n.options.SetReplaced(reason)
		if decision.MustRejoin {
			n.rejoin <- statuses[decision.Successor]
			return
		}
	}
}

// probeClusters probes the seeds and the voters of own, and then the voters of every other cluster that has answered.
// voterStatuses maps the answers of the latter to their statuses.
func (n *Replicator) probeClusters(ctx context.Context, voterPool *transport.Pool, own *peerpb.NodeStatus) (
	answers []*lineage.Node, voterStatuses map[*lineage.Node]*peerpb.NodeStatus,
) {
	addresses := slices.Concat(n.options.Seeds, listAddresses(own.Voters))
	var foreignAddresses []string
	for result := range n.probeAddresses(ctx, n.pool, addresses) {
		status := result.status
		switch isOwn := bytes.Equal(status.GetClusterId(), own.ClusterId); {
		case isOwn && areDifferentNames(n.options.ClusterName, status.ClusterName):
			n.stopOnMismatch(fmt.Errorf("%w: the data directory belongs to cluster %q, expected %q", store.ErrClusterMismatch, status.ClusterName, n.options.ClusterName))
		case isOwn && status.IsLive():
			return []*lineage.Node{newLineageNode(status)}, nil // No other answer can change the decision.
		case isOwn:
			answers = append(answers, newLineageNode(status))
		case n.hasOtherClusterID(status):
			foreignAddresses = append(append(foreignAddresses, addresses[result.index]), listAddresses(status.Voters)...)
		}
	}
	slices.Sort(foreignAddresses)
	voterStatuses = make(map[*lineage.Node]*peerpb.NodeStatus)
	for result := range n.probeAddresses(ctx, voterPool, slices.Compact(foreignAddresses)) {
		if result.err == nil {
			answer := newLineageNode(result.status)
			answer.IsVoter = result.status.IsVoter
			answers, voterStatuses[answer] = append(answers, answer), result.status
		}
	}
	slices.SortFunc(answers, func(a, b *lineage.Node) int { return cmp.Compare(a.Description, b.Description) }) // This keeps the reason stable.
	return answers, voterStatuses
}

func listAddresses(peers []*peerpb.Peer) (addresses []string) {
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

func newLineageNode(status *peerpb.NodeStatus) *lineage.Node {
	clusterID := hex.EncodeToString(status.ClusterId)
	return &lineage.Node{
		Description: describeCluster(status), ClusterID: clusterID, LineageID: cmp.Or(status.LineageId, clusterID),
		RejoiningClusterIDs: status.RejoiningClusterIds, IsLive: status.IsLive(),
	}
}

// describeReplacement returns "" if successor is nil. The data is kept until the command, because it may hold writes that the backup lacks.
func describeReplacement(own, successor *lineage.Node) string {
	if successor == nil {
		return ""
	}
	return fmt.Sprintf("%v: the data directory belongs to cluster %[2]s, but %[3]s; to discard the data and join that cluster, run tidemark fleet rejoin %[2]s",
		store.ErrClusterMismatch, own.ClusterID, successor.Description)
}

// describeForeignVoter returns "" unless only other clusters have answered, as they do if the data directory or the seeds are wrong.
func describeForeignVoter(own *lineage.Node, answers []*lineage.Node) string {
	if len(answers) == 0 || slices.ContainsFunc(answers, func(node *lineage.Node) bool { return node.ClusterID == own.ClusterID }) {
		return ""
	}
	return fmt.Sprintf("%v: no node of the data directory's cluster %s answers, and %s", store.ErrClusterMismatch, own.ClusterID, answers[0].Description)
}
