package bench

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// slowJoinCluster returns no replica until all of them have been requested.
type slowJoinCluster struct {
	Cluster
	remainingCount atomic.Int32
	allRequested   chan struct{}
}

func (c *slowJoinCluster) AddReplica(ctx context.Context, region string) (Endpoint, error) {
	if c.remainingCount.Add(-1) == 0 {
		close(c.allRequested)
	}
	select {
	case <-c.allRequested:
		return c.Cluster.AddReplica(ctx, region)
	case <-ctx.Done():
		return Endpoint{}, ctx.Err()
	}
}

func TestJoinsStartWhileEarlierOnesAreIncomplete(t *testing.T) {
	t.Parallel()
	const joinCount = 3
	system := System{Start: func(ctx context.Context, options ClusterOptions) (Cluster, error) {
		memory, err := newMemorySystem(noDefect).Start(ctx, options)
		cluster := &slowJoinCluster{Cluster: memory, allRequested: make(chan struct{})}
		cluster.remainingCount.Store(joinCount)
		return cluster, err
	}}
	settings := Settings{
		Dataset: workload.Dataset{Seed: 1, KeyCount: 500, ValueSize: 200}, Rate: 200,
		Duration: joinCount * 100 * time.Millisecond, JoinInterval: 100 * time.Millisecond, Topology: topology.GetDefault(), Directory: t.TempDir(),
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := Execute(ctx, Scenario{Measure: measureMainJob}, system, settings)
	require.NoError(t, err)
	require.EqualValues(t, joinCount, result.GetFigure("joins"))
}
