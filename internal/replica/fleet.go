package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// walkConcurrency bounds the calls that a walk of the fleet has in flight.
const walkConcurrency = 256

var (
	errOtherProcess = errors.New("another process answers at its address")
	errPlaceholder  = errors.New("it stands for nodes that the cluster does not know")
	errExpired      = errors.New("it has expired")
)

// FleetNode is one node of the fleet. Exactly one of Status and Err is set.
type FleetNode struct {
	Peer   *peerpb.Peer
	Status *peerpb.NodeStatus
	Err    error
	// Member is nil for a node that is neither in the roster nor expired.
	Member *peerpb.FleetMember
	// Agents is what a voter knows about the agents, and nil for any other node.
	Agents *peerpb.FleetAgents
	// OutdatedNames is that field of a voter's peerpb.ListMembersResponse.
	OutdatedNames []string
}

// SplitExpired separates the expired members, which a walk lists last and does not probe, from the other nodes.
func SplitExpired(fleet []FleetNode) (nodes, expired []FleetNode) {
	for _, node := range fleet {
		if node.Member.GetIsExpired() {
			expired = append(expired, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes, expired
}

// GetSilence returns for how long a silent member has confirmed nothing to the voters, and 0 for any other node.
func (n FleetNode) GetSilence() time.Duration {
	if silence := time.Duration(n.Member.GetSilenceNanos()); silence > roster.SilenceTimeout {
		return silence.Round(time.Second)
	}
	return 0
}

// AddSilence extends detail, the node's condition, if the node is a silent member.
func (n FleetNode) AddSilence(detail string) string {
	if n.GetSilence() == 0 {
		return detail
	}
	text := fmt.Sprintf("silent for %v", n.GetSilence())
	if cursor := n.Member.ConfirmedCursor; cursor != 0 {
		text += fmt.Sprintf(", last confirmed cursor %d", cursor)
	}
	if detail != "" {
		text += "; " + detail
	}
	return text
}

// WalkFleet returns the nodes that can be found from this one. See the function WalkFleet.
func (n *Replicator) WalkFleet(ctx context.Context) []FleetNode {
	return WalkFleet(ctx, n.pool, n.buildNodeStatus())
}

// WalkFleet probes every member of the roster (I13), and every node that one of the
// others names, such as a joiner. Silent members come first, then each region with its voters first,
// then the expired members.
func WalkFleet(ctx context.Context, pool *transport.Pool, start *peerpb.NodeStatus) []FleetNode {
	fleet := []FleetNode{{Peer: start.Peer, Status: start}}
	indexes := map[string]int{start.Peer.Address: 0}
	addPeers := func(peers ...*peerpb.Peer) {
		for _, peer := range peers {
			if _, isKnown := indexes[peer.Address]; !isKnown {
				indexes[peer.Address], fleet = len(fleet), append(fleet, FleetNode{Peer: peer})
			}
		}
	}
	addPeers(start.Voters...)
	probeNodes(ctx, pool, start.ClusterId, fleet[1:])
	probedCount := len(fleet)
	listed := fetchRoster(ctx, pool, fleet)
	var members []*peerpb.FleetMember
	var placeholders []FleetNode
	for _, member := range listed.GetMembers() {
		if member.Entry.IsPlaceholder() {
			placeholders = append(placeholders, FleetNode{Peer: getMemberPeer(member), Err: errPlaceholder, Member: member})
		} else {
			members = append(members, member)
			addPeers(getMemberPeer(member))
		}
	}
	for levelStart := 0; levelStart < len(fleet); levelStart, probedCount = probedCount, len(fleet) {
		for _, node := range fleet[levelStart:probedCount] {
			addPeers(node.Status.GetNeighbors()...)
		}
		probeNodes(ctx, pool, start.ClusterId, fleet[probedCount:])
	}
	for _, member := range members {
		node := &fleet[indexes[member.Entry.Address]]
		if node.Member == nil && (node.Err != nil || node.Status.MemberId == member.Entry.GetProcessID()) {
			node.Peer, node.Member = getMemberPeer(member), member
		} else if !isRestarting(*node, member, members) {
			fleet = append(fleet, FleetNode{Peer: getMemberPeer(member), Err: cmp.Or(node.Err, errOtherProcess), Member: member})
		}
	}
	fleet = append(fleet, placeholders...)
	slices.SortFunc(fleet, func(a, b FleetNode) int {
		return cmp.Or(cmp.Compare(b.GetSilence(), a.GetSilence()), cmp.Compare(a.Peer.Region, b.Peer.Region),
			cmp.Compare(len(a.Status.GetPath()), len(b.Status.GetPath())), cmp.Compare(a.Peer.Name, b.Peer.Name))
	})
	for _, member := range listed.GetExpired() {
		fleet = append(fleet, FleetNode{Peer: getMemberPeer(member), Err: errExpired, Member: member})
	}
	return fleet
}

// isRestarting reports whether node, which answers at the address of member, is its successor and has yet to register.
func isRestarting(node FleetNode, member *peerpb.FleetMember, members []*peerpb.FleetMember) bool {
	return node.Status.GetPeer().GetName() == member.Entry.Name &&
		!slices.ContainsFunc(members, func(other *peerpb.FleetMember) bool { return other.Entry.GetProcessID() == node.Status.MemberId })
}

func getMemberPeer(member *peerpb.FleetMember) *peerpb.Peer {
	return &peerpb.Peer{Name: member.Entry.Name, Region: member.Entry.Region, Address: member.Entry.Address}
}

// ProbeVoters returns the voters that start names.
func ProbeVoters(ctx context.Context, pool *transport.Pool, start *peerpb.NodeStatus) []FleetNode {
	return ProbePeers(ctx, pool, start.ClusterId, start.Voters)
}

// ProbePeers returns a node for each of peers, which must belong to the cluster with clusterID.
func ProbePeers(ctx context.Context, pool *transport.Pool, clusterID []byte, peers []*peerpb.Peer) []FleetNode {
	nodes := make([]FleetNode, len(peers))
	for index, peer := range peers {
		nodes[index].Peer = peer
	}
	probeNodes(ctx, pool, clusterID, nodes)
	return nodes
}

func probeNodes(ctx context.Context, pool *transport.Pool, clusterID []byte, nodes []FleetNode) {
	callNodes(ctx, pool, nodes, func(ctx context.Context, index int) (err error) {
		node := &nodes[index]
		node.Status, err = ProbeAddress(ctx, pool, node.Peer.Address, &peerpb.ProbeRequest{})
		if other := node.Status.GetClusterId(); len(other) > 0 && len(clusterID) > 0 && !bytes.Equal(other, clusterID) {
			return fmt.Errorf("a node of cluster %x answers at its address", other)
		}
		return err
	})
}

// fetchRoster returns the newest roster among nodes, with the best evidence that any has of each member.
func fetchRoster(ctx context.Context, pool *transport.Pool, nodes []FleetNode) *peerpb.ListMembersResponse {
	responses := make([]*peerpb.ListMembersResponse, len(nodes))
	callNodes(ctx, pool, nodes, func(ctx context.Context, index int) error {
		return pool.UseConnection(nodes[index].Peer.Address, func(connection *grpc.ClientConn) (err error) {
			responses[index], err = peerpb.NewFleetClient(connection).ListMembers(ctx, &peerpb.ListMembersRequest{})
			nodes[index].Agents, nodes[index].OutdatedNames = responses[index].GetAgents(), responses[index].GetOutdatedNames()
			return err
		})
	})
	best := map[uint64]*peerpb.FleetMember{}
	for index, response := range responses {
		for _, member := range response.GetMembers() {
			known := best[member.Entry.GetProcessID()]
			if nodes[index].Status.IsVoter && (known == nil || hasBetterEvidence(member, known)) {
				best[member.Entry.GetProcessID()] = member
			}
		}
	}
	newest := slices.MaxFunc(responses, func(a, b *peerpb.ListMembersResponse) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	for _, member := range newest.GetMembers() {
		evidence := best[member.Entry.GetProcessID()]
		member.ConfirmedCursor, member.SilenceNanos = evidence.GetConfirmedCursor(), evidence.GetSilenceNanos()
	}
	return newest
}

// hasBetterEvidence prefers the latest report. A voter that has had none counts the silence only from its own start.
func hasBetterEvidence(a, b *peerpb.FleetMember) bool {
	if hasReport := a.ConfirmedCursor != 0; hasReport != (b.ConfirmedCursor != 0) {
		return hasReport
	}
	return a.SilenceNanos < b.SilenceNanos
}

// callNodes calls call concurrently for each of nodes that has not failed yet, and records its error.
func callNodes(ctx context.Context, pool *transport.Pool, nodes []FleetNode, call func(ctx context.Context, index int) error) {
	var group errgroup.Group
	group.SetLimit(walkConcurrency)
	for index := range nodes {
		if node := &nodes[index]; node.Err == nil {
			group.Go(func() error {
				if node.Err = pool.WaitForLookup(ctx, node.Peer.GetAddress()); node.Err != nil {
					node.Status = nil
					return nil
				}
				ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
				defer cancel()
				node.Err = call(ctx, index)
				if node.Err != nil {
					node.Status = nil
				}
				return nil
			})
		}
	}
	_ = group.Wait() // Each error is recorded in its node.
}
