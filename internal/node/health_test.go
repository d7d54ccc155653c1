package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestHealthServiceFollowsReadiness(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// The replica's only seed is not running yet.
	seed := &config.Replica{Common: c.newSettings(auth.RoleReplica, "seed", testnode.ReserveAddress(t)), Region: "south", Join: c.replica.Join}
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "second", testnode.ReserveAddress(t)), Region: "south", Join: []string{seed.Listen}}
	c.runNode(node.OpenReplica(settings, c.environment))
	health := healthpb.NewHealthClient(c.connectWith(c.issueFiles(auth.RoleClient, "balancer"), settings.Listen))
	stream, err := health.Watch(ctx, &healthpb.HealthCheckRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	requireStatus := func(expected healthpb.HealthCheckResponse_ServingStatus) {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
		for _, service := range []string{"", api.Tidemark_ServiceDesc.ServiceName, "etcdserverpb.KV"} {
			response, err = health.Check(ctx, &healthpb.HealthCheckRequest{Service: service})
			require.NoError(t, err)
			require.Equal(t, expected, response.Status, service)
		}
	}
	requireStatus(healthpb.HealthCheckResponse_NOT_SERVING)
	c.runNode(node.OpenReplica(seed, c.environment))
	requireStatus(healthpb.HealthCheckResponse_SERVING)

	_, err = health.Check(ctx, &healthpb.HealthCheckRequest{Service: "unknown"})
	require.Equal(t, codes.NotFound, status.Code(err))
}
