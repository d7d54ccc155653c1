package clock

import (
	"context"
	"time"
)

// GetTickDelay returns the time until the process's age is the next multiple of interval. Periodic tasks that wait for it
// share their wake-ups, each of which costs an idle process about five context switches. Processes do not act in step.
func GetTickDelay(interval time.Duration) time.Duration {
	return interval - time.Since(origin)%interval
}

// SleepUntilTick is Sleep for GetTickDelay, which is at most interval.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTickDelay(interval))
}
