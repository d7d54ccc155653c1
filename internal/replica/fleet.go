package replica

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// walkConcurrency bounds the probes that a walk of the fleet has in flight.
const walkConcurrency = 256

// FleetNode is one node of the fleet. Exactly one of Status and Err is set.
type FleetNode struct {
	Peer   *peerpb.Peer
	Status *peerpb.NodeStatus
	Err    error
}

// WalkFleet returns the nodes that can be found from this one. See the function WalkFleet.
func (n *Node) WalkFleet(ctx context.Context) []FleetNode {
	return WalkFleet(ctx, n.pool, n.buildNodeStatus())
}

// WalkFleet probes every node that is named by start or, in turn, by one that
// answers. No node keeps a list of the fleet, so the result lacks replicas that
// are attached nowhere. It is sorted by region, with voters first.
func WalkFleet(ctx context.Context, pool *transport.Pool, start *peerpb.NodeStatus) []FleetNode {
	fleet := []FleetNode{{Peer: start.Peer, Status: start}}
	known := map[string]bool{start.Peer.Address: true}
	for levelStart := 0; levelStart < len(fleet); {
		levelEnd := len(fleet)
		for _, node := range fleet[levelStart:levelEnd] {
			for _, peer := range node.Status.GetNeighbors() {
				if !known[peer.Address] {
					known[peer.Address] = true
					fleet = append(fleet, FleetNode{Peer: peer})
				}
			}
		}
		probeLevel(ctx, pool, fleet[levelEnd:])
		levelStart = levelEnd
	}
	slices.SortFunc(fleet, func(a, b FleetNode) int {
		return cmp.Or(cmp.Compare(a.Peer.Region, b.Peer.Region),
			cmp.Compare(len(a.Status.GetPath()), len(b.Status.GetPath())), cmp.Compare(a.Peer.Name, b.Peer.Name))
	})
	return fleet
}

func probeLevel(ctx context.Context, pool *transport.Pool, level []FleetNode) {
	var group errgroup.Group
	group.SetLimit(walkConcurrency)
	for index := range level {
		node := &level[index]
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
			defer cancel()
			node.Status, node.Err = ProbeAddress(ctx, pool, node.Peer.Address, &peerpb.ProbeRequest{})
			return nil
		})
	}
	_ = group.Wait() // Each error is recorded in its node.
}
