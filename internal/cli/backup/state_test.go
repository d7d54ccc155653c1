package backup_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestBackupHoldsTheClusterStateWithoutTheRoster(t *testing.T) {
	stoppedClock := new(clock.Manual) // The export adds the elapsed time to the downtime.
	stoppedClock.Advance(time.Second)
	node := testnode.Start(t, testnode.Options{Service: service.Options{Clock: stoppedClock}})
	node.Writer.AdvanceTime(time.Millisecond) // The batches now have a time.
	var expected []clusterstate.Change
	for _, table := range []clusterstate.Table{clusterstate.Settings, clusterstate.Permissions, clusterstate.Revocations} {
		expected = append(expected, clusterstate.Change{Table: table, Key: "key", Value: "value"})
	}
	expected = append(expected, lease.Lease{ID: 7, TTL: lease.RoundUp(time.Hour)}.EncodeRow()) // It has ended, so no deadline is recomputed.
	update := peerpb.NewStateUpdate(append(expected, clusterstate.Change{Table: clusterstate.Roster, Key: "key", Value: "value"})...)
	require.NoError(t, node.Forwarder.Write(t.Context(), forward.Request{StateUpdate: update}).Err)

	var file bytes.Buffer
	source := backup.Source{Node: api.NewTidemarkClient(node.Connect(t, nil)), Timeout: time.Minute, Progress: func(int) {}}
	_, err := source.Write(t.Context(), &file)
	require.NoError(t, err)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.NotZero(t, opened.Cluster.MaxChangeTime)
	require.Equal(t, node.Store.GetHead().MaxChangeTime, opened.Cluster.MaxChangeTime)
	nodeState := node.Store.GetHead().State
	for _, row := range expected {
		require.Equal(t, row.Value, opened.Cluster.State.GetRow(row.Table, row.Key).Value)
	}
	for row := range nodeState.ListChanges() {
		if !row.Table.HoldsMembers() {
			require.Equal(t, nodeState.GetRow(row.Table, row.Key), opened.Cluster.State.GetRow(row.Table, row.Key))
		}
	}
	require.NotZero(t, nodeState.GetRows(clusterstate.Roster).GetCount())
	require.Zero(t, opened.Cluster.State.GetRows(clusterstate.Roster).GetCount())
}
