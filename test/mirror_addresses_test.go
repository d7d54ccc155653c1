package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

func TestOpenStreamLearnsOfANewReplica(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	const name = "eu-west-replica-1"
	s.waitUntilServing(name)
	stream, err := api.NewTidemarkClient(s.connectNode(name)).Subscribe(t.Context())
	require.NoError(t, err)
	request := &api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: [][]byte{[]byte("policy/")}, AllowStale: true}, HeartbeatTime: new(uint64(1))}
	require.NoError(t, stream.Send(request))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, s.getStatus(name).ClusterId, response.ClusterId)

	added, err := s.cluster.AddReplicas("eu-west", 1)
	require.NoError(t, err)
	address := s.getAddresses(devcluster.GetNames(added))[0]
	for heartbeatTime, deadline := uint64(2), time.Now().Add(progressTimeout); !slices.Contains(response.NodeAddresses, address); heartbeatTime++ {
		require.True(t, time.Now().Before(deadline), "no response has named %s", address)
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, stream.Send(&api.SubscribeRequest{HeartbeatTime: &heartbeatTime}))
		response, err = stream.Recv()
		require.NoError(t, err)
	}
}
