// Package statuspage shows the fleet to operators: as a read-only web page, and
// as a Report that the command line prints.
package statuspage

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// The values of Row.State.
const (
	stateLive        = "live"
	stateExpired     = "expired"
	stateJoining     = "joining"
	stateSilent      = "silent"
	stateStale       = "stale"
	stateUnreachable = "unreachable"
)

// Report describes the fleet. All but Nodes comes from the most advanced node.
type Report struct {
	ClusterID string `json:"cluster_id"`
	Writer    string `json:"writer"`
	Epoch     uint64 `json:"epoch"`
	Cursor    uint64 `json:"cursor"`
	KeyCount  uint64 `json:"key_count"`
	// Nodes has the silent members first, then each region in depth-first order of the relay tree.
	Nodes []Row `json:"nodes"`
	// Expired has the nodes that confirmations no longer wait for, the latest first.
	Expired []Row `json:"expired"`
	// AgentCounts maps each state that has an agent to their number. Agents has up to 1,000 of those that are not live.
	AgentCounts map[string]uint64 `json:"agent_counts"`
	Agents      []AgentRow        `json:"agents"`
}

// Row is one row of a Report.
type Row struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	Address string `json:"address"`
	// Role is "writer", "voter", "relay" or "replica".
	Role  string `json:"role"`
	State string `json:"state"`
	// Detail explains any State other than live.
	Detail   string  `json:"detail"`
	Upstream string  `json:"upstream"`
	Cursor   uint64  `json:"cursor"`
	LagMS    float64 `json:"lag_ms"`
	Version  string  `json:"version"`
	// CopiedPercent is the share of the keys whose values the node holds.
	CopiedPercent uint64 `json:"copied_percent"`
	// Depth counts the node's ancestors within its region.
	Depth int `json:"depth"`
	// IsMember is true if the node is in the roster. The other fields are 0 if it is not.
	IsMember bool `json:"member"`
	// ConfirmedCursor is the latest cursor that the node has reported to the voters.
	ConfirmedCursor uint64 `json:"confirmed_cursor"`
	// SilentSeconds is 0 while the node keeps reporting.
	SilentSeconds float64 `json:"silent_seconds"`
	// MaxStalenessSeconds is the staleness bound that the node has adopted, or 0 for none.
	MaxStalenessSeconds float64 `json:"max_staleness_seconds"`
	// MergedCount is the number of expired nodes that the row stands for, or 0 for the row of one node.
	MergedCount uint64 `json:"merged_count,omitzero"`
}

// IsReachable reports whether the node answered.
func (n Row) IsReachable() bool { return n.State != stateUnreachable }

// IsJoining reports whether the node is still copying its snapshot.
func (n Row) IsJoining() bool { return n.State == stateJoining }

// BuildReport summarizes the result of a fleet walk.
func BuildReport(fleet []replica.FleetNode) Report {
	var newest *peerpb.NodeStatus
	for _, member := range fleet {
		if newest == nil || member.Status.GetHead().GetIndex() > newest.GetHead().GetIndex() {
			newest = member.Status
		}
	}
	report := Report{
		ClusterID: hex.EncodeToString(newest.GetClusterId()), Writer: newest.GetWriterName(),
		Epoch: newest.GetHead().GetEpoch(), Cursor: newest.GetHead().GetCursor(), KeyCount: newest.GetKeyCount(),
	}
	report.AgentCounts, report.Agents = describeAgents(fleet)
	fleet, expired := replica.SplitExpired(fleet)
	report.Expired = DescribeExpired(expired)
	slices.SortStableFunc(fleet, func(a, b replica.FleetNode) int {
		return cmp.Or(cmp.Compare(b.GetSilence(), a.GetSilence()), cmp.Compare(a.Peer.Region, b.Peer.Region), slices.Compare(listLineage(a), listLineage(b)))
	})
	for _, member := range fleet {
		row := describeNode(member, newest)
		row.Detail = member.AddSilence(row.Detail)
		report.Nodes = append(report.Nodes, row)
	}
	return report
}

// DescribeExpired returns the rows of expired members. The result is never nil.
func DescribeExpired(expired []replica.FleetNode) []Row {
	rows := make([]Row, len(expired))
	for index, node := range expired {
		rows[index] = Row{
			Name: node.Peer.Name, Region: node.Peer.Region, Address: node.Peer.Address, Role: getRole(node, nil), State: stateExpired,
			SilentSeconds: node.GetSilence().Seconds(), MergedCount: node.Member.Entry.MergedCount,
		}
		if node.Member.LacksBound {
			rows[index].Detail = "it lacks a current staleness bound, so confirmations fail"
		}
	}
	return rows
}

// listLineage returns the names from the node's first ancestor in its region down to the node.
func listLineage(member replica.FleetNode) (names []string) {
	for _, ancestor := range member.Status.GetPath() {
		if ancestor.Region == member.Peer.Region {
			names = append(names, ancestor.Name)
		}
	}
	return append(names, member.Peer.Name)
}

func describeNode(member replica.FleetNode, newest *peerpb.NodeStatus) Row {
	peer, reported := member.Peer, member.Status
	node := Row{
		Name: peer.Name, Region: peer.Region, Address: peer.Address, Role: getRole(member, newest),
		Cursor: reported.GetHead().GetCursor(), Version: reported.GetVersion(), Depth: len(listLineage(member)) - 1,
		LagMS:    float64(time.Duration(reported.GetLagNanos()).Microseconds()) / 1000,
		IsMember: member.Member != nil, ConfirmedCursor: member.Member.GetConfirmedCursor(), SilentSeconds: member.GetSilence().Seconds(),
		MaxStalenessSeconds: time.Duration(member.Member.GetEntry().GetMaxStalenessNanos()).Seconds(),
	}
	if member.Err != nil {
		// The innermost cause is enough beside the address.
		causes := strings.Split(rpc.DescribeError(member.Err), ": ")
		node.State, node.Detail = stateUnreachable, causes[len(causes)-1]
		return node
	}
	if len(reported.Path) > 0 {
		node.Upstream = reported.Path[len(reported.Path)-1].Name
	}
	if reported.Head.GetIndex() > 0 {
		node.CopiedPercent = 100 * (1 + reported.KeyCount - min(reported.MissingValueCount, reported.KeyCount)) / (1 + reported.KeyCount)
	}
	switch {
	case reported.Head.GetIndex() == 0 && newest.GetHead().GetIndex() > 0:
		node.State, node.Detail = stateJoining, "copying the index"
	case reported.StaleReason != "":
		node.State, node.Detail = stateStale, reported.StaleReason
	case node.SilentSeconds > 0:
		node.State, node.Detail = stateSilent, "its reports do not reach the voters"
	case reported.MissingValueCount > 0:
		node.State, node.Detail = stateJoining, fmt.Sprintf("serving; %d%% copied", node.CopiedPercent)
	default:
		node.State = stateLive
	}
	return node
}

func getRole(member replica.FleetNode, newest *peerpb.NodeStatus) string {
	isSamePeer := func(voter *peerpb.Peer) bool { return voter.Address == member.Peer.Address }
	isVoter := member.Status.GetIsVoter() || member.Member.GetEntry().GetIsVoter() || slices.ContainsFunc(newest.GetVoters(), isSamePeer)
	switch {
	case isVoter && member.Peer.Name == newest.GetWriterName():
		return "writer"
	case isVoter:
		return "voter"
	case len(member.Status.GetPath()) == 1:
		return "relay"
	}
	return "replica"
}
