package roster

import (
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// NewRegistration returns the update that gives the process a current entry, or nil if it has one.
//
// It fails if the entry or a bound changes first. A delayed registration therefore
// cannot replace a successor, or promise a bound that the node has since given up.
func (m *Member) NewRegistration(head *store.Head) *peerpb.StateUpdate {
	if m.rows.resolveRows(head).owner != m.options.GetOwner() {
		m.rows.cached.Store(nil) // The node has a certificate with another name, whose reports do not count for its entry.
	}
	state := m.rows.resolveRows(head)
	isCurrent := state.isRegistered && state.settings.isAdoptedBy(state.entry) && state.entry.Owner == state.owner && state.location == state.targetLocation
	if isCurrent {
		return nil
	}
	entry := proto.CloneOf(m.options.Entry.RosterEntry)
	entry.Owner, entry.MaxFormatVersion = state.owner, batch.LatestFormatVersion
	entry.MaxStalenessNanos, entry.PrefixBounds = int64(state.settings.MaxStaleness), state.settings.PrefixBounds

	change := newUpdate(head.State)
	change.setEntry(clusterstate.Roster, state.targetLocation, entry)
	change.removeEntry(clusterstate.ExpiredMembers, state.targetLocation)
	change.expectRow(clusterstate.Settings, maxStalenessKey)
	change.expectRow(clusterstate.Settings, prefixBoundsKey)
	if entry.ListenerId != 0 {
		removePredecessors(change, Entry{state.targetLocation, entry})
	}
	return change.StateUpdate
}

// removePredecessors removes the rows that own's process has left at other locations before its data
// directory was emptied. Such a process has ended, because own listens on its address in the same kernel.
func removePredecessors(change update, own Entry) {
	encodedID := string(binary.LittleEndian.AppendUint64(nil, own.ListenerId))
	for _, table := range clusterstate.MemberTables {
		for key, value := range change.state.GetRows(table).ListFrom("") {
			if Location(key) == own.Location || !strings.Contains(value, encodedID) {
				continue
			}
			entry := peerpb.DecodeRosterEntry(value)
			// The earlier directory of a member of an earlier release with --serve-stale may still exist elsewhere.
			// A row of the process itself accounts for its reads until it has applied the registration.
			if entry.ListenerId == own.ListenerId && ownership.IsWritableBy(entry, own.Owner) && !entry.ServesStale && entry.GetProcessID() != own.MemberId {
				change.removeEntry(table, Location(key))
			}
		}
	}
}

// NewDeregistration returns the update that removes a process which has stopped serving.
// It returns nil if there is no row.
func (m *Member) NewDeregistration(head *store.Head) *peerpb.StateUpdate {
	state := m.rows.resolveRows(head)
	if !state.IsListed {
		return nil
	}
	return newRowRemoval(head.State, state.location)
}

// listFormerRemovals returns a request for each row that the process's current entry has superseded.
// With mayServe, each fails if the current entry changes first: a removal that head does not show yet may have taken it.
func (m *Member) listFormerRemovals(head *store.Head, mayServe bool) (requests []Request) {
	state := m.rows.resolveRows(head)
	for _, entry := range state.formerEntries {
		removal := update{head.State, newRowRemoval(head.State, entry.Location)}
		for _, table := range clusterstate.MemberTables {
			if mayServe && findEntry(head.State, table, state.location) != nil {
				removal.expectRow(table, string(state.location))
			}
		}
		requests = append(requests, Request{StateUpdate: removal.StateUpdate, Owner: entry.Owner})
	}
	return requests
}

func newRowRemoval(state *clusterstate.State, location Location) *peerpb.StateUpdate {
	change := newUpdate(state)
	for _, table := range clusterstate.MemberTables {
		if findEntry(state, table, location) != nil {
			change.removeEntry(table, location)
		}
	}
	return change.StateUpdate
}
