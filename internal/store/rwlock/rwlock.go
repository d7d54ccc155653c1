// Package rwlock provides a reader-writer lock for many short reads and frequent
// short writes. It differs from sync.RWMutex in four ways:
//
//   - Readers are counted in shards, so they do not all write one cache line.
//   - Waiters spin first, because parking and waking a thread takes longer than a
//     critical section here does.
//   - A parked reader is woken to try again, not handed the lock. With a handoff,
//     the next writer waits for the scheduler, which takes milliseconds under load.
//   - A writer that waits for a descheduled reader lets other readers in meanwhile.
//     Otherwise one thread's wait for a CPU would become a wait of all readers.
package rwlock

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	shardCountLog2 = 6
	// spinLimit is some tens of microseconds.
	spinLimit = 30_000
	// maxYieldCount bounds how often one Lock lets readers in again, so that they cannot starve it.
	maxYieldCount = 3
)

// Mutex is the lock. Lock and Unlock are its write side. Create one with New.
type Mutex struct {
	// isWriting is set while a writer holds the lock or waits for readers to leave.
	isWriting atomic.Bool
	// awaitedShard, if not nil, is the shard on which a writer has stopped spinning.
	// Its last reader notifies readerLeft.
	awaitedShard atomic.Pointer[Reader]
	readerLeft   syncutil.Wakeup
	_            cpu.CacheLinePad

	writerMutex sync.Mutex
	// writerLeft wakes the readers that have stopped spinning.
	writerLeft syncutil.Signal
	// A writer lets those who are spinning go first, so that a loop of short writes starves nobody.
	spinningReaderCount atomic.Int32
	spinningWriterCount atomic.Int32
	shards              [1 << shardCountLog2]Reader
}

// Reader is the read side of a Mutex, and a sync.Locker. It is not reentrant.
type Reader struct {
	_     cpu.CacheLinePad
	mutex *Mutex
	count atomic.Int32
}

// New returns an unlocked Mutex.
func New() *Mutex {
	m := &Mutex{readerLeft: syncutil.NewWakeup()}
	for i := range m.shards {
		m.shards[i].mutex = m
	}
	return m
}

// GetReader returns a read side. The address of the caller's stack selects it, so
// a goroutine tends to keep its shard, and the shard stays in its core's cache.
func (m *Mutex) GetReader() *Reader {
	const stackSizeLog2, goldenRatio = 11, 0x9e3779b97f4a7c15
	var onStack byte
	address := uint64(uintptr(unsafe.Pointer(&onStack)))
	return &m.shards[address>>stackSizeLog2*goldenRatio>>(64-shardCountLog2)]
}

// RLock locks a read side and returns it, for `defer m.RLock().Unlock()`.
func (m *Mutex) RLock() *Reader {
	reader := m.GetReader()
	reader.Lock()
	return reader
}

// Lock acquires the lock for writing.
func (m *Mutex) Lock() {
	spinUntil(func() bool { return m.spinningWriterCount.Load() == 0 })
	if !m.writerMutex.TryLock() && !spinAsWaiter(&m.spinningWriterCount, m.writerMutex.TryLock) {
		m.writerMutex.Lock()
	}
	for yieldCount := 0; ; yieldCount++ {
		spinUntil(func() bool { return m.spinningReaderCount.Load() == 0 })
		// A reader raises its count and then reads isWriting. This is the reverse
		// order, so at least one of the two sees the other.
		m.isWriting.Store(true)
		shard := m.findOccupiedShard()
		if shard == nil {
			return
		}
		if yieldCount < maxYieldCount {
			m.isWriting.Store(false)
			m.writerLeft.Broadcast()
		}
		m.awaitShard(shard)
	}
}

// awaitShard returns once shard has been empty. A stale notification can end it early.
func (m *Mutex) awaitShard(shard *Reader) {
	m.awaitedShard.Store(shard)
	defer m.awaitedShard.Store(nil)
	if !shard.isEmpty() {
		<-m.readerLeft
	}
}

// findOccupiedShard returns a shard whose readers did not leave within spinLimit, or nil.
func (m *Mutex) findOccupiedShard() *Reader {
	for i := range m.shards {
		if shard := &m.shards[i]; !spinUntil(shard.isEmpty) {
			return shard
		}
	}
	return nil
}

func (r *Reader) isEmpty() bool { return r.count.Load() == 0 }

// Unlock releases the lock after Lock.
func (m *Mutex) Unlock() {
	m.isWriting.Store(false)
	m.writerMutex.Unlock()
	m.writerLeft.Broadcast()
}

// Lock acquires the lock for reading.
func (r *Reader) Lock() {
	m := r.mutex
	for !r.tryLock() && !spinAsWaiter(&m.spinningReaderCount, r.tryLock) {
		if writerLeft := m.writerLeft.GetChannel(); m.isWriting.Load() {
			<-writerLeft
		}
	}
}

func (r *Reader) tryLock() bool {
	if r.mutex.isWriting.Load() {
		return false
	}
	r.count.Add(1)
	if r.mutex.isWriting.Load() {
		r.Unlock()
		return false
	}
	return true
}

// Unlock releases the lock after Lock on the same Reader.
func (r *Reader) Unlock() {
	if r.count.Add(-1) == 0 && r.mutex.awaitedShard.Load() == r {
		r.mutex.readerLeft.Notify()
	}
}

func spinAsWaiter(waiterCount *atomic.Int32, tryLock func() bool) bool {
	waiterCount.Add(1)
	defer waiterCount.Add(-1)
	return spinUntil(tryLock)
}

func spinUntil(condition func() bool) bool {
	for range spinLimit {
		if condition() {
			return true
		}
	}
	return false
}
