package syncutil

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFunctionsExcludeEachOtherAndFinishBeforeRunReturns(t *testing.T) {
	const callerCount, callCount = 16, 2000
	var combiner Combiner
	var callers sync.WaitGroup
	total := 0
	for range callerCount {
		callers.Go(func() {
			ownCount := 0
			for range callCount {
				combiner.Run(func() {
					previous := total
					runtime.Gosched()
					total, ownCount = previous+1, ownCount+1
				})
			}
			assert.Equal(t, callCount, ownCount)
		})
	}
	callers.Wait()
	require.Equal(t, callerCount*callCount, total)
}

func TestFirstCallerReturnsAfterOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var combiner Combiner
		var started, returned []int
		proceed := make(chan struct{})
		startCall := func(id int) {
			go func() {
				combiner.Run(func() {
					started = append(started, id)
					<-proceed
				})
				combiner.mutex.Lock()
				defer combiner.mutex.Unlock()
				returned = append(returned, id)
			}()
			synctest.Wait()
		}
		finishCall := func() {
			proceed <- struct{}{}
			synctest.Wait()
		}
		startCall(0)
		startCall(1)
		finishCall()
		startCall(2)
		startCall(3)
		finishCall()
		require.ElementsMatch(t, []int{0, 1}, returned)
		finishCall()
		finishCall()
		require.Equal(t, []int{0, 1, 2, 3}, started)
		require.Len(t, returned, 4)
	})
}

func TestTryRunNeitherWaitsNorRunsTheFunctionsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var combiner Combiner
		proceed := make(chan struct{})
		require.True(t, combiner.TryRun(func() {
			go combiner.Run(func() { <-proceed })
			synctest.Wait()
		}))
		require.False(t, combiner.TryRun(func() { t.Error("two functions run at once") }))
		close(proceed)
		synctest.Wait()
		require.True(t, combiner.TryRun(func() {}))
	})
}
