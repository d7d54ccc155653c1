package forward

import (
	"context"
	"errors"
	"time"
)

// barrierInterval is the least time between two barriers of one node. Reads
// that arrive within it share a barrier, so their rate does not load the writer.
const barrierInterval = time.Millisecond

type barrier struct {
	done   chan struct{}
	result Result
}

// barrierQueue is guarded by Forwarder.mutex.
type barrierQueue struct {
	// next has not been submitted yet, so a read that arrives now may share it.
	next *barrier
	// lastSubmitTime is when the latest barrier was, or will be, submitted.
	lastSubmitTime time.Time
}

// PassBarrier returns a cursor, which the store has reached, that covers every
// write acknowledged anywhere before the call. It waits for a batch that the
// writer appends after the call, because other nodes can learn that a write is
// saved before the writer does.
func (f *Forwarder) PassBarrier(ctx context.Context) (uint64, error) {
	for {
		shared := f.joinBarrier()
		select {
		case <-shared.done:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if !errors.Is(shared.result.Err, ErrResultMissed) {
			return shared.result.Cursor, shared.result.Err
		}
	}
}

func (f *Forwarder) joinBarrier() *barrier {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.barriers.next == nil {
		f.barriers.next = &barrier{done: make(chan struct{})}
		delay := max(barrierInterval-time.Since(f.barriers.lastSubmitTime), 0)
		f.barriers.lastSubmitTime = time.Now().Add(delay)
		time.AfterFunc(delay, f.submitBarrier)
	}
	return f.barriers.next
}

func (f *Forwarder) submitBarrier() {
	f.mutex.Lock()
	submitted := f.barriers.next
	f.barriers.next = nil
	f.mutex.Unlock()
	f.Submit(Request{}, func(result Result) {
		submitted.result = result
		close(submitted.done)
	})
}
