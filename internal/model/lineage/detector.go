package lineage

import (
	"slices"
	"time"
)

// SuccessorTimeout is the time for which one answer of a live successor counts. It outlasts that cluster's failover.
const SuccessorTimeout = 10 * time.Second

// Node is what one node says of its cluster. The IDs are in hexadecimal.
type Node struct {
	// Description names the node in messages.
	Description          string
	ClusterID, LineageID string
	// RejoiningClusterIDs are the clusters whose replicas may discard their data and join this one.
	RejoiningClusterIDs []string
	// IsVoter is true only if the node has proved that role.
	IsVoter bool
	IsLive  bool
}

// Decision is the zero value while a replica may serve its data.
type Decision struct {
	// Successor is a voter of the cluster that has replaced the replica's, which must refuse reads.
	Successor *Node
	// MustRejoin is true if the replica must discard its data and join the cluster of Successor, which is then one of the latest answers.
	MustRejoin bool
}

// Detector decides whether another cluster has replaced a replica's. It does no I/O. The zero value is ready to use.
type Detector struct {
	// successor counts until expiryTime.
	successor  *Node
	expiryTime time.Duration
}

// ObserveAnswers returns the decision of the replica own, after a round of probes that ended at the elapsed time now.
func (d *Detector) ObserveAnswers(now time.Duration, own *Node, answers []*Node) Decision {
	isOwnClusterLive := own.IsLive || slices.ContainsFunc(answers, func(node *Node) bool { return node.ClusterID == own.ClusterID && node.IsLive })
	if isOwnClusterLive {
		d.successor = nil
		return Decision{}
	}
	if now >= d.expiryTime {
		d.successor = nil
	}
	for _, node := range answers {
		switch {
		case !node.IsVoter || !node.IsLive: // A stale voter may belong to an abandoned restore.
		case slices.Contains(node.RejoiningClusterIDs, own.ClusterID):
			return Decision{Successor: node, MustRejoin: true}
		case node.LineageID == own.LineageID:
			d.successor, d.expiryTime = node, now+SuccessorTimeout
		}
	}
	return Decision{Successor: d.successor}
}
