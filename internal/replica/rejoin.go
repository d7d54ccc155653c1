package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ReplacedError says that another cluster has replaced the store's, as after a restore. It wraps store.ErrClusterMismatch.
type ReplacedError struct {
	oldClusterID string
	// successor is a node of the new cluster.
	successor *peerpb.NodeStatus
}

func (e *ReplacedError) Error() string {
	return fmt.Sprintf("%v: the data directory belongs to cluster %[2]s, but %[3]s; to discard the data and join that cluster, run tidemark fleet rejoin %[2]s",
		store.ErrClusterMismatch, e.oldClusterID, describeCluster(e.successor))
}

func (e *ReplacedError) Unwrap() error { return store.ErrClusterMismatch }

// GetReplacementChannel returns a channel that receives one error if the replica must stop serving because its cluster was replaced.
func (n *Replicator) GetReplacementChannel() <-chan *ReplacedError { return n.replacement }

// WaitForRejoin returns the status of the first live voter that says that the replicas of the store's cluster may
// discard their data, or nil when ctx ends. Until then the data is kept: it may hold writes that the backup lacks.
func (n *Replicator) WaitForRejoin(ctx context.Context, replaced *ReplacedError) *peerpb.NodeStatus {
	for ctx.Err() == nil {
		if successor := n.findRejoinVoter(ctx, replaced); successor != nil {
			return successor
		}
	}
	return nil
}

// findRejoinVoter probes each seed and each voter of replaced.successor once. It returns the status of the first
// live voter that allows the rejoin, or nil. A stale voter may belong to an abandoned restore.
func (n *Replicator) findRejoinVoter(ctx context.Context, replaced *ReplacedError) *peerpb.NodeStatus {
	// A replica's certificate must not be enough to erase other replicas.
	voters := transport.NewPool(n.options.VoterNetwork)
	defer voters.Close()
	addresses := slices.Clone(n.options.Seeds)
	for _, voter := range replaced.successor.Voters {
		addresses = append(addresses, voter.Address)
	}
	for _, address := range addresses {
		if successor := probeSuccessor(ctx, voters, address, replaced.oldClusterID); successor != nil && successor.IsLive() {
			return successor
		}
		clock.Sleep(ctx, clock.AddJitter(replacementCheckInterval))
	}
	return nil
}

// probeSuccessor returns the status of the node at address if it allows the replicas of oldClusterID to rejoin, or nil.
// voters must use Options.VoterNetwork.
func probeSuccessor(ctx context.Context, voters *transport.Pool, address, oldClusterID string) *peerpb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	status, err := ProbeAddress(ctx, voters, address, &peerpb.ProbeRequest{})
	if err != nil || !allowsRejoin(status, oldClusterID) {
		return nil
	}
	return status
}

func allowsRejoin(status *peerpb.NodeStatus, oldClusterID string) bool {
	return status.IsVoter && slices.Contains(status.RejoiningClusterIds, oldClusterID)
}
