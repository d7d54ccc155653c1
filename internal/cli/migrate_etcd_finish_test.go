package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/cli/migration"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestFinishAndAbortCheckTheProgress(t *testing.T) {
	t.Parallel()
	source := testnode.StartEtcd(t)
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	runCommand := func(expectedStatus int, arguments ...string) string {
		var output strings.Builder
		require.Equal(t, expectedStatus, Run(append(arguments, "--endpoint", cluster.Endpoints[0]), nil, &output, &output), &output)
		return output.String()
	}
	endMigration := func(expectedStatus int, flag string) string {
		return runCommand(expectedStatus, "migrate-etcd", source, "policy", flag)
	}
	putState := func(value string) {
		runCommand(exitSuccess, "put", migration.DefaultStatePrefix+"policy", value)
	}

	for _, flag := range []string{"--abort", "--finish"} {
		require.Contains(t, endMigration(exitFailure, flag), "has no unfinished migration")
	}
	for _, state := range []string{`{"etcd_cluster_id":"1","revision":1,"pending_revision":2}`, `{"etcd_cluster_id":"1","overwriting":true}`} {
		putState(state)
		require.Contains(t, endMigration(exitFailure, "--finish"), "is incomplete")
		require.Contains(t, endMigration(exitSuccess, "--abort"), "clients can now write")
	}
	putState(`{"etcd_cluster_id":"1","revision":1}`)
	require.Contains(t, endMigration(exitSuccess, "--finish"), "clients can now write")
}
