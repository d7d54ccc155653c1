package access

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// grantsKey names the row of clusterstate.Permissions that holds all grants in format version 3. Its value is the number of grants, then
// four sized fields for each: the client, the replica, the readable prefixes and the writable prefixes. Each prefix is sized too.
const grantsKey = "grants"

// ParseGrants decodes the value of Grants.GetRow, in which all text is literal. With an error it returns grants that allow nothing.
func ParseGrants(encoded string) (*Grants, error) {
	var list []Grant
	decoder := wire.NewDecoder([]byte(encoded), 0)
	for count := decoder.ReadUvarint(); count > 0 && decoder.GetError() == nil; count-- {
		list = append(list, Grant{
			Client: string(decoder.ReadSized()), Replica: string(decoder.ReadSized()),
			Read: decodePrefixes(decoder.ReadSized()), Write: decodePrefixes(decoder.ReadSized()), IsLiteral: true,
		})
	}
	if err := decoder.GetError(); err != nil {
		return noGrants, err
	}
	grants := NewGrants(list...)
	grants.listHash = xxh3.HashString(encoded)
	return grants, nil
}

// NeedsRows reports whether GetRow omits a grant.
func (g *Grants) NeedsRows() bool { return slices.ContainsFunc(g.ListRows(), needsRow) }

func needsRow(row clusterstate.Change) bool {
	grant := decodeGrant(row)
	return row.Table == clusterstate.GrantTemplates || grant.Clients != nil || grant.Manage != nil
}

// GetRow returns the change that puts the grants in force in format version 3. It omits those that the previous release would misread.
func (g *Grants) GetRow() clusterstate.Change {
	rows := slices.DeleteFunc(g.ListRows(), needsRow)
	encoded := binary.AppendUvarint(nil, uint64(len(rows)))
	for _, row := range rows {
		grant := decodeGrant(row)
		encoded = wire.AppendSized(wire.AppendSized(encoded, grant.Client), grant.Replica)
		encoded = wire.AppendSized(wire.AppendSized(encoded, encodePrefixes(grant.Read)), encodePrefixes(grant.Write))
	}
	return clusterstate.Change{Table: clusterstate.Permissions, Key: grantsKey, Value: string(encoded)}
}

// ListSeedRows returns the changes that put g in force in a cluster that has no grants yet.
func (g *Grants) ListSeedRows(hasGrantRows bool) []clusterstate.Change {
	if hasGrantRows {
		return appendSummary(nil, g.ListRows())
	}
	return []clusterstate.Change{g.GetRow()}
}

// ConvertToRows returns the changes that replace the list of format version 3, if state has one, with equivalent rows.
func ConvertToRows(state *clusterstate.State) []clusterstate.Change {
	encoded := state.GetRows(clusterstate.Permissions).GetValue(grantsKey)
	if encoded == "" {
		return nil
	}
	listed, _ := ParseGrants(encoded) // A malformed list grants nothing.
	changes := appendSummary(state, indexGrants(state, nil).listDifference(listed))
	return append(changes, clusterstate.Change{Table: clusterstate.Permissions, Key: grantsKey})
}

func encodePrefixes(prefixes []string) (list []byte) {
	for _, prefix := range prefixes {
		list = wire.AppendSized(list, prefix)
	}
	return list
}

// decodePrefixes stops at a malformed prefix, which would otherwise read as "", every key.
func decodePrefixes(list []byte) (prefixes []string) {
	for decoder := wire.NewDecoder(list, 0); decoder.HasRemaining(); {
		prefix := decoder.ReadSized()
		if decoder.GetError() != nil {
			break
		}
		prefixes = append(prefixes, string(prefix))
	}
	return prefixes
}
