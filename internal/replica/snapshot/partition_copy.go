package snapshot

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxJournalSilence lets a copy proceed, slowly, on a node whose subscription has stopped.
	maxJournalSilence = 100 * time.Millisecond
	// maxSpaceWait does the same on a node whose compaction never catches up.
	maxSpaceWait = 5 * time.Second
)

var errSourceLacks = errors.New("the source lacks some values")

// partitionCopy is one assignment in progress. Its responses are stored in the background,
// so that the source's window limits only the bytes on the link.
type partitionCopy struct {
	*Copier
	assignment Assignment
	// skipsVerification spares the source a check that the joiner repeats.
	skipsVerification bool
	lacksValues       atomic.Bool
}

// copyPartition stores the values of assignment that are still missing. references is scratch memory.
func (c *Copier) copyPartition(ctx context.Context, assignment Assignment, missing *store.MissingValues, references *store.RefBuffer) error {
	p := &partitionCopy{Copier: c, assignment: assignment, skipsVerification: true}
	err := p.copyValues(ctx, missing.GetRefsInto(references, assignment.Partition.Start, assignment.Partition.End))
	if errors.Is(err, store.ErrValueMismatch) {
		p.skipsVerification = false // The source then finds its corrupt value, and repairs it.
		err = p.copyValues(ctx, missing.GetRefsInto(references, assignment.Partition.Start, assignment.Partition.End))
		c.reportForgery(assignment.Peer, err)
	}
	if err == nil && p.lacksValues.Load() {
		return errSourceLacks
	}
	return err
}

func (p *partitionCopy) copyValues(ctx context.Context, remaining []store.ValueRef) (err error) {
	stores, ctx := errgroup.WithContext(ctx)
	if len(remaining) > 0 {
		err = p.useValueStream(ctx, p.assignment.Peer, transport.ClassBulk, stallTimeout, nil, func(readValues readValuesFunc) error {
			for len(remaining) > 0 {
				p.waitForJournal(ctx)
				p.mutex.Lock()
				references := p.schedule.LimitRequest(p.assignment, remaining)
				p.mutex.Unlock()
				remaining = remaining[len(references):]
				if err := p.requestValues(ctx, readValues, references, stores); err != nil {
					return err
				}
			}
			return nil
		})
	}
	p.updateState(func() { p.schedule.ReleaseSource(p.assignment) })
	return cmp.Or(stores.Wait(), err)
}

// requestValues returns once stores has begun to store the response.
func (p *partitionCopy) requestValues(ctx context.Context, readValues readValuesFunc, references []store.ValueRef, stores *errgroup.Group) error {
	buffers := transferBufferPool.Get()
	buffers.BuildRequest(references).SkipsVerification = p.skipsVerification
	sentAt := p.options.Clock.GetElapsed()
	response, err := readValues(buffers)
	if err != nil {
		return err
	}
	size := response.GetValuesSize()
	p.mutex.Lock()
	p.schedule.ObserveResponse(p.assignment, response, p.options.Clock.GetElapsed()-sentAt)
	p.copiedBytes += int64(size)
	p.mutex.Unlock()
	// The wait comes before the values are stored, or each worker would exceed the limit by a response.
	if err := p.limiter.WaitN(ctx, min(size, p.limiter.Burst())); err != nil {
		return err
	}
	p.waitForSpace(ctx)
	if err := p.storePermits.Acquire(ctx, 1); err != nil {
		return err
	}
	stores.Go(func() error {
		defer p.storePermits.Release(1)
		defer transferBufferPool.Put(buffers)
		return p.storeResponse(buffers, references, response)
	})
	return nil
}

func (p *partitionCopy) storeResponse(buffers *TransferBuffers, references []store.ValueRef, response *peerpb.ReadValuesResponse) error {
	absent, err := buffers.StoreValues(p.options.Store, references, response)
	if len(absent) > 0 {
		p.lacksValues.Store(true)
	}
	p.sourceIndex.Store(response.HeadIndex)
	return err
}

// waitForSpace keeps the copy from outrunning the removal of the values that it replaces.
func (c *Copier) waitForSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxSpaceWait)
	defer cancel()
	for c.options.Store.IsFreeingSpace() && ctx.Err() == nil {
		clock.Sleep(ctx, busyBackoff)
	}
}

// waitForJournal returns once the store has reached sourceIndex, or has applied no batch for maxJournalSilence. If stored values have
// overtaken that batch, the copy is taking bandwidth that the subscription needs. The window cannot see that: the backlog is in the source's socket.
func (c *Copier) waitForJournal(ctx context.Context) {
	head := c.options.Store.GetHead()
	if head.CopyTarget.StagedCursor != 0 {
		return // The node has no subscription.
	}
	sourceIndex, appliedIndex := c.sourceIndex.Load(), head.Index
	for appliedIndex < sourceIndex {
		applied := c.options.Store.GetBatchChannel(appliedIndex + 1)
		if c.options.Store.GetHead().Index == appliedIndex {
			syncutil.Wait(ctx, applied, maxJournalSilence)
		}
		previousIndex := appliedIndex
		appliedIndex = c.options.Store.GetHead().Index
		if appliedIndex == previousIndex {
			return
		}
	}
}
