// Package lineage relates a restored cluster to the clusters that it replaces.
//
// A lineage is a cluster and every cluster that was restored from its backups, directly or not. Its ID is the
// ID of its first cluster, in hexadecimal, so only a restored cluster needs a row for it. See journal/lineage.md.
package lineage

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// The keys of rows of clusterstate.Settings.
const (
	lineageKey = "lineage"
	sourceKey  = "restored-from"
	gapKey     = "restore-gap"
	restoreKey = "restore-id"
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
	return state.ApplyChanges(lineageRow, clusterstate.Change{Table: clusterstate.Settings, Key: sourceKey, Value: sourceID}, Gap{}.EncodeRow())
}

// ApplyRestoreID records a hash of the restored state, which is state with the keys at sourceCursor.
func ApplyRestoreID(state *clusterstate.State, sourceCursor uint64) *clusterstate.State {
	id := xxh3.HashSeed(binary.AppendUvarint(nil, sourceCursor), state.GetDigest())
	return state.ApplyChanges(clusterstate.Change{Table: clusterstate.Settings, Key: restoreKey, Value: string(binary.AppendUvarint(nil, id))})
}

// GetRestoreID returns 0 if the cluster was not restored, or by a release that recorded no hash.
func GetRestoreID(state *clusterstate.State) uint64 {
	id, _ := binary.Uvarint([]byte(state.GetRow(clusterstate.Settings, restoreKey).Value))
	return id
}

// Gap is the cursors that a restore with history has skipped. The keys are the same at both ends.
type Gap struct {
	// SourceCursor is the restored cursor of the source. It is 0 if the cluster has no restored history.
	SourceCursor uint64
	// StartCursor is the first cursor of this cluster. The voters elect it, so it is 0 until the first writer records it.
	StartCursor uint64
}

// GetGap decodes the result of EncodeRow.
func GetGap(state *clusterstate.State) Gap {
	decoder := wire.NewDecoder([]byte(state.GetRow(clusterstate.Settings, gapKey).Value), 0)
	return Gap{SourceCursor: decoder.ReadUvarint(), StartCursor: decoder.ReadUvarint()}
}

// EncodeRow returns the change that stores g.
func (g Gap) EncodeRow() clusterstate.Change {
	row := clusterstate.Change{Table: clusterstate.Settings, Key: gapKey}
	if g.SourceCursor != 0 {
		row.Value = string(binary.AppendUvarint(binary.AppendUvarint(nil, g.SourceCursor), g.StartCursor))
	}
	return row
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
