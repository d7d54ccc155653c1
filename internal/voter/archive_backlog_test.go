package voter_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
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
	require.NoError(t, writer.forwarder.Write(t.Context(), forward.Request{Transaction: largePut}).Err)
	require.Zero(t, c.archiveBacklogPercent.Load(), "the write was saved while the archives were behind")
}

// The backlog never falls, and the puts need minutes at the least rate.
func TestBarrierAndLeaseCallPassTheWritesThatTheArchivesHoldBack(t *testing.T) {
	c := startClusterWithSegmentSize(t, consensus.DefaultLimits, 64<<10)
	writer, _ := c.splitRoles()
	c.archiveBacklogPercent.Store(100)
	largePut := txn.New(txn.NewPut([]byte("large"), make([]byte, kv.MaxValueSize)))
	require.NoError(t, writer.forwarder.Write(t.Context(), forward.Request{Transaction: largePut}).Err)
	require.NoError(t, writer.putKey("small").Err)

	var resultCount atomic.Int64
	const putCount = 200
	for index := range putCount {
		request := forward.Request{Transaction: txn.New(txn.NewPut([]byte("key"), make([]byte, 32<<10))), Client: identity.Client{Name: fmt.Sprint(index)}}
		writer.forwarder.Submit(request, func(forward.Result) { resultCount.Add(1) })
	}
	for range 3 {
		_, err := writer.forwarder.PassBarrier(t.Context())
		require.NoError(t, err)
		grant := &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_GRANT, TtlMs: 60_000}
		require.NoError(t, writer.forwarder.Write(t.Context(), forward.Request{Lease: grant}).Err)
	}
	require.Less(t, resultCount.Load(), int64(putCount))
}
