package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
)

func writeVoterConfig(t *testing.T, settings *config.Voter) string {
	content, err := toml.Marshal(settings)
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "voter.toml")
	require.NoError(t, os.WriteFile(configPath, content, 0o600))
	return configPath
}

func runRestore(t *testing.T, backupPath string, settings *config.Voter, flags ...string) (status int, stderr string) {
	var output strings.Builder
	status = Run(append([]string{"restore", backupPath, "--config", writeVoterConfig(t, settings)}, flags...), nil, io.Discard, &output)
	return status, output.String()
}

func startRestoredShell(t *testing.T, backupPath string, flags ...string) testShell {
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	_, stderr := runRestore(t, backupPath, cluster.Voters[0], "--start-cursor", "1")
	require.Contains(t, stderr, "omit the flag")
	for _, settings := range cluster.Voters {
		status, stderr := runRestore(t, backupPath, settings, flags...)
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
	expected := removeStaleNotice(original.runCommand("export", "", exitSuccess))
	lostVersion := original.runWrite("put a lost")

	for range 2 {
		restored := startRestoredShell(t, backupPath)
		require.Equal(t, expected, removeStaleNotice(restored.runCommand("export", "", exitSuccess)))
		version := restored.runWrite("put a changed --if-version 3")
		require.Greater(t, version, lostVersion)
		restored.runCommand(fmt.Sprint("put a other --if-version ", lostVersion), "", exitRefused)
		require.Contains(t, restored.runCommand(fmt.Sprint("watch --from-cursor ", lostVersion), "", exitFailure), "trimmed")
		require.Contains(t, restored.runCommand("get a --cluster-id "+originalID, "", exitFailure), "cluster identity changed")
		lostVersion = version
	}
}

// startReplica returns once the replica serves.
func startReplica(t *testing.T, cluster *testcluster.Cluster, settings config.Replica) testShell {
	settings.TLS = testtls.Current.GetFiles(auth.RoleReplica, "edge")
	replica, _ := runReplica(t, cluster, settings)
	waitUntilServing(t, replica)
	return testShell{t: t, endpoint: replica.GetService().GetStatus().Address}
}

func waitUntilServing(t *testing.T, nodes ...*node.Node) {
	for _, started := range nodes {
		testnode.WaitUntil(t, "the node serves", func() bool { return started.GetService().GetStatus().IsServing })
	}
}

// runReplica does not wait for the replica. stop shuts it down gracefully.
func runReplica(t *testing.T, cluster *testcluster.Cluster, settings config.Replica) (_ *node.Node, stop func()) {
	return runReplicaWithDialer(t, cluster, settings, nil)
}

func runReplicaWithDialer(t *testing.T, cluster *testcluster.Cluster, settings config.Replica, dialer transport.Dialer) (_ *node.Node, stop func()) {
	settings.Region, settings.Join = "edge", cluster.Endpoints
	replica, err := node.OpenReplica(&settings, node.Environment{Logger: cluster.Logger, Dialer: dialer})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- replica.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return replica, stop
}

func TestBackupAndExportAreCurrentUnlessStaleIsAllowed(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	stale := startReplica(t, cluster, config.Replica{Common: config.Common{DataDirectory: t.TempDir()}})
	stale.runWrite("put a allow")
	backupPath := filepath.Join(t.TempDir(), "backup")
	stale.runCommand("backup "+backupPath, "", exitSuccess)
	require.NoError(t, cluster.Stop())

	live := startRestoredShell(t, backupPath)
	cursor := live.runWrite("put a deny")
	both := testShell{t: t, endpoint: stale.endpoint + "," + live.endpoint}
	require.Contains(t, both.runCommand("backup --timeout 3s "+backupPath, "", exitFailure), "--cluster-id")
	clusterID := regexp.MustCompile(`"cluster_id":"(\w+)"`).FindStringSubmatch(live.runCommand("status -o json", "", exitSuccess))[1]
	require.Contains(t, both.runCommand("backup -o json --timeout 3s --cluster-id "+clusterID+" "+backupPath, "", exitSuccess), fmt.Sprintf(`"cursor":%d,`, cursor))
	expected, err := os.ReadFile(backupPath)
	require.NoError(t, err)

	require.Contains(t, stale.runCommand("backup --timeout 300ms "+backupPath, "", exitFailure), "--allow-stale")
	actual, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NotContains(t, stale.runCommand("export --timeout 300ms", "", exitFailure), `"allow"`)

	require.Contains(t, removeStaleNotice(stale.runCommand("export --allow-stale", "", exitSuccess)), `"allow"`)
	require.Contains(t, stale.runCommand("backup --allow-stale -o json "+backupPath, "", exitSuccess), `"cursor":2,`)
}

func TestRestoreAppliesNoRequestIDTwice(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	replica := startReplica(t, cluster, config.Replica{Common: config.Common{DataDirectory: t.TempDir()}})
	replica.runCommand("increment n --request-id kept", "", exitSuccess)
	replica.runCommand("increment n --request-id recent --retry-after-cursor 2", "", exitSuccess)
	completePath, incompletePath := filepath.Join(t.TempDir(), "complete"), filepath.Join(t.TempDir(), "incomplete")
	require.Contains(t, replica.runCommand("backup -o json "+completePath, "", exitSuccess), `"request_ids":true`)
	replica.runCommand("increment n --request-id lost", "", exitSuccess)
	require.NoError(t, cluster.Stop())
	require.Contains(t, replica.runCommand("backup --allow-stale -o json "+incompletePath, "", exitSuccess), `"request_ids":false`)

	restored := startRestoredShell(t, completePath)
	require.Equal(t, "1\nsaved at cursor 2\n", restored.runCommand("increment n --request-id kept", "", exitSuccess))
	restored.runCommand("increment n --request-id recent --retry-after-cursor 2", "", exitUnknown)
	require.Contains(t, restored.runCommand("increment n --request-id lost -o json", "", exitSuccess), `"value":"3"`)

	startRestoredShell(t, incompletePath).runCommand("increment n --request-id kept", "", exitUnknown)
	startRestoredShell(t, incompletePath, "--forget-request-ids").runCommand("increment n --request-id new", "", exitSuccess)
}

func TestRestoredClusterConfirmsNothingWhileOldReplicasMayServe(t *testing.T) {
	original := startTestShell(t)
	original.runWrite("put a allow")
	backupPath := filepath.Join(t.TempDir(), "backup")
	original.runCommand("backup "+backupPath, "", exitSuccess)

	restored := startRestoredShell(t, backupPath)
	restored.runWrite("put a deny")
	require.Contains(t, restored.runCommand("fleet wait --timeout 2s", "", exitUnconfirmed), "unconfirmed: replicas-before-restore")
	if testtls.Current != nil {
		restored.runCommand("admin permissions approve", "", exitSuccess)
	}
	restored.runCommand("fleet remove replicas-before-restore", "", exitSuccess)
	restored.runCommand("fleet wait", "", exitSuccess)
}

func TestBackupToStandardOutputCanBeRestored(t *testing.T) {
	original := startTestShell(t)
	original.runWrite("put a kept")
	var stdout, stderr strings.Builder
	require.Equal(t, exitSuccess, Run(original.buildArguments("backup -"), nil, &stdout, &stderr), &stderr)
	require.Contains(t, stderr.String(), "cluster_id")
	require.NoFileExists(t, "-")
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(backupPath, []byte(stdout.String()), 0o600))
	require.Contains(t, startRestoredShell(t, backupPath).runCommand("export", "", exitSuccess), "kept")
}

func TestBackupKeepsValuesCompressed(t *testing.T) {
	original, value := startTestShell(t), strings.Repeat("allow,", 10_000)
	original.runWrite("put a " + value)
	backupPath := filepath.Join(t.TempDir(), "backup")
	original.runCommand("backup "+backupPath, "", exitSuccess)
	info, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(len(value)/10))
	require.Contains(t, startRestoredShell(t, backupPath).runCommand("get a", "", exitSuccess), value)
}

func TestDrillTakesOverNoReplicas(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup")
	original := startTestShell(t)
	original.runWrite("put a deny")
	originalID := strings.Fields(original.runCommand("backup "+backupPath, "", exitSuccess))[1]
	drill := startRestoredShell(t, backupPath, "--drill")
	drill.runWrite("put a allow")
	require.Contains(t, drill.runCommand("fleet rejoin "+originalID, "", exitFailure), "restored with --drill")
}

func TestBackupStreamMovesToAnotherEndpointOnlyBeforeItsFirstByte(t *testing.T) {
	stream, unavailable := &backupStream{output: io.Discard}, status.Error(codes.Unavailable, "the node stopped")
	require.True(t, backup.IsUnavailable(stream.writeOnce(func(io.Writer) error { return unavailable })))
	err := stream.writeOnce(func(output io.Writer) error {
		fmt.Fprint(output, "header")
		return unavailable
	})
	require.ErrorContains(t, err, "incomplete")
	require.False(t, backup.IsUnavailable(err))
}

// removeStaleNotice drops the line that export adds to standard error if the node has had no batch for 1 s, as on a busy disk.
func removeStaleNotice(output string) string {
	return regexp.MustCompile(`(?m)^exported \d+ records at cursor \d+ \(stale: no saved batch for .*\n`).ReplaceAllString(output, "")
}
