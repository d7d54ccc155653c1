package node_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestReplicaBuffersOnlyItsWindowOfAnUnreadStream(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	network := transport.Network{Dialer: &net.Dialer{}, TLS: c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)}
	connection, err := network.Connect(c.replica.Listen, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	client, key := api.NewTidemarkClient(connection), []byte("billing/large")
	saved, err := client.Put(testnode.NewContext(t), &api.PutRequest{Key: key, Value: []byte(strings.Repeat("v", 200<<10))})
	require.NoError(t, err)
	require.Equal(t, api.Outcome_OUTCOME_SAVED, saved.Outcome, saved.Reason)

	// The responses fill the client's window, so the replica stops reading requests.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	stream, err := client.StreamGets(ctx)
	require.NoError(t, err)
	const keyCount = 1000
	request := &api.GetBatch{Keys: bytes.Repeat(key, keyCount), KeySizes: slices.Repeat([]uint32{uint32(len(key))}, keyCount)}
	sentSize := 0
	for stream.Send(request) == nil {
		sentSize += request.SizeVT()
	}
	require.Positive(t, sentSize)
	require.Less(t, sentSize, 2<<20)
}

func TestClientsCannotLockOutNodes(t *testing.T) {
	t.Parallel()
	c, ctx := startLimitedCluster(t, 1), testnode.NewContext(t)
	network := transport.Network{Dialer: &net.Dialer{}, TLS: c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)}
	connect := func(address string) *grpc.ClientConn {
		connection, err := network.Connect(address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	getStatus := func(connection *grpc.ClientConn) error {
		_, err := api.NewTidemarkClient(connection).GetStatus(ctx, &api.GetStatusRequest{})
		return err
	}
	var admitted *grpc.ClientConn
	for _, voter := range c.voters {
		admitted = connect(voter.Listen)
		testnode.WaitUntil(t, "the client has the slot", func() bool { return getStatus(admitted) == nil })
	}
	address := c.voters[len(c.voters)-1].Listen
	excess := connect(address)
	require.ErrorContains(t, excess.Invoke(ctx, peerpb.Forwarding_Forward_FullMethodName, &peerpb.ForwardRequest{}, nil), "may not call")
	require.ErrorContains(t, getStatus(excess), "limit of 1 client connections")

	joiner := c.runNode(node.OpenReplica(&config.Replica{Common: c.newSettings(auth.RoleReplica, "joiner", "127.0.0.1:0"), Region: "up", Join: []string{address}}, c.environment))
	testnode.WaitUntil(t, "a new replica serves", func() bool { return joiner.GetService().CheckServing() == nil })
	require.True(t, excess.WaitForStateChange(ctx, connectivity.Ready), "the excess connection stayed open")
	require.NoError(t, admitted.Close())
	testnode.WaitUntil(t, "another client gets the slot", func() bool { return getStatus(excess) == nil })
}

func TestSocketsWithoutAHandshakeHoldNoSlot(t *testing.T) {
	t.Parallel()
	const maxConnections = 2
	c := startLimitedCluster(t, maxConnections)
	voter, tlsConfig := c.voters[2], c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)
	for _, address := range slices.Repeat([]string{voter.Listen, voter.HTTPListen}, 2*maxConnections) {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
	}
	connection, err := transport.Network{Dialer: &net.Dialer{}, TLS: tlsConfig}.Connect(voter.Listen)
	require.NoError(t, err)
	defer connection.Close()
	_, err = api.NewTidemarkClient(connection).GetStatus(testnode.NewContext(t), &api.GetStatusRequest{})
	require.NoError(t, err)

	// Each call leaves a connection of its own open, unless the node closes it.
	sendHTTPRequest := func(method, path, body string) int {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: testnode.Timeout}
		t.Cleanup(httpClient.CloseIdleConnections)
		request, err := http.NewRequest(method, "https://"+voter.HTTPListen+path, strings.NewReader(body))
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		return response.StatusCode
	}
	getHTTPStatus := func(path string) int { return sendHTTPRequest(http.MethodGet, path, "") }
	for range maxConnections {
		require.Equal(t, http.StatusOK, getHTTPStatus("/v1/status"))
	}
	require.Equal(t, http.StatusTooManyRequests, getHTTPStatus("/v1/status"))
	require.Equal(t, http.StatusTooManyRequests, sendHTTPRequest(http.MethodPost, "/v1/put", `{"key": "a"}`))
	require.Equal(t, http.StatusGatewayTimeout, sendHTTPRequest(http.MethodPost, "/v1/put", `{"key": "a", "options": {"request_id": "1"}}`))
	for _, path := range []string{"/livez", "/readyz", "/metrics"} {
		require.Equal(t, http.StatusOK, getHTTPStatus(path), path)
	}
}
