package test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// These tests ask the consumers themselves, and never trust an acknowledgement.

const (
	opaPrefix, traefikPrefix = "policy/opa/", "policy/traefik/"
	moduleKey                = opaPrefix + "authz.rego"
	module                   = `package authz
default allow := false
allow if {
	data.tidemark.valid
	data.policy.opa.users[input.user]
}
`
	// unconfirmedTimeout is how long a test waits for a confirmation that must fail. The node has the last quarter of it to send the names.
	unconfirmedTimeout = "3s"
)

func (c *securedCluster) writeConfirmed(operations ...client.Operation) {
	c.t.Helper()
	writer := c.connectGoClient(c.authority.NewClientConfig(auth.RoleClient, "policy-editor"))
	defer writer.Close()
	_, err := writer.Transact(testnode.NewContext(c.t), client.Transaction{Operations: operations})
	require.NoError(c.t, err)
	c.waitUntilConfirmed()
}

// waitUntilConfirmed repeats the wait, which a rejection or an expired agent ends early.
func (c *securedCluster) waitUntilConfirmed() {
	c.t.Helper()
	c.runScript(exitSuccess, "for attempt in $(seq 100); do tidemark fleet wait --prefix policy/ && exit; sleep 0.1; done; exit 1")
}

// allowUsers lets both OPA and Traefik allow the users.
func (c *securedCluster) allowUsers(users ...string) {
	c.t.Helper()
	operations := []client.Operation{client.NewPut(moduleKey, []byte(module))}
	for _, user := range users {
		operations = append(operations, client.NewPut(opaPrefix+"users/"+user+"/role", []byte(`"reader"`)), client.NewPut(traefikPrefix+user+".yml", []byte(formatRoute(user))))
	}
	c.writeConfirmed(operations...)
}

// requireUnconfirmed runs a write, and requires status 6 and each text in its output.
func (c *securedCluster) requireUnconfirmed(write string, texts ...string) {
	c.t.Helper()
	output := c.runScript(exitUnconfirmed, "tidemark "+write+" --wait-fleet --timeout "+unconfirmedTimeout)
	require.NotContains(c.t, output, "bystander")
	for _, text := range texts {
		require.Contains(c.t, output, text)
	}
}

// requireRejected is requireUnconfirmed for a write whose confirmation ends without a timeout.
func (c *securedCluster) requireRejected(write string, texts ...string) {
	c.t.Helper()
	output := c.runScript(exitUnconfirmed, "tidemark "+write+" --wait-fleet --timeout 1h")
	for _, text := range texts {
		require.Contains(c.t, output, text)
	}
}

func revokeInOPA(user string) string     { return "delete " + opaPrefix + "users/" + user + "/role" }
func revokeInTraefik(user string) string { return "delete " + traefikPrefix + user + ".yml" }

func TestConfirmedRevocationIsDeniedByTheNextRequest(t *testing.T) {
	const revocationCount, workerCount = 200, 8
	c := startSecuredCluster(t)
	var users []string
	for index := range revocationCount {
		users = append(users, fmt.Sprint("user-", index))
	}
	agent := c.startAgent("opa-agent", "--prefix", opaPrefix)
	opas := []opaProcess{startOPA(t, agent.url), startOPA(t, agent.url, "--set=bundles.tidemark.persist=true")}
	traefik := c.startTraefik()
	opas[0].waitUntilReady()
	opas[1].waitUntilReady()
	c.allowUsers(users...)

	var nextIndex, deniedCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < revocationCount && !t.Failed(); index = nextIndex.Add(1) - 1 {
				user := users[index]
				assert.Equal(t, "allow allow allow", opas[0].getDecision(user)+" "+opas[1].getDecision(user)+" "+traefik.getDecision(user))
				c.runScript(exitSuccess, "tidemark "+revokeInOPA(user)+" --wait-fleet")
				decisions := opas[1].getDecision(user) + " " + opas[0].getDecision(user)
				c.runScript(exitSuccess, "tidemark "+revokeInTraefik(user)+" --wait-fleet")
				if assert.Equal(t, "deny deny deny", decisions+" "+traefik.getDecision(user), user) {
					deniedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	require.EqualValues(t, revocationCount, deniedCount.Load())
}

// The second hazard of I19, in which two OPAs use one agent.
func TestFaultOfOneOfTwoOPAsFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	agent, link := c.startAgent("opa-agent", "--prefix", opaPrefix, "--opa-count", "2"), netfault.NewLink(0)
	c.startAgent("bystander", "--prefix", "policy/other/")
	healthy, faulty := startOPA(t, agent.url), startOPA(t, startLinkProxy(t, agent.url, link))
	healthy.waitUntilReady()
	faulty.waitUntilReady()
	c.allowUsers("cut-off", "paused", "killed", "rejected")
	requireDenied := func(user string) {
		t.Helper()
		c.waitUntilConfirmed()
		require.Equal(t, "deny deny", healthy.getDecision(user)+" "+faulty.getDecision(user))
	}

	link.SetBlocked(true, true)
	c.requireUnconfirmed(revokeInOPA("cut-off"), "opa-agent")
	require.Equal(t, "allow", faulty.getDecision("cut-off"))
	c.runScript(exitSuccess, "tidemark put policy/other/key 1 --wait-fleet")
	link.SetBlocked(false, false)
	requireDenied("cut-off")

	faulty.sendSignal(syscall.SIGSTOP)
	c.requireUnconfirmed(revokeInOPA("paused"), "opa-agent")
	faulty.sendSignal(syscall.SIGCONT)
	requireDenied("paused")

	faulty.stopProcess(syscall.SIGKILL)
	c.requireUnconfirmed(revokeInOPA("killed"), "opa-agent")
	faulty.startProcess().waitUntilReady()
	requireDenied("killed")

	c.requireRejected("put "+opaPrefix+"broken.rego 'package broken\nallow if {'", "opa-agent", "broken.rego:2")
	c.requireRejected(revokeInOPA("rejected"), "opa-agent")
	require.Equal(t, "allow", healthy.getDecision("rejected"))
	c.runScript(exitSuccess, "tidemark delete "+opaPrefix+"broken.rego --wait-fleet")
	require.Equal(t, "deny deny", healthy.getDecision("rejected")+" "+faulty.getDecision("rejected"))

	c.requireRejected("put "+opaPrefix+"users/a '{'", "opa-agent", `users/a" is not JSON`)
	c.runScript(exitSuccess, "tidemark put "+opaPrefix+"users/a '{}' --wait-fleet")
	c.requireRejected("put "+opaPrefix+"users/a/role 1", "opa-agent", `users/a" has a value, and is also a parent`)
}

func TestFaultOfAnAgentFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	agent := c.startAgent("opa-agent", "--prefix", opaPrefix)
	opa := startOPA(t, agent.url)
	opa.waitUntilReady()
	c.allowUsers("paused", "killed", "restarted", "stopped")
	requireDenied := func(user string) {
		t.Helper()
		c.waitUntilConfirmed()
		require.Equal(t, "deny", opa.getDecision(user))
	}

	agent.sendSignal(syscall.SIGSTOP)
	c.requireUnconfirmed(revokeInOPA("paused"), "opa-agent")
	require.Equal(t, "allow", opa.getDecision("paused"))
	agent.sendSignal(syscall.SIGCONT)
	requireDenied("paused")

	agent.stopProcess(syscall.SIGKILL)
	c.requireUnconfirmed(revokeInOPA("killed"), "opa-agent")
	require.Equal(t, "allow", opa.getDecision("killed"))
	c.runScript(exitSuccess, "tidemark put policy/other/key 1 --wait-fleet")

	// The new process has no disk, and has never heard from the OPA.
	opa.sendSignal(syscall.SIGSTOP)
	agent.startProcess().waitUntilReady()
	c.requireUnconfirmed(revokeInOPA("restarted"), "opa-agent")
	opa.sendSignal(syscall.SIGCONT)
	requireDenied("restarted")

	require.Equal(t, exitSuccess, agent.stopProcess(syscall.SIGTERM))
	c.requireUnconfirmed(revokeInOPA("stopped"), "opa-agent")
	agent.startProcess().waitUntilReady()
	requireDenied("stopped")

	opa.stopProcess(syscall.SIGTERM)
	require.Equal(t, exitSuccess, agent.stopProcess(syscall.SIGTERM))
	c.requireUnconfirmed("delete "+moduleKey, "opa-agent") // K830 and K831: the OPA may return with a persisted bundle.
	c.runScript(exitSuccess, "for attempt in $(seq 10); do tidemark fleet remove opa-agent && break; done; tidemark fleet wait")
}

func TestFaultOfTraefikFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	traefik := c.startTraefik()
	c.allowUsers("paused", "killed", "rejected")
	requireDenied := func(user string) {
		t.Helper()
		c.waitUntilConfirmed()
		require.Equal(t, "deny", traefik.getDecision(user))
	}

	traefik.sendSignal(syscall.SIGSTOP)
	c.requireUnconfirmed(revokeInTraefik("paused"), "traefik-agent")
	traefik.sendSignal(syscall.SIGCONT)
	requireDenied("paused")

	traefik.stopProcess(syscall.SIGKILL)
	c.requireRejected(revokeInTraefik("killed"), "traefik-agent", "Traefik does not answer")
	traefik.startProcess().waitUntilReady()
	requireDenied("killed")

	c.requireRejected("put "+traefikPrefix+"../../../escape.yml ''", "traefik-agent", `has the segment ".."`)
	c.runScript(exitSuccess, "tidemark delete "+traefikPrefix+"../../../escape.yml --wait-fleet")

	c.requireRejected("put "+traefikPrefix+"rejected.yml 'http: ['", "traefik-agent", "Traefik has not loaded the files")
	require.Equal(t, "allow", traefik.getDecision("rejected"))
	c.runScript(exitSuccess, "tidemark "+revokeInTraefik("rejected")+" --wait-fleet")
	require.Equal(t, "deny", traefik.getDecision("rejected"))
}

// During the activation of a delta, OPA 1.22 gives such a policy no result, or allows.
func TestOPADecidesRightWhileItsDataChanges(t *testing.T) {
	c := startSecuredCluster(t)
	c.writeConfirmed(client.NewPut(moduleKey, []byte("package authz\ndefault allow := false\ndeny if data.policy.opa.banned[input.user]\nallow if not deny")),
		client.NewPut(opaPrefix+"banned/eve", []byte("true")))
	opa := startOPA(t, c.startAgent("opa-agent", "--prefix", opaPrefix).url)
	opa.waitUntilReady()
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() && assert.Equal(t, "deny", opa.getDecision("eve")) {
				continue
			}
		})
	}
	c.runScript(exitSuccess, "for index in $(seq 15); do tidemark put "+opaPrefix+"counter $index --wait-fleet; done")
}

func TestOPAHasExactlyTheDataOfTheKeys(t *testing.T) {
	c := startSecuredCluster(t)
	agent := c.startAgent("opa-agent", "--prefix", opaPrefix, "--prefix", "policy/fl")
	opa, persistingOPA := startOPA(t, agent.url), startOPA(t, agent.url, "--set=bundles.tidemark.persist=true")
	opa.waitUntilReady()
	persistingOPA.waitUntilReady()
	put := func(key, value string) client.Operation { return client.NewPut("policy/"+key, []byte(value)) }
	remove := func(key string) client.Operation { return client.NewDelete("policy/" + key) }
	for _, step := range []struct {
		operations []client.Operation
		expected   string
	}{
		{[]client.Operation{put("opa/a/b/c", "1"), put("opa/a/b/d", "null"), put("opa/a-z", "\ufeff[1,\r\n2]\r\n"), put("flag", "true")}, `{"opa":{"a":{"b":{"c":1,"d":null}},"a-z":[1,2]},"flag":true}`},
		{[]client.Operation{remove("opa/a/b/c"), remove("opa/a/b/d"), remove("flag")}, `{"opa":{"a-z":[1,2]}}`},
		{[]client.Operation{remove("opa/a-z"), put("opa/a-z/0", "12345678901234567890")}, `{"opa":{"a-z":{"0":12345678901234567890}}}`},
		{[]client.Operation{remove("opa/a-z/0"), put("opa/a-z", `{"x":"<&>"}`)}, `{"opa":{"a-z":{"x":"<&>"}}}`},
		{[]client.Operation{remove("opa/a-z"), put(`opa/100%/~1 %2F"é/-`, "1"), put("opa/data.json", "2")}, `{"opa":{"100%":{"~1 %2F\"é":{"-":1}},"data.json":2}}`},
		{[]client.Operation{remove(`opa/100%/~1 %2F"é/-`)}, `{"opa":{"data.json":2}}`},
	} {
		c.writeConfirmed(step.operations...)
		for _, process := range []opaProcess{opa, persistingOPA} {
			data, err := process.readData("policy", "{}")
			require.NoError(t, err)
			require.JSONEq(t, step.expected, data)
		}
	}
	cursor := strings.TrimSpace(c.runScript(exitSuccess, `tidemark put policy/flag 1 --wait-fleet --output json | grep -o '"cursor": *[0-9]*' | head -1 | tr -dc 0-9`))
	data, err := opa.readData("tidemark/bundle/cursor", "{}")
	require.NoError(t, err)
	require.Equal(t, cursor, data)
}

func TestOPADeniesWithinItsValidityTimeOnceItsAgentHasDied(t *testing.T) {
	const validity = 4 * time.Second
	c := startSecuredCluster(t)
	agent := c.startAgent("opa-agent", "--prefix", opaPrefix, "--opa-validity", validity.String())
	opa := startOPA(t, agent.url)
	opa.waitUntilReady()
	c.allowUsers("alice")
	readValidUntil := func() time.Time {
		data, err := opa.readData("tidemark/bundle/valid_until_ms", "{}")
		require.NoError(t, err)
		milliseconds, err := strconv.ParseInt(data, 10, 64)
		require.NoError(t, err)
		return time.UnixMilli(milliseconds)
	}
	first := readValidUntil()
	testnode.WaitUntil(t, "the agent renews the idle bundle", func() bool { return readValidUntil().After(first) && opa.getDecision("alice") == "allow" })

	agent.stopProcess(syscall.SIGKILL)
	time.Sleep(validity)
	require.Equal(t, "deny", opa.getDecision("alice"))
}

// Before there were agents, this confirmation succeeded while the consumer went on allowing.
func TestAgentInARegionThatIsCutOffFailsTheConfirmation(t *testing.T) {
	t.Parallel()
	startWatchdog(t)
	var endpoint string
	for _, node := range startDev(t, t.TempDir()).getNodes() {
		if node.Name == remoteReplica {
			endpoint = node.Address
		}
	}
	runCommand(t, exitSuccess, "admin", "set", "max-staleness", "3s")
	runCommand(t, exitSuccess, "put", moduleKey, module)
	runCommand(t, exitSuccess, "put", opaPrefix+"users/alice/role", "1")
	agent := newAgent(t, "remote-agent", "--prefix", opaPrefix, "--endpoint", endpoint).startProcess().waitUntilReady()
	opa := startOPA(t, agent.url)
	testnode.WaitUntil(t, "OPA allows", func() bool { return opa.getDecision("alice") == "allow" })

	runCommand(t, exitSuccess, "dev", "fault", "isolate", "ap-south")
	stdout, stderr := runCommand(t, exitUnconfirmed, append(strings.Fields(revokeInOPA("alice")), "--wait-fleet", "--timeout", "5s")...)
	require.Contains(t, stdout+stderr, "remote-agent")
	require.Equal(t, "deny", opa.getDecision("alice"), "the staleness bound shortens the validity time")
}
