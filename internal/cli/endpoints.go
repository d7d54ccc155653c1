package cli

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/transport"
)

// statusTimeout bounds fetchStatuses, for each IP address of an endpoint.
const statusTimeout = 2 * time.Second

// runWithPool calls run with the selected endpoints, and a pool for connections to them.
func (f *clientFlags) runWithPool(run func(pool *transport.Pool, endpoints []string) error) error {
	return f.runWithConnectTimeout(0, run)
}

// runWithConnectTimeout is runWithPool with timeout as transport.Network.ConnectTimeout.
func (f *clientFlags) runWithConnectTimeout(timeout time.Duration, run func(pool *transport.Pool, endpoints []string) error) error {
	network, endpoints, err := f.resolveTarget()
	if err != nil {
		return err
	}
	network.ConnectTimeout = timeout
	pool := transport.NewPool(network)
	defer pool.Close()
	return run(pool, endpoints)
}

// fetchStatuses asks all endpoints at once. The status of one that fails is nil.
func fetchStatuses(ctx context.Context, pool *transport.Pool, endpoints []string) []*api.NodeStatus {
	return fetchStatusesWithTimeout(ctx, pool, endpoints, statusTimeout)
}

func fetchStatusesWithTimeout(ctx context.Context, pool *transport.Pool, endpoints []string, timeout time.Duration) []*api.NodeStatus {
	statuses := make([]*api.NodeStatus, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() {
			if pool.WaitForLookup(ctx, endpoint) != nil {
				return
			}
			_ = pool.TryEachIP(ctx, endpoint, func() (err error) {
				statuses[index], err = fetchStatus(ctx, pool, endpoint, timeout)
				return err
			})
			if statuses[index] != nil {
				pool.LimitLookups()
			}
		})
	}
	calls.Wait()
	return statuses
}

func fetchStatus(ctx context.Context, pool *transport.Pool, endpoint string, timeout time.Duration) (nodeStatus *api.NodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = pool.UseConnection(endpoint, func(connection *grpc.ClientConn) (err error) {
		node, startTime := api.NewTidemarkClient(connection), time.Now()
		nodeStatus, err = node.GetStatus(ctx, &api.GetStatusRequest{})
		// A connection attempt to a silent endpoint ends before timeout. One that is refused at once is not repeated.
		if status.Code(err) == codes.Unavailable && time.Since(startTime) >= statusTimeout {
			nodeStatus, err = node.GetStatus(ctx, &api.GetStatusRequest{}, grpc.WaitForReady(true))
		}
		return err
	})
	return nodeStatus, err
}
