// Package gcpacer bounds the garbage that a node's heap holds.
//
// Most of that heap is the store's index, which has no pointers and costs the
// collector almost nothing. The default policy would still let garbage grow as
// large as the index before each cycle, and so double the node's memory.
package gcpacer

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	minPercent = 12
	// maxPercent keeps a node with little data small.
	maxPercent = 400
)

// Start makes each garbage collection begin after about headroomBytes of
// allocation, for the life of the process. It leaves an explicit GOGC alone.
func Start(headroomBytes uint64) {
	if os.Getenv("GOGC") == "" {
		adjustAfterEachCycle(pacer{headroomBytes: headroomBytes})
	}
}

type pacer struct {
	headroomBytes uint64
	percent       int
}

func adjustAfterEachCycle(p pacer) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// SetGCPercent stops the world, so small changes are not worth a call.
	if percent := computePercent(p.headroomBytes, samples[0].Value.Uint64()); 5*max(percent-p.percent, p.percent-percent) > p.percent {
		debug.SetGCPercent(percent)
		p.percent = percent
	}
	runtime.AddCleanup(new(*byte), adjustAfterEachCycle, p) // The next cycle frees this object.
}

func computePercent(headroomBytes, liveBytes uint64) int {
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minPercent), maxPercent))
}
