package syncutil

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPipelineBoundsItsStagesAndCommitsInOrder(t *testing.T) {
	const taskCount, taskSize, pendingCount, windowLength = 20, 10, 8, 3
	synctest.Test(t, func(t *testing.T) {
		pipeline, _ := NewPipeline(t.Context(), pendingCount*taskSize, windowLength)
		var loadCount, prepareCount atomic.Int32
		var expected, committed []int
		resume, result := make(chan struct{}), make(chan error)
		go func() {
			for index := range taskCount {
				expected = append(expected, index)
				_ = pipeline.Submit(Task{
					Size: taskSize,
					Load: func() { loadCount.Add(1) },
					Prepare: func() {
						prepareCount.Add(1)
						<-resume
						time.Sleep(time.Duration(taskCount - index)) // A later task is prepared first.
					},
					Commit: func() error {
						committed = append(committed, index)
						return nil
					},
				})
			}
			result <- pipeline.Close()
		}()
		synctest.Wait()
		require.EqualValues(t, pendingCount, loadCount.Load())
		require.EqualValues(t, windowLength, prepareCount.Load())
		close(resume)
		require.NoError(t, <-result)
		require.Equal(t, expected, committed)
	})
}

func TestPipelineCommitsNothingAfterAnErrorAndReleasesEveryTask(t *testing.T) {
	const taskCount, failingIndex = 100, 5
	pipeline, ctx := NewPipeline(t.Context(), 10, 2)
	failure, commitCount := errors.New("failure"), 0
	var releaseCount atomic.Int32
	var err error
	for index := range taskCount {
		err = pipeline.Submit(Task{
			Size:    1 + index%20, // Some exceed the whole pipeline.
			Load:    func() {},
			Release: func() { releaseCount.Add(1) },
			Commit: func() error {
				if commitCount++; index == failingIndex {
					return failure
				}
				return nil
			},
		})
	}
	require.ErrorIs(t, err, failure)
	require.Error(t, ctx.Err())
	require.ErrorIs(t, pipeline.Close(), failure)
	require.Equal(t, failingIndex+1, commitCount)
	require.EqualValues(t, taskCount, releaseCount.Load())
}

func TestTaskWithoutALoadRunsInlineUnlessAnotherIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, _ := NewPipeline(t.Context(), 10, 2)
		var committed []string
		newTask := func(name string, duration time.Duration) Task {
			return Task{Prepare: func() { time.Sleep(duration) }, Commit: func() error {
				committed = append(committed, name)
				return nil
			}}
		}
		require.NoError(t, pipeline.Submit(newTask("inline", time.Second)))
		require.Equal(t, []string{"inline"}, committed)
		slow := newTask("slow", time.Second)
		slow.Load = func() {}
		require.NoError(t, pipeline.Submit(slow))
		require.NoError(t, pipeline.Submit(newTask("quick", 0)))
		require.NoError(t, pipeline.Close())
		require.Equal(t, []string{"inline", "slow", "quick"}, committed)
	})
}
