package replica

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	regionalTimeout = 500 * time.Millisecond
	// remoteTimeout allows the TCP and TLS handshakes and one request between any two regions.
	remoteTimeout = 1500 * time.Millisecond
)

// ProbeAddress returns the status of the node at address.
func ProbeAddress(ctx context.Context, pool *transport.Pool, address string, request *peerpb.ProbeRequest) (status *peerpb.NodeStatus, err error) {
	err = pool.UseConnection(address, func(connection *grpc.ClientConn) error {
		status, err = peerpb.NewInspectionClient(connection).Probe(ctx, request)
		return err
	})
	return status, err
}

// probePeer returns the status of peer, of which only Address needs to be set.
// It returns store.ErrClusterMismatch if the peer belongs to another cluster.
func (n *Node) probePeer(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.getTimeout(peer))
	defer cancel()
	status, err := ProbeAddress(ctx, n.pool, peer.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", peer.Address, transport.DescribeError(err))
	}
	if err := n.checkCluster(status); err != nil {
		return nil, err
	}
	return status, nil
}

func (n *Node) checkCluster(status *peerpb.NodeStatus) error {
	own := n.options.Store.GetHead().ClusterID
	if own.IsZero() || len(status.ClusterId) == 0 || bytes.Equal(own[:], status.ClusterId) {
		return nil
	}
	return fmt.Errorf("%w: the data directory belongs to cluster %v, but %s at %s belongs to cluster %x",
		store.ErrClusterMismatch, own, status.Peer.GetName(), status.Peer.GetAddress(), status.ClusterId)
}

type probeResult struct {
	status *peerpb.NodeStatus
	err    error
}

// probePeers probes all peers at once. The channel yields one result for each, and need not be drained.
func (n *Node) probePeers(ctx context.Context, peers []*peerpb.Peer) <-chan probeResult {
	results := make(chan probeResult, len(peers))
	for _, peer := range peers {
		go func() {
			status, err := n.probePeer(ctx, peer, &peerpb.ProbeRequest{})
			results <- probeResult{status, err}
		}()
	}
	return results
}

func (n *Node) isRemote(peer *peerpb.Peer) bool { return peer.Region != n.self.Region }

func (n *Node) getTimeout(peer *peerpb.Peer) time.Duration {
	if n.isRemote(peer) {
		return remoteTimeout
	}
	return regionalTimeout
}
