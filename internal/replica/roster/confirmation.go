package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// Target is what a confirmation waits for.
type Target struct {
	// A member confirms once it has reached both Index and Cursor.
	Index, Cursor uint64
	// Regions, if not empty, selects the members that count.
	Regions []string
	// AcceptsExpired is for a caller that sees Result.ExpiredCount. For any other, an expired member is a failure.
	AcceptsExpired bool
	// Keys, unless it is nil, selects the mirrors and agents that count: those that hold one of the keys. Every member counts in any case.
	Keys *kv.RangeSet
	// IgnoresAgents is for a change that the consumers of agents do not enforce.
	IgnoresAgents bool
	// MayRead, unless it is nil, limits the agents whose own text the result shows to those whose prefixes it accepts.
	MayRead func(kv.Range) bool
}

type memberStatus uint8

const (
	statusUnconfirmed memberStatus = iota
	statusConfirmed
	statusFenced
	statusExpired
	statusRemoved
)

// Confirmation follows the members of one roster toward a Target, through the PositionTable that made it.
// It is not safe for concurrent use, nor while that table changes.
type Confirmation struct {
	target Target
	// startTime is later than the moment at which the target was saved.
	startTime time.Duration
	// members and expired are the rows at the start. Whoever else registers later has passed the target.
	// An expired member that registers later may not have seen its registration yet, so it still counts.
	members []member
	expired *expiredTable
	// settledCount is the number of leading members that are not selected or not unconfirmed.
	settledCount int
	// lessors are the rows at the start too, without the leading ones whose mirrors have confirmed. A later lessor has passed the target.
	lessors []*slot
	// Agents count as they are at the table's latest head, if they had a row at startVersion or are in lateAgentKeys.
	lateAgentKeys map[string]bool
	table         *PositionTable
	startVersion  uint64
	blockingAgent *agentRow
	hostIndex     int
	// agents is their part of the result, once none is left to wait for.
	agents *Result
}

// NewConfirmation starts a confirmation at the head of table, which must have reached target.
func NewConfirmation(target Target, table *PositionTable, now time.Duration) *Confirmation {
	if table.head.Index < target.Index || table.head.Cursor < target.Cursor {
		panic(fmt.Sprintf("head %v is before the target %+v of a confirmation", table.head.Position, target))
	}
	table.getHosts() // Every current row then has an addedVersion of at most startVersion.
	return &Confirmation{
		target: target, startTime: now, members: table.members, expired: table.getExpired(), lessors: table.lessors.slots,
		table: table, startVersion: table.head.State.GetVersion(),
	}
}

// selectsMember is true for a placeholder without a region, whose nodes may be in any.
func (t Target) selectsMember(entry Entry) bool {
	return len(t.Regions) == 0 || slices.Contains(t.Regions, entry.Region) || entry.Region == "" && entry.IsPlaceholder()
}

// IsComplete reports whether there is no member left to wait for. All its calls together take time linear in the roster.
func (c *Confirmation) IsComplete(now time.Duration) bool {
	for ; c.settledCount < len(c.members); c.settledCount++ {
		m := c.members[c.settledCount]
		if c.getStatus(m, now) == statusUnconfirmed && c.target.selectsMember(m.Entry) {
			return false
		}
	}
	for len(c.lessors) > 0 && !c.waitsForLessor(c.lessors[0], now) {
		c.lessors = c.lessors[1:]
	}
	return len(c.lessors) == 0 && c.areAgentsSettled()
}

func (c *Confirmation) getStatus(m member, now time.Duration) memberStatus {
	switch {
	// A successor may have served from its predecessor's disk, so it takes over the duty to confirm.
	case c.hasConfirmed(m.initial) || c.hasConfirmed(m.record):
		return statusConfirmed
	case m.departure != statusUnconfirmed:
		return m.departure
	case m.MaxStalenessNanos != 0 && now-c.startTime > m.getFencingTimeout():
		return statusFenced
	}
	return statusUnconfirmed
}

func (c *Confirmation) hasConfirmed(reported *record) bool {
	return reported.index >= max(c.target.Index, 1) && reported.cursor >= c.target.Cursor
}

// getBlocker returns the member, lessor or host that the last IsComplete has stopped at, if that returned false.
func (c *Confirmation) getBlocker() *slot {
	switch {
	case c.settledCount < len(c.members):
		return c.members[c.settledCount].slot
	case len(c.lessors) > 0:
		return c.lessors[0]
	}
	return &c.blockingAgent.host.slot
}

// GetResult returns the status of every selected member. settings are the current ones.
func (c *Confirmation) GetResult(settings Settings, now time.Duration) Result {
	var result Result
	var lacksBound bool
	for _, m := range c.members {
		if !c.target.selectsMember(m.Entry) {
			continue
		}
		status := c.getStatus(m, now)
		if status == statusExpired && !settings.isEnforcedBy(m.RosterEntry) {
			status, lacksBound = statusUnconfirmed, true
		}
		result.addMember(m.Entry, status)
	}
	c.addUnconfirmedLessors(&result, now)
	c.addAgents(&result)
	for _, expired := range c.expired.selectResults(c.target.Regions) {
		lacksBound = lacksBound || len(expired.Unconfirmed) > 0
		result.addResult(expired)
	}
	result.sortNames()
	switch {
	case len(result.Unconfirmed) > 0:
		remedy := result.explainAgents(false)
		if lacksBound {
			remedy += "; some nodes expired before adopting the current max-staleness, so run tidemark fleet remove for those that are gone"
		}
		result.Err = fmt.Errorf("%s may still answer from before cursor %d%s", joinFirstNames(result.Unconfirmed, result.getUnconfirmedCount()), c.target.Cursor, remedy)
	case result.ExpiredCount > 0 && !c.target.AcceptsExpired:
		result.Err = newExpiryError(result, c.target.Cursor)
	}
	return result
}

func newExpiryError(result Result, cursor uint64) error {
	names := joinFirstNames(result.Expired, result.ExpiredCount)
	if result.ExpiredCount == result.AgentCount-result.ConfirmedAgentCount {
		return fmt.Errorf("%s expired, and the consumers of an expired agent may still enforce the state before cursor %d; "+
			"run tidemark fleet remove for the agents that are gone with their consumers, or accept expired agents (--accept-expired)", names, cursor)
	}
	return fmt.Errorf("%s expired, and may still answer from before cursor %d with the stale mark; run tidemark fleet remove for the nodes that are gone, "+
		"set max-staleness for all keys so that a silent node is fenced in future, or accept expired nodes (--accept-expired)%s", names, cursor, result.explainAgents(true))
}
