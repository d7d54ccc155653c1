package syncutil

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
)

// MapInOrder yields convert(item) for each item of inputs, in order. It converts up to
// limit items beyond the one that it yields; limit is at least 1. The first error ends the
// sequence. inputs is no longer running when the sequence ends, but conversions may be.
func MapInOrder[Input, Output any](inputs iter.Seq2[Input, error], limit int, convert func(Input) (Output, error)) iter.Seq2[Output, error] {
	type task struct {
		done   sync.WaitGroup
		output Output
		err    error
	}
	return func(yield func(Output, error) bool) {
		var producer sync.WaitGroup
		defer producer.Wait()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()

		tasks := make(chan *task, limit-1)
		producer.Go(func() {
			defer close(tasks)
			for input, err := range inputs {
				next := &task{err: err}
				if err == nil {
					next.done.Go(func() { next.output, next.err = convert(input) })
				}
				select {
				case tasks <- next:
				case <-ctx.Done():
					return
				}
			}
		})
		for next := range tasks {
			next.done.Wait()
			if !yield(next.output, next.err) || next.err != nil {
				return
			}
		}
	}
}

// RunTasks calls runTask for each taskIndex below taskCount, on up to workerCount goroutines, and returns
// when all calls have. Calls with the same workerIndex do not overlap. Worker 0 is the caller's goroutine.
func RunTasks(workerCount, taskCount int, runTask func(workerIndex, taskIndex int)) {
	var startedCount atomic.Int64
	runWorker := func(workerIndex int) {
		for count := int(startedCount.Add(1)); count <= taskCount; count = int(startedCount.Add(1)) {
			runTask(workerIndex, count-1)
		}
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for workerIndex := 1; workerIndex < min(workerCount, taskCount); workerIndex++ {
		workers.Go(func() { runWorker(workerIndex) })
	}
	runWorker(0)
}
