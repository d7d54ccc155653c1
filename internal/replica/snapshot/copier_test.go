package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

// startLateJoiner starts the copy of a joiner that lacks its source's newest batch, and returns once the copy is blocked.
func startLateJoiner(t *testing.T) (joiner *store.Store, lateBatch batch.Batch) {
	f := newTransferFixture(t, faultfs.NewMemory(0))
	f.putKeys(4, 1, 3*typicalRequestSize/4) // They form one partition, and each needs a request.
	require.NoError(t, f.installIndex(func() {}))
	lateBatch = f.journal.BuildBatch(batchtest.Write{Key: "late", Value: []byte("value")})
	require.NoError(t, f.filled.Apply(lateBatch))
	go f.newCopier(0).Run(t.Context())
	synctest.Wait()
	return f.joiner, lateBatch
}

func TestCopyWaitsForABatchThatItsValuesHaveOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiner, lateBatch := startLateJoiner(t)
		require.EqualValues(t, 3, joiner.GetHead().MissingCount)
		require.NoError(t, joiner.Apply(lateBatch))
		synctest.Wait()
		require.True(t, joiner.GetHead().IsComplete())
	})
}

func TestCopyCompletesWithoutASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiner, _ := startLateJoiner(t)
		time.Sleep(4 * maxJournalWait)
		require.True(t, joiner.GetHead().IsComplete())
	})
}
