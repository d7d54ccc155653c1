package client_test

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

type watchCountingNode struct {
	*fakeNode
	watchCount atomic.Int64
}

func (n *watchCountingNode) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	n.watchCount.Add(1)
	return n.fakeNode.Watch(request, stream)
}

// K371.
func TestMaxConnectionAgeNeitherMovesAClientNorMarksItsWatchStale(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	backend := cluster.startNode(t, fakeFaults{})
	preferred, fallback := &watchCountingNode{fakeNode: backend}, &watchCountingNode{fakeNode: backend}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.WithMaxConnectionAge(200 * time.Millisecond))
	api.RegisterTidemarkServer(server, preferred)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	c := connectClient(t, &fakeNode{address: listener.Addr().String()}, startServer(t, fallback))
	for update, err := range c.Watch(newContext(t, time.Minute), "", 1) {
		require.NoError(t, err)
		require.False(t, update.Stale, update.StaleReason)
		require.Zero(t, fallback.watchCount.Load())
		if preferred.watchCount.Load() >= 3 {
			break
		}
		cluster.putValue("key", "")
	}
}

// startSizeLimitingProxy resets each stream whose requests exceed 1 MiB in all, as nginx does by default.
func startSizeLimitingProxy(t *testing.T, backend *fakeNode) *fakeNode {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend.address})
	forwarder.Transport, forwarder.FlushInterval, forwarder.ErrorLog = &http.Transport{Protocols: &protocols}, -1, log.New(io.Discard, "", 0)
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header.Set("Server", "nginx/1.25.1")
		return nil
	}
	proxy := httptest.NewUnstartedServer(http.MaxBytesHandler(forwarder, 1<<20))
	proxy.Config.Protocols = &protocols
	proxy.Start()
	t.Cleanup(proxy.Close)
	return &fakeNode{address: proxy.Listener.Addr().String()}
}

// K373.
func TestNoWriteIsResentBehindTheDefaultSizeLimitOfNginx(t *testing.T) {
	t.Parallel()
	const writeCount, valueSize = 200, 100 << 10
	cluster := newFakeCluster("a")
	c, ctx := connectClient(t, startSizeLimitingProxy(t, cluster.startNode(t, fakeFaults{}))), newContext(t, time.Minute)
	cursors := make([]uint64, writeCount)
	var writes errgroup.Group
	for index := range cursors {
		writes.Go(func() (err error) {
			cursors[index], err = c.Put(ctx, fmt.Sprint(index), make([]byte, valueSize))
			return err
		})
	}
	require.NoError(t, writes.Wait())
	require.Equal(t, writeCount, len(cluster.getAttempts()))
	for index, cursor := range cursors {
		result, err := c.Get(ctx, fmt.Sprint(index))
		require.NoError(t, err)
		require.Equal(t, cursor, result.Version)
	}
}
