package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// stopAndLoseTTLClocks stops every node as a reboot would, so that the next start suspends the TTLs.
func (c *securedCluster) stopAndLoseTTLClocks() {
	for _, host := range c.listHosts() {
		host.stopNode()
		require.NoError(c.t, os.Remove(filepath.Join(host.settings.DataDirectory, "ttl-clock")))
	}
}

// K782. The TTL ends during the outage, which the cluster does not count until admin resume-ttls.
func TestAgentDoesNotRestoreAnExpiredKeyWhileTTLsAreSuspended(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	temporaryPath := filepath.Join(directory, "current/policy/temporary")
	agent := c.startAgent("files", "--prefix", "policy/", "--output-dir", directory)
	c.runScript(exitSuccess, "tidemark put policy/later 1 --ttl 1h; tidemark put policy/temporary 1 --ttl 12s --wait-fleet")
	require.FileExists(t, temporaryPath)
	c.stopAndLoseTTLClocks()
	testnode.WaitUntil(t, "the file is removed", func() bool {
		_, err := os.Stat(temporaryPath)
		return os.IsNotExist(err)
	})

	c.startHosts(c.listHosts()...)
	c.runScript(exitSuccess, "tidemark put policy/marker 1")
	testnode.WaitUntil(t, "the agent delivers again", func() bool {
		_, err := os.Stat(filepath.Join(directory, "current/policy/marker"))
		return err == nil
	})
	require.NoFileExists(t, temporaryPath)
	require.FileExists(t, filepath.Join(directory, "current/policy/later"))

	agent.stopProcess(syscall.SIGKILL)
	agent.startProcess().waitUntilReady()
	require.NoFileExists(t, temporaryPath, "after a restart")
	require.FileExists(t, filepath.Join(directory, "current/policy/later"), "after a restart")
}

// K782.
func TestNewAgentWritesNoFileWhileATTLIsSuspended(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	c.runScript(exitSuccess, "tidemark put policy/lasting 1; tidemark put policy/temporary 1 --ttl 1h --wait-fleet")
	c.stopAndLoseTTLClocks()
	c.startHosts(c.listHosts()...)

	agent := c.newClusterAgent("files", "--prefix", "policy/", "--output-dir", directory).startProcess()
	testnode.WaitUntil(t, "the agent is ready, or rejects the records", func() bool {
		_, metrics := agent.sendRequest(http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, "\ntidemark_agent_ready 1") || strings.Contains(metrics, "\ntidemark_agent_rejected 1")
	})
	require.NoFileExists(t, filepath.Join(directory, "current/policy/temporary"))

	c.runScript(exitSuccess, "tidemark admin resume-ttls --outage 2h")
	agent.waitUntilReady()
	require.FileExists(t, filepath.Join(directory, "current/policy/lasting"))
	require.NoFileExists(t, filepath.Join(directory, "current/policy/temporary"))
}

// K835. The key is put while the agent is down, so the agent cannot tell whether its TTL has passed.
func TestRestartedAgentWritesNoNewFileOfASuspendedKey(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	agent := c.startAgent("files", "--prefix", "policy/", "--output-dir", directory)
	agent.stopProcess(syscall.SIGKILL)
	c.runScript(exitSuccess, "tidemark put policy/lasting 1; tidemark put policy/temporary 1 --ttl 1h")
	c.stopAndLoseTTLClocks()
	c.startHosts(c.listHosts()...)

	agent.startProcess().waitUntilReady().stopProcess(syscall.SIGKILL)
	agent.startProcess().waitUntilReady() // Its files have now reached the key's version.
	require.FileExists(t, filepath.Join(directory, "current/policy/lasting"))
	require.NoFileExists(t, filepath.Join(directory, "current/policy/temporary"))
	testnode.WaitUntil(t, "confirmations name the key", func() bool {
		return strings.Contains(c.runScript(exitUnconfirmed, "tidemark fleet wait"), `"policy/temporary" is not delivered`)
	})
	c.runScript(exitSuccess, "tidemark admin resume-ttls --outage 1m")
	c.waitUntilConfirmed()
	require.FileExists(t, filepath.Join(directory, "current/policy/temporary"))
}
