package main

import (
	"context"
	"sync"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// Merger consumes numbered items exactly once and in order. It has no buffer:
// a stream that is ahead waits in Deliver, and flow control holds back its
// sender. Streams may overlap, in which case the first arrival wins.
type Merger struct {
	mutex    sync.Mutex
	next     uint64
	advanced syncutil.Signal
}

// NewMerger returns a merger whose first item is numbered first.
func NewMerger(first uint64) *Merger { return &Merger{next: first} }

// Deliver waits until all items before sequence are consumed, then calls
// consume unless another stream has delivered that item. Calls of consume
// never overlap. If consume fails, the item is still expected.
func (m *Merger) Deliver(ctx context.Context, sequence uint64, consume func() error) error {
	m.mutex.Lock()
	for sequence > m.next {
		advanced := m.advanced.GetChannel()
		m.mutex.Unlock()
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-advanced:
		}
		m.mutex.Lock()
	}
	defer m.mutex.Unlock()
	if sequence < m.next {
		return nil
	}
	if err := consume(); err != nil {
		return err
	}
	m.next++
	m.advanced.Broadcast()
	return nil
}
