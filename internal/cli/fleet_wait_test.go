package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testcluster"
)

func TestFleetWaitTakesNoCursorFromAnotherCluster(t *testing.T) {
	foreign := startTestShell(t)
	foreign.endpoint, _, _ = strings.Cut(foreign.endpoint, ",")
	foreign.runCommand("put key value", "", exitSuccess)
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	own := newTestShell(t, cluster)
	own.endpoint = cluster.Endpoints[0]
	own.runCommand("list", "", exitSuccess) // A voter has no cluster ID until it serves.
	var status struct {
		ClusterID string `json:"cluster_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(own.runCommand("status --output json", "", exitSuccess)), &status))
	require.NotEmpty(t, status.ClusterID)

	both := testShell{t: t, endpoint: foreign.endpoint + "," + own.endpoint}
	require.Contains(t, both.runCommand("fleet wait --cluster-id "+status.ClusterID, "", exitSuccess), "confirmed cursor 1")
}
