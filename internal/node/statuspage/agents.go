package statuspage

import (
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// AgentRow describes an agent that is not live.
type AgentRow struct {
	Name string `json:"name"`
	// Certificate is the role and name in the agent's certificate, or empty without TLS.
	Certificate string `json:"certificate"`
	Region      string `json:"region"`
	// Node is the latest node that has reported for the agent.
	Node string `json:"node"`
	// State is "rejecting", "lagging", "silent" or "expired".
	State  string `json:"state"`
	Reason string `json:"reason"`
}

// describeAgents uses the writer's list, or else that of the most advanced voter. Neither result is nil.
func describeAgents(fleet []replica.FleetNode) (counts map[string]uint64, rows []AgentRow) {
	var agents *peerpb.FleetAgents
	var newestIndex uint64
	for _, node := range fleet {
		if node.Agents == nil {
			continue
		}
		if node.Status.IsLive() && node.Status.GetWriterName() == node.Peer.Name {
			agents = node.Agents
			break
		}
		if node.Status.GetHead().GetIndex() >= newestIndex {
			agents, newestIndex = node.Agents, node.Status.GetHead().GetIndex()
		}
	}
	counts, rows = map[string]uint64{}, []AgentRow{}
	for state, count := range agents.GetStateCounts() {
		if count > 0 {
			counts[state] = count
		}
	}
	for _, agent := range agents.GetListed() {
		rows = append(rows, AgentRow{Name: agent.Name, Certificate: agent.Owner, Region: agent.Region, Node: agent.HostName, State: agent.State, Reason: agent.Reason})
	}
	return counts, rows
}
