// Package ttlclock lets a node bound the cluster's TTL clock from above with its own elapsed
// time, so that it stops serving a key at its deadline, with or without a writer (I15).
//
// Suppose that a batch with uptime U was sealed at or after the local time P. At the local time T,
//
//	U + (T - P) + downtime
//
// has reached the deadline of every key in the store whose TTL has passed. For a key up to that
// batch, this holds because the TTL clock never runs slower than real time. For a later key, it holds
// because the uptime never runs faster, and the store has the downtime that the key's deadline includes.
package ttlclock

import (
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// driftDivisor allows for a local clock that is 0.1% slower than the writer's. NTP slews each by at most 0.05%.
	driftDivisor = 1000
	// maxRecountedDowntime bounds how early a key can end because an outage counts twice. It exceeds any ordinary failover.
	maxRecountedDowntime = 30 * lease.Second
)

// Sample says that the batch at Index, with Uptime and Downtime, was sealed at or after the local elapsed time ProvenAt.
type Sample struct {
	ClusterID        batch.ClusterID
	Index            uint64
	ProvenAt, Uptime time.Duration
	Downtime         lease.Downtime
}

// belongsTo allows s to be nil.
func (s *Sample) belongsTo(clusterID batch.ClusterID) bool {
	return s != nil && s.ClusterID == clusterID
}

// hasClock is false for a batch of format version 1. The uptime jumps at the upgrade, so such a sample bounds nothing.
func (s *Sample) hasClock() bool { return s.Uptime != 0 || s.Downtime.Epoch != 0 }

func (s *Sample) projectUptime(now time.Duration) time.Duration {
	age := now - s.ProvenAt
	return s.Uptime + age + age/driftDivisor
}

// isOutdatedBy reports whether s precedes a long outage, which both its age and downtime include.
// The filling of a gap adds only to downtime, and a stop of this node only to the age.
// The allowance for drift during the uptime since s ends keys early too.
func (s *Sample) isOutdatedBy(now, uptime time.Duration, downtime lease.Downtime) bool {
	limit := maxRecountedDowntime - lease.RoundDown((uptime-s.Uptime)/driftDivisor)
	return limit < 0 || min(downtime.Total-s.Downtime.Total, lease.RoundUp(s.projectUptime(now)-uptime)) > limit
}

// Estimator keeps the sample that gives the tightest bound. The zero value has none. It is safe for concurrent use.
type Estimator struct {
	best atomic.Pointer[Sample]
	// restored is the sample of the previous process, or nil.
	restored *Sample
}

// ObserveProof takes note that head, or an earlier batch, was sealed at or after the
// elapsed time provenAt. A provenAt that is not positive stands for no proof.
func (e *Estimator) ObserveProof(provenAt time.Duration, head *store.Head) {
	downtime := lease.GetDowntime(head.State)
	// The first batch of an epoch still lacks the time for which there was no writer.
	lacksElectionTime := head.FormatVersion >= batch.FormatVersion3 && downtime.Epoch != head.Epoch
	sample := Sample{ClusterID: head.ClusterID, Index: head.Index, ProvenAt: provenAt, Uptime: head.Uptime, Downtime: downtime}
	if provenAt > 0 && !lacksElectionTime && sample.hasClock() {
		e.addSample(sample)
	}
}

// RestoreSample continues with the sample of the previous process. It must precede every other call.
func (e *Estimator) RestoreSample(sample *Sample) {
	if sample != nil && sample.hasClock() {
		e.restored = sample
		e.best.Store(sample)
	}
}

// addSample keeps sample if it tightens the bound, and allocates only then.
func (e *Estimator) addSample(sample Sample) {
	for {
		best := e.best.Load()
		if best.belongsTo(sample.ClusterID) && best.projectUptime(sample.ProvenAt) <= sample.Uptime {
			return
		}
		if e.best.CompareAndSwap(best, new(sample)) {
			return
		}
	}
}

// GetSample returns the sample in use, or nil.
func (e *Estimator) GetSample() *Sample { return e.best.Load() }

// HasSample reports whether the estimator has a sample of the cluster of head.
func (e *Estimator) HasSample(head *store.Head) bool { return e.best.Load().belongsTo(head.ClusterID) }

// Estimate returns the upper bound for the keys up to head, at the elapsed time now.
// Without a usable sample, or during a gap in the downtime, there is only a lower bound.
func (e *Estimator) Estimate(now time.Duration, head *store.Head) lease.Reading {
	best, downtime := e.best.Load(), lease.GetDowntime(head.State)
	// A crash can bring back keys that were deleted before the sample. No gap is recorded for such keys, so the sample says nothing about them.
	if !best.belongsTo(head.ClusterID) || best.isOutdatedBy(now, head.Uptime, downtime) || best == e.restored && head.Index < best.Index {
		return lease.Reading{Time: downtime.ReadClock(head.Uptime).Time, IsLowerBound: true}
	}
	if head.Index < best.Index {
		downtime = best.Downtime // The store has advanced since the caller read head.
	}
	return downtime.ReadClock(max(best.projectUptime(now), head.Uptime))
}
