// Command structures compares the store's lock, hash table and deque with those of
// the standard library and of well-kept packages; see journal/store-index.md.
package main

import (
	"runtime"
	"time"
)

func main() {
	for range 3 {
		compareLocks()
		compareTables()
		compareDeques()
	}
}

func getHeapMegabytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

// groupLength is the number of keys that the store handles under one acquisition of its lock.
const groupLength = 64

// timeGroups calls handle for each group of count elements. It returns the time for each element, and that of the slowest group.
func timeGroups(count int, handle func(start int)) (mean, slowest time.Duration) {
	for start := 0; start < count; start += groupLength {
		startedAt := time.Now()
		handle(start)
		elapsed := time.Since(startedAt)
		mean, slowest = mean+elapsed, max(slowest, elapsed)
	}
	return mean / time.Duration(count), slowest
}
