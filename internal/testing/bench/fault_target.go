package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// faultTarget is a kind of node that a scenario fails.
type faultTarget struct {
	name, summary    string
	requiresTidemark bool
	getRegion        func(topology.Topology) string
	// matchesNode is nil if the whole region fails.
	matchesNode func(candidate) bool
}

// candidate is a node of the affected region.
type candidate struct {
	Endpoint
	isWriter bool
	// status is nil for a peer's node.
	status *peerpb.NodeStatus
}

var (
	targetRegion = faultTarget{name: "region", summary: "every node in the writer's region", getRegion: getWriterRegion}
	targetWriter = faultTarget{
		name: "writer", summary: "the writer", getRegion: getWriterRegion,
		matchesNode: func(c candidate) bool { return c.isWriter },
	}
	targetLocalVoter = faultTarget{
		name: "local-voter", summary: "the other voter in the writer's region", requiresTidemark: true, getRegion: getWriterRegion,
		matchesNode: func(c candidate) bool { return c.IsVoter && !c.isWriter },
	}
	targetRemoteVoter = faultTarget{
		name: "voter", summary: "a voter outside the writer's region", getRegion: getRemoteVoterRegion,
		matchesNode: func(c candidate) bool { return c.IsVoter && !c.isWriter },
	}
	targetRelay = faultTarget{
		name: "relay", summary: "a replica that follows a voter", requiresTidemark: true, getRegion: getLastRegion,
		matchesNode: func(c candidate) bool { return !c.IsVoter && len(c.status.GetPath()) == 1 },
	}
	targetReplica = faultTarget{
		name: "replica", summary: "a replica that follows another", requiresTidemark: true, getRegion: getLastRegion,
		matchesNode: func(c candidate) bool { return !c.IsVoter && len(c.status.GetPath()) > 1 },
	}
)

func getWriterRegion(layout topology.Topology) string { return layout.PreferredWriterRegion }

func getLastRegion(layout topology.Topology) string { return layout.Regions[len(layout.Regions)-1] }

func getRemoteVoterRegion(layout topology.Topology) string {
	return layout.Voters[slices.IndexFunc(layout.Voters, func(region string) bool { return region != layout.PreferredWriterRegion })]
}

// populateRegion returns the nodes of the target's region, after raising its replicas to affectedReplicaCount
// in a Tidemark cluster that the benchmark controls. The newest replica, a leaf, becomes the region's gateway.
func (r *Run) populateRegion(ctx context.Context, target faultTarget) ([]Endpoint, error) {
	region := target.getRegion(r.Topology)
	nodes := slices.DeleteFunc(slices.Clone(r.Cluster.GetNodes()), func(node Endpoint) bool { return node.Region != region })
	if target.matchesNode == nil {
		for _, gateway := range slices.Clone(r.Gateways) { // etcd's clients in other regions may use these nodes too.
			if slices.ContainsFunc(nodes, func(node Endpoint) bool { return node.Address == gateway.Address }) {
				r.removeGateway(gateway.Region)
			}
		}
		return nodes, nil
	}
	if r.System.IsPeer || r.Network == nil {
		return nodes, nil
	}
	for range affectedReplicaCount - 1 {
		joiner, err := r.StartJoiner(ctx, region)
		if err != nil {
			return nil, err
		}
		r.removeGateway(region)
		r.Gateways, nodes = append(r.Gateways, joiner.Gateway), append(nodes, joiner.Endpoint)
	}
	return nodes, nil
}

// selectFailedNodes returns, of the nodes that match target and are not gateways, the one with the most children.
// With FailedNodeNames, it checks that those match.
func (r *Run) selectFailedNodes(ctx context.Context, target faultTarget, nodes []Endpoint) ([]Endpoint, error) {
	if target.matchesNode == nil {
		return nodes, nil
	}
	writer, err := r.Cluster.GetWriter(ctx)
	if err != nil {
		return nil, err
	}
	inspector := r.newInspector()
	defer inspector.pool.Close()
	var selected *candidate
	for _, node := range nodes {
		next := candidate{Endpoint: node, isWriter: node.Name == writer.Name}
		if !r.System.IsPeer {
			if next.status, err = inspector.probeNode(ctx, node); err != nil {
				return nil, err
			}
		}
		isEligible := !r.isGateway(node) && (r.FailedNodeNames == nil || slices.Contains(r.FailedNodeNames, node.Name))
		if isEligible && target.matchesNode(next) && (selected == nil || len(next.status.GetChildren()) > len(selected.status.GetChildren())) {
			selected = &next
		}
	}
	if selected == nil {
		return nil, fmt.Errorf("no node in %s that may fail is %s", target.getRegion(r.Topology), target.summary)
	}
	return []Endpoint{selected.Endpoint}, nil
}
