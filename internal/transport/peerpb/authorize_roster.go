package peerpb

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
)

// AuthorizeRosterUpdate returns an error if sender is a replica, and update changes an
// entry that a certificate of another name has registered, or registers one for another name (I13).
func AuthorizeRosterUpdate(cluster batch.Cluster, sender identity.Client, update *StateUpdate) error {
	if update == nil || sender.Role == identity.RoleVoter {
		return nil
	}
	owner := FormatOwner(sender)
	for _, change := range DecodeStateRows(update.Changes) {
		// An expired member keeps its location, or the next member to expire there would replace its row.
		for _, table := range clusterstate.MemberTables {
			if !DecodeRosterEntry(cluster.State.GetRows(table).GetValue(change.Key)).IsWritableBy(owner) {
				return fmt.Errorf("%w: %v may not change a roster entry that it has not registered", access.ErrDenied, sender)
			}
		}
		entry := DecodeRosterEntry(change.Value)
		if entry == nil {
			continue
		}
		if entry.Owner != owner || change.Table != clusterstate.Roster || entry.GetProcessID() != entry.MemberId || entry.MemberId == 0 {
			return fmt.Errorf("%w: %v may only register a running member under its own name", access.ErrDenied, sender)
		}
	}
	return nil
}
