package cli

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/loopback"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
)

// testShell runs client commands against one cluster.
type testShell struct {
	t        *testing.T
	endpoint string
}

func newTestShell(t *testing.T, cluster *testcluster.Cluster) testShell {
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return testShell{t: t, endpoint: strings.Join(cluster.Endpoints, ",")}
}

func startTestShell(t *testing.T) testShell {
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	return newTestShell(t, cluster)
}

func (s testShell) buildArguments(commandLine string) []string {
	words := strings.Fields(commandLine)
	return append([]string{words[0], "--endpoint", s.endpoint, "--timeout", "1m"}, words[1:]...)
}

// runCommand requires expectedStatus, and returns standard output followed by standard error.
func (s testShell) runCommand(commandLine, input string, expectedStatus int) string {
	s.t.Helper()
	var stdout, stderr strings.Builder
	status := Run(s.buildArguments(commandLine), strings.NewReader(input), &stdout, &stderr)
	require.Equal(s.t, expectedStatus, status, "%s: %s%s", commandLine, &stdout, &stderr)
	return stdout.String() + stderr.String()
}

func TestClientCommandOutput(t *testing.T) {
	shell := startTestShell(t)
	const move = `{"conditions":[{"key":"a","version":3}],"operations":[{"type":"delete","key":"a"},{"type":"put","key":"b/1","value_base64":"/w=="}]}`
	for _, step := range []struct {
		commandLine, input string
		status             int
		expected           string
	}{
		{"put a 1 --if-version 0 -o json", "", exitSuccess, `{"outcome":"saved","cursor":2}`},
		{"put a 2 --if-version 0 -o json", "", exitRefused, `{"outcome":"refused","code":"condition_failed",`},
		{"put a --value-file - --request-id x", "\x1b[2J", exitSuccess, "saved at cursor 3"},
		{"put a --value-file - --request-id x", "\x1b[2J", exitSuccess, "saved at cursor 3"},
		{"list --linearizable", "", exitSuccess, "a\t3\t\"\\x1b[2J\"\n1 record at cursor 3"},
		{"get a --at-cursor 2 -o json", "", exitSuccess, `{"key":"a","value":"1","version":2,"cursor":2,"stale":false}`},
		{"txn -", move, exitSuccess, "saved at cursor 4"},
		{"txn -", move, exitRefused, "write refused"},
		{"get a --min-cursor 4 -o json", "", exitNotFound, `"version":0,"cursor":4`},
		{"list b/ --min-cursor 4 -o json", "", exitSuccess, `{"records":[{"key":"b/1","value_base64":"/w==","version":4}],"cursor":4,"stale":false}`},
		{"delete b/ --prefix", "", exitSuccess, "saved at cursor 5"},
		{"list --min-cursor 5 -o json", "", exitSuccess, `{"records":[],"cursor":5,"stale":false}`},
		{"get a --cluster-id other", "", exitFailure, "cluster identity changed"},
		{"put a 1 --cluster-id other -o json", "", exitRefused, `"code":"cluster_changed"`},
		{"get a --at-cursor 0", "", exitUsage, "--at-cursor is 0"},
		{"get a --max-staleness -1s", "", exitUsage, "--max-staleness is -1s"},
		{"import .", "", exitFailure, "read .: is a directory"},
		{"get a --min-cursor 99 --timeout 200ms", "", exitFailure, "tidemark: "},
		{"put a 1 --request-id y --timeout 1ns -o json", "", exitUnknown, `"outcome":"unknown"`},
		{"put " + strings.Repeat("k", 5000) + " 1", "", exitRefused, "key has 5000 bytes"},
		{"put a --value-file -", strings.Repeat("v", 1<<20+1), exitRefused, "exceeds the limit of a value"},
		{"put a 1 --retry-after-cursor 2", "", exitUsage, "needs --request-id"},
		{"admin set max-staleness 10ms", "", exitUsage, "expected 0, or from 1s"},
		{"fleet wait x", "", exitUsage, "expected a decimal number"},
		{"put a", "", exitUsage, "VALUE or --value-file"},
		{"get a -o yaml", "", exitUsage, "expected text or json"},
		{"status -o json", "", exitSuccess, `"role":"voter"`},
		{"fleet", "", exitSuccess, "region-3  voter-3"},
	} {
		require.Contains(t, shell.runCommand(step.commandLine, step.input, step.status), step.expected)
	}
}

func TestVerifyAndFleetNameEndpointsOutsideTheRelayTree(t *testing.T) {
	shell := startTestShell(t)
	shell.runCommand("put a 1", "", exitSuccess)
	// A listener that never accepts behaves like a paused replica.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	pausedAddress := listener.Addr().String()
	shell.endpoint = pausedAddress + "," + strings.ReplaceAll(shell.endpoint, "127.0.0.1", "localhost")

	output := shell.runCommand("verify -o json", "", exitFailure)
	require.Contains(t, output, `{"name":"`+pausedAddress+`","region":"","verdict":"unreachable"`)
	require.Contains(t, output, "of 4 nodes", "a voter is listed once, under any host name")
	require.Regexp(t, pausedAddress+` +replica +unreachable`, shell.runCommand("fleet", "", exitSuccess))
}

func TestWatchPrintsChangesAfterTheCursor(t *testing.T) {
	shell := startTestShell(t)
	for _, commandLine := range []string{"put a/1 old", "put a/1 new", "put b other", "delete a/1"} {
		shell.runCommand(commandLine, "", exitSuccess)
	}
	reader, writer := io.Pipe()
	exitStatus := make(chan int)
	go func() {
		exitStatus <- Run(shell.buildArguments("watch a/ --from-cursor 2 -o json"), nil, writer, io.Discard)
	}()
	var changes []string
	sawStatus := false
	for lines := bufio.NewScanner(reader); (len(changes) < 2 || !sawStatus) && lines.Scan(); {
		if strings.HasPrefix(lines.Text(), `{"type":"status","state":`) {
			sawStatus = true
		} else {
			changes = append(changes, maskTimes(lines.Text()))
		}
	}
	require.Equal(t, []string{
		`{"type":"put","key":"a/1","value":"new","version":3,"cursor":3,"author":"` + getTestAuthor() + `","time":"TIME"}`,
		`{"type":"delete","key":"a/1","cursor":5,"author":"` + getTestAuthor() + `","time":"TIME"}`,
	}, changes)

	require.NoError(t, reader.Close())
	shell.runCommand("put a/2 unread", "", exitSuccess)
	require.Equal(t, exitFailure, <-exitStatus, "the watch ends when its output is closed")
}

func generateRecordLines(count int) string {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, `{"key":"%06d","value":"%0999d"}`+"\n", i, i)
	}
	return lines.String()
}

func TestImportIsExportedExactlyAndAMalformedOneChangesNothing(t *testing.T) {
	shell := startTestShell(t)
	lines := generateRecordLines(5000)
	require.Contains(t, shell.runCommand("import -", lines+"{}\n", exitFailure), `line 5001: "key" is missing`)
	require.Empty(t, shell.runCommand("export --linearizable", "", exitSuccess))

	require.Contains(t, shell.runCommand("import - -o json", lines, exitSuccess), `"records":5000`)
	require.True(t, lines == shell.runCommand("export --linearizable", "", exitSuccess), "the export differs from the import")
}

func TestAmbiguousTargetIsRefused(t *testing.T) {
	// Neither directory names a local cluster, so no command can reach one.
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	port, err := loopback.ReserveAnyPort()
	require.NoError(t, err)
	defer port.Release()
	for _, testCase := range []struct {
		variable string
		flags    []string
		expected string
	}{
		{port.Address, []string{"--region", "us-east"}, "use only one of them"},
		{port.Address, []string{"--endpoint", ""}, "expected at least one address"},
		{port.Address, []string{"--endpoint", " , "}, "expected at least one address"},
		{port.Address, []string{"--cluster-id", ""}, "--cluster-id is empty"},
		{port.Address, []string{"--request-id", ""}, "--request-id is empty"},
		{"", []string{"--region", ""}, "--region is empty"},
		{"", nil, "is set but holds no address"},
	} {
		t.Setenv("TIDEMARK_ENDPOINT", testCase.variable)
		var stderr strings.Builder
		status := Run(append([]string{"put", "key", "value", "--timeout", "10ms"}, testCase.flags...), nil, io.Discard, &stderr)
		require.Contains(t, stderr.String(), testCase.expected)
		require.Equal(t, exitUsage, status)
	}
}
