package maxprocs

import (
	"context"
	"os"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	// SingleSampleInterval is the longest time for which RunSingle keeps a saturated process on one processor.
	SingleSampleInterval = 250 * time.Millisecond
	// A process leaves its single processor above maxSingleCores, and returns to it below minParallelCores.
	// The gap exceeds what further processors add to the cost of the same work.
	maxSingleCores, minParallelCores = 0.5, 0.25
)

// RunSingle is Run for a process that is mostly idle, such as an agent. It sets GOMAXPROCS to 1 unless the process is busy.
//
// With more processors, each goroutine that wakes another also wakes a thread, which finds no work
// and sleeps again. That is over half of an agent's CPU time. See journal/mirror-latency.md.
func RunSingle(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer setCount(0)
	count, previousTime, previousCPUTime := 0, time.Now(), getCPUTime()
	for clock.SleepUntilTick(ctx, SingleSampleInterval) {
		now, cpuTime := time.Now(), getCPUTime()
		if next := selectSingleCount(count, (cpuTime-previousCPUTime).Seconds()/now.Sub(previousTime).Seconds()); next != count {
			count = next
			setCount(count)
		}
		previousTime, previousCPUTime = now, cpuTime
	}
}

// selectSingleCount returns the argument of setCount for a process that has used cores with count.
func selectSingleCount(count int, cores float64) int {
	switch {
	case cores > maxSingleCores:
		return 0
	case cores < minParallelCores:
		return 1
	default:
		return count
	}
}
