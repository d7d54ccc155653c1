// Package gcpacer bounds the garbage that a node's heap holds.
//
// Most of that heap is the store's index, which has no pointers and costs the
// collector almost nothing. The default policy would still let garbage grow as
// large as the index before each cycle, and so double the node's memory.
package gcpacer

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	minPercent = 12
	// maxPercent keeps a node with little data small.
	maxPercent = 400
	// A cycle delays writes for about 10 ms, so a process that allocates its headroom within
	// minCycleInterval, as a joiner or a busy writer does, gets up to maxAddedHeadroomBytes more.
	minCycleInterval      = 2500 * time.Millisecond
	maxAddedHeadroomBytes = 208 << 20
	// The cost of a cycle follows the stacks and the objects with pointers, of which thousands of connections
	// have hundreds of megabytes. The headroom is at least scanFactor times their excess over baseScanBytes.
	scanFactor, baseScanBytes = 3, 64 << 20
	// memoryLimitRatio leaves the rest of a cgroup's memory to the executable, the sockets and the page cache.
	memoryLimitRatio = 0.8
	// pollInterval is how long a percent can outlast the live heap that it was computed for.
	// runtime.AddCleanup is no substitute: a busy process can run a cleanup a whole cycle late.
	pollInterval = 50 * time.Millisecond
	// After idleTimeout without a cycle, the poll shares the wake-ups of the node's other periodic tasks.
	idleTimeout, idlePollInterval = 10 * time.Second, 100 * time.Millisecond
)

// Start makes each garbage collection begin after about headroomBytes of allocation, for the life of the process. It
// collects earlier near the memory limit of the process's cgroup. It leaves an explicit GOGC or GOMEMLIMIT alone.
func Start(headroomBytes uint64) { StartWithMinInterval(headroomBytes, pollInterval) }

// StartWithMinInterval is Start for a process that allocates slowly. It reads the heap's size at most once in each minPollInterval.
func StartWithMinInterval(headroomBytes uint64, minPollInterval time.Duration) {
	ownsHeap.Store(true)
	_, _ = memlimit.Set(memlimit.WithRatio(memoryLimitRatio)) // It fails if the process has no cgroup.
	if os.Getenv("GOGC") == "" {
		p := &pacer{headroomBytes: headroomBytes, minPollInterval: minPollInterval}
		p.adjustPercent()
		go p.adjustAfterEachCycle()
	}
}

type pacer struct {
	headroomBytes   uint64
	minPollInterval time.Duration
	percent         int
	// allocatedBytes is the process's total at sampledAt, which is the end of the previous cycle.
	allocatedBytes uint64
	sampledAt      time.Time
}

func (p *pacer) adjustAfterEachCycle() {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	var adjustedCycleCount uint64
	for {
		time.Sleep(clock.GetTickDelay(p.getPollInterval()))
		metrics.Read(samples)
		if cycleCount := samples[0].Value.Uint64(); cycleCount != adjustedCycleCount {
			adjustedCycleCount = cycleCount
			p.adjustPercent()
		}
	}
}

func (p *pacer) getPollInterval() time.Duration {
	if time.Since(p.sampledAt) > idleTimeout {
		return max(idlePollInterval, p.minPollInterval)
	}
	return p.minPollInterval
}

func (p *pacer) adjustPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	bytesPerSecond := float64(allocatedBytes-p.allocatedBytes) / time.Since(p.sampledAt).Seconds()
	p.allocatedBytes, p.sampledAt = allocatedBytes, time.Now()
	excessScanBytes := max(samples[2].Value.Uint64(), baseScanBytes) - baseScanBytes
	percent := computePercent(max(p.computeHeadroom(bytesPerSecond), scanFactor*excessScanBytes), liveBytes)
	// SetGCPercent stops the world, so small changes are not worth a call.
	if 5*max(percent-p.percent, p.percent-percent) > p.percent {
		debug.SetGCPercent(percent)
		p.percent = percent
	}
}

func (p *pacer) computeHeadroom(bytesPerSecond float64) uint64 {
	return max(p.headroomBytes, uint64(min(bytesPerSecond*minCycleInterval.Seconds(), float64(p.headroomBytes+maxAddedHeadroomBytes))))
}

func computePercent(headroomBytes, liveBytes uint64) int {
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minPercent), maxPercent))
}
