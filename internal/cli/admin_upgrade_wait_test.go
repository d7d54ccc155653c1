package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// K1220
func TestUpgradeIsUnconfirmedUntilEveryNodeReportsIt(t *testing.T) {
	fleet := []replica.FleetNode{
		{Peer: &peerpb.Peer{Name: "current"}, Status: &peerpb.NodeStatus{FormatVersion: batch.LatestFormatVersion}},
		{Peer: &peerpb.Peer{Name: "behind"}, Status: &peerpb.NodeStatus{FormatVersion: batch.FormatVersion4, MaxFormatVersion: batch.LatestFormatVersion}},
		{Peer: &peerpb.Peer{Name: "silent"}, Err: errors.New("no answer")},
	}
	require.NoError(t, checkFleetHasLatestFormat(fleet[:1]))
	require.ErrorContains(t, checkFleetHasLatestFormat(fleet), `"behind" has not applied`)
	require.ErrorContains(t, checkFleetHasLatestFormat(fleet), `"silent" has not applied`)
}
