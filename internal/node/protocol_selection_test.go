package node_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

// reverseProxy takes plaintext requests, and offers both HTTP versions to the replica, as Traefik does.
type reverseProxy struct {
	*httptest.Server
	upstreamCount atomic.Int64
	connection    *grpc.ClientConn
}

func (c *testCluster) startReverseProxy(files config.TLS) *reverseProxy {
	credentials, err := auth.LoadCredentials(files)
	require.NoError(c.t, err)
	proxy, dialer := &reverseProxy{}, tls.Dialer{Config: credentials.NewClientConfig(auth.RoleReplica)}
	dialer.Config.NextProtos = []string{"h2", "http/1.1"}
	handler := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "https", Host: c.replica.Listen})
		request.Out.Body = request.In.Body // The end of a response then ends its request.
	}}
	transport := &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		proxy.upstreamCount.Add(1)
		return dialer.DialContext(ctx, network, address)
	}}
	handler.Transport = transport
	proxy.Server = httptest.NewUnstartedServer(handler)
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	proxy.connection, err = grpc.NewClient(proxy.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		proxy.connection.Close()
		proxy.Close()
		transport.CloseIdleConnections()
	})
	return proxy
}

func TestProxyMixesGRPCAndJSONOnOneConnection(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	proxy := c.startReverseProxy(c.issueFiles(auth.RoleClient, "billing"))
	kv, value := pb.NewKVClient(proxy.connection), strings.Repeat("v", 1<<20)
	_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("billing/a"), Value: []byte(value)})
	require.NoError(t, err)

	for _, test := range []struct{ method, path, body, expected string }{
		{http.MethodGet, "/health", "", `"health":"true"`},
		{http.MethodPost, "/v3/kv/range", `{"key":"YmlsbGluZy9h","count_only":true}`, `"count":"1"`},
	} {
		request, err := http.NewRequestWithContext(ctx, test.method, proxy.URL+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		response, err := proxy.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(body), test.expected, response.Status)
	}
	_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte("other")})
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)

	native, err := client.New(client.Options{Endpoints: []string{proxy.Listener.Addr().String()}})
	require.NoError(t, err)
	defer native.Close()
	_, err = native.Put(ctx, "billing/b", []byte(value))
	require.NoError(t, err)
	response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("billing/b")})
	require.NoError(t, err)
	require.Equal(t, value, string(response.Kvs[0].Value))
	require.EqualValues(t, 1, proxy.upstreamCount.Load())

	// The calls of another connection have their own certificate.
	stranger := c.startReverseProxy(c.issueFiles(auth.RoleClient, "stranger"))
	_, err = pb.NewKVClient(stranger.connection).Range(ctx, &pb.RangeRequest{Key: []byte("billing/b")})
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
}

func TestNodeEndsTheOpenStreamsOfAProxy(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	files := c.issueFiles(auth.RoleClient, "billing")
	watches := pb.NewWatchClient(c.startReverseProxy(files).connection)
	openStream := func() pb.Watch_WatchClient {
		stream, err := watches.Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, response.Created)
		return stream
	}
	waitForEnd := func(stream pb.Watch_WatchClient) (err error) {
		for err == nil {
			_, err = stream.Recv()
		}
		require.NoError(t, ctx.Err())
		return err
	}

	invalid, revoked := openStream(), openStream()
	require.NoError(t, invalid.SendMsg(&pb.PutRequest{Key: []byte{0xff}}))
	require.ErrorContains(t, waitForEnd(invalid), "WatchCreateRequest is malformed")
	require.NoError(t, c.revokeCertificate(c.readCertificate(files)))
	require.Error(t, waitForEnd(revoked))
}
