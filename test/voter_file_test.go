package test

import (
	"os"
	"strings"
	"testing"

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
