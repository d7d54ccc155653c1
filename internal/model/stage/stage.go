// Package stage names the steps of a write whose durations a node records.
package stage

import (
	"fmt"
	"strings"
	"time"
)

// Stage is one step of a write inside one node. Its value is a label in the metrics.
type Stage string

const (
	// Order lasts from the arrival of a forwarded message at the writer until its writes are in the open batch.
	Order Stage = "order"
	// Seal lasts from the first write of a batch until the writer's sync of that batch starts.
	Seal Stage = "seal"
	// Sync is one write and sync of a voter's log.
	Sync Stage = "sync"
	// Quorum lasts from the end of the writer's sync of a batch until the writer starts to apply it.
	Quorum Stage = "quorum"
	// Apply is the store's work for the batches that became saved together, or for one batch on a replica.
	Apply Stage = "apply"
	// Forward is the rest of a write's time: the way to the writer, and the way of the result back. It is computed, not recorded.
	Forward Stage = "forward"
)

// All lists the recorded stages in the order in which a write passes them.
var All = []Stage{Order, Seal, Sync, Quorum, Apply}

// OnWriter lists those that precede the saving of a write.
var OnWriter = []Stage{Order, Seal, Sync, Quorum}

// FormatDurations returns one line with the stages that durations has.
func FormatDurations(durations map[Stage]time.Duration) string {
	var parts []string
	for _, name := range append([]Stage{Forward}, All...) {
		if duration, exists := durations[name]; exists {
			parts = append(parts, fmt.Sprint(name, " ", duration.Round(100*time.Microsecond)))
		}
	}
	return strings.Join(parts, ", ")
}

// Recorder receives durations, from any goroutine, and must not block. A nil Recorder discards them.
type Recorder func(Stage, time.Duration)

// SpanRecorder receives one stage of the write with a W3C traceparent.
type SpanRecorder func(traceParent string, stage Stage, startTime, endTime time.Time)

// RecordSince records that stage has lasted from startTime until now.
func (r Recorder) RecordSince(stage Stage, startTime time.Time) {
	if r != nil {
		r(stage, time.Since(startTime))
	}
}
