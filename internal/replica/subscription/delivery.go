package subscription

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// delivery takes the batches of one stream to the store. It decodes them in parallel, and applies them in order.
type delivery struct {
	feed     *Feed
	isPushed bool
	pipeline *syncutil.Pipeline
	// ctx ends with pipeline, and so ends the stream after a failure.
	ctx  context.Context
	keys keySlots

	mutex sync.Mutex
	// pendingCount is the number of batches in pipeline. The delivery holds Feed.applyLock while it is positive.
	pendingCount int
}

func (f *Feed) startDelivery(ctx context.Context, isPushed bool) *delivery {
	d := &delivery{feed: f, isPushed: isPushed}
	d.pipeline, d.ctx = batch.NewUnpackPipeline(ctx)
	return d
}

func (d *delivery) addPushingCount(change int32) {
	if d.isPushed {
		d.feed.pushingCount.Add(change)
	}
}

// deliverBatch starts to apply the batch at index, unless the store has it. It does not retain data.
func (d *delivery) deliverBatch(index uint64, data []byte, signature *signing.Signature) error {
	f, isNew := d.feed, d.beginBatch(index)
	if d.isPushed {
		f.recordPush(index)
	}
	if !isNew {
		return context.Cause(d.ctx) // A duplicate is not even decoded.
	}
	arrivalTime, packedSize := time.Now(), len(data)
	unpacker := batch.NewUnpacker(data)
	task := f.Store.NewUnpackTask(unpacker)
	task.Release = d.endBatch
	task.Commit = func() error {
		received, err := unpacker.Finish(f.Store.ReadBase)
		if err != nil {
			return f.convertUnpackError(index, err)
		}
		if received.GetIndex() != index { // Otherwise the store would reject a saved batch, which the auditor takes for a divergence.
			return fmt.Errorf("batch %d has arrived in place of batch %d", received.GetIndex(), index)
		}
		verified, err := f.Verifier.verifyBatch(d.ctx, f.Store.GetHead(), received, signature)
		if err != nil {
			return fmt.Errorf("batch %d is refused: %w", index, err)
		}
		return f.applyBatch(d.ctx, received, verified, packedSize, arrivalTime)
	}
	return d.pipeline.Submit(task)
}

// beginBatch reports whether this delivery must apply the batch at index. endBatch must then follow.
func (d *delivery) beginBatch(index uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pendingCount == 0 && !d.feed.lockForBatch(d.ctx, index) {
		return false
	}
	d.pendingCount++
	d.addPushingCount(1)
	return true
}

func (d *delivery) endBatch() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addPushingCount(-1)
	if d.pendingCount--; d.pendingCount == 0 {
		<-d.feed.applyLock
	}
}
