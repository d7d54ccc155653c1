package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puzpuzpuz/xsync/v4"

	"github.com/dosmark/tidemark/internal/store/rwlock"
)

// links stands for the index: each step through it is a dependent cache miss.
var links = rand.Perm(16 << 20)

func compareLocks() {
	for _, readerCount := range []int{runtime.GOMAXPROCS(0) / 2, 2 * runtime.GOMAXPROCS(0)} {
		sharded, standard, biased := rwlock.New(), new(sync.RWMutex), xsync.NewRBMutex()
		measureLock("rwlock", readerCount, sharded, func(read func()) { defer sharded.RLock().Unlock(); read() })
		measureLock("sync.RWMutex", readerCount, standard, func(read func()) { standard.RLock(); defer standard.RUnlock(); read() })
		measureLock("xsync.RBMutex", readerCount, biased, func(read func()) { defer biased.RUnlock(biased.RLock()); read() })
	}
}

// measureLock applies a batch each millisecond, which takes the lock four times, beside gets.
func measureLock(name string, readerCount int, lock sync.Locker, withReadLock func(func())) {
	const duration = time.Second
	var isDone atomic.Bool
	var readCount atomic.Int64
	var readers sync.WaitGroup
	for position := range readerCount {
		readers.Go(func() {
			for read := func() { position = links[links[position]] }; !isDone.Load(); readCount.Add(groupLength) {
				for range groupLength {
					withReadLock(read)
					position = links[position] // The value is read outside the lock.
				}
				runtime.Gosched() // As a server does between two messages.
			}
		})
	}
	var delays []time.Duration
	for position, startedAt := 0, time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
		appliedAt := time.Now()
		for range 4 {
			lock.Lock()
			for range 20 {
				position = links[position]
			}
			lock.Unlock()
		}
		delays = append(delays, time.Since(appliedAt))
	}
	isDone.Store(true)
	readers.Wait()
	slices.Sort(delays)
	fmt.Printf("%-14s %2d readers  %5.1fM gets/s  apply p50 %v  p99 %v\n", name, readerCount, float64(readCount.Load())/1e6, delays[len(delays)/2], delays[len(delays)*99/100])
}
