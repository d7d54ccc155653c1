package replica

import (
	"cmp"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/platform/version"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/replica/tree"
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
	Upstream string
	// SourceCount is the number of nodes that a replica subscribes to. With fewer than 2, one failure delays it.
	SourceCount int
	ChildCount  int
	// DiskError is nil while the store can write, and AddressError unless a replica cannot reach its advertised address.
	DiskError, AddressError error
	// Lag is how far the node is behind the voters, with the resolution of a probe.
	Lag   time.Duration
	Phase Phase
	snapshot.Progress
}

// GetStatus returns the current status.
func (n *Replicator) GetStatus() Status {
	view, head := n.view.Load(), n.options.Store.GetHead()
	status := Status{
		Upstream:     view.Upstream.GetPeer().GetName(),
		SourceCount:  view.SourceCount,
		DiskError:    n.options.Store.GetDiskError(),
		AddressError: *cmp.Or(n.addressError.Load(), new(error)),
		ChildCount:   len(n.GetChildren()),
		Lag:          view.Lag.BehindVoters,
		Phase:        PhaseComplete,
		Progress:     n.copier.GetProgress(),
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

// buildNodeStatus returns what this node tells other nodes.
func (n *Replicator) buildNodeStatus() *peerpb.NodeStatus {
	// The proofs come first, so that the head is no older than they are.
	view, voterSafeTime := n.view.Load(), time.Duration(0)
	if n.options.IsVoter {
		voterSafeTime = n.options.GetVoterSafeTime()
	}
	head := n.options.Store.GetHead()
	status := &peerpb.NodeStatus{
		Peer:              n.self,
		MemberId:          n.options.MemberID,
		IsVoter:           n.options.IsVoter,
		ClusterName:       n.getClusterName(),
		Version:           version.Get(),
		MaxFormatVersion:  batch.LatestFormatVersion,
		FormatVersion:     head.FormatVersion,
		Head:              peerpb.NewJournalPosition(head.Position),
		HeadAgeNanos:      -1,
		TrimIndex:         head.TrimIndex,
		PackedBatchCount:  n.options.Store.CountPackedBatches(head),
		TrimCursor:        head.TrimCursor,
		KeyCount:          uint64(head.KeyCount),
		MissingValueCount: uint64(head.MissingCount),
		StagingDelayNanos: int64(n.getStagingDelay()),
		StagedCursor:      head.CopyTarget.StagedCursor,
		StaleReason:       n.options.Liveness.GetState().Reason,
		IsLeaving:         n.isLeaving.Load(),
		IsExporting:       n.snapshots.IsExporting(),
		Voters:            peerpb.ListVoters(head.Membership),
		SnapshotCount:     uint64(n.snapshotCount.Load()),
		WanTailBytes:      n.feed.GetRemoteBytes(),
		WanBootstrapBytes: n.wanBootstrapBytes.Load(),
	}
	if n.options.GetDiagnosis != nil {
		status.Diagnosis = n.options.GetDiagnosis()
	}
	now := n.options.Clock.GetElapsed()
	n.children.FillStatus(status)
	if n.options.IsVoter {
		tree.FillVoterStatus(status, voterSafeTime, n.options.Liveness, now)
	} else {
		view.FillStatus(status, now)
	}
	if n.options.IsVoter && !lineage.IsDrill(head.State) {
		status.RejoiningClusterIds = roster.ListRejoiningClusterIDs(head.State)
	}
	if !head.ClusterID.IsZero() {
		status.ClusterId, status.LineageId = head.ClusterID[:], lineage.GetID("", head.State)
	}
	if head.Membership != nil {
		status.WriterName = head.Membership.GetWriter().Name
	}
	if appliedAt, isKnown := n.options.Liveness.GetApplyTime(head.Index); isKnown {
		status.HeadAgeNanos = int64(now - appliedAt)
	}
	return status
}

// GetParents returns the nodes that feed this one, the primary first. A relay's primary is a voter.
func (n *Replicator) GetParents() (parents []*peerpb.Peer, isRelay bool) {
	view := n.view.Load()
	for _, parent := range [...]*peerpb.Peer{view.Upstream.GetPeer(), view.Backup} {
		if parent != nil {
			parents = append(parents, parent)
		}
	}
	return parents, view.Upstream.GetIsVoter()
}

// GetUpstreamDiagnosis returns that of the primary parent, or nil.
func (n *Replicator) GetUpstreamDiagnosis() *peerpb.Diagnosis {
	return n.view.Load().Upstream.GetDiagnosis()
}

// GetChildren returns the replicas whose primary parent is this node, or on a voter the relays of all regions.
func (n *Replicator) GetChildren() []*peerpb.Peer {
	children, _ := n.children.GetChildren()
	return children
}

// GetSafeTime returns an elapsed time such that a replica's store has every batch that was saved before it.
func (n *Replicator) GetSafeTime() time.Duration { return n.view.Load().Lag.ProvenAt }
