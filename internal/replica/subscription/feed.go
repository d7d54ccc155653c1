package subscription

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
)

const applyRetryInterval = 100 * time.Millisecond

// MismatchError reports a batch that contradicts the store. Either of them may be the wrong one.
type MismatchError struct {
	// Position is that of the batch.
	Position batch.Position
	Err      error
}

func (e *MismatchError) Error() string { return e.Err.Error() }

func (e *MismatchError) Unwrap() error { return e.Err }

// Feed applies batches to Store, each from the subscription that delivers it first.
// While it has subscriptions, nothing else may change the store's head.
type Feed struct {
	Store    *store.Store
	Liveness *liveness.Tracker
	Pool     *transport.Pool
	// Region is that of this node.
	Region string
	Stages stage.Recorder
	// Progress covers all subscriptions.
	Progress transport.Progress

	group sync.WaitGroup
	// applyLock can be waited for with a context. A canceled subscription holds up to a flow control window
	// of batches, which a slow disk would otherwise keep in memory, once for each change of the upstream.
	applyLock *semaphore.Weighted
	// pushedIndex is the newest batch that a push subscription has delivered. It is written under applyLock.
	pushedIndex  atomic.Uint64
	deltaBackoff batch.DeltaBackoff
	// pushingCount is the number of push subscriptions that are delivering a message.
	pushingCount              atomic.Int32
	appliedBytes, remoteBytes atomic.Uint64
}

// NewFeed returns a feed without subscriptions for a node in region.
func NewFeed(target *store.Store, tracker *liveness.Tracker, pool *transport.Pool, region string) *Feed {
	return &Feed{Store: target, Liveness: tracker, Pool: pool, Region: region, applyLock: semaphore.NewWeighted(1)}
}

// Wait returns once all subscriptions have ended. None may start meanwhile.
func (f *Feed) Wait() { f.group.Wait() }

// IsBusy reports whether a push subscription is delivering batches at this moment.
func (f *Feed) IsBusy() bool { return f.pushingCount.Load() > 0 }

// GetAppliedBytes returns the size on the wire of one copy of the batches that the feed has applied.
func (f *Feed) GetAppliedBytes() uint64 { return f.appliedBytes.Load() }

// GetRemoteBytes returns the size on the wire of all batches that have arrived from other regions.
func (f *Feed) GetRemoteBytes() uint64 { return f.remoteBytes.Load() }

func (f *Feed) acceptsDeltas() bool {
	head := f.Store.GetHead()
	return head.IsComplete() && f.deltaBackoff.AllowsDeltas(head.Index+1)
}

// deliverBatch applies the batch at index unless the store has it. It retries while the
// disk fails: another upstream would not help, and flow control holds back this one.
func (f *Feed) deliverBatch(ctx context.Context, index uint64, data []byte, isPushed bool) error {
	for {
		isRetryable, err := f.applyBatch(ctx, index, data, isPushed)
		if !isRetryable || !clock.Sleep(ctx, applyRetryInterval) {
			return err
		}
	}
}

func (f *Feed) applyBatch(ctx context.Context, index uint64, data []byte, isPushed bool) (isRetryable bool, err error) {
	if err := f.applyLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer f.applyLock.Release(1)
	if isPushed && index > f.pushedIndex.Load() {
		f.pushedIndex.Store(index)
	}
	if index <= f.Store.GetHead().Index {
		return false, nil // A duplicate is not even decoded.
	}
	defer f.Stages.RecordSince(stage.Apply, time.Now())
	received, err := batch.Unpack(data, f.Store.ReadBase)
	if errors.Is(err, batch.ErrBaseMissing) {
		f.deltaBackoff.RecordMissingBase(index)
		return false, fmt.Errorf("batch %d: %w", index, err)
	}
	if err != nil {
		return false, fmt.Errorf("batch %d is invalid: %w", index, err)
	}
	if err := f.Store.Apply(received); store.IsMismatch(err) {
		return false, &MismatchError{Position: received.GetPosition(), Err: err}
	} else if err != nil {
		return true, err
	}
	f.Liveness.ObserveBatch(received)
	f.appliedBytes.Add(uint64(len(data)))
	return false, nil
}
