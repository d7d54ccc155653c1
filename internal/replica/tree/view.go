package tree

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// View is a replica's position in the tree. It is immutable. The zero value describes an orphan or a voter.
type View struct {
	// Upstream is the latest status of the primary parent, which for a relay is a voter, or nil.
	Upstream *peerpb.NodeStatus
	// Backup is the backup parent, which for a relay is the other relay, or nil.
	Backup *peerpb.Peer
	// SourceCount is the number of nodes that the replica subscribes to.
	SourceCount int
	Lag         liveness.Lag
	// Impairment is peerpb.NodeStatus.Impairment.
	Impairment string
	// HasStagnantBacklog is peerpb.AttachRequest.HasStagnantBacklog.
	HasStagnantBacklog bool
	relaySinceIndex    uint64
	childLimit         uint32
}

// GetPath returns the nodes from the root down to the primary parent.
func (v *View) GetPath() []*peerpb.Peer { return buildPath(v.Upstream) }

// ListRelays returns the relays of region, as the primary parent knows them.
func (v *View) ListRelays(region string) []*peerpb.Peer { return listRelays(v.Upstream, region) }

// FillStatus sets the fields of a replica's status that derive from its position. status.Peer and
// status.IsLeaving must be set. status.Head must have been read after v, so that it is no older than the proof.
func (v *View) FillStatus(status *peerpb.NodeStatus, now time.Duration) {
	status.LagNanos, status.ProofAgeNanos = int64(v.Lag.BehindVoters), int64(now-v.Lag.ProvenAt)
	status.Relays, status.RelaySinceIndex, status.Impairment = v.ListRelays(status.Peer.Region), v.relaySinceIndex, v.Impairment
	status.FailoverIndex, status.FailoverReason = v.Lag.Failover.Index, v.Lag.Failover.Reason
	status.ChildLimit = v.childLimit
	if canFeed(status) {
		// Without a path, no node in this one's subtree is selected as a parent.
		status.Path = v.GetPath()
	}
}

// FillVoterStatus is View.FillStatus for a voter. It takes the time of the proof,
// because an age that was measured earlier would omit a pause of the process since then.
func FillVoterStatus(status *peerpb.NodeStatus, safeTime time.Duration, tracker *liveness.Tracker, now time.Duration) {
	proofAge := now - safeTime
	status.LagNanos, status.ProofAgeNanos = int64(liveness.GetVoterLag(proofAge)), int64(proofAge)
	failover := tracker.GetFailover()
	status.FailoverIndex, status.FailoverReason = failover.Index, failover.Reason
	status.BatchAges = listBatchAges(status.Head.Index, tracker, now)
}

// IsRooted reports whether the node is a voter or has a path from one.
func IsRooted(status *peerpb.NodeStatus) bool {
	return status.IsVoter || len(status.Path) > 0 && peerpb.ContainsAddress(status.Voters, status.Path[0].Address)
}

// IsRelay reports whether the node is a working relay.
func IsRelay(status *peerpb.NodeStatus) bool { return len(status.Path) == 1 && IsRooted(status) }

// NeedsSnapshot reports whether a store at appliedIndex cannot resume from the journal of source.
// Restored stores differ at index 0, so that is no point to resume from.
func NeedsSnapshot(appliedIndex uint64, source *peerpb.NodeStatus) bool {
	return appliedIndex == 0 || appliedIndex+source.PackedBatchCount < source.TrimIndex
}

// CanCompleteStore reports whether a store at ownIndex that lacks values should keep following source. The other nodes may be ahead and
// have trimmed those values, so source must have them, or have the batches that overwrite them. A restored backup, at index 0, has no batches.
func CanCompleteStore(ownIndex uint64, source *peerpb.NodeStatus) bool {
	sourceIndex := source.Head.GetIndex()
	return ownIndex == 0 || sourceIndex > ownIndex || sourceIndex == ownIndex && source.IsComplete()
}

func canFeed(status *peerpb.NodeStatus) bool { return !status.IsLeaving && status.Impairment == "" }

func hasBatches(status *peerpb.NodeStatus) bool { return status.GetHead().GetIndex() > 0 }

// isInSubtree reports whether the node is the one at rootAddress, or below it.
func isInSubtree(status *peerpb.NodeStatus, rootAddress string) bool {
	return status.Peer.GetAddress() == rootAddress || peerpb.ContainsAddress(status.Path, rootAddress)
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
