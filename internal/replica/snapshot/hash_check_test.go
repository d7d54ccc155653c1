package snapshot

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
)

// K1370: a request for the hash can time out in the queue that the chunks cause.
func TestFailedHashRequestEndsATransferOnlyAfterItsLastChunk(t *testing.T) {
	for _, isVoterAvailable := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newTransferFixture(t, faultfs.NewMemory(0))
			f.putKeys(2000, 1000, 1)
			f.byteDelay.Store(int64(5 * time.Microsecond))
			export, err := f.filled.ExportSnapshot(false)
			require.NoError(t, err)
			var remainingSize, failureCount atomic.Int64
			for chunk, err := export.ReadChunk(); err == nil; chunk, err = export.ReadChunk() {
				remainingSize.Add(int64(len(chunk)))
			}
			export.Close()

			errTimeout := errors.New("the request has timed out")
			transfer := IndexTransfer{Store: f.joiner, Pool: f.pool, Source: f.source.peer, OnReceive: func(size int) { remainingSize.Add(-int64(size)) }}
			transfer.FetchHash = func(ctx context.Context, index uint64) ([]byte, error) {
				if remainingSize.Load() > 0 || !isVoterAvailable {
					failureCount.Add(1)
					return nil, errTimeout
				}
				hash, err := f.filled.ComputeSnapshotHash(ctx, index)
				return hash[:], err
			}
			if err := transfer.Install(t.Context(), func() {}); isVoterAvailable {
				require.NoError(t, err)
				require.Equal(t, f.filled.GetHead().Position, f.joiner.GetHead().Position)
			} else {
				require.ErrorIs(t, err, errTimeout)
				require.Zero(t, f.joiner.GetHead().Index)
			}
			require.Greater(t, failureCount.Load(), int64(1), "the request is repeated while chunks arrive")
		})
	}
}
