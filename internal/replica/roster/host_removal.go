package roster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// agentSilenceWait is the time in which a voter learns that an agent, or its host, has stopped without closing its connection.
const agentSilenceWait = minMissedCount*heartbeatInterval + 2*heartbeatInterval

// MaxUnnamedRemovalCount bounds the agents that a removal without names takes, within the size of one update. The caller repeats it for the others.
const MaxUnnamedRemovalCount = 4000

// selectAgents returns the rows of agents that removal removes, and the named agents that are running and share no name with such a row.
func (t *PositionTable) selectAgents(removal Removal) (rows []removedRow, runningNames []string) {
	isNamed, isRemoved := map[string]bool{}, map[string]bool{}
	for _, name := range removal.Names {
		isNamed[name] = true
	}
	for _, h := range t.getHosts().hosts {
		h.agents.Scan(func(key string, row *agentRow) bool {
			name := row.getName()
			if len(removal.Names) > 0 && !isNamed[name] {
				return true
			}
			state, silence := t.getCurrentState(row), t.getAgentSilence(row)
			switch {
			case silence < time.Duration(removal.SilentForNanos), len(removal.Names) == 0 && len(rows) == MaxUnnamedRemovalCount:
			case state == AgentSilent || state == AgentExpired:
				rows, isRemoved[name] = append(rows, removedRow{clusterstate.Agents, Entry{Location(key), &peerpb.RosterEntry{Name: name}}}), true
			case isNamed[name]:
				runningNames = append(runningNames, name)
			}
			return true
		})
	}
	return rows, slices.DeleteFunc(runningNames, func(name string) bool { return isRemoved[name] })
}

// getAgentSilence returns a lower bound of the silence of an agent that is silent or has expired.
func (t *PositionTable) getAgentSilence(row *agentRow) time.Duration {
	if row.IsExpired() {
		return max(t.head.Uptime-time.Duration(row.ReportUptimeNanos), SilenceTimeout)
	}
	group, _ := row.getGroup()
	hostSilence := time.Duration(t.countMissedHeartbeats(row.host)-1) * heartbeatInterval
	return max(time.Duration(group.GetSilenceSeconds())*time.Second, hostSilence, SilenceTimeout)
}

func newRunningAgentError(name string) error {
	return fmt.Errorf("agent %q is running; stop it and its consumers first", name)
}

// waitForAgentSilence gives the named agents, which may have stopped a moment ago, the time to become silent.
func (a *Agent) waitForAgentSilence(ctx context.Context, removal Removal) {
	ctx, cancel := context.WithTimeout(ctx, agentSilenceWait)
	defer cancel()
	for {
		var runningNames []string
		a.usePositions(func(time.Duration) { _, runningNames = a.positions.selectAgents(removal) })
		if len(runningNames) == 0 || !clock.Sleep(ctx, heartbeatInterval/4) {
			return
		}
	}
}
