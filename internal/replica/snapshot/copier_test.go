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
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startLateJoiner starts the copy of a joiner that lacks its source's newest batchCount batches, and returns once the copy is blocked.
func startLateJoiner(t *testing.T, batchCount int) (joiner *store.Store, lateBatches []batch.Batch) {
	f := newTransferFixture(t, faultfs.NewMemory(0))
	f.putKeys(4, 1, 3*typicalRequestSize/4) // They form one partition, and each needs a request.
	require.NoError(t, f.installIndex(func() {}))
	for range batchCount {
		lateBatches = append(lateBatches, f.journal.BuildBatch(batchtest.Write{Key: "late", Value: []byte("value")}))
		require.NoError(t, f.filled.Apply(lateBatches[len(lateBatches)-1]))
	}
	f.byteDelay.Store(1) // A response is stored before the next one has arrived.
	go f.newCopier(0).Run(t.Context())
	time.Sleep(responseTimeout)
	return f.joiner, lateBatches
}

// responseTimeout exceeds the time in which the values of startLateJoiner can arrive.
const responseTimeout = maxJournalSilence / 5

func TestCopyWaitsForEveryBatchThatItsValuesHaveOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiner, lateBatches := startLateJoiner(t, 20)
		missingCount := joiner.GetHead().MissingCount
		require.GreaterOrEqual(t, missingCount, int64(2), "one further request may be in flight while a response is stored")
		for _, late := range lateBatches {
			time.Sleep(maxJournalSilence / 2)
			require.Equal(t, missingCount, joiner.GetHead().MissingCount)
			require.NoError(t, joiner.Apply(late))
		}
		time.Sleep(responseTimeout)
		require.True(t, joiner.GetHead().IsComplete())
	})
}

func TestCopyCompletesWithoutASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiner, _ := startLateJoiner(t, 1)
		time.Sleep(4 * maxJournalSilence)
		require.True(t, joiner.GetHead().IsComplete())
	})
}

// honestSource fails the test if the copier takes it for a forger (K1331).
type honestSource struct {
	singleSource
	t *testing.T
}

func (s honestSource) RecordForgery(_ *peerpb.Peer, err error) {
	s.t.Errorf("a damaged value counts as forged: %v", err)
}

func TestCopyRefusesACorruptValueAndItsSourceFindsIt(t *testing.T) {
	runWithJoiner(t, 10, 1000, func(t *testing.T, f *transferFixture) {
		for range 2 { // The newest log segment stays in memory.
			_, err := f.filled.Sync()
			require.NoError(t, err)
			require.NoError(t, f.filled.Apply(f.journal.Seal(nil)))
		}
		require.NoError(t, f.sourceDisk.FlipBit("store/0000000001.log", 8*700)) // That is in the first value.
		copier := f.newCopier(0)
		copier.options.Topology = honestSource{f.source, t}
		go copier.Run(t.Context())
		time.Sleep(4 * maxJournalSilence)
		require.EqualValues(t, 1, f.filled.GetStats().CorruptValueCount)
		require.EqualValues(t, 1, f.joiner.GetHead().MissingCount)
		require.Zero(t, f.joiner.GetStats().CorruptValueCount)
	})
}
