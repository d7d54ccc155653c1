package syncutil

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// minTaskSizeDivisor bounds the number of pending tasks, and so of goroutines, however small they are.
const minTaskSizeDivisor = 128

// Task is one item of a Pipeline. Its functions run on one goroutine, in the order of the fields. Only Commit is required.
type Task struct {
	// Size is the most memory in bytes that the task holds until it ends.
	Size int
	// Load runs at once, beside those of all pending tasks. It is for starting reads of a device.
	Load func()
	// Prepare runs once the task is among the oldest windowLength pending ones. It is for computing.
	Prepare func()
	// Commit runs after that of the previous task. An error ends the pipeline.
	Commit func() error
	// Release runs last, also if the pipeline has ended without the other calls.
	Release func()
}

// Pipeline prepares tasks in parallel, and commits them in the order of their submission.
// Calls of its methods must not overlap.
type Pipeline struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	maxSize      int
	capacity     *semaphore.Weighted
	pendingCount atomic.Int32
	// window has a channel for each of the latest tasks, oldest first, which is closed when that task has ended.
	window []chan struct{}
}

// NewPipeline returns a pipeline whose pending tasks have a total Size of at most maxSize, unless there is only one.
// It ends with ctx, or with the first error of a Commit. The returned context ends with it. The caller must call Close or End.
func NewPipeline(ctx context.Context, maxSize, windowLength int) (*Pipeline, context.Context) {
	p := &Pipeline{maxSize: maxSize, capacity: semaphore.NewWeighted(int64(maxSize))}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	ended := make(chan struct{})
	close(ended)
	for range windowLength {
		p.window = append(p.window, ended)
	}
	return p, p.ctx
}

// Submit starts task on a goroutine of its own. It blocks while the pipeline is full, and returns the cause if that has ended.
// A task without a Load runs on the caller's goroutine if no other is pending, which saves a wake-up.
func (p *Pipeline) Submit(task Task) error {
	oldest, previous := p.window[0], p.window[len(p.window)-1]
	if task.Load == nil && p.pendingCount.Load() == 0 {
		p.runTask(task, oldest, previous)
		return context.Cause(p.ctx)
	}
	size := int64(min(max(task.Size, p.maxSize/minTaskSizeDivisor), p.maxSize))
	if p.capacity.Acquire(p.ctx, size) != nil {
		runOptional(task.Release)
		return context.Cause(p.ctx)
	}
	ended := make(chan struct{})
	p.window = append(p.window[1:], ended)
	p.pendingCount.Add(1)
	go func() {
		p.runTask(task, oldest, previous)
		p.capacity.Release(size)
		p.pendingCount.Add(-1)
		close(ended)
	}()
	return nil
}

func (p *Pipeline) runTask(task Task, oldest, previous <-chan struct{}) {
	defer runOptional(task.Release)
	runOptional(task.Load)
	<-oldest
	if p.ctx.Err() == nil {
		runOptional(task.Prepare)
	}
	<-previous
	if p.ctx.Err() != nil {
		return
	}
	if err := task.Commit(); err != nil {
		p.cancel(err)
	}
}

func runOptional(run func()) {
	if run != nil {
		run()
	}
}

// Wait returns once no task is pending. Its result is the cause if the pipeline has ended.
func (p *Pipeline) Wait() error {
	<-p.window[len(p.window)-1]
	return context.Cause(p.ctx)
}

// End ends the pipeline with cause, unless it has ended. No further Commit begins.
func (p *Pipeline) End(cause error) { p.cancel(cause) }

// Close is Wait, and then ends the pipeline.
func (p *Pipeline) Close() error {
	defer p.cancel(nil)
	return p.Wait()
}
