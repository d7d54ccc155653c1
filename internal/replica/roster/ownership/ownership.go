// Package ownership decides which entries of the roster a node may change. The writer applies it, and so does a node that registers another.
package ownership

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// AuthorizeUpdate returns an error if sender is a replica, and update changes an
// entry that a certificate of another name has registered, or registers one for another name (I13).
func AuthorizeUpdate(cluster batch.Cluster, sender identity.Client, update *peerpb.StateUpdate) error {
	if update == nil || sender.Role == identity.RoleVoter {
		return nil
	}
	owner := peerpb.FormatOwner(sender)
	for _, change := range peerpb.DecodeStateRows(update.Changes) {
		if change.Table == clusterstate.Lessors {
			if !mayChangeLessor(cluster, owner, change) {
				return fmt.Errorf("%w: %v may only add and remove lessors of its own name, in format version 4", access.ErrDenied, sender)
			}
			continue
		}
		if change.Table == clusterstate.Agents {
			if !mayChangeAgent(cluster.State, owner, change) {
				return fmt.Errorf("%w: %v may only become the host of an agent, and expire or remove the agents of its own name", access.ErrDenied, sender)
			}
			continue
		}
		// An expired member keeps its location, or the next member to expire there would replace its row.
		for _, table := range clusterstate.MemberTables {
			if !IsWritableBy(peerpb.DecodeRosterEntry(cluster.State.GetRows(table).GetValue(change.Key)), owner) {
				return fmt.Errorf("%w: %v may not change a roster entry that it has not registered", access.ErrDenied, sender)
			}
		}
		entry := peerpb.DecodeRosterEntry(change.Value)
		if entry == nil {
			continue
		}
		if entry.Owner != owner || change.Table != clusterstate.Roster || entry.GetProcessID() != entry.MemberId || entry.MemberId == 0 {
			return fmt.Errorf("%w: %v may only register a running member under its own name", access.ErrDenied, sender)
		}
	}
	return nil
}

func mayChangeLessor(cluster batch.Cluster, owner string, change clusterstate.Change) bool {
	current, next := peerpb.DecodeRosterEntry(cluster.State.GetRows(change.Table).GetValue(change.Key)), peerpb.DecodeRosterEntry(change.Value)
	return cluster.GetFeatures().HasMirrorLeases && IsWritableBy(current, owner) && (next == nil || next.Owner == owner && next.MemberId%2 == 1)
}

// IsWritableBy reports whether a replica whose peerpb.FormatOwner is owner may replace or remove entry, which may be nil.
func IsWritableBy(entry *peerpb.RosterEntry, owner string) bool {
	return entry == nil || !entry.IsPlaceholder() && (entry.Owner == "" || entry.Owner == owner)
}
