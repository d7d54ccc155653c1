package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// clusterFault names the choice of a cluster to the liveness tracker.
const clusterFault = "cluster"

// errForeignNode reports a node of another cluster. Addresses are reused, so one such node proves nothing about this one.
var errForeignNode = errors.New("cluster ID mismatch")

// getClusterID returns the ID of the store's cluster, or of the one that an empty replica has selected, or nil.
func (n *Replicator) getClusterID() []byte {
	if head := n.options.Store.GetHead(); !head.ClusterID.IsZero() {
		return head.ClusterID[:]
	}
	return n.selectedSeed.Load().GetClusterId()
}

// reportSeedWriter names the writer according to the seed by which an empty replica has selected its cluster, if there is one.
func (n *Replicator) reportSeedWriter() {
	seed := n.selectedSeed.Load()
	index := slices.IndexFunc(seed.GetVoters(), func(voter *peerpb.Peer) bool { return voter.Name == seed.WriterName })
	if index >= 0 && n.options.ExpectWriter != nil {
		n.options.ExpectWriter(seed.Voters[index])
	}
}

// getClusterName returns "" on a replica that has not heard the name from a node of its cluster yet.
func (n *Replicator) getClusterName() string {
	if n.options.IsVoter {
		return n.options.ClusterName
	}
	return *cmp.Or(n.learnedClusterName.Load(), new(""))
}

func (n *Replicator) hasOtherClusterID(status *peerpb.NodeStatus) bool {
	own := n.getClusterID()
	return own != nil && len(status.GetClusterId()) > 0 && !bytes.Equal(own, status.ClusterId)
}

// areDifferentNames treats "" as unknown.
func areDifferentNames(a, b string) bool { return a != "" && b != "" && a != b }

func describeCluster(status *peerpb.NodeStatus) string {
	return fmt.Sprintf("%s at %s belongs to cluster %q with ID %x", status.Peer.GetName(), status.Peer.GetAddress(), status.ClusterName, status.ClusterId)
}

// checkCluster returns errForeignNode if status comes from another cluster.
func (n *Replicator) checkCluster(status *peerpb.NodeStatus) error {
	switch {
	case areDifferentNames(n.options.ClusterName, status.ClusterName):
		return fmt.Errorf("%w: %s, expected cluster %q", errForeignNode, describeCluster(status), n.options.ClusterName)
	case n.hasOtherClusterID(status):
		return fmt.Errorf("%w: %s, expected ID %x", errForeignNode, describeCluster(status), n.getClusterID())
	case n.getClusterName() == "" && len(status.ClusterId) > 0 && n.getClusterID() != nil:
		n.learnedClusterName.Store(&status.ClusterName)
	}
	return nil
}

// selectCluster returns once the seeds of an empty replica identify its cluster, or ctx ends.
func (n *Replicator) selectCluster(ctx context.Context) {
	defer n.options.Liveness.ClearFault(clusterFault)
	// A seed's answer stands until its next one, so that an outage does not settle a disagreement.
	answers := make([]*peerpb.NodeStatus, len(n.options.Seeds))
	var loggedMessage string
	for ; n.getClusterID() == nil && ctx.Err() == nil; clock.Sleep(ctx, clock.AddJitter(retryInterval)) {
		var probeErr error
		for result := range n.probeAddresses(ctx, n.pool, n.options.Seeds) {
			if answers[result.index] = cmp.Or(result.status, answers[result.index]); result.index == 0 {
				probeErr = result.err
			}
			if n.isConclusive(result.status) {
				break
			}
		}
		selected, err := selectSeed(answers, n.options.ClusterName)
		if selected != nil && n.options.ClusterName == "" {
			err = checkSeedMajority(n.options.Seeds, answers, selected)
		}
		if selected != nil && err == nil {
			n.selectedSeed.Store(selected)
			return
		}
		if err = cmp.Or(err, probeErr); err != nil && err.Error() != loggedMessage && ctx.Err() == nil {
			loggedMessage = err.Error()
			n.options.Logger.Warn("cannot select a cluster yet", "error", err)
			n.options.Liveness.SetFault(clusterFault, "no upstream: "+loggedMessage)
		}
	}
}

// isConclusive reports whether the other seeds need not be awaited: the seed's
// cluster is running, and it has the configured name or counts every seed among its nodes.
func (n *Replicator) isConclusive(seed *peerpb.NodeStatus) bool {
	if seed == nil || !seed.IsLive() {
		return false
	}
	if n.options.ClusterName != "" {
		return seed.ClusterName == n.options.ClusterName
	}
	nodes := append(seed.GetNeighbors(), seed.Peer)
	return !slices.ContainsFunc(n.options.Seeds, func(address string) bool { return !peerpb.ContainsAddress(nodes, address) })
}

// selectSeed returns a seed whose cluster no other contradicts. Unless clusterName is empty, only seeds that
// report that name count. answers may contain nil. Both results are nil if no seed belongs to a cluster yet.
func selectSeed(answers []*peerpb.NodeStatus, clusterName string) (selected *peerpb.NodeStatus, err error) {
	var candidates []*peerpb.NodeStatus
	for _, status := range answers {
		switch {
		case status == nil:
		case clusterName != "" && status.ClusterName != clusterName:
			err = fmt.Errorf("no seed reports cluster %q: %s", clusterName, describeCluster(status))
		default:
			if candidates = append(candidates, status); len(status.ClusterId) > 0 {
				selected = status
			}
		}
	}
	if selected == nil {
		return nil, err
	}
	isLive := slices.ContainsFunc(candidates, func(status *peerpb.NodeStatus) bool { return len(status.ClusterId) > 0 && status.IsLive() })
	for _, other := range candidates {
		isAgreed := bytes.Equal(other.ClusterId, selected.ClusterId)
		if len(other.ClusterId) == 0 {
			// A voter without data belongs to a new cluster, unless it is one of this cluster's voters.
			// While a cluster of its name is live, it is a replaced voter or a future one.
			isMember := slices.ContainsFunc(selected.Voters, func(voter *peerpb.Peer) bool { return voter.Name == other.Peer.GetName() })
			isAgreed = !other.IsVoter || (isMember || isLive) && !areDifferentNames(other.ClusterName, selected.ClusterName)
		}
		if !isAgreed {
			return nil, fmt.Errorf("the seeds disagree: %s, but %s; correct --join, or name the cluster with --cluster",
				describeCluster(selected), describeCluster(other))
		}
	}
	return selected, nil
}

// checkSeedMajority returns an error unless most seeds belong to the cluster of selected, by their own answers
// or by its lists of nodes. Addresses are reused, so the only seed that answers may be of another cluster.
func checkSeedMajority(seeds []string, answers []*peerpb.NodeStatus, selected *peerpb.NodeStatus) error {
	memberCount := 0
	for i, address := range seeds {
		if bytes.Equal(answers[i].GetClusterId(), selected.ClusterId) || peerpb.ContainsAddress(selected.GetNeighbors(), address) {
			memberCount++
		}
	}
	if 2*memberCount > len(seeds) {
		return nil
	}
	return fmt.Errorf("%s, but only %d of %d seeds are known to belong to it; correct --join, or name the cluster with --cluster",
		describeCluster(selected), memberCount, len(seeds))
}
