package roster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// AgentState is the condition of an agent, in the order of a Result.
type AgentState uint8

// The states.
const (
	AgentRejecting AgentState = iota
	AgentLagging
	AgentSilent
	AgentExpired
	AgentLive

	agentStateCount
)

func (s AgentState) String() string {
	return [agentStateCount]string{"rejecting", "lagging", "silent", "expired", "live"}[s]
}

// AgentResult says why an agent has not confirmed.
type AgentResult struct {
	Name, Region string
	State        AgentState
	Reason       string
}

// selectsAgent leaves out a row that was added after the start, since that agent usually delivers nothing from before the target.
func (c *Confirmation) selectsAgent(row *agentRow) bool {
	regions := c.target.Regions
	return (len(regions) == 0 || slices.Contains(regions, row.Region)) && (c.target.Keys == nil || row.keys.OverlapsSet(c.target.Keys)) &&
		(row.addedVersion <= c.startVersion || c.selectsLateAgent(row))
}

// selectsLateAgent is true once the agent has reported an activation from before the target, as one that has started while it was cut off.
func (c *Confirmation) selectsLateAgent(row *agentRow) bool {
	if group, _ := row.getGroup(); group.GetIsLagging() && group.Index != 0 && !c.hasConfirmed(&record{index: group.Index, cursor: group.Cursor}) {
		if c.lateAgentKeys == nil {
			c.lateAgentKeys = map[string]bool{}
		}
		c.lateAgentKeys[row.key] = true
	}
	return c.lateAgentKeys[row.key]
}

func (c *Confirmation) getAgentState(row *agentRow) AgentState {
	group, isCovered := row.getGroup()
	switch {
	case row.IsExpired():
		return AgentExpired
	case !isCovered || !c.hasConfirmed(row.host.record):
		return AgentLagging
	case !group.GetIsLagging() || c.hasConfirmed(&record{index: group.Index, cursor: group.Cursor}):
		return AgentLive
	case group.IsRejecting:
		return AgentRejecting
	case group.IsSilent:
		return AgentSilent
	}
	return AgentLagging
}

// waitsForAgent reports whether row is selected, and may yet confirm.
func (c *Confirmation) waitsForAgent(row *agentRow) bool {
	state := c.getAgentState(row)
	return (state == AgentLagging || state == AgentSilent) && c.selectsAgent(row)
}

// findBlockingAgent returns nil if the confirmation waits for no agent of h.
func (c *Confirmation) findBlockingAgent(h *host) (blocking *agentRow) {
	hasAllConfirmed := c.hasConfirmed(h.record) && h.maxVersion <= h.rowVersion && len(h.groups) == 0
	if hasAllConfirmed || h.isExpired() || !h.holdsAnyKey(c.target.Keys) {
		return nil
	}
	h.agents.Scan(func(_ string, row *agentRow) bool {
		if c.waitsForAgent(row) {
			blocking = row
		}
		return blocking == nil
	})
	return blocking
}

// areAgentsSettled looks at every host at one head, because an agent can move to a host that has confirmed.
// It takes constant time while the same agent holds it up (I12).
func (c *Confirmation) areAgentsSettled() bool {
	if c.target.IgnoresAgents || c.agents != nil {
		return true
	}
	table := c.table.getHosts()
	if c.blockingAgent != nil && table.agents[c.blockingAgent.key] == c.blockingAgent && c.waitsForAgent(c.blockingAgent) {
		return false
	}
	for range table.hosts {
		c.hostIndex %= len(table.hosts) // The search continues where it has stopped, and goes around once.
		c.blockingAgent = c.findBlockingAgent(table.hosts[c.hostIndex])
		if c.blockingAgent != nil {
			return false
		}
		c.hostIndex++
	}
	c.agents = c.collectAgents()
	return true
}

// collectAgents returns the agents' part of a Result, which has no Err.
func (c *Confirmation) collectAgents() *Result {
	result := new(Result)
	var listed [agentStateCount][]*agentRow
	for _, h := range c.table.getHosts().hosts {
		if !h.holdsAnyKey(c.target.Keys) {
			continue
		}
		h.agents.Scan(func(_ string, row *agentRow) bool {
			if c.selectsAgent(row) {
				state := c.getAgentState(row)
				result.addAgent(row, state)
				if state != AgentLive && len(listed[state]) < maxNameCount {
					listed[state] = append(listed[state], row)
				}
			}
			return true
		})
	}
	for state, rows := range listed {
		for _, row := range rows[:min(len(rows), maxNameCount-len(result.Agents))] {
			reason := c.table.describeAgent(row, AgentState(state), c.target.mayReadAgent(row))
			result.Agents = append(result.Agents, AgentResult{row.getName(), row.Region, AgentState(state), reason})
			if AgentState(state) == AgentExpired {
				result.Expired = appendName(result.Expired, row.getName(), maxExpiredNameCount)
			} else {
				result.Unconfirmed = append(result.Unconfirmed, row.getName())
			}
		}
	}
	return result
}

func (r *Result) addAgent(row *agentRow, state AgentState) {
	r.AgentCount++
	switch state {
	case AgentLive:
		r.ConfirmedAgentCount++
	case AgentExpired:
		r.ExpiredCount++
		r.getOrAddRegion(row.Region).ExpiredCount++
	default:
		r.getOrAddRegion(row.Region).UnconfirmedCount++
	}
}

// addAgents adds the agents as they were when they had all settled, or else as they are now.
func (c *Confirmation) addAgents(result *Result) {
	if c.target.IgnoresAgents {
		return
	}
	agents := c.agents
	if agents == nil {
		agents = c.collectAgents()
	}
	result.addResult(agents)
	result.AgentCount, result.ConfirmedAgentCount, result.Agents = agents.AgentCount, agents.ConfirmedAgentCount, agents.Agents
}

func (t Target) mayReadAgent(row *agentRow) bool {
	return t.MayRead == nil || !slices.ContainsFunc(slices.Collect(row.keys.ListPrefixes()), func(prefix []byte) bool { return !t.MayRead(kv.NewPrefixRange(prefix)) })
}

// describeAgent explains a state other than AgentLive. The agent's own text can quote its keys and values.
func (t *PositionTable) describeAgent(row *agentRow, state AgentState, hasOwnText bool) string {
	group, _ := row.getGroup()
	var reason string
	switch {
	case state == AgentExpired:
		return fmt.Sprintf("silent for %v", max(t.head.Uptime-time.Duration(row.ReportUptimeNanos), 0).Round(time.Second))
	case group.GetIsSilent():
		return "it does not report to its node " + row.HostName
	case state == AgentRejecting:
		reason = "it rejects the latest change"
	case !group.GetIsLagging() && (group.GetProblem() == "" || state == AgentSilent):
		return "its node " + row.HostName + " has not reported"
	case !group.IsLagging:
		reason = "it reports a problem"
	case group.Index == 0:
		reason = "it has activated nothing"
	default:
		reason = fmt.Sprint("it has activated cursor ", group.Cursor)
	}
	if hasOwnText && group.GetProblem() != "" {
		reason += ": " + group.Problem
	}
	return reason
}

// explainAgents returns the end of a Result.Err, for the first agent whose state is selected by isExpired.
func (r *Result) explainAgents(isExpired bool) string {
	index := slices.IndexFunc(r.Agents, func(agent AgentResult) bool { return (agent.State == AgentExpired) == isExpired })
	switch {
	case index < 0:
		return ""
	case isExpired:
		return "; the consumers of an expired agent may enforce the earlier state without any mark, until it returns or is removed"
	}
	return fmt.Sprintf("; agent %s: %s", r.Agents[index].Name, r.Agents[index].Reason)
}

// maxListedAgentCount bounds peerpb.FleetAgents.Listed.
const maxListedAgentCount = 1000

// getCurrentState is the state of an agent apart from any target. Only a voter knows it.
func (t *PositionTable) getCurrentState(row *agentRow) AgentState {
	group, _ := row.getGroup()
	switch {
	case row.IsExpired():
		return AgentExpired
	case group.GetIsSilent() || t.countMissedHeartbeats(row.host) >= minMissedCount:
		return AgentSilent
	case group.GetIsRejecting():
		return AgentRejecting
	case group != nil:
		return AgentLagging
	}
	return AgentLive
}

// ListAgents describes the table of agents.
func (t *PositionTable) ListAgents() *peerpb.FleetAgents {
	var rows [agentStateCount][]*agentRow
	for _, h := range t.getHosts().hosts {
		h.agents.Scan(func(_ string, row *agentRow) bool {
			state := t.getCurrentState(row)
			rows[state] = append(rows[state], row)
			return true
		})
	}
	agents := &peerpb.FleetAgents{StateCounts: map[string]uint64{}}
	for _, row := range slices.Concat(rows[AgentLagging], rows[AgentRejecting]) { // Each change makes a rejecting agent lag until it rejects that too.
		group, _ := row.getGroup()
		index := cmp.Or(group.Index, row.seenIndex) // An agent that has activated nothing would hide every stalled one.
		if group.IsLagging && (agents.OldestPendingIndex == 0 || index < agents.OldestPendingIndex) {
			agents.OldestPendingIndex = index + 1
		}
	}
	for index, selected := range rows {
		state := AgentState(index)
		agents.StateCounts[state.String()] = uint64(len(selected))
		if state == AgentLive {
			continue
		}
		selected = selected[:min(len(selected), maxListedAgentCount-len(agents.Listed))]
		slices.SortFunc(selected, func(a, b *agentRow) int { return strings.Compare(a.getName(), b.getName()) })
		for _, row := range selected {
			const hasOwnText = true
			owner, _ := peerpb.ParseAgentKey(row.key)
			agents.Listed = append(agents.Listed, &peerpb.FleetAgent{
				Name: row.getName(), Owner: owner, Region: row.Region, HostName: row.HostName, State: state.String(), Reason: t.describeAgent(row, state, hasOwnText),
			})
		}
	}
	return agents
}
