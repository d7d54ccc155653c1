package workload

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

var clockOrigin = time.Now()

// GetTime returns the monotonic time since the process started. All benchmark timestamps use it.
func GetTime() time.Duration { return time.Since(clockOrigin) }

// ScheduleArrivals yields the times of a Poisson process with rate arrivals per second, each as
// soon as it is due, until ctx ends. A slow consumer delays the yield but never the yielded time,
// so a latency measured from that time includes the queueing that a stall causes.
func ScheduleArrivals(ctx context.Context, rate float64, random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for scheduledAt := GetTime(); ctx.Err() == nil; {
			scheduledAt += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
			sleepUntil(scheduledAt)
			if !yield(scheduledAt) {
				return
			}
		}
	}
}

// sleepUntil blocks the thread until deadline. time.Sleep would add up to 1 ms to every latency,
// because an idle Go runtime waits for timers with millisecond resolution.
func sleepUntil(deadline time.Duration) {
	for remaining := deadline - GetTime(); remaining > 0; remaining = deadline - GetTime() {
		timeout := unix.NsecToTimeval(remaining.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // The loop retries after EINTR.
	}
}
