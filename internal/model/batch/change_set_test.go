package batch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
)

func TestCopiesOfABatchShareOneChangeSet(t *testing.T) {
	journal := batchtest.NewJournal()
	journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: "a", Value: []byte("1")}, batchtest.Write{Key: "b", Value: []byte("2")})
	deleteCursor := journal.AppendTransaction(batch.Entry{Author: []byte("publisher")}, batchtest.Write{Key: "a"})
	sealed := journal.Seal(nil)
	copied, set := sealed, sealed.GetChangeSet()
	require.Same(t, set, copied.GetChangeSet())
	require.Equal(t, 2, batch.CountChangesThrough(set.Changes, deleteCursor-1))
	require.Equal(t, []batch.SavedChange{{Mutation: batch.Mutation{Key: []byte("a")}, Cursor: deleteCursor, Author: []byte("publisher")}}, set.Changes[2:])
}

func TestMaxChangeTimeIgnoresHeartbeatsAndNeverStepsBack(t *testing.T) {
	journal, cluster := batchtest.NewJournal(), batch.Cluster{}
	for _, step := range []struct {
		hasChange          bool
		time, expectedTime int64
	}{{false, 10, 10}, {false, 30, 10}, {true, 20, 20}, {true, 15, 20}} {
		journal.AdvanceTime(0, time.Unix(0, step.time))
		if step.hasChange {
			journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: "key", Value: []byte("value")})
		}
		cluster = cluster.ApplyBatch(journal.Seal(nil))
		require.Equal(t, step.expectedTime, cluster.MaxChangeTime)
	}
}
