package test

import (
	"net/http"
	"os"
	"path/filepath"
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

// K1310.
func TestConfirmationsSucceedAfterTheUpgradeStepThatAddsADataDirectory(t *testing.T) {
	c := startSecuredCluster(t)
	agent := c.startAgent("sidecar", "--prefix", "policy/", "--allow-stale", "--opa-validity", "3s")
	c.waitUntilConfirmed()
	agent.stopProcess(syscall.SIGKILL) // Its entry stays, as after SIGTERM if it has served an OPA.
	agent.arguments = append(agent.arguments, "--data-dir", t.TempDir())
	agent.startProcess().waitUntilReady()
	c.requireUnconfirmed("put policy/key 1", "sidecar")
	for _, commandLine := range listInlineCommands(t, "../CHANGELOG.md", "- An agent with `--allow-stale`, `--http-listen`.*(\n  .*)*", "sidecar") {
		c.runScript(exitSuccess, "for attempt in $(seq 10); do tidemark "+commandLine+" && exit; sleep 1; done; exit 1") // It is refused until the entry is silent.
	}
	require.Contains(t, c.runScript(exitSuccess, "tidemark put policy/key 2 --wait-fleet"), "1 of 1 agents")
}

// K1410.
func TestRemovalOfTheOutputDirectoryForgetsNoOPA(t *testing.T) {
	for name, isAgentDown := range map[string]bool{"while the agent runs": false, "while the agent is down": true} {
		t.Run(name, func(t *testing.T) {
			c := startSecuredCluster(t)
			directory := filepath.Join(t.TempDir(), "files")
			agent := c.startAgent("sidecar", "--prefix", opaPrefix, "--allow-stale", "--output-dir", directory, "--opa-validity", "10m")
			var healthy opaProcess
			if isAgentDown {
				healthy = startOPA(t, agent.url)
				healthy.waitUntilReady()
				testnode.WaitUntil(t, "the journal counts the OPA", func() bool {
					count, _ := os.ReadFile(filepath.Join(directory, "agent-opa-count"))
					return string(count) == "0"
				})
			}
			c.allowUsers("alice")

			for _, host := range c.listHosts() {
				host.stopNode()
			}
			paused := startOPA(t, agent.url)
			paused.waitUntilReady()
			paused.sendSignal(syscall.SIGSTOP)
			if isAgentDown {
				agent.stopProcess(syscall.SIGKILL)
			}
			require.NoError(t, os.Rename(directory, directory+".removed"))
			if !isAgentDown {
				testnode.WaitUntil(t, "the agent has saved its count again", func() bool {
					_, err := os.Stat(filepath.Join(directory, "agent-opa-count"))
					return err == nil
				})
				agent.stopProcess(syscall.SIGKILL)
			}
			c.startHosts(c.listHosts()...)
			agent.startProcess().waitUntilReady()
			if isAgentDown {
				c.runScript(exitSuccess, "tidemark put "+opaPrefix+"users/bob/role 1")
				testnode.WaitUntil(t, "the first OPA has returned", func() bool { return healthy.getDecision("bob") == "allow" })
			}
			c.requireUnconfirmed(revokeInOPA("alice"), "sidecar", "an OPA is not connected")
		})
	}
}
