// Package stage names the steps of a write whose durations a node records.
package stage

import "time"

// Stage is one step of a write inside one node. Its value is a label in the metrics.
type Stage string

const (
	// Order lasts from the arrival of a forwarded message at the writer until its writes are in the open batch.
	Order Stage = "order"
	// Seal lasts from the first write of a batch until the writer's sync of that batch starts.
	Seal Stage = "seal"
	// Sync is one write and sync of a voter's log.
	Sync Stage = "sync"
	// Quorum lasts from the start of a voter's sync of a batch until the voter starts to apply it.
	Quorum Stage = "quorum"
	// Apply is the store's work for the batches that became saved together, or for one batch on a replica.
	Apply Stage = "apply"
)

// All lists the stages in the order in which a write passes them.
var All = []Stage{Order, Seal, Sync, Quorum, Apply}

// Recorder receives durations, from any goroutine, and must not block. A nil Recorder discards them.
type Recorder func(Stage, time.Duration)

// RecordSince records that stage has lasted from startTime until now.
func (r Recorder) RecordSince(stage Stage, startTime time.Time) {
	if r != nil {
		r(stage, time.Since(startTime))
	}
}
