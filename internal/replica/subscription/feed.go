package subscription

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	applyRetryInterval = 100 * time.Millisecond
	// maxApplyDelay is several times what a batch of edits needs from its arrival, if it reads its bases from the device.
	maxApplyDelay = 10 * time.Millisecond
)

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
	// Verifier is nil without TLS, and on a voter, whose Pool connects only to voters.
	Verifier *Verifier
	// Region is that of this node.
	Region string
	Stages stage.Recorder
	// Progress covers all subscriptions.
	Progress transport.Progress
	// GetMissingRanges returns the versions of which Store may lack a current value. If it is nil, Store may lack any.
	GetMissingRanges func() []*peerpb.VersionRange

	group sync.WaitGroup
	// applyLock has one element while a subscription has batches in its pipeline. Those follow the store's head without a gap.
	applyLock chan struct{}
	// appliedAt is when the latest batch was applied. applyLock guards it.
	appliedAt time.Time
	// appliedArrivalTime is when the latest applied batch had arrived.
	appliedArrivalTime atomic.Pointer[time.Time]
	// pushedIndex is the newest batch that a push subscription has delivered.
	pushedIndex  atomic.Uint64
	deltaBackoff batch.DeltaBackoff
	// deltasIndex is the lowest head at which the store decodes encodingDeltas.
	deltasIndex atomic.Uint64
	// pushingCount counts the messages and the batches that push subscriptions are delivering.
	pushingCount              atomic.Int32
	appliedBytes, remoteBytes atomic.Uint64
}

// NewFeed returns a feed without subscriptions for a node in region.
func NewFeed(target *store.Store, tracker *liveness.Tracker, pool *transport.Pool, region string) *Feed {
	return &Feed{Store: target, Liveness: tracker, Pool: pool, Region: region, applyLock: make(chan struct{}, 1)}
}

// Wait returns once all subscriptions have ended. None may start meanwhile.
func (f *Feed) Wait() { f.group.Wait() }

// IsBusy reports whether a push subscription is delivering batches at this moment.
func (f *Feed) IsBusy() bool { return f.pushingCount.Load() > 0 }

// IsOverloaded reports whether a pushed batch may have waited in this node for longer than maxApplyDelay.
func (f *Feed) IsOverloaded() bool {
	arrivalTime := f.appliedArrivalTime.Load()
	return f.IsBusy() && arrivalTime != nil && time.Since(*arrivalTime) > maxApplyDelay
}

// GetAppliedBytes returns the size on the wire of one copy of the batches that the feed has applied.
func (f *Feed) GetAppliedBytes() uint64 { return f.appliedBytes.Load() }

// GetRemoteBytes returns the size on the wire of all batches that have arrived from other regions.
func (f *Feed) GetRemoteBytes() uint64 { return f.remoteBytes.Load() }

func (f *Feed) recordPush(index uint64) {
	for previous := f.pushedIndex.Load(); previous < index && !f.pushedIndex.CompareAndSwap(previous, index); {
		previous = f.pushedIndex.Load()
	}
}

// lockForBatch takes applyLock and reports true, unless the store has the batch at index first, or ctx ends.
// A duplicate of a batch in another pipeline thus waits, and takes its place if that pipeline fails.
func (f *Feed) lockForBatch(ctx context.Context, index uint64) bool {
	for ctx.Err() == nil && f.Store.GetHead().Index < index {
		applied := f.Store.GetBatchChannel(index)
		if f.Store.GetHead().Index >= index {
			break
		}
		select {
		case f.applyLock <- struct{}{}:
			if f.Store.GetHead().Index < index {
				return true
			}
			<-f.applyLock
		case <-applied:
		case <-ctx.Done():
		}
	}
	return false
}

// convertUnpackError returns the error that ends the stream of the batch at index.
func (f *Feed) convertUnpackError(index uint64, err error) error {
	if errors.Is(err, batch.ErrBaseMissing) {
		f.deltaBackoff.RecordMissingBase(index)
		return fmt.Errorf("batch %d: %w", index, err)
	}
	return fmt.Errorf("batch %d is invalid: %w", index, err)
}

// applyBatch requires applyLock. It retries while the disk fails: another upstream would not help, and flow control holds back this one.
// received had packedSize bytes on the wire, and arrived at arrivalTime.
func (f *Feed) applyBatch(ctx context.Context, received batch.Batch, signature *signing.Signature, packedSize int, arrivalTime time.Time) error {
	for {
		err := f.Store.ApplySigned(received, signature)
		f.recordApplyDuration(arrivalTime)
		switch {
		case err == nil:
			f.appliedArrivalTime.Store(new(arrivalTime))
			f.Liveness.ObserveBatch(received)
			f.appliedBytes.Add(uint64(packedSize))
			return nil
		case store.IsMismatch(err):
			return &MismatchError{Position: received.GetPosition(), Err: err}
		case !clock.Sleep(ctx, applyRetryInterval):
			return err
		}
		arrivalTime = time.Now()
	}
}

// recordApplyDuration omits the time for which a batch waited for its predecessors.
func (f *Feed) recordApplyDuration(arrivalTime time.Time) {
	if arrivalTime.After(f.appliedAt) {
		f.appliedAt = arrivalTime
	}
	f.Stages.RecordSince(stage.Apply, f.appliedAt)
	f.appliedAt = time.Now()
}
