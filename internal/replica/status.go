package replica

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/version"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Phase is the step of the bootstrap that a node is in.
type Phase string

// The phases, in order. A node can serve from PhaseCopyingValues on.
const (
	PhaseDiscovering   Phase = "discovering"
	PhaseCopyingIndex  Phase = "copying_index"
	PhaseCopyingValues Phase = "copying_values"
	PhaseComplete      Phase = "complete"
)

// Status describes a node's replication, for operators.
type Status struct {
	// Upstream is the name of the node that feeds this one, or "".
	Upstream   string
	ChildCount int
	// Lag is how far the node is behind the voters, with the resolution of a probe.
	Lag   time.Duration
	Phase Phase
	snapshot.Progress
}

// GetStatus returns the current status.
func (n *Node) GetStatus() Status {
	upstream, head := n.upstream.getStatus(), n.options.Store.GetHead()
	status := Status{
		Upstream:   upstream.GetPeer().GetName(),
		ChildCount: len(n.children.GetPeers()),
		Lag:        n.upstream.getLag().BehindVoters,
		Phase:      PhaseComplete,
		Progress:   n.copier.GetProgress(),
	}
	switch {
	case n.isInstalling.Load():
		status.Phase = PhaseCopyingIndex
	case head.Position == batch.Genesis:
		status.Phase = PhaseDiscovering
	case !head.IsComplete():
		status.Phase = PhaseCopyingValues
	}
	return status
}

// measureOwnLag returns the fields of a liveness.Report about this node.
func (n *Node) measureOwnLag() (lag, proofAge time.Duration) {
	if n.options.IsVoter {
		bound := n.options.GetLagBound()
		return liveness.GetVoterLag(bound), bound
	}
	measured := n.upstream.getLag()
	return measured.BehindVoters, n.options.Clock.GetElapsed() - measured.ProvenAt
}

// buildNodeStatus returns what this node tells other nodes.
func (n *Node) buildNodeStatus() *peerpb.NodeStatus {
	lag, proofAge := n.measureOwnLag() // First, so that the head is no older than the proof.
	head := n.options.Store.GetHead()
	status := &peerpb.NodeStatus{
		Peer:              n.self,
		MemberId:          n.options.MemberID,
		IsVoter:           n.options.IsVoter,
		ClusterName:       n.getClusterName(),
		Version:           version.Get(),
		MaxFormatVersion:  batch.LatestFormatVersion,
		Head:              peerpb.NewJournalPosition(head.Position),
		HeadAgeNanos:      -1,
		TrimIndex:         head.TrimIndex,
		TrimCursor:        head.TrimCursor,
		KeyCount:          uint64(head.KeyCount),
		MissingValueCount: uint64(head.MissingCount),
		StaleReason:       n.options.Liveness.GetState().Reason,
		LagNanos:          int64(lag),
		ProofAgeNanos:     int64(proofAge),
		IsLeaving:         n.isLeaving.Load(),
		IsExporting:       n.snapshots.IsExporting(),
		Children:          n.children.GetPeers(),
		Relays:            n.upstream.getRelays(n.self.Region),
		Voters:            listVoters(head.Membership),
		SnapshotCount:     uint64(n.snapshotCount.Load()),
		WanTailBytes:      n.wanTailBytes.Load(),
		WanBootstrapBytes: n.wanBootstrapBytes.Load(),
	}
	if !status.IsLeaving {
		// Without a path, no node in this one's subtree is chosen as a parent.
		status.Path = n.upstream.getPath()
	}
	if !head.ClusterID.IsZero() {
		status.ClusterId = head.ClusterID[:]
	}
	if head.Membership != nil {
		status.WriterName = head.Membership.GetWriter().Name
	}
	if appliedAt, isKnown := n.options.Liveness.GetApplyTime(head.Index); isKnown {
		status.HeadAgeNanos = int64(n.options.Clock.GetElapsed() - appliedAt)
	}
	return status
}

func listVoters(membership *batch.Membership) []*peerpb.Peer {
	if membership == nil {
		return nil
	}
	voters := make([]*peerpb.Peer, len(membership.Voters))
	for index, voter := range membership.Voters {
		voters[index] = &peerpb.Peer{Name: voter.Name, Region: voter.Region, Address: voter.Address}
	}
	return voters
}

// GetParents returns the nodes that feed this one, the primary first. A relay's primary is a voter.
func (n *Node) GetParents() (parents []*peerpb.Peer, isRelay bool) {
	upstream := n.upstream.getStatus()
	if upstream == nil {
		return nil, false
	}
	return []*peerpb.Peer{upstream.Peer}, upstream.IsVoter
}

// GetChildren returns the replicas whose primary parent is this node, or on a voter the relays of all regions.
func (n *Node) GetChildren() []*peerpb.Peer { return n.children.GetPeers() }

// GetProofTime returns an elapsed time such that a replica's store has every batch that was saved before it.
func (n *Node) GetProofTime() time.Duration { return n.upstream.getLag().ProvenAt }
