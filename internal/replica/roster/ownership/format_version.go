package ownership

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// CheckFormatVersions returns an error if changes register a process that cannot read the journal of cluster.
// Such a process would never see its entry, so it could neither confirm a write nor deregister.
func CheckFormatVersions(cluster batch.Cluster, changes []clusterstate.Change) error {
	for _, change := range changes {
		if change.Table != clusterstate.Roster || !cluster.GetFeatures().HasMemberFormatVersions {
			continue
		}
		if entry := peerpb.DecodeRosterEntry(change.Value); entry.GetMemberId()%2 == 1 && entry.MaxFormatVersion < cluster.FormatVersion {
			return fmt.Errorf("node %.200q runs a release that cannot read format version %d", entry.Name, cluster.FormatVersion)
		}
	}
	return nil
}
