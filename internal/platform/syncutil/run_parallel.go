package syncutil

import (
	"sync/atomic"
	"time"
)

const (
	// maxWorkerCount may exceed the number of processors, since an item may wait for the disk.
	maxWorkerCount = 16
	// minWorkerDuration is the work that pays for another goroutine. That needs a wake-up, and moves
	// its inputs and results between the processors' caches. A call takes about twice as long, which must
	// stay well below the 2 ms between two batches. journal/edits-at-peak.md has the figures.
	minWorkerDuration = 500 * time.Microsecond
)

// RunInParallel calls run for each index below count. It starts on the caller's goroutine alone. After minWorkerDuration
// it adds a goroutine for each minWorkerDuration that the other calls would take at the same speed.
// After an error it starts no further call, and returns that error.
func RunInParallel(count int, run func(index int) error) error {
	startTime := time.Now()
	for index := range count {
		if err := run(index); err != nil {
			return err
		}
		elapsed, doneCount := time.Since(startTime), index+1
		remaining := elapsed / time.Duration(doneCount) * time.Duration(count-doneCount)
		if workerCount := min(1+int(remaining/minWorkerDuration), count-doneCount, maxWorkerCount); elapsed >= minWorkerDuration && workerCount > 1 {
			return RunUntilError(workerCount, count-doneCount, func(index int) error { return run(doneCount + index) })
		}
	}
	return nil
}

// RunUntilError calls run for each index below count, on up to workerCount goroutines, until a call fails.
func RunUntilError(workerCount, count int, run func(index int) error) error {
	var failure atomic.Pointer[error]
	RunTasks(workerCount, count, func(_, taskIndex int) {
		if failure.Load() != nil {
			return
		}
		if err := run(taskIndex); err != nil {
			failure.CompareAndSwap(nil, new(err))
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
