package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K780. The mirror refuses reads of the key before its TTL ends.
func TestAgentBeyondAStalenessBoundRemovesTheFileOfAKeyWhoseTTLEnds(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	c.runScript(exitSuccess, "tidemark admin set max-staleness 2s --prefix policy/")
	c.startAgent("files", "--prefix", "policy/", "--output-dir", directory, "--allow-stale")
	c.runScript(exitSuccess, "tidemark put policy/lasting 1; tidemark put policy/later 1 --ttl 1h; tidemark put policy/temporary 1 --ttl 8s --wait-fleet")
	require.FileExists(t, filepath.Join(directory, "current/policy/temporary"))
	for _, voter := range c.voters {
		voter.stopNode()
	}
	testnode.WaitUntil(t, "the file is removed", func() bool {
		_, err := os.Stat(filepath.Join(directory, "current/policy/temporary"))
		return os.IsNotExist(err)
	})
	require.FileExists(t, filepath.Join(directory, "current/policy/lasting"))
	require.FileExists(t, filepath.Join(directory, "current/policy/later"))
}

// K781. The agent of an unbounded prefix shows that the replica feeds agents during the outage.
func TestAgentThatStartsBeyondAStalenessBoundWritesNoFile(t *testing.T) {
	c := startSecuredCluster(t)
	boundedDirectory, otherDirectory := t.TempDir(), t.TempDir()
	c.runScript(exitSuccess, "tidemark admin set max-staleness 1s --prefix policy/bounded/; tidemark put policy/bounded/key 1; tidemark put policy/other/key 1 --wait-fleet")
	for _, voter := range c.voters {
		voter.stopNode()
	}
	bounded := c.newClusterAgent("bounded", "--prefix", "policy/bounded/", "--output-dir", boundedDirectory, "--allow-stale").startProcess()
	testnode.WaitUntil(t, "the agent refuses the key for its bound", func() bool {
		_, body := bounded.sendRequest(http.MethodGet, "/v1/get?key=policy/bounded/key", "")
		return strings.Contains(body, "max-staleness")
	})
	c.startAgent("other", "--prefix", "policy/other/", "--output-dir", otherDirectory, "--allow-stale")
	require.FileExists(t, filepath.Join(otherDirectory, "current/policy/other/key"))
	require.NoFileExists(t, filepath.Join(boundedDirectory, "current/policy/bounded/key"))
	status, _ := bounded.sendRequest(http.MethodGet, "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, status)

	for _, voter := range c.voters {
		c.startNode(voter)
	}
	bounded.waitUntilReady()
	require.FileExists(t, filepath.Join(boundedDirectory, "current/policy/bounded/key"))
}
