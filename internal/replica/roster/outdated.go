package roster

import (
	"fmt"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A fenced member leaves no expired row. If its release cannot read the latest format version, it leaves a row of
// clusterstate.Settings, which only an upgrade of that version reads. Earlier releases ignore such rows.
const (
	outdatedKeyPrefix = "fenced-earlier-release/"
	// maxOutdatedRowCount bounds these rows, apart from those of concurrent updates (I10).
	maxOutdatedRowCount = 256
)

func describeMember(entry *peerpb.RosterEntry) string { return entry.Name + " at " + entry.Address }

func listOutdatedRows(state *clusterstate.State) (rows []clusterstate.Change) {
	for key, value := range state.GetRows(clusterstate.Settings).ListFrom(outdatedKeyPrefix) {
		if !strings.HasPrefix(key, outdatedKeyPrefix) {
			break
		}
		rows = append(rows, clusterstate.Change{Table: clusterstate.Settings, Key: key, Value: value})
	}
	return rows
}

func listOutdatedNames(state *clusterstate.State) (names []string) {
	for _, row := range listOutdatedRows(state) {
		names = append(names, row.Value)
	}
	return names
}

// recordIfOutdated adds the row of fenced to change, if an upgrade would stop that member.
func (t *PositionTable) recordIfOutdated(change update, fenced Entry) {
	if max(fenced.MaxFormatVersion, t.head.FormatVersion) < batch.LatestFormatVersion && len(listOutdatedRows(t.head.State)) < maxOutdatedRowCount {
		change.setRow(clusterstate.Settings, fmt.Sprintf("%s%x", outdatedKeyPrefix, fenced.Location), describeMember(fenced.RosterEntry))
	}
}

// planOutdatedRemovals removes the rows of the members that have returned, and all rows after the upgrade.
func (t *PositionTable) planOutdatedRemovals() []*peerpb.StateUpdate {
	rows := listOutdatedRows(t.head.State)
	if len(rows) == 0 {
		return nil
	}
	isListed := map[string]bool{}
	for _, m := range t.members {
		isListed[describeMember(m.RosterEntry)] = true
	}
	var keys []string
	for _, row := range rows {
		if isListed[row.Value] || t.head.FormatVersion >= batch.LatestFormatVersion {
			keys = append(keys, row.Key)
		}
	}
	return buildUpdates(t.head.State, keys, func(change update, key string) { change.setRow(clusterstate.Settings, key, "") })
}
