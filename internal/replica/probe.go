package replica

import (
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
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
// It returns errForeignNode if the peer belongs to another cluster.
func (n *Replicator) probePeer(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	if err := n.checkForger(peer); err != nil {
		return nil, err
	}
	status, err := n.probeAnyCluster(ctx, n.pool, peer, request)
	if err == nil {
		err = n.checkCluster(status)
	}
	if err != nil {
		return nil, err
	}
	n.limitReplay(status)
	return status, nil
}

func (n *Replicator) probeAnyCluster(ctx context.Context, pool *transport.Pool, peer *peerpb.Peer, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.getTimeout(peer))
	defer cancel()
	status, err := ProbeAddress(ctx, pool, peer.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", peer.Address, rpc.DescribeError(err))
	}
	if status.MaxFormatVersion < batch.MinRunningFormatVersion {
		return nil, peerpb.NewReleaseError("the node at " + peer.Address)
	}
	return status, nil
}

type probeResult struct {
	// index is that of the address.
	index  int
	status *peerpb.NodeStatus
	err    error
}

// probeAddresses probes all addresses at once, and yields the results as they arrive. The nodes may be of any cluster.
func (n *Replicator) probeAddresses(ctx context.Context, pool *transport.Pool, addresses []string) iter.Seq[probeResult] {
	return func(yield func(probeResult) bool) {
		results := make(chan probeResult, len(addresses))
		for index, address := range addresses {
			go func() {
				status, err := n.probeAnyCluster(ctx, pool, &peerpb.Peer{Address: address}, &peerpb.ProbeRequest{})
				if err == nil && !status.IsLive() {
					pool.ReportFailure(address) // The name may include this replica, or another that is starting.
				}
				results <- probeResult{index, status, err}
			}()
		}
		for range addresses {
			if !yield(<-results) {
				return
			}
		}
	}
}

func (n *Replicator) isRemote(peer *peerpb.Peer) bool { return peer.Region != n.self.Region }

func (n *Replicator) getTimeout(peer *peerpb.Peer) time.Duration {
	if n.isRemote(peer) {
		return remoteTimeout
	}
	return regionalTimeout
}
