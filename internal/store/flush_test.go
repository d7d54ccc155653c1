package store_test

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

func TestChangeOfClusterStateIsFlushedWithoutChangeOfKey(t *testing.T) {
	f, journal := newFixture(t, newModel(1)), batchtest.NewJournal()
	require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})))
	f.syncStore()
	journal.ChangeState(clusterstate.Change{Table: clusterstate.Revocations, Key: "client", Value: "revoked"})
	require.NoError(t, f.Apply(journal.Seal(nil)))
	f.clock.Advance(10 * time.Second)
	f.maintainUntilIdle()
	f.reopenStore()
	require.Equal(t, "revoked", f.GetHead().State.GetRows(clusterstate.Revocations).GetValue("client"))
}

// applySegments applies count batches, each of which fills a log segment.
func (f *fixture) applySegments(journal *batchtest.Journal, count int) (batches []batch.Batch) {
	for i := range count {
		batches = append(batches, journal.BuildBatch(batchtest.Write{Key: "key", Value: f.model.drawBytes(int(f.options.SegmentSize))}))
		require.NoError(f.t, f.Apply(batches[i]))
	}
	return batches
}

func (f *fixture) listLogFiles() []string {
	return slices.DeleteFunc(f.disk.ListFiles(), func(path string) bool { return !strings.HasSuffix(path, ".log") })
}

// runUntilBlocked starts Run, and returns once that waits to create a file whose path contains pattern. Such calls wait until the test ends.
func (f *fixture) runUntilBlocked(t *testing.T, pattern string) {
	blocked := syncutil.NewWakeup()
	f.disk.SetHook(func(operation faultfs.Operation, path string) error {
		if operation == faultfs.OperationCreate && strings.Contains(path, pattern) {
			blocked.Notify()
			<-t.Context().Done()
		}
		return nil
	})
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	<-blocked
}

func TestLogIsFlushedWhileACheckpointWaitsForTheDisk(t *testing.T) {
	f, journal := newFixture(t, newModel(1)), batchtest.NewJournal()
	f.applySegments(journal, 30)
	f.syncStore()
	f.clock.Advance(time.Second)
	f.runUntilBlocked(t, ".checkpoint")
	expectedCount := len(f.listLogFiles()) + 3
	f.applySegments(journal, 3)
	require.Eventually(t, func() bool { return len(f.listLogFiles()) == expectedCount }, 30*time.Second, time.Millisecond)
}

func TestMaintenanceContinuesWhileTheLogWaitsForTheDisk(t *testing.T) {
	f, journal := newFixture(t, newModel(1)), batchtest.NewJournal()
	f.applySegments(journal, 30)
	f.runUntilBlocked(t, ".log")
	f.clock.Advance(time.Second)
	require.Eventually(t, func() bool { return f.GetHead().TrimIndex > 0 }, 30*time.Second, time.Millisecond)
}

func TestRecoveryEndsAtTheGapThatParallelFlushesLeave(t *testing.T) {
	f, journal := newFixture(t, newModel(1)), batchtest.NewJournal()
	f.applySegments(journal, 1)
	f.syncStore()
	lost := f.applySegments(journal, 10)
	f.disk.SetHook(func(operation faultfs.Operation, path string) error {
		if operation != faultfs.OperationCreate || !strings.Contains(path, "0000000002.log") {
			return nil
		}
		assert.Eventually(t, func() bool { return len(f.listLogFiles()) > 1 }, 30*time.Second, time.Millisecond, "a backlog is flushed in parallel")
		return syscall.EIO
	})
	_, err := f.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	f.disk.Heal()
	f.reopenStore()
	require.EqualValues(t, 1, f.GetHead().Index)

	for _, b := range lost {
		require.NoError(t, f.Apply(b))
		f.syncStore()
		f.reopenStore()
		require.Equal(t, b.GetPosition(), f.GetHead().Position)
	}
}
