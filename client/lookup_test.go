package client

import (
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/testdns"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// TwoAddressHost resolves to 127.0.0.2 and 127.0.0.1.
const TwoAddressHost = "two.tidemark.test."

// lookupHooks maps each host of addHost to its onLookup.
var lookupHooks sync.Map

// The resolver is set before any goroutine uses the shared dialer.
func init() {
	dialer.Base.Resolver = testdns.NewResolver(func(host string) []byte {
		if host == TwoAddressHost {
			return []byte{2, 1}
		}
		onLookup, found := lookupHooks.Load(host)
		if !found {
			return nil
		}
		onLookup.(func())()
		return []byte{1}
	})
}

// addHost returns a new name of 127.0.0.1, whose lookups wait for onLookup.
func addHost(onLookup func()) string {
	host := strings.ToLower(rand.Text()) + ".tidemark.test."
	lookupHooks.Store(host, onLookup)
	return host
}

type statusServer struct {
	api.UnimplementedTidemarkServer
}

func (statusServer) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{}, nil
}

// connectAfterSilentHosts returns a client whose last endpoint is a statusServer. Lookups of
// the others get no answer, and their timeouts add up to more than those of the tests.
func connectAfterSilentHosts(t *testing.T, onLastLookup func()) *Client {
	const silentHostCount = 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer()
	api.RegisterTidemarkServer(server, statusServer{})
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	t.Cleanup(server.Stop)
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	var endpoints []string
	for range silentHostCount {
		endpoints = append(endpoints, net.JoinHostPort(addHost(func() { <-t.Context().Done() }), port))
	}
	c, err := New(Options{Endpoints: append(endpoints, net.JoinHostPort(addHost(onLastLookup), port))})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestGetStatusSkipsEndpointsWhoseLookupHangs(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := connectAfterSilentHosts(t, func() {}).GetStatus(ctx)
	require.NoError(t, err)
}

func TestEndpointsAreResolvedConcurrently(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	connectAfterSilentHosts(t, cancel)
	<-ctx.Done()
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the last endpoint's lookup did not start")
}
