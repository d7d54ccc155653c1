// Package roster knows every node that may answer reads, and proves that none of
// them can still answer from before a given batch without saying so (I13).
//
// The proof for a batch B has four cases:
//
//   - A node that has no row at B answers only after it has applied its own registration, which follows B.
//   - A member that has reported B never goes back.
//   - A member whose entry has a staleness bound has B, or refuses reads, once
//     that time has passed since B was saved.
//   - An expired member marks its reads stale and refuses the prefixes that have a bound, until
//     it has registered again. Every result counts it.
//
// Membership is a lease. The writer ends that of a silent member in two steps: it marks the entry, and
// removes it once the member's bounds have passed. A member takes no safe time from a state
// that has its mark, so the bounds run out whether or not it sees the mark. One that does registers again.
//
// Mirrors and agents are not members. lessor.go and host_table.go have the proofs for them.
//
// Member, Lessor, Aggregator, PositionTable and Confirmation make the decisions, without a network or a real clock. Agent runs them in a process.
// Package servingstate turns what a Member knows into what its node may answer.
package roster

import (
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Entry is one row of the roster, or of the table of expired members.
type Entry struct {
	Location Location
	*peerpb.RosterEntry
}

// findEntry returns nil if table has no row at location.
func findEntry(state *clusterstate.State, table clusterstate.Table, location Location) *peerpb.RosterEntry {
	return peerpb.DecodeRosterEntry(state.GetRows(table).GetValue(string(location)))
}

// update builds a change of the cluster state that fails if a row that it depends on has
// changed since state. So a delayed update cannot undo a later one.
type update struct {
	state *clusterstate.State
	*peerpb.StateUpdate
}

func newUpdate(state *clusterstate.State) update { return update{state, new(peerpb.StateUpdate)} }

func (u update) expectRow(table clusterstate.Table, key string) {
	u.Expected = append(u.Expected, peerpb.EncodeStateRows(u.state.GetRow(table, key))...)
}

// setRow removes the row if value is empty.
func (u update) setRow(table clusterstate.Table, key, value string) {
	u.expectRow(table, key)
	if value != u.state.GetRows(table).GetValue(key) {
		u.Changes = append(u.Changes, peerpb.EncodeStateRows(clusterstate.Change{Table: table, Key: key, Value: value})...)
	}
}

func (u update) setEntry(table clusterstate.Table, location Location, entry *peerpb.RosterEntry) {
	u.setRow(table, string(location), entry.Encode())
}

func (u update) removeEntry(table clusterstate.Table, location Location) {
	u.setRow(table, string(location), "")
}
