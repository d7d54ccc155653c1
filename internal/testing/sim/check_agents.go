package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
)

// agentChecker is what the confirmations have promised about the consumers of agents (I19). It asks the consumers, and not their acknowledgements.
type agentChecker struct {
	isEnabled bool
	// isLarge selects the run with many agents, in which a node paces its steps and only the consumers are checked.
	isLarge    bool
	startCount int
	// goneNames are the agents that have stopped with their consumers, and may have left a row.
	goneNames []string
	// confirmedCursors holds the greatest confirmed cursor of each key that the journal had, and maxCursor the greatest of those.
	confirmedCursors map[string]uint64
	maxCursor        uint64
	// wholeIndex is the latest confirmed batch for all keys without an expired agent.
	wholeIndex uint64
}

// AgentCoverage counts what the agents of a run have done.
type AgentCoverage struct {
	ActivationCount, UpdateCount, DeregistrationCount int
	// ConfirmationCount counts the successful confirmations that an agent has confirmed, and ExpiredCount those that named an expired one.
	ConfirmationCount, ExpiredCount int
	// RejectionCount counts the confirmations that a rejection has failed.
	RejectionCount int
	// SkippedCount counts the confirmations of one key that have succeeded while a consumer lacked a change of another.
	SkippedCount int
}

// isOutdated reports whether the consumer enforces another version of key than that at cursor, and an earlier one.
func (c *consumer) isOutdated(key string, cursor uint64) bool {
	model := &c.sim.journal.model
	return c.enforced.Index != 0 && c.enforced.Cursor < cursor &&
		slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) &&
		model.getRecord([]byte(key), cursor).Version != model.getRecord([]byte(key), c.enforced.Cursor).Version
}

func (c *consumer) checkKey(key string, cursor uint64) {
	if c.isOutdated(key, cursor) {
		c.sim.reportViolation("I19: the consumer of %s enforces %q at cursor %d after the fleet confirmed cursor %d", c.name, key, c.enforced.Cursor, cursor)
	}
}

func (c *consumer) checkActivation() {
	s := c.sim
	s.result.Agents.ActivationCount++
	if c.enforced.Cursor >= s.agents.maxCursor {
		c.isExcused = false
		return
	}
	for key, cursor := range s.agents.confirmedCursors {
		if !c.isExcused {
			c.checkKey(key, cursor)
		}
	}
}

// recordAgentConfirmation takes the result of a complete confirmation of the batch at index, for the key of drawConfirmedKey.
func (s *simulation) recordAgentConfirmation(key string, index uint64, result roster.Result) {
	if !s.agents.isEnabled {
		return
	}
	coverage, failedCount := &s.result.Agents, result.AgentCount-result.ConfirmedAgentCount
	if slices.ContainsFunc(result.Agents, func(agent roster.AgentResult) bool { return agent.State == roster.AgentRejecting }) {
		coverage.RejectionCount++
	}
	if result.Err != nil {
		return
	}
	if failedCount != len(result.Agents) {
		s.reportViolation("I19: a result names %d of %d expired agents", len(result.Agents), failedCount)
	}
	coverage.ConfirmationCount, coverage.ExpiredCount = coverage.ConfirmationCount+min(result.ConfirmedAgentCount, 1), coverage.ExpiredCount+min(failedCount, 1)
	cursor, allKeys := s.journal.positions[index].Cursor, slices.Sorted(maps.Keys(s.journal.model.revisions))
	keys := []string{key}
	if key == "" {
		keys = allKeys
	}
	if key == "" && failedCount == 0 {
		s.agents.wholeIndex = max(s.agents.wholeIndex, index)
	}
	for _, confirmed := range keys {
		s.agents.confirmedCursors[confirmed] = max(s.agents.confirmedCursors[confirmed], cursor)
	}
	s.agents.maxCursor = max(s.agents.maxCursor, cursor)
	for _, m := range s.mirrors.processes {
		if m == nil || m.consumer == nil {
			continue
		}
		c := m.consumer
		if slices.ContainsFunc(result.Agents, func(agent roster.AgentResult) bool { return agent.Name == c.name }) {
			c.isExcused = true
			continue
		}
		for _, confirmed := range keys {
			c.checkKey(confirmed, cursor)
		}
		if !s.agents.isLarge && slices.ContainsFunc(allKeys, func(other string) bool { return c.isOutdated(other, cursor) }) {
			coverage.SkippedCount++
		}
	}
}

// checkAgentRecovery requires that a confirmation of all keys succeeds without an expired agent, and that each consumer then has one row.
func (s *simulation) checkAgentRecovery() {
	if !s.agents.isEnabled {
		return
	}
	consumerCount := len(slices.DeleteFunc(slices.Clone(s.mirrors.processes), func(m *mirrorProcess) bool { return m.consumer == nil }))
	deadline, lastIndex := s.now+recoveryTimeout+3*roster.DefaultMemberTimeout, s.journal.getLast().Index
	isDown := func(m *mirrorProcess) bool { return m.isKilled }
	for slices.ContainsFunc(s.mirrors.processes, isDown) || s.agents.wholeIndex <= lastIndex || s.fleet.state.GetRows(clusterstate.Agents).GetCount() != consumerCount {
		if s.now >= deadline {
			s.reportViolation("I19: after the recovery, batch %d of %d is confirmed, and %d consumers have %d rows",
				s.agents.wholeIndex, lastIndex, consumerCount, s.fleet.state.GetRows(clusterstate.Agents).GetCount())
		}
		s.removeGoneAgents()
		s.runUntil(s.now + time.Second)
	}
}
