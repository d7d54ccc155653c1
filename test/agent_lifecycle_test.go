package test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K878. An earlier process has left the entry. The link holds the registration back until after the signal.
func TestAgentThatIsStoppedWhileItStartsLeavesTheFleet(t *testing.T) {
	c := startSecuredCluster(t)
	agent, link := c.startAgent("sidecar", "--prefix", "policy/", "--deregister-on-stop"), netfault.NewLink(0)
	agent.stopProcess(syscall.SIGKILL)
	agent.arguments[slices.Index(agent.arguments, "--endpoint")+1] = strings.TrimPrefix(startLinkProxy(t, c.replica.settings.Listen, link), "http://")
	link.SetBlocked(true, true)
	agent.readyPath = "/livez"
	agent.startProcess().waitUntilReady()
	time.AfterFunc(200*time.Millisecond, func() { link.SetBlocked(false, false) })
	require.Equal(t, exitSuccess, agent.stopProcess(syscall.SIGTERM))
	c.runScript(exitSuccess, "tidemark put policy/key 1 --wait-fleet")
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
