package test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// openAgentMirror returns an agent with the certificate "gateway" that may use every node, and has activated nothing.
func (c *securedCluster) openAgentMirror(name string, prefixes ...string) *client.Mirror {
	options := c.getMirrorOptions("gateway", prefixes...)
	options.Agent, options.UseOnlyEndpoints = &client.AgentOptions{Name: name}, true
	for _, slot := range c.slots {
		options.Endpoints = append(options.Endpoints, slot.Address)
	}
	return openMirror(c.t, options)
}

// activateStates is a consumer that activates each state of agent, until the returned function is called or the test ends.
func activateStates(t *testing.T, agent *client.Mirror) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var consumer sync.WaitGroup
	consumer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			view, err := agent.GetView()
			if err == nil {
				agent.ReportActivation(client.Activation{Position: view.GetPosition()})
			}
		}
	})
	return func() {
		cancel()
		consumer.Wait()
	}
}

// callVoterHTTP sends a POST, or a GET if body is empty.
func (c *securedCluster) callVoterHTTP(role auth.Role, name, path, body string) (statusCode int, text string) {
	transport := &http.Transport{TLSClientConfig: c.authority.NewClientConfig(role, name)}
	defer transport.CloseIdleConnections()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, "https://"+c.voters[0].settings.HTTPListen+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func TestDeadAgentIsNamedByEveryInterface(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin permissions grant --client gateway --read a/ --read b/")
	dead := c.openAgentMirror("edge-a", "a/")
	activateStates(t, dead)
	activateStates(t, c.openAgentMirror("edge-b", "b/"))
	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet wait"), "4 of 4 nodes and 2 of 2 agents confirmed")
	require.NoError(t, dead.Close())

	require.Contains(t, c.runScript(exitSuccess, "tidemark put b/rule deny --wait-fleet"), "4 of 4 nodes and 1 of 1 agents confirmed")
	require.Regexp(t, "(unconfirmed|expired): edge-a\n", c.runScript(exitUnconfirmed, "tidemark put a/rule deny --wait-fleet --timeout 2s"))
	require.Contains(t, c.runScript(exitRefused, "tidemark fleet remove edge-b 2>&1"), `agent "edge-b" is running`)
	require.Contains(t, c.runScript(exitUnconfirmed, "tidemark fleet wait --prefix a/"), "expired: edge-a\nagent edge-a is expired: silent for")
	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet wait --accept-expired --output json"), `"expired_count":1,"expired":["edge-a"]`)
	c.runScript(exitSuccess, "tidemark fleet wait --prefix b/; tidemark admin permissions grant --client gateway --read c/")
	require.Regexp(t, `agents: 1 expired, 1 live\n.*\n.* edge-a +expired `, c.runScript(exitSuccess, "tidemark fleet"))
	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet --output json"), `"name":"edge-a","certificate":"client gateway"`)

	statusCode, text := c.callVoterHTTP(auth.RoleAdministrator, "ops", "/v1/wait-fleet", "{}")
	require.Equal(t, http.StatusGatewayTimeout, statusCode)
	require.Contains(t, text, "edge-a")
	_, text = c.callVoterHTTP(auth.RoleAdministrator, "ops", "/", "")
	require.Contains(t, text, `<span class="expired">1 expired</span>`)
	require.Contains(t, text, ">edge-a</td>")
	_, text = c.callVoterHTTP(auth.RoleAdministrator, "ops", "/metrics", "")
	require.Regexp(t, `tidemark_fleet_agents\{.*state="expired".*\} 1\n`, text)

	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet remove edge-a"), "edge-a")
	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet wait"), "1 of 1 agents")
}

func TestAgentNeedsGrantsAndItsReasonNeedsThemToo(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin permissions grant --client gateway --read secret/")
	options := c.getMirrorOptions("gateway", "secret/", "policy/")
	options.Agent = &client.AgentOptions{Name: "greedy"}
	_, err := client.OpenMirror(testnode.NewContext(t), options)
	require.ErrorIs(t, err, client.ErrPermissionDenied)

	agent := c.openAgentMirror("edge", "secret/")
	view, err := agent.GetView()
	require.NoError(t, err)
	agent.ReportActivation(client.Activation{RejectedPosition: view.GetPosition(), Problem: "secret/name is invalid"})
	output := c.runScript(exitUnconfirmed, "tidemark fleet wait")
	require.Contains(t, output, "0 of 1 agents")
	require.Contains(t, output, "agent edge is rejecting: it rejects the latest change: secret/name is invalid")
	_, text := c.callVoterHTTP(auth.RoleClient, "policy-editor", "/v1/wait-fleet", "{}")
	require.Contains(t, text, "it rejects the latest change")
	require.NotContains(t, text, "secret/")
}

func TestAgentsOutliveTheirReplicaAndARestore(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin permissions grant --client gateway --read a/ --read b/")
	running, dead := c.openAgentMirror("running", "a/"), c.openAgentMirror("dead", "b/")
	stopConsumer := activateStates(t, running)
	require.NoError(t, dead.Close())
	c.replica.stopNode()
	endpoint := " --endpoint " + c.slots[0].Address
	require.Contains(t, c.runScript(exitSuccess, "tidemark put a/rule restored --wait-fleet"+endpoint), "3 of 3 nodes and 1 of 1 agents")
	c.runScript(exitSuccess, "tidemark backup backup"+endpoint+"; tidemark put a/rule lost --wait-fleet"+endpoint)
	stopConsumer()

	c.restoreVoters()
	c.startHosts(c.voters...)
	c.runScript(exitSuccess, "tidemark admin permissions approve"+endpoint+"; tidemark fleet remove replicas-before-restore"+endpoint)
	output := c.runScript(exitUnconfirmed, "tidemark fleet wait --timeout 2s"+endpoint)
	require.Contains(t, output, "0 of 2 agents", "the consumer still enforces a write that the restore has lost")

	activateStates(t, running)
	testnode.WaitUntil(t, "the agent confirms in the restored cluster", func() bool {
		return strings.Contains(c.runScript(exitSuccess, "tidemark fleet wait --prefix a/"+endpoint+" || true"), "1 of 1 agents")
	})
	result, err := running.Get("a/rule")
	require.NoError(t, err)
	require.Equal(t, "restored", string(result.Value))
	require.Contains(t, c.runScript(exitUnconfirmed, "tidemark fleet wait --prefix b/"+endpoint), "expired: dead\n")
}
