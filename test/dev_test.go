package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestWriteInAnyRegionIsReadInAllAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	startWatchdog(t)
	dev := startDev(t, t.TempDir())
	nodes := dev.getNodes()
	roleCounts := map[string]int{}
	for _, node := range nodes {
		roleCounts[node.Role]++
	}
	require.Equal(t, map[string]int{"voter": 6, "replica": 6}, roleCounts)

	for _, origin := range topology.GetDefault().Regions {
		var write writeResult
		runJSON(t, exitSuccess, &write, "put", "from/"+origin, origin, "--region", origin)
		require.Equal(t, "saved", write.Outcome)
		for _, node := range nodes {
			var read readResult
			runJSON(t, exitSuccess, &read, "get", "from/"+origin, "--endpoint", node.Address, "--min-cursor", fmt.Sprint(write.Cursor))
			require.Equal(t, readResult{Value: origin, Version: write.Cursor, Cursor: write.Cursor}, read, node.Name)
		}
	}
	expectedRecords, _ := runCommand(t, exitSuccess, "export")
	require.Equal(t, 7, strings.Count(expectedRecords, "\n"), "six writes and the sample policy")

	require.NoError(t, dev.stopWithSignal(syscall.SIGINT), &dev.output)
	require.Regexp(t, `ap-south +\d+ ms +100 ms`, dev.output.String())
	require.NoFileExists(t, filepath.Join(dev.directory, "cluster.json"))
	require.False(t, slices.ContainsFunc(nodes, isListening))

	dev = startDev(t, dev.directory)
	require.Equal(t, devcluster.GetAddresses(nodes), devcluster.GetAddresses(dev.getNodes()))
	for _, node := range nodes {
		records, _ := runCommand(t, exitSuccess, "export", "--endpoint", node.Address)
		require.Equal(t, expectedRecords, records, node.Name)
	}
}

func TestDevCommandsKeepTheManifestCurrent(t *testing.T) {
	t.Parallel()
	startWatchdog(t)
	dev := startDev(t, t.TempDir())
	runCommand(t, exitSuccess, "dev", "add-replica", "--dir", dev.directory, "--region", "sa-east", "--count", "2")
	added := dev.getNodes()[12:]
	require.Equal(t, []string{"sa-east-replica-2", "sa-east-replica-3"}, devcluster.GetNames(added))
	runCommand(t, exitSuccess, "get", "policy/checkout/payments", "--endpoint", added[1].Address)

	runCommand(t, exitSuccess, "dev", "remove-replica", added[1].Name)
	require.Len(t, dev.getNodes(), 13)
	require.NoDirExists(t, added[1].DataDirectory)

	runCommand(t, exitSuccess, "dev", "fault", "kill", added[0].Name)
	require.Zero(t, dev.getNodes()[12].PID)
	runCommand(t, exitSuccess, "dev", "fault", "start", "sa-east")
	restarted := dev.getNodes()[12]
	require.Equal(t, added[0].Address, restarted.Address)
	require.NoError(t, syscall.Kill(restarted.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return dev.getNodes()[12].PID == 0 }, progressTimeout, 10*time.Millisecond)
	runCommand(t, exitSuccess, "dev", "remove-replica", restarted.Name)

	report, _ := runCommand(t, exitSuccess, "check", "--faults", "--seed", "1", "--duration", "1s", "--writers", "22", "--exclusive")
	require.Regexp(t, `P1 every node keeps every saved write +36 +0\n`, report)

	nodes := dev.getNodes()
	runCommand(t, exitSuccess, "dev", "fault", "pause", "eu-west")
	require.Error(t, dev.stopWithSignal(syscall.SIGKILL))
	require.Eventually(t, func() bool { return !slices.ContainsFunc(nodes, isListening) }, progressTimeout, 10*time.Millisecond, "nodes outlived dev")
	for _, node := range nodes {
		removeResumeFile(t, node.Name, node.DataDirectory)
	}
	_, message := runCommand(t, exitFailure, "status")
	require.Contains(t, message, "no local cluster is running")
}

func TestBadInputNamesItsCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	startWatchdog(t)
	dev, otherDev := startDev(t, t.TempDir()), startDev(t, t.TempDir())
	nodes, otherNodes := dev.getNodes(), otherDev.getNodes()
	require.NoError(t, otherDev.stopWithSignal(syscall.SIGTERM))
	endpoint := "--endpoint=" + nodes[0].Address
	expectedRecords, _ := runCommand(t, exitSuccess, "export", endpoint)

	configPath := filepath.Join(dev.directory, "config", nodes[0].Name+".toml")
	editConfig := func(replacements ...string) string {
		content, err := os.ReadFile(configPath)
		require.NoError(t, err)
		return writeFile(t, strings.NewReplacer(replacements...).Replace(string(content)))
	}
	// The edited voter listens elsewhere, so that only its data directory is at fault.
	withDataDirectory := func(directory string) string {
		return editConfig(nodes[0].DataDirectory, directory, "listen = '"+nodes[0].Address, "listen = '127.0.0.1:0", nodes[0].HTTPAddress, "127.0.0.1:0")
	}
	replicaArguments := []string{"replica", "--region", "us-east", "--listen", "127.0.0.1:0", "--join", nodes[0].Address, "--data-dir"}
	unusedDirectory := filepath.Join(t.TempDir(), "unused")
	twoRegions := `{"regions": ["a", "b"], "voters": ["a", "a", "b"], "preferred_writer_region": "a", "round_trip_ms": {"a": {"b": 1}}}`

	for _, test := range []struct {
		arguments      []string
		expectedStatus int
		expectedCause  string
	}{
		{[]string{"put", strings.Repeat("k", 4097), "v", endpoint}, exitRefused, "4097 bytes"},
		{[]string{"import", writeFile(t, "{\"key\": \"a\", \"value\": \"1\"}\n{\"key\": \n"), endpoint}, exitFailure, "line 2"},
		{[]string{"init", "--config", editConfig("'eu-west'", "'us-east'", nodes[0].DataDirectory, unusedDirectory)}, exitFailure, "would not survive"},
		{[]string{"dev", "--dir", unusedDirectory, "--topology", writeFile(t, twoRegions)}, exitFailure, "would not survive"},
		{[]string{"dev", "--dir", unusedDirectory, "--replicas-per-region", "-1"}, exitFailure, "is -1"},
		{[]string{"dev", "--dir", dev.directory}, exitFailure, "in use"},
		{[]string{"voter", "--config", withDataDirectory(nodes[0].DataDirectory)}, exitFailure, "in use"},
		{append(replicaArguments, nodes[6].DataDirectory), exitFailure, "in use"},
		{[]string{"voter", "--config", withDataDirectory(otherNodes[0].DataDirectory)}, exitFailure, "cluster"},
		{[]string{"dev", "fault", "--dir", dev.directory, "kill", "us-east", "mars"}, exitFailure, `unknown target "mars"`},
		{[]string{"dev", "fault", "--dir", dev.directory, "melt", "us-east"}, exitUsage, `unknown action "melt"`},
		{[]string{"dev", "add-replica", "--dir", dev.directory, "--region", "mars"}, exitFailure, `unknown region "mars"`},
		{[]string{"dev", "remove-replica", "--dir", dev.directory, "us-east"}, exitFailure, "is a voter"},
	} {
		stdout, stderr := runCommand(t, test.expectedStatus, test.arguments...)
		require.Contains(t, stdout+stderr, test.expectedCause)
	}

	requireReplicaNamesTheMismatch(t, append(replicaArguments, otherNodes[6].DataDirectory))

	require.NoDirExists(t, unusedDirectory)
	require.Equal(t, nodes, dev.getNodes())
	runCommand(t, exitSuccess, "get", "policy/checkout/payments", "--linearizable", endpoint)
	records, _ := runCommand(t, exitSuccess, "export", endpoint)
	require.Equal(t, expectedRecords, records)
	// The other cluster's directories are intact too.
	startDev(t, otherDev.directory)
}

// requireReplicaNamesTheMismatch runs a replica on another cluster's directory. It keeps waiting for that cluster.
func requireReplicaNamesTheMismatch(t *testing.T, arguments []string) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	address := testnode.ReserveAddress(t)
	replica := newCommand(t.Context(), t, append(arguments, "--listen", address)...)
	replica.Stderr = logFile
	require.NoError(t, replica.Start())
	testnode.WaitUntil(t, "the replica names the cause", func() bool {
		text, err := os.ReadFile(logFile.Name())
		return err == nil && strings.Contains(string(text), "cluster ID mismatch")
	})
	_, stderr := runCommand(t, exitFailure, "get", "policy/checkout/payments", "--timeout", "1s", "--endpoint", address)
	require.Contains(t, stderr, "cluster ID mismatch")
	require.NoError(t, replica.Process.Signal(syscall.SIGTERM))
	require.NoError(t, replica.Wait())
}

func isListening(node devcluster.NodeSpec) bool {
	connection, err := net.Dial("tcp", node.Address)
	if err == nil {
		connection.Close()
	}
	return err == nil
}
