package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The only voter that has the history is stopped, which makes the copy last for as long as the test needs.
func TestVoterIsNotReadyAndNoDiskIsRetiredUntilTheHistoryIsCopied(t *testing.T) {
	const value, progress = "the archived value", "still copying the history"
	history := testcluster.History
	history.Bytes = 1 << 20 // A file ends at a sixteenth of that.
	layout := topology.GetDefault()
	layout.Voters = slices.Compact(layout.Voters)
	s := startCluster(t, devcluster.Options{Topology: layout, VoterHistory: history, VoterRetention: config.Retention{Changes: 1}})
	voters := s.listVoters()
	holder, others := voters[0], voters[1:]
	endpoint := "--endpoint=" + s.getNode(others[0]).Address
	runCommand(t, 0, "put", "key", value, endpoint)
	runCommand(t, 0, "put", "filler", strings.Repeat("x", 100<<10), endpoint)
	s.waitForStatus(voters, func(status *api.NodeStatus) bool { return status.TrimCursor > 2 })
	for _, name := range others { // Their stores then begin at a snapshot, so they cannot archive the changes again.
		s.injectAction(devcluster.ActionWipe, name)
		s.injectAction(devcluster.ActionStart, name)
		s.waitUntilServing(name)
		testnode.WaitUntil(t, name+" is ready", func() bool { return s.callHTTP(name, "/readyz?strict&all-voters", "") == http.StatusOK })
		path, _ := s.findHistoryFile(name, value)
		require.NotEmpty(t, path)
	}

	s.injectAction(devcluster.ActionStop, voters...)
	for _, name := range others {
		require.NoError(t, os.RemoveAll(filepath.Join(s.getNode(name).DataDirectory, "history")))
	}
	s.injectAction(devcluster.ActionStart, others...)
	s.waitForStatus(others, func(status *api.NodeStatus) bool {
		return status.Admitted && status.Reason == "" && slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, progress) })
	})
	require.Equal(t, http.StatusOK, s.callHTTP(others[0], "/readyz", ""))
	require.Equal(t, http.StatusServiceUnavailable, s.callHTTP(others[0], "/readyz?strict", ""))
	stdout, _ := runCommand(t, 1, "verify", endpoint)
	require.Contains(t, stdout, "lags: "+progress)
	stdout, _ = runCommand(t, 0, "admin", "voters", endpoint)
	require.Contains(t, stdout, "admitted, copying history")
	_, stderr := runCommand(t, 3, "admin", "replace-voter", holder, "replacement", s.getNode(holder).Region, testnode.ReserveAddress(t), endpoint)
	require.Contains(t, stderr, "--abandon-history")

	s.injectAction(devcluster.ActionStart, holder)
	s.waitUntilServing(holder)
	testnode.WaitUntil(t, "all voters are ready", func() bool { return s.callHTTP(holder, "/readyz?strict&all-voters", "") == http.StatusOK })
	for _, name := range others {
		path, _ := s.findHistoryFile(name, value)
		require.NotEmpty(t, path)
	}
}
