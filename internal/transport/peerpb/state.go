package peerpb

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// maxStateRowCount keeps an update within the fields that wire.CheckFields admits.
const maxStateRowCount = 10_000

// NewStateUpdate returns an update without conditions.
func NewStateUpdate(changes ...clusterstate.Change) *StateUpdate {
	return &StateUpdate{Changes: EncodeStateRows(changes...)}
}

// EncodeStateRows converts changes to their messages.
func EncodeStateRows(changes ...clusterstate.Change) []*StateRow {
	rows := make([]*StateRow, len(changes))
	for i, change := range changes {
		rows[i] = &StateRow{Table: uint32(change.Table), Key: []byte(change.Key), Value: []byte(change.Value)}
	}
	return rows
}

// DecodeStateRows is the inverse of EncodeStateRows, for the rows of a valid update.
func DecodeStateRows(rows []*StateRow) []clusterstate.Change {
	changes := make([]clusterstate.Change, len(rows))
	for i, row := range rows {
		changes[i] = clusterstate.Change{Table: row.decodeTable(), Key: string(row.Key), Value: string(row.Value)}
	}
	return changes
}

func (r *StateRow) decodeTable() clusterstate.Table {
	return clusterstate.Table(min(r.Table, math.MaxUint8))
}

// HoldsIn reports whether state satisfies Expected and MaxRowVersion.
func (u *StateUpdate) HoldsIn(state *clusterstate.State) bool {
	hasOtherValue := func(row *StateRow) bool {
		return state.GetRows(row.decodeTable()).GetValue(string(row.Key)) != string(row.Value)
	}
	isNewer := func(row *StateRow) bool {
		return u.MaxRowVersion != nil && state.GetRows(row.decodeTable()).GetVersion(string(row.Key)) > *u.MaxRowVersion
	}
	return !slices.ContainsFunc(u.Expected, hasOtherValue) && !slices.ContainsFunc(u.Expected, isNewer) && !slices.ContainsFunc(u.Changes, isNewer)
}

// Validate returns an error that names an unknown table or field, or an exceeded limit.
func (u *StateUpdate) Validate() error {
	rows := slices.Concat(u.Expected, u.Changes)
	if size := u.SizeVT(); size > kv.MaxTransactionSize || len(rows) > maxStateRowCount {
		return fmt.Errorf("cluster state update has %d rows and %d bytes; the limits are %d and %d", len(rows), size, maxStateRowCount, kv.MaxTransactionSize)
	}
	for _, row := range rows {
		if err := cmp.Or(row.decodeTable().Validate(), wire.CheckKnownFields("state row", row.unknownFields)); err != nil {
			return err
		}
	}
	return wire.CheckKnownFields("state update", u.unknownFields)
}

// RestorePlaceholderName names the roster entry that stands for the replicas of the cluster that a restore has replaced.
const RestorePlaceholderName = "replicas-before-restore"

// NewPlaceholderRow returns a roster entry that blocks every confirmation until an administrator removes it.
func NewPlaceholderRow(name string) clusterstate.Change {
	entry := &RosterEntry{MemberId: 2, Name: name} // No process has an even ID.
	return clusterstate.Change{Table: clusterstate.Roster, Key: name, Value: entry.Encode()}
}
