package node_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestConnectionAgeEndsAConnectionThatOffersBothHTTPVersions(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	settings := &config.Replica{
		Common: c.newSettings(auth.RoleReplica, "second", testnode.ReserveAddress(t)),
		Region: "south", Join: c.replica.Join, MaxConnectionAge: 100 * time.Millisecond,
	}
	replica := c.runNode(node.OpenReplica(settings, c.environment))
	testnode.WaitUntil(t, "the replica serves", func() bool { return replica.GetService().CheckServing() == nil })
	transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)}
	defer transport.CloseIdleConnections()
	connections := map[*tls.Conn]bool{}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connections[info.Conn.(*tls.Conn)] = true }})
	testnode.WaitUntil(t, "the client has reconnected", func() bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+settings.Listen+"/v3/kv/range", strings.NewReader(`{"key":"YmlsbGluZy9h"}`))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, "HTTP/2.0 200 OK", response.Proto+" "+response.Status)
		return len(connections) > 1
	})
}
