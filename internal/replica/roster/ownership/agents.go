package ownership

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// MaxAgentTableSize bounds the keys and values of clusterstate.Agents, with agentRowOverhead for each row (I10).
	MaxAgentTableSize = 32 << 20
	// MaxAgentRowSize bounds the key and value of one row.
	MaxAgentRowSize  = 64 << 10
	agentRowOverhead = 32
)

var errNoAgents = errors.New("agents need format version 4; run tidemark admin upgrade")

// mayChangeAgent lets a replica become the host of any agent, since it vouches for its clients. Only the host's name may expire or remove a row.
func mayChangeAgent(state *clusterstate.State, owner string, change clusterstate.Change) bool {
	current, next := peerpb.DecodeAgentEntry(state.GetRows(change.Table).GetValue(change.Key)), peerpb.DecodeAgentEntry(change.Value)
	if next != nil && !next.IsExpired() {
		return next.HostOwner == owner
	}
	return current != nil && current.HostOwner == owner
}

// AgentQuota shares the table of agents among the clients. A client's rows may take as much space as then
// remains free, so one client can take half of the table, and the next one half of the rest. The zero value is ready to use.
type AgentQuota struct {
	rows      *clusterstate.Rows
	totalSize int
	// sizes is keyed by the owner in a row's key.
	sizes map[string]int
}

// AgentBudget is the part of an AgentQuota that the changes of one update have left.
type AgentBudget struct {
	quota      *AgentQuota
	hasAgents  bool
	addedSize  int
	addedSizes map[string]int
}

func getRowSize(key, value string) int {
	if value == "" {
		return 0
	}
	return len(key) + len(value) + agentRowOverhead
}

// NewBudget returns the budget for an update of cluster. It is valid until the next call.
func (q *AgentQuota) NewBudget(cluster batch.Cluster) *AgentBudget {
	if q.sizes == nil {
		q.sizes = map[string]int{}
	}
	rows := cluster.State.GetRows(clusterstate.Agents)
	for _, key := range rows.ListChangedKeys(q.rows) {
		owner, _ := peerpb.ParseAgentKey(key)
		growth := getRowSize(key, rows.GetValue(key)) - getRowSize(key, q.rows.GetValue(key))
		q.totalSize += growth
		q.sizes[owner] += growth
		if q.sizes[owner] == 0 {
			delete(q.sizes, owner)
		}
	}
	q.rows = rows
	return &AgentBudget{quota: q, hasAgents: cluster.GetFeatures().HasAgents, addedSizes: map[string]int{}}
}

// CheckUpdate returns the first error of AgentBudget.AddRow for the rows of agents in changes.
func (q *AgentQuota) CheckUpdate(cluster batch.Cluster, changes []clusterstate.Change) error {
	var budget *AgentBudget
	for _, change := range changes {
		if change.Table != clusterstate.Agents {
			continue
		}
		if budget == nil {
			budget = q.NewBudget(cluster)
		}
		if err := budget.AddRow(change.Key, change.Value); err != nil {
			return err
		}
	}
	return nil
}

// AddRow counts a change of one row, unless it returns an error. An agent that has a row can always move, expire and leave.
func (b *AgentBudget) AddRow(key, value string) error {
	previous := b.quota.rows.GetValue(key)
	owner, _ := peerpb.ParseAgentKey(key)
	growth := max(getRowSize(key, value)-getRowSize(key, previous), 0)
	ownerSize, freeSize := b.quota.sizes[owner]+b.addedSizes[owner]+growth, MaxAgentTableSize-b.quota.totalSize-b.addedSize-growth
	switch {
	case !b.hasAgents:
		return errNoAgents
	case growth == 0 || previous != "" && growth <= maxMoveGrowth && sumPrefixSizes(value) <= sumPrefixSizes(previous) && freeSize >= -MaxAgentTableSize/4:
	case len(key)+len(value) > MaxAgentRowSize:
		return fmt.Errorf("the agent's name and prefixes take %d bytes; the limit is %d", len(key)+len(value), MaxAgentRowSize)
	case ownerSize > freeSize:
		return fmt.Errorf("the agents of this certificate's name would take %d bytes, and only %d bytes of the table are free; "+
			"run tidemark fleet remove for the agents that are gone", ownerSize, max(freeSize, 0))
	}
	b.addedSize += growth
	b.addedSizes[owner] += growth
	return nil
}

// maxMoveGrowth allows for the names of another host.
const maxMoveGrowth = 1 << 10

func sumPrefixSizes(value string) (size int) {
	for _, prefix := range peerpb.DecodeAgentEntry(value).Prefixes {
		size += len(prefix) + 1
	}
	return size
}
