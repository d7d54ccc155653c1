package replica

import (
	"context"
	"slices"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// copyTopology implements snapshot.Topology.
type copyTopology struct {
	node *Replicator
}

// ListCopySources names voters only for a voter, a relay, or a replica below a forger. Every other replica
// waits for its region to have a value, so that it crosses regions only once.
func (t copyTopology) ListCopySources() []*peerpb.Peer {
	replicas, voters := t.listNeighbors()
	if t.node.copier.NeedsVoters() {
		return voters
	}
	if t.node.options.IsVoter || t.node.view.Load().Upstream.GetIsVoter() || slices.ContainsFunc(replicas, t.node.isForger) {
		return append(replicas, voters...)
	}
	return replicas
}

func (t copyTopology) ListFetchSources() []*peerpb.Peer {
	replicas, voters := t.listNeighbors()
	if t.node.copier.NeedsVoters() {
		return voters
	}
	return append(slices.DeleteFunc(replicas, t.node.isForger), voters...)
}

// listNeighbors returns the region's replicas above this node, and the other voters. Both start with the nearest.
func (t copyTopology) listNeighbors() (replicas, voters []*peerpb.Peer) {
	n := t.node
	members := peerpb.ListVoters(n.options.Store.GetHead().Membership)
	view := n.view.Load()
	path := view.GetPath()
	slices.Reverse(path)
	peers := slices.Concat(peerpb.FilterByRegion(members, n.self.Region), path, view.ListRelays(n.self.Region), members)
	if source := n.catchUpSource.Load(); source != nil {
		peers = append(peers, source) // A restored backup has no membership yet.
	}
	for _, peer := range peers {
		list := &replicas
		if n.options.IsVoter || peerpb.ContainsAddress(members, peer.Address) {
			list = &voters
		}
		if peer.Address != n.self.Address && !peerpb.ContainsAddress(*list, peer.Address) {
			*list = append(*list, peer)
		}
	}
	return replicas, voters
}

func (t copyTopology) ProbePeer(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) *peerpb.NodeStatus {
	status, _ := t.node.probePeer(ctx, peer, request) // Peers come and go; the copier tries others.
	if t.node.copier.NeedsVoters() && !status.GetIsVoter() {
		return nil
	}
	return status
}

func (t copyTopology) RecordForgery(peer *peerpb.Peer, err error) { t.node.suspendForger(peer, err) }

func (t copyTopology) CountBootstrapBytes(peer *peerpb.Peer, size int) {
	t.node.countBootstrapBytes(peer, size)
}

func (n *Replicator) countBootstrapBytes(source *peerpb.Peer, size int) {
	if n.isRemote(source) {
		n.wanBootstrapBytes.Add(uint64(size))
	}
}
