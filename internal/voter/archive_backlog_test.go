package voter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestWriteWaitsUntilTheArchivesCatchUp(t *testing.T) {
	// With the default size, the large put makes the disk in memory allocate 17 MiB, which can stall it under the race detector.
	const logSegmentSize = 64 << 10
	c := startClusterWithSegmentSize(t, consensus.DefaultLimits, logSegmentSize)
	writer, _ := c.splitRoles()
	c.archiveBacklogPercent.Store(100)
	largePut := txn.New(txn.NewPut([]byte("large"), make([]byte, kv.MaxValueSize))) // That takes 16 s at the least rate.
	require.NoError(t, writer.forwarder.Write(t.Context(), forward.Request{Transaction: largePut}).Err)

	time.AfterFunc(300*time.Millisecond, func() { c.archiveBacklogPercent.Store(0) })
	require.NoError(t, writer.putKey("next").Err)
	require.Zero(t, c.archiveBacklogPercent.Load(), "the write was saved while the archives were behind")
}
