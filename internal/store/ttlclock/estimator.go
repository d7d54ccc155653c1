// Package ttlclock lets a node bound the cluster's TTL clock with its own elapsed time, so that it
// stops serving a key at its deadline and not before, with or without a writer (I15).
//
// Suppose that a batch with uptime U was sealed at or after the local time P. At the local time T,
//
//	U + (T - P) + downtime
//
// has reached the deadline of every key in the store whose TTL has passed. For a key up to that
// batch, this holds because the TTL clock never runs slower than real time. For a later key, it holds
// because the uptime never runs faster, and the store has the downtime that the key's deadline includes.
//
// That upper bound counts an outage twice until the node has a later proof. So a node also keeps a lower
// bound: the clock of a batch, plus the time since the node first had that batch.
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
	// maxEarlyExpiry is how far the bounds may differ for the upper one to end a key. It exceeds a round trip to the writer.
	maxEarlyExpiry = lease.MaxEarlyExpiry
	// negligibleUncertainty is how far the bounds may differ for the upper one to end a key after any proof. It covers the drift of 10 s.
	negligibleUncertainty = lease.Second / 50
	// roundingMargin exceeds what a mirror's bounds can lose of their distance, when they are moved to other times.
	roundingMargin = lease.Second / 100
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

func (s *Sample) projectUptime(now time.Duration) time.Duration {
	age := now - s.ProvenAt
	return s.Uptime + age + age/driftDivisor
}

// recountsOutage reports whether s precedes an outage, which both its age and downtime include.
// The filling of a gap adds only to downtime, and a stop of this node only to the age.
// The allowance for drift during the uptime since s ends keys early too.
func (s *Sample) recountsOutage(now, uptime time.Duration, downtime lease.Downtime) bool {
	limit := maxEarlyExpiry - lease.RoundDown((uptime-s.Uptime)/driftDivisor)
	return limit <= 0 || min(downtime.Total-s.Downtime.Total, lease.RoundUp(s.projectUptime(now)-uptime)) >= limit
}

// arrival says that a batch with uptime and downtime was sealed at or before the local elapsed time observedAt.
type arrival struct {
	clusterID          batch.ClusterID
	observedAt, uptime time.Duration
	downtime           lease.Downtime
	// outageTime is when the node saw the total downtime change last, or 0.
	outageTime time.Duration
}

// getOutageTime returns the outageTime of an arrival of head at now. a may be nil.
func (a *arrival) getOutageTime(now time.Duration, head *store.Head, downtime lease.Downtime) time.Duration {
	switch {
	case a == nil || a.clusterID != head.ClusterID:
		return 0
	case a.downtime.Total != downtime.Total:
		return now
	default:
		return a.outageTime
	}
}

// projectUptime returns a lower bound for the uptime that head's writer would have at now. a may be nil.
func (a *arrival) projectUptime(now time.Duration, head *store.Head, downtime lease.Downtime) (_ time.Duration, isKnown bool) {
	if a == nil || a.clusterID != head.ClusterID || a.downtime != downtime {
		return 0, false
	}
	age := now - a.observedAt
	return a.uptime + age - age/driftDivisor, true
}

// Estimator keeps the sample and the arrival that give the tightest bounds. The zero value has none. It is safe for concurrent use.
type Estimator struct {
	best        atomic.Pointer[Sample]
	bestArrival atomic.Pointer[arrival]
	// latestProof is the ProvenAt of the latest sample, whether or not that has tightened the bound.
	latestProof atomic.Int64
	// firstProofTime is when the node had its first proof since its start or the latest outage. That proof may have
	// waited for a connection or a backlog, so only a later one than this time gives the usual upper bound.
	firstProofTime atomic.Int64
	// restored is the sample of the previous process, or nil.
	restored *Sample
}

// ObserveProof takes note that head, or an earlier batch, was sealed at or after the
// elapsed time provenAt. A provenAt that is not positive stands for no proof.
func (e *Estimator) ObserveProof(provenAt time.Duration, head *store.Head) {
	downtime := lease.GetDowntime(head.State)
	// The first batch of an epoch still lacks the time for which there was no writer.
	lacksElectionTime := downtime.Epoch != head.Epoch
	sample := Sample{ClusterID: head.ClusterID, Index: head.Index, ProvenAt: provenAt, Uptime: head.Uptime, Downtime: downtime}
	if provenAt > 0 && !lacksElectionTime {
		e.addSample(sample)
		if int64(provenAt) > e.latestProof.Load() { // A lost race keeps an earlier proof, until the next call.
			e.latestProof.Store(int64(provenAt))
		}
	}
}

// RestoreSample continues with the sample of the previous process. It must precede every other call.
func (e *Estimator) RestoreSample(sample *Sample) {
	if sample != nil {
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

// ObserveHead takes note that the store had head at the elapsed time now.
func (e *Estimator) ObserveHead(now time.Duration, head *store.Head) {
	best, downtime := e.bestArrival.Load(), lease.GetDowntime(head.State)
	outageTime := best.getOutageTime(now, head, downtime)
	if start := int64(max(outageTime, 1)); e.firstProofTime.Load() < start && e.latestProof.Load() >= start {
		e.firstProofTime.Store(int64(now))
	}
	uptime, isKnown := best.projectUptime(now, head, downtime)
	if !isKnown || uptime < head.Uptime {
		e.bestArrival.CompareAndSwap(best, &arrival{head.ClusterID, now, head.Uptime, downtime, outageTime})
	}
}

// Estimate returns the time with which a new writer or a backup continues the clock of head, at the elapsed time now.
// That is the upper bound, unless there is none or it counts an outage twice. The result is then only a lower bound.
func (e *Estimator) Estimate(now time.Duration, head *store.Head) lease.TTLTimestamp {
	sample, downtime := e.findSample(head), lease.GetDowntime(head.State)
	if sample == nil || sample.recountsOutage(now, head.Uptime, downtime) {
		return lease.TTLTimestamp{Time: downtime.ReadClock(head.Uptime).Time, IsLowerBound: true}
	}
	return sample.projectClock(now, head, downtime)
}

// TightenEstimate lowers a result of Estimate to the upper bound that s gives, whose batch must be at or before head.
// A lower bound remains one, since s may be from long before its batch.
func (s Sample) TightenEstimate(estimate lease.TTLTimestamp, now time.Duration, head *store.Head) lease.TTLTimestamp {
	estimate.Time = min(estimate.Time, s.projectClock(now, head, lease.GetDowntime(head.State)).Time)
	return estimate
}

// EstimateBounds returns the time for a read of the keys up to head, at the elapsed time now. It ends a key once the lower
// bound has reached its deadline, or an upper bound that is within maxEarlyExpiry of that and counts no outage twice.
func (e *Estimator) EstimateBounds(now time.Duration, head *store.Head) lease.TTLTimestamp {
	bounds, precedesOutage := e.computeBounds(now, head)
	if bounds.Uncertainty < maxEarlyExpiry && !precedesOutage {
		return lease.TTLTimestamp{Time: bounds.Time + bounds.Uncertainty, IsLowerBound: bounds.IsLowerBound}
	}
	return bounds
}

// GetInterval returns the bounds for a mirror, which ends a key by the upper one if they differ by less than maxEarlyExpiry.
// So it lowers the other one while the upper one counts an outage twice. Uncertainty is negative if they cross, as rounding allows.
func (e *Estimator) GetInterval(now time.Duration, head *store.Head) lease.TTLTimestamp {
	bounds, precedesOutage := e.computeBounds(now, head)
	if precedesOutage {
		slack := min(max(maxEarlyExpiry+roundingMargin-bounds.Uncertainty, 0), bounds.Time)
		bounds.Time, bounds.Uncertainty = bounds.Time-slack, bounds.Uncertainty+slack
	}
	return bounds
}

// computeBounds also reports whether the bounds differ by over negligibleUncertainty, and the node lacks two successive proofs since its
// start or the arrival of the latest outage that head records. The sample of the previous process stands for those since the start.
func (e *Estimator) computeBounds(now time.Duration, head *store.Head) (_ lease.TTLTimestamp, precedesOutage bool) {
	latestProof, firstProofTime, arrived := e.latestProof.Load(), e.firstProofTime.Load(), e.bestArrival.Load()
	sample, downtime := e.findSample(head), lease.GetDowntime(head.State)
	uptime, _ := arrived.projectUptime(now, head, downtime)
	lower := downtime.ReadClock(max(uptime, head.Uptime)).Time
	if sample == nil {
		return lease.TTLTimestamp{Time: lower, IsLowerBound: true}, false
	}
	upper := sample.projectClock(now, head, downtime)
	outageTime := arrived.getOutageTime(now, head, downtime)
	isSettled := outageTime == 0 && sample == e.restored || firstProofTime >= int64(max(outageTime, 1)) && latestProof >= firstProofTime
	precedesOutage = upper.Time > lower+negligibleUncertainty && !isSettled
	return lease.TTLTimestamp{Time: lower, IsLowerBound: upper.IsLowerBound, Uncertainty: upper.Time - lower}, precedesOutage
}

// findSample returns nil if no sample bounds the keys up to head.
func (e *Estimator) findSample(head *store.Head) *Sample {
	best := e.best.Load()
	// A crash can bring back keys that were deleted before the sample. No gap is recorded for such keys, so the sample says nothing about them.
	if !best.belongsTo(head.ClusterID) || best == e.restored && head.Index < best.Index {
		return nil
	}
	return best
}

// projectClock returns the upper bound for the keys up to head, whose row is downtime.
func (s *Sample) projectClock(now time.Duration, head *store.Head, downtime lease.Downtime) lease.TTLTimestamp {
	if head.Index < s.Index {
		downtime = s.Downtime // The store has advanced since the caller read head.
	}
	return downtime.ReadClock(max(s.projectUptime(now), head.Uptime))
}
