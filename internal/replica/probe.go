package replica

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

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
// It returns errForeignNode if the peer belongs to another cluster.
func (n *Node) probePeer(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	status, err := n.probeAnyCluster(ctx, peer, request)
	if err == nil {
		err = n.checkCluster(status)
	}
	if err != nil {
		return nil, err
	}
	return status, nil
}

func (n *Node) probeAnyCluster(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.getTimeout(peer))
	defer cancel()
	status, err := ProbeAddress(ctx, n.pool, peer.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", peer.Address, transport.DescribeError(err))
	}
	return status, nil
}

// probeAddresses returns the status of the node at each address, of any cluster, or nil. It also returns the first error.
func (n *Node) probeAddresses(ctx context.Context, addresses []string) ([]*peerpb.NodeStatus, error) {
	answers, failures := make([]*peerpb.NodeStatus, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			answers[index], failures[index] = n.probeAnyCluster(ctx, &peerpb.Peer{Address: address}, &peerpb.ProbeRequest{})
		})
	}
	group.Wait()
	return answers, cmp.Or(failures...)
}

func (n *Node) isRemote(peer *peerpb.Peer) bool { return peer.Region != n.self.Region }

func (n *Node) getTimeout(peer *peerpb.Peer) time.Duration {
	if n.isRemote(peer) {
		return remoteTimeout
	}
	return regionalTimeout
}
