package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestExpiredEntryWithServeStaleRefusesTheUpgrade(t *testing.T) {
	entry := &peerpb.RosterEntry{Name: "edge"}
	fleet := []replica.FleetNode{{}, {Member: &peerpb.FleetMember{Entry: entry, IsExpired: true}}}
	require.NoError(t, checkNoEntryServesStale(fleet))
	entry.ServesStale = true
	require.ErrorContains(t, checkNoEntryServesStale(fleet), "fleet remove --data-erased")
}

func TestFencedNodeOfAnEarlierReleaseRefusesTheUpgrade(t *testing.T) {
	fleet := []replica.FleetNode{{}, {Status: &peerpb.NodeStatus{IsVoter: true}}}
	require.NoError(t, checkNoFencedMemberIsOutdated(fleet))
	fleet[1].OutdatedNames = []string{"edge at host:1"}
	require.ErrorContains(t, checkNoFencedMemberIsOutdated(fleet), "edge at host:1")
}
