// Package faults is what the --fault-control flag turns on in a node: delay, loss
// and bandwidth limits between regions, partitions, storage faults, and clock skew.
//
// Lasting faults are declared in a plan file that all nodes of a machine share,
// so a node that restarts is still partitioned, skewed or out of space. The
// control endpoint makes a running node read the file again, and triggers the
// faults that happen once.
package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

// Plan is the content of the --fault-control file.
type Plan struct {
	// Topology sets the delay between the nodes' regions. Its zero value adds none.
	Topology topology.Topology `json:"topology"`
	// Peers maps each node's address to its identity. Other addresses are dialed directly.
	Peers       map[string]Peer `json:"peers"`
	Partitions  []Partition     `json:"partitions,omitempty"`
	Impairments []Impairment    `json:"impairments,omitempty"`
	// Nodes maps node names to their disk and clock faults.
	Nodes map[string]NodeFaults `json:"nodes,omitempty"`
}

// Peer identifies a node.
type Peer struct {
	Name   string `json:"name"`
	Region string `json:"region"`
}

// Partition separates its members from all other nodes. Clients still reach both sides.
type Partition struct {
	// Members holds node names and regions. A region includes nodes that join it later.
	Members []string `json:"members"`
	// BlockOutbound holds back what the members send to other nodes.
	BlockOutbound bool `json:"block_outbound"`
	// BlockInbound holds back what other nodes send to the members.
	BlockInbound bool `json:"block_inbound"`
}

// Impairment degrades the links between its members and the nodes of other regions.
type Impairment struct {
	// Members is as in a Partition.
	Members []string `json:"members"`
	// Each value other than 0 replaces that of an earlier impairment.
	LossPercent   float64 `json:"loss_percent,omitempty"`
	BandwidthMbit float64 `json:"bandwidth_mbit,omitempty"`
}

// NodeFaults are the lasting faults of one node.
type NodeFaults struct {
	ClockSkew time.Duration `json:"clock_skew_ns,omitempty"`
	DiskFull  bool          `json:"disk_full,omitempty"`
	DiskSlow  bool          `json:"disk_slow,omitempty"`
	// DiskDelay, if not 0, replaces DefaultDiskDelay for a slow disk.
	DiskDelay time.Duration `json:"disk_delay_ns,omitempty"`
}

// loadPlan reads a plan file.
func loadPlan(path string) (Plan, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Plan{}, fmt.Errorf("read fault plan: %w", err)
	}
	var plan Plan
	if err := json.Unmarshal(content, &plan); err != nil {
		return Plan{}, fmt.Errorf("fault plan %s: %w", path, err)
	}
	return plan, nil
}

// isBlocked reports whether a partition holds back what source sends to target.
func (p Plan) isBlocked(source, target Peer) bool {
	return slices.ContainsFunc(p.Partitions, func(partition Partition) bool {
		hasSource, hasTarget := source.isIn(partition.Members), target.isIn(partition.Members)
		return hasSource != hasTarget && (hasSource && partition.BlockOutbound || hasTarget && partition.BlockInbound)
	})
}

func (p Plan) getConditions(source, target Peer) (conditions netfault.Conditions) {
	for _, impairment := range p.Impairments {
		if source.Region != target.Region && (source.isIn(impairment.Members) || target.isIn(impairment.Members)) {
			conditions.LossPercent = cmp.Or(impairment.LossPercent, conditions.LossPercent)
			conditions.BandwidthMbit = cmp.Or(impairment.BandwidthMbit, conditions.BandwidthMbit)
		}
	}
	return conditions
}

func (p Peer) isIn(members []string) bool {
	return slices.Contains(members, p.Name) || slices.Contains(members, p.Region)
}
