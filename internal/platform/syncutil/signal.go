// Package syncutil has the concurrency primitives that package sync lacks.
package syncutil

import "sync/atomic"

// Signal broadcasts changes of some state. To miss none, a waiter calls
// GetChannel first, then reads the state, then waits. The zero value is ready to use.
type Signal struct {
	// channel is nil while nobody waits, which makes Broadcast one atomic operation.
	channel atomic.Pointer[chan struct{}]
}

// GetChannel returns a channel that the next Broadcast closes.
func (s *Signal) GetChannel() <-chan struct{} {
	for {
		if current := s.channel.Load(); current != nil {
			return *current
		}
		created := make(chan struct{})
		if s.channel.CompareAndSwap(nil, &created) {
			return created
		}
	}
}

// Broadcast wakes all waiters. Call it after the state has changed.
func (s *Signal) Broadcast() {
	if current := s.channel.Swap(nil); current != nil {
		close(*current)
	}
}
