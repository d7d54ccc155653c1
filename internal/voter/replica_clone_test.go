package voter_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// buildReplicaDisk returns the disk of a replica that has installed the index of source.
func buildReplicaDisk(t *testing.T, source *store.Store) *faultfs.Memory {
	disk := faultfs.NewMemory(0)
	copied, err := store.Open(store.Options{FS: disk, Directory: "/data/store", Clock: clock.System{}})
	require.NoError(t, err)
	export, err := source.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := copied.BeginInstall()
	for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(data)))
	}
	require.NoError(t, install.Commit())
	_, err = copied.Sync()
	require.NoError(t, errors.Join(err, copied.Close()))
	return disk
}

func TestVoterOnTheStoreOfAReplicaCopiesTheRequestIDsBeforeItsAdmission(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	// The value is empty, so the index alone is a complete store.
	require.NoError(t, writer.forwarder.Write(t.Context(), forward.Request{ID: "first", Transaction: txn.New(txn.NewPut([]byte("key"), nil))}).Err)
	cloned := followers[0]
	cloned.crashNode()
	cloned.fs = buildReplicaDisk(t, writer.store)
	cloned.startNode()
	c.waitForAdmission(c.nodes...)

	expected, _ := writer.store.GetRetainedRequestUsage(nil)
	actual, _ := cloned.store.GetRetainedRequestUsage(nil)
	require.NotZero(t, expected)
	require.Equal(t, expected, actual)
}
