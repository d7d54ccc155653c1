package cli

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testdns"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

func TestEndpointProbeWaitsForASlowLookup(t *testing.T) {
	t.Parallel()
	const lookupDelay = 4 * time.Second // It exceeds gRPC's connect timeout.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(nil)
	go func() { _ = server.Serve(listener) }() // A failure shows in the probe.
	defer server.Stop()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	waitForDelay := sync.OnceFunc(func() { time.Sleep(lookupDelay) })
	resolver := testdns.NewResolver(func(string) []byte {
		waitForDelay()
		return []byte{1}
	})
	pool := transport.NewPool(transport.Network{Dialer: &rpc.Dialer{Base: net.Dialer{Resolver: resolver}}})
	defer pool.Close()

	flags := clientFlags{timeout: time.Minute}
	endpoints := flags.probeEndpoints(t.Context(), pool, []devcluster.NodeSpec{{Address: "voter.tidemark.test.:" + port}})
	require.Equal(t, codes.Unimplemented, status.Code(endpoints[0].Err), "the probe did not reach the server: %v", endpoints[0].Err)
}

func TestEndpointProbeAbandonsAnUnansweredLookupIfAnotherEndpointAnswers(t *testing.T) {
	t.Parallel()
	const commandTimeout = 8 * time.Second // It exceeds the probe's timeout, and the 5 s of a failover between name servers.
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	flags := addClientFlags(&cobra.Command{})
	flags.timeout = time.Minute
	network, err := flags.loadNetwork()
	require.NoError(t, err)
	resolver := testdns.NewResolver(func(string) []byte {
		<-t.Context().Done()
		return nil
	})
	network.Dialer = &rpc.Dialer{Base: net.Dialer{Resolver: resolver}}
	pool := transport.NewPool(network)
	defer pool.Close()
	nodes := []devcluster.NodeSpec{{Address: "unanswered.tidemark.test.:1"}, {Address: cluster.Endpoints[0]}}
	testnode.WaitUntil(t, "the second endpoint answers", func() bool { return flags.probeEndpoints(t.Context(), pool, nodes[1:])[0].Err == nil })
	ctx, cancel := context.WithTimeoutCause(t.Context(), commandTimeout, errors.New("probeEndpoints blocked until commandTimeout"))
	defer cancel()

	require.Error(t, flags.probeEndpoints(ctx, pool, nodes)[0].Err)
	require.NoError(t, context.Cause(ctx))
}

func TestStepsOfACommandShareTheirLookups(t *testing.T) {
	flags := addClientFlags(&cobra.Command{})
	first, err := flags.loadNetwork()
	require.NoError(t, err)
	second, err := flags.loadNetwork()
	require.NoError(t, err)
	require.Same(t, first.Dialer, second.Dialer)
}

func TestCommandsLeaveASilentAddressOfTheirHost(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	_, port, err := net.SplitHostPort(cluster.Endpoints[0])
	require.NoError(t, err)
	silent, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	require.NoError(t, err)
	t.Cleanup(func() { silent.Close() })
	endpoint := "two.tidemark.test.:" + port
	for name, callNode := range map[string]func(context.Context, transport.Network, *transport.Pool) error{
		"probe": func(ctx context.Context, _ transport.Network, pool *transport.Pool) error {
			flags := clientFlags{timeout: time.Minute}
			return flags.probeEndpoints(ctx, pool, []devcluster.NodeSpec{{Address: endpoint}})[0].Err
		},
		"status": func(ctx context.Context, _ transport.Network, pool *transport.Pool) error {
			if fetchStatuses(ctx, pool, []string{endpoint})[0] == nil {
				return errors.New("fetchStatuses returned no status")
			}
			return nil
		},
		"admin": func(ctx context.Context, network transport.Network, _ *transport.Pool) error {
			return admin.Call(ctx, network, []string{endpoint}, func(voter peerpb.AdminClient) error {
				_, err := voter.GetCommandHeader(ctx, &peerpb.GetCommandHeaderRequest{})
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			resolver := testdns.NewResolver(func(string) []byte { return []byte{2, 1} })
			network, err := addClientFlags(&cobra.Command{}).loadNetwork()
			require.NoError(t, err)
			network.Dialer = &rpc.Dialer{Base: net.Dialer{Resolver: resolver}}
			pool := transport.NewPool(network)
			defer pool.Close()
			require.NoError(t, callNode(t.Context(), network, pool))
		})
	}
}
