// Package flowlimit names the reasons for which the writer holds back a request.
package flowlimit

import "time"

// Reason is a rule of the writer's flow control.
type Reason int

// The reasons. Window has no rate.
const (
	Window Reason = iota
	OtherWrites
	SlowRegion
	Archive
	ReasonCount
)

func (r Reason) String() string {
	return [...]string{"window", "other_writes", "slow_region", "archive"}[r]
}

// Status describes a voter's flow control since it last stopped being the writer.
type Status struct {
	// Rates are in uncompressed bytes per second, and 0 while a limit is inactive.
	Rates [ReasonCount]float64
	// WaitDurations holds the total time for which each reason has made a request wait.
	WaitDurations [ReasonCount]time.Duration
}
