package syncutil

import (
	"sync"
	"sync/atomic"
)

// maxWorkerCount may exceed the number of processors, since an item may wait for the disk.
const maxWorkerCount = 16

// RunInParallel calls run for each index below count, on one goroutine for each itemsPerWorker of them.
// The caller's goroutine is the first. After an error it starts no further call, and returns that error.
func RunInParallel(count, itemsPerWorker int, run func(index int) error) error {
	var nextIndex atomic.Int64
	var failure atomic.Pointer[error]
	runItems := func() {
		for index := nextIndex.Add(1) - 1; index < int64(count) && failure.Load() == nil; index = nextIndex.Add(1) - 1 {
			if err := run(int(index)); err != nil {
				failure.CompareAndSwap(nil, new(err))
			}
		}
	}
	var workers sync.WaitGroup
	for range min(count/itemsPerWorker, maxWorkerCount) - 1 {
		workers.Go(runItems)
	}
	runItems()
	workers.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
