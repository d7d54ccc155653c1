package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func exportTTLClock(t *testing.T, node *testnode.Instance) lease.TTLTimestamp {
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleAdministrator})
	exported, err := node.Service.ExportClusterState(ctx, service.ReadOptions{})
	require.NoError(t, err)
	changes, err := clusterstate.ParseChanges(exported.Rows)
	require.NoError(t, err)
	return lease.GetDowntime(new(clusterstate.State).ApplyChanges(changes...)).ReadClock(exported.Head.Uptime)
}

func TestBackupCountsTheTimeSinceTheLastBatchForTTLs(t *testing.T) {
	const silence = grantTTL / 2
	n := startTTLNode(t)
	before := exportTTLClock(t, n.Instance)
	n.clock.Advance(silence)
	after := exportTTLClock(t, n.Instance)
	require.False(t, after.IsLowerBound)
	require.GreaterOrEqual(t, after.Time-before.Time, lease.RoundDown(silence))
	require.LessOrEqual(t, after.Time-before.Time, lease.RoundUp(silence+silence/100))
}

func TestBackupOfANodeWithoutATTLClockSampleHasAGap(t *testing.T) {
	node := testnode.Start(t, testnode.Options{Service: service.Options{Clock: new(clock.Manual)}}) // The time 0 stands for no proof.
	node.Put(t, "key", "value")
	require.False(t, lease.GetDowntime(node.Store.GetHead().State).HasGap)
	require.True(t, exportTTLClock(t, node).IsLowerBound)
}
