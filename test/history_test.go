package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// findHistoryFile returns the path and content of a history file of a voter that has text, or an empty path.
func (s *scenario) findHistoryFile(name, text string) (path string, content []byte) {
	paths, _ := filepath.Glob(filepath.Join(s.getNode(name).DataDirectory, "history", "0*.history"))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The voter may have replaced it.
		if bytes.Contains(content, []byte(text)) {
			return path, content
		}
	}
	return "", nil
}

func TestVotersRepairTheHistoryAndReportAGapThatNoneCanFill(t *testing.T) {
	const value = "the archived value"
	history := testcluster.History
	history.Bytes = 1 << 20 // A file ends at a sixteenth of that.
	s := startCluster(t, devcluster.Options{UsesTLS: true, VoterHistory: history, VoterRetention: config.Retention{Changes: 1}})
	voters, writer := s.listVoters(), s.findWriter()
	runClient := func(arguments ...string) string {
		files, _ := s.cluster.GetCertificateFiles()
		stdout, _ := runCommand(t, 0, append(arguments, "--endpoint", s.getNode(writer).Address,
			"--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile)...)
		return stdout
	}
	waitForFile := func(name string) (path string, content []byte) {
		testnode.WaitUntil(t, name+" has the value in a history file", func() bool {
			path, content = s.findHistoryFile(name, value)
			return path != ""
		})
		return path, content
	}
	runClient("put", "key", value)
	runClient("put", "filler", strings.Repeat("x", 100<<10))
	s.waitForStatus(voters, func(status *api.NodeStatus) bool { return status.TrimCursor > 2 })

	wiped, corrupted := s.listVoters(writer)[0], s.listVoters(writer)[1]
	path, content := waitForFile(corrupted)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(value), bytes.ToUpper([]byte(value)), 1), 0o600))
	require.Contains(t, runClient("verify", "--values"), "1 history files are corrupt")
	waitForFile(corrupted)

	s.injectAction(devcluster.ActionWipe, wiped)
	s.injectAction(devcluster.ActionStart, wiped)
	s.waitUntilServing(wiped)
	waitForFile(wiped)

	s.injectAction(devcluster.ActionStop, voters...)
	for _, name := range voters {
		path, _ := waitForFile(name)
		require.NoError(t, os.Truncate(path, 0))
	}
	s.injectAction(devcluster.ActionStart, wiped) // Its store begins at a snapshot, so it cannot archive the changes again.
	s.waitForStatus([]string{wiped}, func(status *api.NodeStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "the history has a gap") })
	})
}
