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
	progress := upgradeProgress{}
	progress.observeNodes(fleet)
	require.ErrorContains(t, progress.checkCompletion(), `["behind" "silent"] have not applied`)

	fleet[1].Status.FormatVersion = batch.LatestFormatVersion
	progress.observeNodes(fleet[:2])
	require.ErrorContains(t, progress.checkCompletion(), `["silent"] have not applied`, "K1332: it has only expired")

	fleet[2].Status = fleet[0].Status
	progress.observeNodes(fleet)
	require.NoError(t, progress.checkCompletion())
}
