package test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K878. An earlier process has left the entry. The agent listens before it opens its mirror, so the signal precedes the records.
func TestAgentThatIsStoppedWhileItStartsLeavesTheFleet(t *testing.T) {
	c := startSecuredCluster(t)
	agent := c.startAgent("sidecar", "--prefix", "policy/", "--deregister-on-stop")
	agent.stopProcess(syscall.SIGKILL)
	agent.startProcess()
	for status := 0; status != http.StatusOK && t.Context().Err() == nil; {
		status, _ = agent.sendRequest(http.MethodGet, "/livez", "")
	}
	require.Equal(t, exitSuccess, agent.stopProcess(syscall.SIGTERM))
	require.NotContains(t, c.runScript(exitSuccess, "tidemark fleet"), "sidecar")
}

// K880.
func TestAgentIsReadyUntilStalenessBoundsCoverAllItsPrefixes(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin set max-staleness 2s --prefix policy/bounded/")
	bounded := c.startAgent("bounded", "--prefix", "policy/bounded/a/", "--prefix", "policy/bounded/b/", "--allow-stale")
	wider := c.startAgent("wider", "--prefix", "policy/", "--allow-stale")
	for _, voter := range c.voters {
		voter.stopNode()
	}
	for _, agent := range []*serverProcess{bounded, wider} {
		testnode.WaitUntil(t, "the agent refuses the key for its bound", func() bool {
			_, body := agent.sendRequest(http.MethodGet, "/v1/get?key=policy/bounded/a/key", "")
			return strings.Contains(body, "max-staleness")
		})
	}
	status, body := bounded.sendRequest(http.MethodGet, "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "max-staleness")
	status, _ = wider.sendRequest(http.MethodGet, "/readyz", "")
	require.Equal(t, http.StatusOK, status)
}
