package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func runRestore(t *testing.T, backupPath string, settings *config.Voter, flags ...string) (status int, stderr string) {
	content, err := toml.Marshal(settings)
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "voter.toml")
	require.NoError(t, os.WriteFile(configPath, content, 0o600))
	var output strings.Builder
	status = Run(append([]string{"restore", backupPath, "--config", configPath}, flags...), nil, io.Discard, &output)
	return status, output.String()
}

func startRestoredShell(t *testing.T, backupPath string) testShell {
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	_, stderr := runRestore(t, backupPath, cluster.Voters[0], "--start-cursor", "1")
	require.Contains(t, stderr, "expected more than the backup's cursor")
	for _, settings := range cluster.Voters {
		status, stderr := runRestore(t, backupPath, settings)
		require.Equal(t, exitSuccess, status, stderr)
	}
	_, stderr = runRestore(t, backupPath, cluster.Voters[0])
	require.Contains(t, stderr, "is not empty")
	require.NoError(t, cluster.Start())
	return newTestShell(t, cluster)
}

// runWrite returns the cursor at which a write was saved.
func (s testShell) runWrite(commandLine string) (cursor uint64) {
	_, err := fmt.Sscanf(s.runCommand(commandLine, "", exitSuccess), "saved at cursor %d", &cursor)
	require.NoError(s.t, err)
	return cursor
}

func TestEveryRestoreKeepsVersionsAndRefusesOldCursors(t *testing.T) {
	original := startTestShell(t)
	original.runCommand("import -", generateRecordLines(100), exitSuccess)
	original.runWrite("put a kept")
	backupPath := filepath.Join(t.TempDir(), "backup")
	originalID := strings.Fields(original.runCommand("backup "+backupPath, "", exitSuccess))[1]
	expected := original.runCommand("export", "", exitSuccess)
	lostVersion := original.runWrite("put a lost")

	for range 2 {
		restored := startRestoredShell(t, backupPath)
		require.Equal(t, expected, restored.runCommand("export", "", exitSuccess))
		version := restored.runWrite("put a changed --if-version 3")
		require.Greater(t, version, lostVersion)
		restored.runCommand(fmt.Sprint("put a other --if-version ", lostVersion), "", exitRefused)
		require.Contains(t, restored.runCommand(fmt.Sprint("watch --from-cursor ", lostVersion), "", exitFailure), "trimmed")
		require.Contains(t, restored.runCommand("get a --cluster-id "+originalID, "", exitFailure), "cluster identity changed")
		lostVersion = version
	}
}

// startReplica returns once the replica serves. stop shuts it down gracefully.
func startReplica(t *testing.T, cluster *testcluster.Cluster, settings config.Replica) (shell testShell, stop func()) {
	settings.Region, settings.Join = "edge", cluster.Endpoints
	settings.TLS = testtls.Current.GetFiles(auth.RoleReplica, "edge")
	replica, err := node.OpenReplica(&settings, node.Environment{Logger: cluster.Logger})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- replica.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	testnode.WaitUntil(t, "the replica serves", func() bool { return replica.GetService().GetStatus().IsServing })
	return testShell{t: t, endpoint: replica.GetService().GetStatus().Address}, stop
}

func TestBackupAndExportAreCurrentUnlessStaleIsAllowed(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	stale, _ := startReplica(t, cluster, config.Replica{Common: config.Common{DataDirectory: t.TempDir()}})
	stale.runWrite("put a allow")
	backupPath := filepath.Join(t.TempDir(), "backup")
	stale.runCommand("backup "+backupPath, "", exitSuccess)
	require.NoError(t, cluster.Stop())

	live := startRestoredShell(t, backupPath)
	cursor := live.runWrite("put a deny")
	both := testShell{t: t, endpoint: stale.endpoint + "," + live.endpoint}
	require.Contains(t, both.runCommand("backup -o json --timeout 3s "+backupPath, "", exitSuccess), fmt.Sprintf(`"cursor":%d,`, cursor))
	expected, err := os.ReadFile(backupPath)
	require.NoError(t, err)

	require.Contains(t, stale.runCommand("backup --timeout 300ms "+backupPath, "", exitFailure), "--allow-stale")
	actual, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NotContains(t, stale.runCommand("export --timeout 300ms", "", exitFailure), `"allow"`)

	require.Contains(t, stale.runCommand("export --allow-stale", "", exitSuccess), `"allow"`)
	require.Contains(t, stale.runCommand("backup --allow-stale -o json "+backupPath, "", exitSuccess), `"cursor":2,`)
}
