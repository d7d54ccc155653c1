package store_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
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

func TestLogIsFlushedWhileACheckpointWaitsForTheDisk(t *testing.T) {
	f, journal := newFixture(t, newModel(1)), batchtest.NewJournal()
	applySegments := func(count int) {
		for range count {
			require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: f.model.drawBytes(int(f.options.SegmentSize))})))
		}
	}
	listLogFiles := func() []string {
		return slices.DeleteFunc(f.disk.ListFiles(), func(path string) bool { return !strings.HasSuffix(path, ".log") })
	}
	applySegments(30)
	f.clock.Advance(time.Second)
	blocked, released := make(chan struct{}), make(chan struct{})
	blockOnce := sync.OnceFunc(func() { close(blocked); <-released })
	f.disk.SetHook(func(operation faultfs.Operation, path string) error {
		if operation == faultfs.OperationCreate && strings.Contains(path, ".checkpoint") {
			blockOnce()
		}
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	defer running.Wait()
	defer cancel()
	defer close(released)
	<-blocked
	expectedCount := len(listLogFiles()) + 3
	applySegments(3)
	require.Eventually(t, func() bool { return len(listLogFiles()) == expectedCount }, 30*time.Second, time.Millisecond)
}
