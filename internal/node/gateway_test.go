package node_test

import (
	"bufio"
	"crypto/x509"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestEtcdGatewayIsServedOnTheGRPCAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)
	// The key is billing/a.
	const put, rangeRequest = `{"key":"YmlsbGluZy9h","value":"MQ=="}`, `{"key":"YmlsbGluZy9h"}`
	for _, offersHTTP2 := range []bool{false, true} {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: offersHTTP2}}
		sendRequest := func(method, path, body, origin string) *http.Response {
			request, err := http.NewRequestWithContext(t.Context(), method, "https://"+c.replica.Listen+path, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Origin", origin)
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			return response
		}
		watch := sendRequest(http.MethodPost, "/v3/watch", `{"create_request":`+rangeRequest+`}`, "")
		require.Equal(t, "no", watch.Header.Get("X-Accel-Buffering"))
		for _, test := range []struct {
			method, path, body, origin string
			code                       int
			expected                   string
		}{
			{http.MethodGet, "/version", "", "", http.StatusOK, `"etcdserver":"3.`},
			{http.MethodGet, "/health?serializable=true", "", "", http.StatusOK, `"health":"true"`},
			{http.MethodPost, "/v3/kv/put", put, "https://example.com", http.StatusForbidden, "Origin"},
			{http.MethodPost, "/v3/kv/put", `{"key":"eA=="}`, "", http.StatusForbidden, "permission denied"},
			{http.MethodPost, "/v3/kv/put", put, "", http.StatusOK, `"revision"`},
			{http.MethodPost, "/v3/kv/range", rangeRequest, "", http.StatusOK, `"MQ=="`},
			{http.MethodPost, "/v3/kv/txn", `{"compare":[{}` + strings.Repeat(",{}", 1<<17) + "]}", "", http.StatusBadRequest, "objects"},
			{http.MethodPost, "/v3/auth/enable", "{}", "", http.StatusNotImplemented, "Auth service"},
		} {
			response := sendRequest(test.method, test.path, test.body, test.origin)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Contains(t, string(body), test.expected)
			require.Equal(t, test.code, response.StatusCode, test.path)
		}
		lines := bufio.NewScanner(watch.Body)
		for !strings.Contains(lines.Text(), `"MQ=="`) {
			require.True(t, lines.Scan(), "the watch has ended")
		}
		require.NoError(t, watch.Body.Close())
	}

	connection, err := grpc.NewClient(c.replica.Listen, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	require.NoError(t, err)
	defer connection.Close()
	_, err = pb.NewKVClient(connection).Put(t.Context(), &pb.PutRequest{Key: []byte("billing/a"), Value: make([]byte, 1<<20)}, grpc.UseCompressor(gzip.Name))
	require.NoError(t, err)
}

func TestGoClientReconnectsAtTheMaximumConnectionAge(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	settings := &config.Replica{
		Common: c.newSettings(auth.RoleReplica, "second", testnode.ReserveAddress(t)),
		Region: "south", Join: c.replica.Join, MaxConnectionAge: 100 * time.Millisecond,
	}
	settings.Advertise = "[" + strings.Replace(settings.Listen, ":", "]:", 1)
	replica := c.runNode(node.OpenReplica(settings, c.environment))
	require.Equal(t, settings.Listen, replica.GetService().GetStatus().Address)
	testnode.WaitUntil(t, "the replica serves", func() bool { return replica.GetService().CheckServing() == nil })

	var handshakeCount atomic.Int64
	tlsConfig := c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)
	tlsConfig.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error {
		handshakeCount.Add(1)
		return nil
	}
	connected, err := client.New(client.Options{Endpoints: []string{settings.Listen}, TLS: tlsConfig})
	require.NoError(t, err)
	defer connected.Close()
	_, err = connected.GetStatus(t.Context())
	require.NoError(t, err)
	firstCount := handshakeCount.Load()
	testnode.WaitUntil(t, "the idle client opens a new session", func() bool { return handshakeCount.Load() >= 2*firstCount })
}
