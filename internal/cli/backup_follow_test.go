package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// followerProcess runs backup --follow.
type followerProcess struct {
	t           *testing.T
	command     *exec.Cmd
	httpAddress string
	stderr      bytes.Buffer
}

func (s testShell) startFollower(url string, flags ...string) *followerProcess {
	f := &followerProcess{t: s.t, httpAddress: testnode.ReserveAddress(s.t)}
	arguments := append(s.buildArguments("backup "+url+" --follow --http-listen "+f.httpAddress), flags...)
	f.command = exec.CommandContext(s.t.Context(), os.Args[0], arguments...)
	f.command.Env, f.command.Stderr = append(os.Environ(), programVariable+"=1"), &f.stderr
	require.NoError(s.t, f.command.Start())
	s.t.Cleanup(func() {
		_ = f.command.Wait() // The end of the test's context has killed it.
		if s.t.Failed() {
			s.t.Log(f.stderr.String())
		}
	})
	return f
}

// readMetric returns 0 if the follower does not answer.
func (f *followerProcess) readMetric(name string) float64 {
	response, err := http.Get("http://" + f.httpAddress + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^tidemark_backup_` + name + ` (.*)$`).FindSubmatch(body)[1]), 64)
	require.NoError(f.t, err)
	return value
}

func (f *followerProcess) waitForCursor(cursor uint64) {
	f.t.Helper()
	testnode.WaitUntil(f.t, fmt.Sprint("the backup has cursor ", cursor), func() bool { return f.readMetric("cursor") >= float64(cursor) })
}

func (f *followerProcess) stopGracefully() {
	require.NoError(f.t, f.command.Process.Signal(syscall.SIGTERM))
	require.NoError(f.t, f.command.Wait())
}

func (s testShell) exportRecords() string {
	return removeStaleNotice(s.runCommand("export", "", exitSuccess))
}

// listHistory returns the lines of the changes of all keys.
func (s testShell) listHistory() []string {
	return regexp.MustCompile(`(?m)^\d+\t.*$`).FindAllString(s.runCommand("history k --prefix", "", exitSuccess), -1)
}

func TestContinuousBackupRestoresStateAndHistory(t *testing.T) {
	original, url := startTestShell(t), filepath.Join(t.TempDir(), "backup")
	follower := original.startFollower(url)
	follower.waitForCursor(1)
	firstCursor := original.runWrite("put k1 first")
	original.runWrite("put k2 second")
	original.runCommand("increment k3 --request-id kept", "", exitSuccess)
	follower.waitForCursor(firstCursor + 2)
	follower.stopGracefully()

	targetCursor := original.runWrite("delete k2")
	expectedRecords, expectedHistory, targetTime := original.exportRecords(), original.listHistory(), time.Now()
	require.Len(t, expectedHistory, 4)
	follower = original.startFollower(url)
	follower.waitForCursor(targetCursor)
	lostCursor := original.runWrite("put k1 lost")
	original.runCommand("increment k3 --request-id lost", "", exitSuccess)
	follower.waitForCursor(lostCursor + 1)
	require.Zero(t, follower.readMetric("snapshots_total"), "a restart continues the journal")
	follower.stopGracefully()

	require.Equal(t, original.exportRecords(), startRestoredShell(t, url).exportRecords())
	require.Equal(t, expectedRecords, startRestoredShell(t, url, "--to-time", targetTime.Format(time.RFC3339Nano)).exportRecords())

	restored := startRestoredShell(t, url, "--to-cursor", fmt.Sprint(targetCursor))
	require.Equal(t, expectedRecords, restored.exportRecords())
	require.Equal(t, expectedHistory, restored.listHistory())
	restored.runWrite("put k1 new")
	require.Equal(t, expectedHistory, restored.listHistory()[1:])
	for _, cursor := range []uint64{firstCursor, targetCursor, lostCursor} {
		require.Contains(t, restored.runCommand(fmt.Sprint("watch --from-cursor ", cursor), "", exitFailure), "trimmed")
	}
	require.Contains(t, restored.runCommand(fmt.Sprint("revert k --to-cursor ", lostCursor), "", exitFailure), "trimmed")
	restored.runCommand("increment k3 --request-id kept", "", exitSuccess)
	restored.runCommand("increment k3 --request-id lost", "", exitSuccess)
	require.Equal(t, "2", strings.Fields(restored.runCommand("get k3 --linearizable", "", exitSuccess))[0])
	restored.runCommand(fmt.Sprint("revert k --to-cursor ", firstCursor), "", exitSuccess)
	require.Regexp(t, "^k1\t\\d+\tfirst\n1 record", restored.runCommand("list --linearizable", "", exitSuccess))

	require.Contains(t, restored.runCommand("backup "+url+" --follow", "", exitFailure), "use a new URL")
	require.Contains(t, restored.runCommand("backup "+url, "", exitFailure), "use a new URL")
}

func TestBackupToADirectoryAddsASnapshot(t *testing.T) {
	original, url := startTestShell(t), t.TempDir()+"/new/"
	firstCursor := original.runWrite("put k first")
	expected := original.exportRecords()
	original.runCommand("backup "+url, "", exitSuccess)
	original.runWrite("put k between")
	original.runWrite("put k last")
	original.runCommand("backup "+url, "", exitSuccess)
	require.Equal(t, original.exportRecords(), startRestoredShell(t, url).exportRecords())
	require.Equal(t, expected, startRestoredShell(t, url, "--to-cursor", fmt.Sprint(firstCursor)).exportRecords())

	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	newTestShell(t, cluster)
	for flags, expectedError := range map[string]string{
		"--to-cursor 1":                  "precedes the oldest snapshot",
		"--to-cursor 3":                  "is in a gap",
		"--to-cursor 5":                  "after the end",
		"--to-time 2999-01-01T00:00:00Z": "after the end",
		"--to-time 2000-01-01T00:00:00Z": "precedes the oldest snapshot",
		"--to-time 2h":                   "RFC 3339",
		"--to-cursor 0":                  "at least 1",
	} {
		status, stderr := runRestore(t, url, cluster.Voters[0], strings.Fields(flags)...)
		require.NotEqual(t, exitSuccess, status, flags)
		require.Contains(t, stderr, expectedError)
	}
	status, stderr := runRestore(t, url, cluster.Voters[0])
	require.Equal(t, exitSuccess, status, "a failed restore leaves nothing: %s", stderr)
}
