package service

import (
	"fmt"
	"sync/atomic"
)

// Limits bounds what the clients of one node can hold (I10). A request past a
// limit is refused at once with ErrOverloaded.
type Limits struct {
	// CallCounts bounds the gRPC calls in progress, by CallKind.
	CallCounts [callKindCount]int64
	// WaitingReadCount bounds the reads that wait for a cursor or a barrier.
	WaitingReadCount int64
	// WaitingWriteCount bounds the calls of Write, each of which holds a
	// goroutine. The forwarder bounds all queued writes.
	WaitingWriteCount int64
	// ReadMemorySize bounds the bytes that large reads hold, all together.
	ReadMemorySize int64
	WatchCount     int64
}

// DefaultLimits admits 100,000 unary writes a second that each wait 100 ms for
// their commit. Waiting calls cannot use up the limit on calls, so local reads continue.
var DefaultLimits = Limits{
	CallCounts:        [...]int64{UnaryCall: 24_000, StreamingCall: 30_000},
	WaitingReadCount:  10_000,
	WaitingWriteCount: 10_000,
	ReadMemorySize:    128 << 20,
	WatchCount:        100_000,
}

const (
	// MaxRequestIDSize bounds a client's request ID, in bytes.
	MaxRequestIDSize = 256
	// MaxMultiGetKeyCount bounds the keys of View.GetAll.
	MaxMultiGetKeyCount = 1000

	// ExemptReadSize is the part of each read that ReadMemorySize does not
	// cover, so that large reads cannot make small ones fail.
	ExemptReadSize = 64 << 10
	// recordOverhead estimates the memory of a record in growing slices and in a response, without key and value.
	recordOverhead = 400
)

// CallKind separates short calls from long ones, so that neither kind can exclude the other.
type CallKind int

// The kinds of calls.
const (
	UnaryCall CallKind = iota
	StreamingCall
	callKindCount
)

// BeginCall admits a call, or fails with ErrOverloaded. An admitted call needs one EndCall.
func (s *Service) BeginCall(kind CallKind) error { return s.calls[kind].acquireUnits(1) }

// GetCallCount returns the number of calls in progress.
func (s *Service) GetCallCount(kind CallKind) int64 { return s.calls[kind].used.Load() }

// EndCall undoes BeginCall.
func (s *Service) EndCall(kind CallKind) { s.calls[kind].releaseUnits(1) }

// HoldReadMemory counts the unsent result of a call toward Limits.ReadMemorySize
// until release is called. It never fails, since the call may have been a write.
func (s *Service) HoldReadMemory(size int) (release func()) {
	s.readMemory.used.Add(int64(size))
	return func() { s.readMemory.releaseUnits(int64(size)) }
}

// quota counts the units of a resource that are in use.
type quota struct {
	name  string
	limit int64
	used  atomic.Int64
}

func (q *quota) acquireUnits(amount int64) error {
	if q.used.Add(amount) > q.limit {
		q.releaseUnits(amount)
		return fmt.Errorf("%w: it has reached its limit of %d %s", ErrOverloaded, q.limit, q.name)
	}
	return nil
}

func (q *quota) releaseUnits(amount int64) { q.used.Add(-amount) }

// memoryAccount is one read's share of a quota of bytes.
type memoryAccount struct {
	quota *quota
	// size is what the read has collected; acquired covers it beyond ExemptReadSize.
	size     int64
	acquired int64
}

func (a *memoryAccount) addBytes(size int) error {
	a.size += int64(size)
	if a.size > a.quota.limit {
		return fmt.Errorf("%w: the result exceeds %d bytes; read it in pages", ErrInvalid, a.quota.limit)
	}
	if shortfall := a.size - ExemptReadSize - a.acquired; shortfall > 0 {
		amount := max(shortfall, ExemptReadSize)
		if err := a.quota.acquireUnits(amount); err != nil {
			return err
		}
		a.acquired += amount
	}
	return nil
}

func (a *memoryAccount) releaseAll() {
	if a.acquired > 0 { // Most reads acquire nothing, and need not contend for the counter.
		a.quota.releaseUnits(a.acquired)
	}
}
