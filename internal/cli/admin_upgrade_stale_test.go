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
