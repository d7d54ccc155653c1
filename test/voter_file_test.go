package test

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

func TestCorrectedFileEndsAVotersWarning(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	const name, otherName = "eu-west-voter-1", "us-west-voter-2"
	path := s.cluster.GetConfigPath(name)
	correct, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(correct), otherName, "lost", 1)), 0o600))
	s.restartNodes(s.injectAction(devcluster.ActionKill, name)...)
	hasWarning := func(status *api.NodeStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, ""), "the file lacks "+otherName)
	}
	s.waitForStatus([]string{name}, hasWarning)

	require.NoError(t, os.WriteFile(path, correct, 0o600))
	s.waitForStatus([]string{name}, func(status *api.NodeStatus) bool {
		return status.State == "live" && !hasWarning(status) // A stale voter gives no such warning.
	})
}

func TestWriterMovesToAReloadedPreferredRegion(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	for _, name := range s.listVoters() {
		path := s.cluster.GetConfigPath(name)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		text = regexp.MustCompile(`preferred_writer_region = .*`).ReplaceAll(text, []byte(`preferred_writer_region = "eu-west"`))
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	s.waitForStatus(s.listVoters(), func(status *api.NodeStatus) bool { return strings.HasPrefix(status.Writer, "eu-west") })
}

func TestVoterDoesNotReloadFromAPipe(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	path := s.cluster.GetConfigPath("eu-west-voter-1")
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	time.Sleep(2 * time.Second) // Two reload intervals.
	pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		require.NoError(t, pipe.Close())
	}
	require.ErrorIs(t, err, syscall.ENXIO, "the pipe has a reader")
}
