package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K838.
func TestDefinitionThatTraefikSkipsFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	traefik := c.startTraefik()
	c.allowUsers("admin", "revoked")
	const key = traefikPrefix + "block.yml"
	c.requireRejected("put "+key+` 'http: {routers: {admin: {rule: "Path(\"/block\")", service: noop@internal}}}'`, "traefik-agent", "http.routers.admin differs")
	c.requireRejected("put "+key+" 'http: {routers: {block@edge: {rule: Invalid, service: noop@internal}}}'", "Traefik rejects the router", "error while parsing rule")
	c.requireRejected(revokeInTraefik("revoked"), "block@edge")
	require.Equal(t, "deny", traefik.getDecision("revoked"))
	c.runScript(exitSuccess, "tidemark delete "+key+" --wait-fleet")

	// These errors appear only in Traefik's log.
	c.requireRejected("put "+key+" 'tcp: {routers: {db: {rule: HostSNI(`*`), entryPoints: [web], service: db}}, "+
		"services: {db: {loadBalancer: {servers: [{address: 127.0.0.1}]}}}}'", "tcp.services.db", "missing port")
	output := c.runScript(exitSuccess, "tidemark put "+key+" 'http: {routers: {shop: {rule: Host(`shop.invalid`), service: noop@internal, tls: {certResolver: missing}}}}' --wait-fleet || true")
	var err error
	if strings.Contains(output, "1 of 1 agents") {
		err = errors.New("a router with an unknown certResolver is confirmed")
	}
	knownbug.ExpectFailure(t, "K838", err, "is confirmed")
}

// K1124.
func TestTraefikSettingsDoNotSkipTheCheckOfRouters(t *testing.T) {
	for name, testCase := range map[string]struct{ setting, problem string }{
		"rule syntax": {"core: {defaultRuleSyntax: v2}\napi:\n", "Traefik rejects the router"},
		"base path":   {"api:\n  basePath: /traefik\n", "set TRAEFIK_API_BASE_PATH"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSecuredCluster(t)
			c.startTraefik("api:\n", testCase.setting)
			c.runScript(exitSuccess, "tidemark put "+traefikPrefix+"block.yml 'http: {routers: {block: {rule: Invalid, service: noop@internal}}}'")
			testnode.WaitUntil(t, "the agent reports: "+testCase.problem, func() bool {
				return strings.Contains(c.runScript(exitSuccess, "tidemark fleet"), testCase.problem)
			})
		})
	}
}

// startUDPEchoServer returns the server's address.
func startUDPEchoServer(t *testing.T) string {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	go func() {
		buffer := make([]byte, 16)
		for size, peer, err := server.ReadFrom(buffer); err == nil; size, peer, err = server.ReadFrom(buffer) {
			_, _ = server.WriteTo(buffer[:size], peer)
		}
	}()
	return server.LocalAddr().String()
}

// K1383 and K1441.
func TestTraefikStopsForwardingAfterTheDeletionOfAUDPRouter(t *testing.T) {
	c := startSecuredCluster(t)
	addresses := map[string]string{"dns": testnode.ReserveAddress(t), "ntp": testnode.ReserveAddress(t)}
	traefik := c.startTraefik("entryPoints:\n", fmt.Sprintf("entryPoints:\n  dns: {address: %s/udp}\n  ntp: {address: %s/udp}\n", addresses["dns"], addresses["ntp"]))
	isForwarded := func(name string, timeout time.Duration) bool {
		connection, err := net.Dial("udp", addresses[name])
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() }) // Another client with the same port would continue its session.
		require.NoError(t, connection.SetDeadline(time.Now().Add(timeout)))
		_, err = io.WriteString(connection, name)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 16))
		return err == nil
	}
	for name := range addresses {
		c.runScript(exitSuccess, fmt.Sprintf("tidemark put %s%[2]s.yml 'udp\t: {routers: {\"!%[2]s\": {entryPoints: [%[2]s], service: %[2]s}}, "+
			"services: {%[2]s: {loadBalancer: {servers: [{address: %[3]s}]}}}}'", traefikPrefix, name, startUDPEchoServer(t)))
	}
	c.waitUntilConfirmed()
	require.True(t, isForwarded("dns", progressTimeout))
	c.runScript(exitSuccess, "tidemark "+revokeInTraefik("dns")+" --wait-fleet")
	require.False(t, isForwarded("dns", time.Second))
	require.True(t, isForwarded("ntp", progressTimeout))

	agent := traefik.agent
	agent.stopProcess(syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(agent.arguments[slices.Index(agent.arguments, "--output-dir")+1]))
	c.runScript(exitSuccess, "tidemark "+revokeInTraefik("ntp"))
	agent.startProcess().waitUntilReady()
	c.waitUntilConfirmed()
	require.False(t, isForwarded("ntp", time.Second))
}

// K1383. The reload command's own UDP router has no entry point here.
func TestTraefikWithoutAUDPEntryPointConfirmsAUDPService(t *testing.T) {
	c := startSecuredCluster(t)
	c.startTraefik()
	c.writeConfirmed(client.NewPut(traefikPrefix+"dns.yml", []byte("udp: {services: {dns: {loadBalancer: {servers: [{address: '127.0.0.1:53'}]}}}}")))
}

// K1382.
func TestTraefikClosesTheConnectionsOfADeletedTCPRouter(t *testing.T) {
	c := startSecuredCluster(t)
	traefik := c.startTraefik()
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	t.Cleanup(backend.Close)
	c.runScript(exitSuccess, "tidemark put "+traefikPrefix+"db.yml 'tcp: {routers: {db: {rule: HostSNI(`*`), entryPoints: [web], service: db}}, "+
		"services: {db: {loadBalancer: {servers: [{address: "+backend.Listener.Addr().String()+"}]}}}}'")
	c.waitUntilConfirmed()
	httpClient := &http.Client{Transport: new(http.Transport), Timeout: progressTimeout} // It reuses one connection.
	t.Cleanup(httpClient.CloseIdleConnections)
	isForwarded := func() bool {
		response, err := httpClient.Get(traefik.web.url)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusNoContent
	}
	require.True(t, isForwarded())
	c.runScript(exitSuccess, "tidemark "+revokeInTraefik("db")+" --wait-fleet")
	var err error
	if isForwarded() {
		err = errors.New("the open connection reaches the backend")
	}
	knownbug.ExpectFailure(t, "K1382", err, "reaches the backend")
}

// K1387 and K1445.
func TestFileThatDisablesAnotherProvidersRouterFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"http": {"routers": {"unrelated": {"rule": "Invalid", "service": "noop@internal"},
			"secure": {"rule": "Host(\"secure.invalid\")", "service": "noop@internal", "tls": {}},
			"warned": {"rule": "Path(\"/warned\")", "service": "noop@internal", "middlewares": ["office@file"], "entryPoints": ["web", "unknown"]},
			"admin": {"rule": "Path(\"/admin\")", "service": "noop@internal", "middlewares": ["office@file"]}}}}`)
	}))
	t.Cleanup(provider.Close)
	const putFormat = "put " + traefikPrefix + "office.yml 'http: {middlewares: {office: {ipAllowList: {sourceRange: [%s]}}}}'"
	c.runScript(exitSuccess, "tidemark "+fmt.Sprintf(putFormat, "127.0.0.0/8"))
	traefik := c.startTraefik("providers:\n", "providers:\n  http: {endpoint: '"+provider.URL+"', pollInterval: 1s}\n")
	testnode.WaitUntil(t, "Traefik has the other provider's router", func() bool { return traefik.getDecision("admin") == "allow" })
	c.allowUsers("alice")
	c.requireRejected("put "+traefikPrefix+"tls.yml 'tls: {options: {default: {clientAuth: {clientAuthType: Invalid}}}}'", "secure@http")
	c.runScript(exitSuccess, "tidemark "+revokeInTraefik("tls")+" --wait-fleet")
	c.requireRejected(fmt.Sprintf(putFormat, "10.1.0/16"), "admin@http")
	c.requireRejected(revokeInTraefik("office"), "admin@http")
}

// K1450. The entry point adds office@file to every router.
func TestAnotherProvidersOwnErrorInTraefikDoesNotFailTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"tls": {"options": {"own": {"cipherSuites": ["Invalid"]}}}, "http": {
			"middlewares": {"own": {"ipAllowList": {"sourceRange": ["Invalid"]}}},
			"routers": {"invalid-rule": {"rule": "Invalid", "service": "noop@internal"},
				"missing-middleware": {"rule": "Path(\"/missing\")", "service": "noop@internal", "middlewares": ["missing"]},
				"invalid-middleware": {"rule": "Path(\"/invalid\")", "service": "noop@internal", "middlewares": ["own"]},
				"invalid-options": {"rule": "Host(\"secure.invalid\")", "service": "noop@internal", "tls": {"options": "own"}},
				"admin": {"rule": "Path(\"/admin\")", "service": "noop@internal"}}}}`)
	}))
	t.Cleanup(provider.Close)
	const putFormat = "put " + traefikPrefix + "office.yml 'http: {middlewares: {office: {ipAllowList: {sourceRange: [%s]}}}}'"
	c.runScript(exitSuccess, "tidemark "+fmt.Sprintf(putFormat, "127.0.0.0/8"))
	traefik := c.startTraefik("providers:\n", "providers:\n  http: {endpoint: '"+provider.URL+"', pollInterval: 1s}\n",
		"  web:\n", "  web:\n    http: {middlewares: [office@file]}\n")
	testnode.WaitUntil(t, "Traefik has the other provider's router", func() bool { return traefik.getDecision("admin") == "allow" })
	knownbug.ExpectFailure(t, "K1450", c.putAndConfirm(fmt.Sprintf(putFormat, "127.0.0.0/9")), "Traefik rejects the router")
}

// putAndConfirm returns the output of a command that waits for the fleet, if that fails.
func (c *securedCluster) putAndConfirm(command string) error {
	if output := c.runScript(exitSuccess, "tidemark "+command+" --wait-fleet 2>&1 || echo failed"); strings.HasSuffix(strings.TrimSpace(output), "failed") {
		return errors.New(output)
	}
	return nil
}

// startTraefikWithProvider adds an HTTP provider with configuration, which must have the router admin.
func (c *securedCluster) startTraefikWithProvider(configuration string) {
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, configuration) }))
	c.t.Cleanup(provider.Close)
	traefik := c.startTraefik("providers:\n", "providers:\n  http: {endpoint: '"+provider.URL+"', pollInterval: 1s}\n")
	testnode.WaitUntil(c.t, "Traefik has the other provider's router", func() bool { return traefik.getDecision("admin") == "allow" })
}

// K1471. Traefik drops both definitions, and disables every router with TLS.
func TestSecondDefaultTLSOptionsFailTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	c.startTraefikWithProvider(`{"tls": {"options": {"default": {"minVersion": "VersionTLS12"}}}, "http": {"routers": {
		"secure": {"rule": "Host(\"secure.invalid\")", "service": "noop@internal", "tls": {}},
		"admin": {"rule": "Path(\"/admin\")", "service": "noop@internal"}}}}`)
	c.allowUsers("alice")
	c.requireRejected("put "+traefikPrefix+"tls.yml 'tls: {options: {default: {minVersion: VersionTLS13}}}'", "secure@http")
}

func TestFileThatDisablesAnotherProvidersChainFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	const putFormat = "put " + traefikPrefix + "office.yml 'http: {middlewares: {office: {ipAllowList: {sourceRange: [%s]}}}}'"
	c.runScript(exitSuccess, "tidemark "+fmt.Sprintf(putFormat, "127.0.0.0/8"))
	c.startTraefikWithProvider(`{"http": {"middlewares": {"own": {"chain": {"middlewares": ["office@file"]}}},
		"routers": {"admin": {"rule": "Path(\"/admin\")", "service": "noop@internal", "middlewares": ["own"]}}}}`)
	var err error
	if c.putAndConfirm(fmt.Sprintf(putFormat, "10.1.0/16")) == nil {
		err = errors.New("an invalid middleware is confirmed")
	}
	knownbug.ExpectFailure(t, "K1387", err, "is confirmed")
}

// K1451.
func TestTraefikWithAnInsecureDashboardNamesTheSetting(t *testing.T) {
	c := startSecuredCluster(t)
	c.startTraefik("dashboard: false", "insecure: true")
	testnode.WaitUntil(t, "the agent names the setting", func() bool {
		return strings.Contains(c.runScript(exitSuccess, "tidemark fleet"), "api.insecure is set without dashboard: false")
	})
}

// K1475. A stub of curl records its arguments, and answers as a Traefik without errors does.
func TestReloadOfTraefikKeepsTheAPIPathOutOfArguments(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "current"), 0o700))
	const stub = `#!/bin/sh
echo "$*" >>"$TIDEMARK_OUTPUT_DIR/arguments"
case $* in */ping) printf 200 ;; *--output*) printf 418 ;; *--config*) cat >/dev/null; printf '[] 200' ;; *) printf '[] 200' ;; esac
`
	// A child writes the stub, because a concurrent fork of this process would keep it open for writing, and so not executable.
	command := exec.CommandContext(t.Context(), "sh", "-ec", `printf %s "$1" >"$TIDEMARK_OUTPUT_DIR/curl"; chmod +x "$TIDEMARK_OUTPUT_DIR/curl"
../deploy/traefik/reload-traefik http://traefik.invalid true; sed -n 's/.*prefixes: .\(.*\).$/\1/p' "$TIDEMARK_OUTPUT_DIR"/current/*.yml`, "sh", stub)
	command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "TIDEMARK_OUTPUT_DIR="+directory, "TIDEMARK_CURSOR=1", "TIDEMARK_EXECUTABLE=true")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	apiPrefix := strings.TrimSpace(string(output))
	require.Regexp(t, `^/tidemark-reload-\S+$`, apiPrefix)
	arguments, err := os.ReadFile(filepath.Join(directory, "arguments"))
	require.NoError(t, err)
	require.NotContains(t, string(arguments), apiPrefix)
}
