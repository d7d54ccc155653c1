// Package lineage relates a restored cluster to the clusters that it replaces.
//
// A lineage is a cluster and every cluster that was restored from its backups, directly or not. Its ID is the
// ID of its first cluster, in hexadecimal, so only a restored cluster needs a row for it. See journal/lineage.md.
package lineage

import (
	"cmp"
	"encoding/hex"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// The keys of two rows of clusterstate.Settings.
const (
	lineageKey = "lineage"
	sourceKey  = "restored-from"
)

// GetID returns the lineage ID of the cluster clusterID, whose cluster state is state.
func GetID(clusterID string, state *clusterstate.State) string {
	return cmp.Or(state.GetRow(clusterstate.Settings, lineageKey).Value, clusterID)
}

// ApplyRestore returns the cluster state of a restore from a backup of the cluster sourceID, which holds state.
// A drill gets no lineage row, so its random cluster ID starts a lineage on which all its voters agree.
func ApplyRestore(sourceID string, state *clusterstate.State, isDrill bool) *clusterstate.State {
	lineageRow := clusterstate.Change{Table: clusterstate.Settings, Key: lineageKey}
	if !isDrill {
		lineageRow.Value = GetID(sourceID, state)
	}
	return state.ApplyChanges(lineageRow, clusterstate.Change{Table: clusterstate.Settings, Key: sourceKey, Value: sourceID})
}

// GetSourceID returns the cluster whose backup was restored, or the zero ID if state is not that of a restored cluster.
func GetSourceID(state *clusterstate.State) (id batch.ClusterID) {
	decoded, _ := hex.DecodeString(state.GetRow(clusterstate.Settings, sourceKey).Value)
	copy(id[:], decoded)
	return id
}

// IsDrill reports whether state is that of a restored cluster that replaces no other.
func IsDrill(state *clusterstate.State) bool {
	return !GetSourceID(state).IsZero() && GetID("", state) == ""
}
