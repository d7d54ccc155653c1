package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

func TestRestartDoesNotRenewTheRetention(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) {
		options.Retention, options.PurgeInterval = store.Retention{MinAge: time.Second, MaxAge: time.Hour}, 100*time.Hour
	})
	journal := batchtest.NewJournal()
	applyAfter := func(elapsed time.Duration) {
		journal.AdvanceTime(elapsed, time.Unix(1, 0))
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})))
	}
	for range 3 {
		f.clock.Advance(40 * time.Minute)
		applyAfter(40 * time.Minute)
	}
	f.maintainUntilIdle()
	require.Equal(t, uint64(1), f.GetHead().TrimIndex)
	require.NoError(t, f.Close())

	f.reopenStore()
	f.maintainUntilIdle()
	require.Equal(t, uint64(1), f.GetHead().TrimIndex)

	applyAfter(30 * time.Minute) // The node was stopped for that time.
	f.maintainUntilIdle()
	require.Equal(t, uint64(2), f.GetHead().TrimIndex)
}

func TestUpgradeFromFormatVersion1DoesNotAgeTheHistory(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) {
		options.Retention, options.PurgeInterval = store.Retention{MinAge: time.Second, MaxAge: time.Hour}, 100*time.Hour
	})
	journal := batchtest.NewVersion1Journal()
	applyAfter := func(elapsed time.Duration) (trimIndex uint64) {
		journal.AdvanceTime(elapsed, time.Unix(1, 0))
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})))
		f.clock.Advance(time.Minute)
		f.maintainUntilIdle()
		return f.GetHead().TrimIndex
	}
	applyAfter(24 * time.Hour)
	journal.Upgrade(batch.FormatVersion3)
	require.Zero(t, applyAfter(time.Minute))
	require.Equal(t, uint64(2), applyAfter(2*time.Hour), "the node was stopped for that time")
}

// No process lives for the 10 s after which it would write its log, so each applies all batches again.
func TestRepeatedKillsDoNotRestoreExpiredHistory(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) {
		options.Retention, options.PurgeInterval = store.Retention{MinAge: 5 * time.Second, MaxAge: 20 * time.Second}, 100*time.Hour
	})
	journal := batchtest.NewJournal()
	batches := []batch.Batch{journal.BuildBatch(batchtest.Write{Key: "secret", Value: []byte("first")})}
	for round := range 5 {
		f.reopenStore()
		for _, b := range batches[f.GetHead().Index:] {
			require.NoError(t, f.Apply(b))
		}
		f.maintainUntilIdle()
		if round == 4 {
			require.Equal(t, journal.GetCursor(), f.GetHead().TrimCursor)
		}
		f.clock.Advance(7 * time.Second)
		journal.AdvanceTime(7*time.Second, time.Unix(1, 0))
		batches = append(batches, journal.Seal(nil))
		require.NoError(t, f.Apply(batches[len(batches)-1]))
		f.maintainUntilIdle()
	}
}

func TestExpiredBatchAtTheEndOfTheRecoveredLogIsTrimmedAtOnce(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) {
		options.Retention = store.Retention{MinAge: 5 * time.Second, MaxAge: time.Hour}
	})
	journal := batchtest.NewJournal()
	require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "secret", Value: []byte("first")})))
	require.NoError(t, f.Close())
	f.reopenStore()
	for range 2 {
		journal.AdvanceTime(2*time.Hour, time.Unix(1, 0))
		require.NoError(t, f.Apply(journal.Seal(nil)))
	}
	f.maintainUntilIdle()
	require.EqualValues(t, 1, f.GetHead().TrimIndex, "a batch that this process has applied stays for MinAge")
}

func TestCatchUpDoesNotKeepLongPurgedHistory(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) { options.Retention = store.Retention{} })
	journal := batchtest.NewJournal()
	require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "secret", Value: []byte("password")})))
	secretCursor := journal.GetCursor()
	require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "secret"})))
	journal.ChangeState(store.NewPurgeRow(journal.GetCursor()))
	readAfter := func(uptime time.Duration) error {
		journal.AdvanceTime(uptime, time.Time{})
		f.maintainOnce()
		require.NoError(t, f.Apply(journal.Seal(nil)))
		_, err := f.Get([]byte("secret"), secretCursor, nil)
		return err
	}
	for range 2 {
		require.NoError(t, readAfter(time.Second), "readers that keep up lose nothing")
	}
	require.ErrorIs(t, readAfter(5*time.Second), store.ErrTrimmed)
	f.maintainOnce()
	require.EqualValues(t, 2, f.GetHead().TrimIndex)
}

func TestRestartDoesNotUndoAPurge(t *testing.T) {
	for name, isPurgeDurable := range map[string]bool{"graceful restart": true, "crash that loses the purge": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newModel(1), func(options *store.Options) { options.Retention = store.Retention{} })
			journal := batchtest.NewJournal()
			require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "secret", Value: []byte("password")})))
			secretCursor := journal.GetCursor()
			require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "secret"})))
			f.syncStore()
			journal.ChangeState(store.NewPurgeRow(journal.GetCursor()))
			purge := journal.Seal(nil)
			require.NoError(t, f.Apply(purge))
			if isPurgeDurable {
				require.NoError(t, f.Close())
			}

			if f.reopenStore(); !isPurgeDurable {
				require.NoError(t, f.Apply(purge))
				f.maintainOnce()
			}
			_, err := f.Get([]byte("secret"), secretCursor, nil)
			require.ErrorIs(t, err, store.ErrTrimmed)
		})
	}
}

func TestBacklogOfASubscriberIsRetainedWhileItReads(t *testing.T) {
	f := newFixture(t, newModel(1))
	applyPuts := func(count int) {
		for range count {
			require.NoError(t, f.Apply(f.model.appendPut("key/0", "value")))
		}
		f.maintainUntilIdle()
	}
	applyPuts(10)
	for afterIndex := range uint64(20) { // The backlog grows to 100 changes, where the limit is 40.
		batches, err := f.ReadSubscribedBatches(afterIndex, 0)
		require.NoError(t, err)
		require.Len(t, batches, 1)
		f.clock.Advance(2 * time.Second)
		applyPuts(3)
	}
	f.clock.Advance(10 * time.Second)
	f.maintainUntilIdle()
	require.Equal(t, f.GetHead().Index-20, f.GetHead().TrimIndex, "a subscriber that has stopped retains nothing")

	_, err := f.ReadSubscribedBatches(f.GetHead().TrimIndex, 0)
	require.NoError(t, err)
	applyPuts(200)
	require.InDelta(t, 80, f.GetHead().Index-f.GetHead().TrimIndex, 1, "the pin yields at four times the limit")
}
