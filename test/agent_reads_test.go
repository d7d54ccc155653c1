package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestAgentServesReadsOfItsPrefixesAndNothingElse(t *testing.T) {
	c := startSecuredCluster(t)
	address := testnode.ReserveAddress(t)
	agent := c.startAgent("local", "--prefix", "policy/a/", "--listen", address, "--data-dir", t.TempDir())
	c.runScript(exitSuccess, "tidemark put policy/b 0; tidemark put policy/a/1 one --ttl 1h; tidemark put policy/a/2 two --wait-fleet")

	stdout, _ := runCommand(t, exitSuccess, "get", "policy/a/2", "--endpoint", address)
	require.Contains(t, stdout, "two")
	runCommand(t, exitNotFound, "get", "policy/a/3", "--endpoint", address)
	_, stderr := runCommand(t, exitFailure, "get", "policy/b", "--endpoint", address)
	require.Contains(t, stderr, "outside the mirror's prefixes")
	stdout, stderr = runCommand(t, exitRefused, "put", "policy/a/2", "changed", "--endpoint", address)
	require.Contains(t, stdout+stderr, "an agent serves only reads")
	c.runScript(exitSuccess, "tidemark put policy/a/3 three")
	runCommand(t, exitSuccess, "get", "policy/a/3", "--linearizable", "--endpoint", address)

	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	health, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)

	for _, call := range []struct {
		method, path, body string
		status             int
		text               string
	}{
		{http.MethodGet, "/v1/get?key=policy/a/1", "", http.StatusOK, `"ttl_ms"`},
		{http.MethodGet, "/v1/list?prefix=policy/a/", "", http.StatusOK, `"three"`},
		{http.MethodGet, "/v1/list?prefix=policy/", "", http.StatusForbidden, "outside"},
		{http.MethodGet, "/v1/get?key=policy/a/1&at_cursor=1", "", http.StatusBadRequest, "keeps no history"},
		{http.MethodGet, "/v1/get?key=policy/a/1&cluster_id=other", "", http.StatusBadRequest, "expected other"},
		{http.MethodGet, "/v1/watch?prefix=policy/a/", "", http.StatusNotImplemented, "no watches"},
		{http.MethodPost, "/v1/delete", `{"key":"policy/a/1"}`, http.StatusForbidden, `"refused"`},
		{http.MethodPost, "/v1/delete", `{"key":"policy/a/1","options":{"request_id":"retry"}}`, http.StatusGatewayTimeout, `"unknown"`},
		{http.MethodGet, "/opa/bundles/tidemark", "", http.StatusConflict, `"policy/a/1" is not JSON`},
		{http.MethodGet, "/metrics", "", http.StatusOK, "tidemark_agent_records 3\n"},
	} {
		status, body := agent.sendRequest(call.method, call.path, call.body)
		require.Equal(t, call.status, status, "%s: %s", call.path, body)
		require.Contains(t, body, call.text)
	}

	require.Equal(t, exitSuccess, agent.stopProcess(syscall.SIGTERM))
	c.runScript(exitSuccess, "tidemark delete policy/a/1 --wait-fleet --timeout 3s")
}

func TestAgentListsPagesAtOneCursorOnAUnixSocket(t *testing.T) {
	c := startSecuredCluster(t)
	directory, err := os.MkdirTemp("", "agent") // The path of a socket has at most 107 bytes.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	address := "unix:" + filepath.Join(directory, "socket")
	agent := c.startAgent("local", "--prefix", "policy/", "--listen", address)
	agent.stopProcess(syscall.SIGKILL)
	agent.startProcess().waitUntilReady()
	c.writeConfirmed(client.NewPut("policy/1", nil), client.NewPut("policy/2", nil), client.NewPut("policy/3", nil))
	channel, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer channel.Close()
	stub := api.NewTidemarkClient(channel)

	request := &api.ListRequest{Prefix: []byte("policy/"), Limit: 2}
	first, err := stub.List(testnode.NewContext(t), request)
	require.NoError(t, err)
	require.Len(t, first.Records, 2)
	c.writeConfirmed(client.NewDelete("policy/3"), client.NewPut("policy/4", nil))
	request.StartKey, request.Options = first.NextKey, &api.ReadOptions{AtCursor: first.Header.Cursor}
	second, err := stub.List(testnode.NewContext(t), request)
	require.NoError(t, err)
	require.Equal(t, "1 policy/3 ", fmt.Sprintf("%d %s %s", len(second.Records), second.Records[0].Key, second.NextKey))

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = stub.Get(ctx, &api.GetRequest{Key: []byte("policy/1"), Options: &api.ReadOptions{MinCursor: 1 << 40}})
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
}

// The voters stop, so no deletion is saved.
func TestAgentRemovesTheFileOfAKeyWhoseTTLEndsInAnOutage(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	agent := c.startAgent("local", "--prefix", "policy/", "--output-dir", directory, "--allow-stale")
	c.runScript(exitSuccess, "tidemark put policy/lasting 1; tidemark put policy/temporary 1 --ttl 3s --wait-fleet")
	require.FileExists(t, filepath.Join(directory, "current/policy/temporary"))
	for _, voter := range c.voters {
		voter.stopNode()
	}
	testnode.WaitUntil(t, "the file is removed", func() bool {
		_, err := os.Stat(filepath.Join(directory, "current/policy/temporary"))
		return os.IsNotExist(err)
	})
	require.FileExists(t, filepath.Join(directory, "current/policy/lasting"))
	status, body := agent.sendRequest(http.MethodGet, "/v1/get?key=policy/lasting", "")
	require.Equal(t, http.StatusOK, status, body)
}

func TestAgentOutlivesItsCertificate(t *testing.T) {
	const lifetime = 6 * time.Second
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin permissions grant --read policy/ --client "+getServiceID(0))
	files, expiry := c.authority.IssueFiles(auth.RoleClient, getServiceID(0), lifetime), time.Now().Add(lifetime)
	arguments := []string{"--prefix", "policy/", "--endpoint", c.replica.settings.Listen, "--tls-ca", files.CAFile}
	agents := []*serverProcess{
		newAgent(t, "files", append(arguments, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile)...).startProcess(),
		newAgent(t, "spiffe", append(arguments, "--workload-api", startMockWorkloadAPI(t, files))...).startProcess(),
	}
	for _, agent := range agents {
		agent.waitUntilReady()
	}
	c.authority.IssueFiles(auth.RoleClient, getServiceID(0), time.Hour)

	time.Sleep(time.Until(expiry) + time.Second)
	require.Contains(t, c.runScript(exitSuccess, "tidemark put policy/key renewed --wait-fleet"), "2 of 2 agents")
	for _, agent := range agents {
		_, body := agent.sendRequest(http.MethodGet, "/v1/get?key=policy/key", "")
		require.Contains(t, body, "renewed")
	}
}

func TestAgentRefusesUnsafeOrUselessFlags(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for expected, arguments := range map[string][]string{
		"would deliver nothing":               nil,
		"is not loopback":                     {"--http-listen", ":0"},
		"--reload-command needs --output-dir": {"--listen", "127.0.0.1:0", "--reload-command", "true"},
		"--reload-command is empty":           {"--output-dir", "files", "--reload-command", ""},
		"expected at least 3s":                {"--http-listen", "127.0.0.1:0", "--opa-validity", "1s"},
	} {
		_, stderr := runCommand(t, exitUsage, append([]string{"agent", "--name", "a", "--prefix", "p/", "--endpoint", listener.Addr().String()}, arguments...)...)
		require.Contains(t, stderr, expected)
	}
}
