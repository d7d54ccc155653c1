package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxClockJump is the largest step of a monotonic clock. The writer takes it for a pause, which counts for a TTL.
	maxClockJump = 5 * time.Second
	// maxTTLRounding is what rounding to milliseconds, once for each pause, may take from a TTL.
	maxTTLRounding = 10 * time.Millisecond
)

type ttlDeadlineKey struct {
	key string
	id  int64
}

// ttlDeadline is a put with a TTL.
type ttlDeadline struct {
	leasePromise
	// publishTime is when a node first showed the put, in a batch of epoch.
	publishTime time.Duration
	epoch       uint64
	// initialAllowance is leaseChecker.ttlAllowance at the put.
	initialAllowance time.Duration
}

// loadTTLClock and sampleTTLClock do what a node does with its ttlclock.File.
func (p *process) loadTTLClock() {
	if p.ttlSample != nil {
		sample := *p.ttlSample
		sample.ProvenAt += p.GetElapsed() - p.sim.now
		p.ttlClock.RestoreSample(&sample)
	}
}

// sampleTTLClock also checks the estimate, on every node.
func (p *process) sampleTTLClock(provenAt time.Duration) {
	head := p.store.GetHead()
	p.ttlClock.ObserveProof(provenAt, head)
	p.ttlClock.ObserveHead(p.GetElapsed(), head)
	if provenAt > 0 && lease.GetDowntime(head.State).Epoch == head.Epoch && head.Index <= p.sim.journal.getLast().Index {
		p.ttlSafeTime = max(p.ttlSafeTime, p.sim.now-(p.GetElapsed()-provenAt))
	}
	if sample := p.ttlClock.GetSample(); sample != nil {
		p.ttlSample = new(*sample)
		p.ttlSample.ProvenAt += p.sim.now - p.GetElapsed()
	}
	p.checkHiddenKeys(p.ttlClock.EstimateBounds(p.GetElapsed(), head), p.sim.now)
}

// resumeTTLs is the administrator's command. No outage is longer than the whole run.
func (p *process) resumeTTLs() {
	downtime := lease.GetDowntime(p.store.GetHead().State)
	update := peerpb.NewStateUpdate(downtime.FillGap(p.sim.now).EncodeRow())
	update.Expected = peerpb.EncodeStateRows(downtime.EncodeRow())
	p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(result forward.Result) {
		if result.Outcome == forward.Saved {
			p.sim.countPath(pathTTLsResumed)
		}
	})
}

func (s *simulation) beginLeaseChecks(b batch.Batch) {
	before, after := s.fleet.state, s.fleet.state.ApplyChanges(b.GetStateChanges()...)
	s.journal.leases.epoch = b.GetEpoch()
	s.journal.leases.mayHaveGap = lease.GetDowntime(before).HasGap || lease.GetDowntime(after).HasGap
	s.journal.leases.ttlAllowance += s.computeTTLAllowance(lease.GetDowntime(before), lease.GetDowntime(after))
	if downtime := lease.GetDowntime(after); downtime.Epoch == b.GetEpoch() {
		s.checkTTLClockRate(b, time.Duration(downtime.ReadClock(b.GetUptime()).Time)*time.Millisecond)
	}
}

// computeTTLAllowance returns what a batch that changes the downtime may take from every TTL. A new
// writer knows nothing about the time since its latest proof, but must not add more than that.
func (s *simulation) computeTTLAllowance(before, after lease.Downtime) time.Duration {
	switch {
	case before.HasGap && !after.HasGap:
		return time.Duration(after.Total-before.Total) * time.Millisecond
	case before.Epoch == after.Epoch:
		return 0
	}
	safeTime, jumpTimes := s.findMachine(s.journal.membership.GetWriter().Address).ttlSafeTime, s.journal.leases.jumpTimes
	earlierCount, _ := slices.BinarySearch(jumpTimes, safeTime)
	age := s.now - safeTime
	return age + age/100 + maxTTLRounding + time.Duration(len(jumpTimes)-earlierCount)*maxClockJump
}

// checkTTLClockRate checks that one writer's TTL clock never runs slower than real time, pauses
// included. A batch is sealed after each of its requests was sent, and before it is published.
func (s *simulation) checkTTLClockRate(b batch.Batch, ttlClock time.Duration) {
	leases := &s.journal.leases
	if leases.leadEpoch != b.GetEpoch() {
		leases.leadEpoch, leases.clockLead = b.GetEpoch(), ttlClock-s.now
	}
	for entry := range b.GetEntries() {
		if a := s.attempts[entry.Origin]; a != nil && ttlClock+time.Millisecond+s.reverts.lostClockTime < a.request.startTime+leases.clockLead {
			s.reportViolation("I15: the TTL clock of %v has fallen %v behind", b.GetPosition(), a.request.startTime+leases.clockLead-ttlClock)
		}
	}
	leases.clockLead = max(leases.clockLead, ttlClock-s.now)
}

// isRefusedForGap reports whether entry is a refusal that a gap in the downtime allows.
func (s *simulation) isRefusedForGap(entry *batch.Entry) bool {
	return entry.Outcome == batch.OutcomeUnreadable && s.journal.leases.mayHaveGap && string(entry.Reason) == lease.GapDescription
}

// recordTTLDeadline returns the lease that the writer chose for a put with a TTL.
func (s *simulation) recordTTLDeadline(r *request, entry *batch.Entry) (id int64) {
	promise := leasePromise{r.startTime, time.Duration(r.Transaction.Then[0].TtlMs) * time.Millisecond}
	for mutation := range entry.GetMutations() {
		id = mutation.Lease
		s.journal.leases.fixed[ttlDeadlineKey{string(mutation.Key), id}] = &ttlDeadline{promise, s.now, s.journal.leases.epoch, s.journal.leases.ttlAllowance}
	}
	if id == 0 {
		s.reportViolation("I15: request %d has a TTL, but its key has no lease", r.number)
	}
	return id
}

// findTTLDeadline returns nil if record has no TTL.
func (s *simulation) findTTLDeadline(record kv.Record) *ttlDeadline {
	return s.journal.leases.fixed[ttlDeadlineKey{string(record.Key), record.Lease}]
}

// checkTTLDeadlineEnd checks that a TTL ends early only by the allowance since its put.
func (s *simulation) checkTTLDeadlineEnd(record kv.Record) {
	fixed := s.findTTLDeadline(record)
	allowance := maxTTLRounding + s.journal.leases.ttlAllowance - fixed.initialAllowance
	s.checkPromiseEnd(leasePromise{fixed.startTime, fixed.ttl - allowance}, maxClockJump)
}

// isPastTTL reports whether no call that began at startTime may see record. A jump of
// a voter's clock makes the uptime run fast, which a node's estimate does not allow for.
func (s *simulation) isPastTTL(record kv.Record, startTime time.Duration) bool {
	fixed, tolerance := s.findTTLDeadline(record), time.Duration(len(s.journal.leases.jumpTimes))*maxJumpEffect
	return fixed != nil && startTime >= fixed.publishTime+fixed.ttl+tolerance+s.reverts.lostClockTime
}

// checkHiddenKeys checks that a read which began at startTime, and uses ttlClock, leaves out or refuses every key whose TTL had passed.
func (p *process) checkHiddenKeys(ttlClock lease.TTLTimestamp, startTime time.Duration) {
	s := p.sim
	p.store.ScanLeased(lease.FirstTTLDeadlineID, lease.EncodeTTLDeadline(lease.EndOfTime), func(record kv.Record) bool {
		switch fixed, isPast := s.findTTLDeadline(record), s.isPastTTL(record, startTime); {
		case fixed == nil: // The journal checker has not seen this step's batches yet.
		case ttlClock.IsUndecided(record.Lease):
			s.countPath(pathTTLUndecided)
		case isPast && !lease.HasExpired(record.Lease, ttlClock.Time):
			s.reportViolation("I15: %s serves %q %v after a put with a TTL of %v", p.name, record.Key, startTime-fixed.publishTime, fixed.ttl)
		case isPast:
			s.countPath(pathExpiredKeyHidden)
		case fixed.epoch < p.store.GetHead().Epoch && !lease.HasExpired(record.Lease, ttlClock.Time):
			s.countPath(pathTTLOutlivedWriter)
		}
		return true
	})
}

// checkEvaluatedKeys checks that the writer has deleted each expired key that r's conditions or increment depend on.
func (s *simulation) checkEvaluatedKeys(r *request) {
	var keys [][]byte
	for _, condition := range r.Transaction.Conditions {
		keys = append(keys, condition.Key)
	}
	if operation := r.Transaction.Then[0]; operation.Kind == txn.Kind_KIND_INCREMENT {
		keys = append(keys, operation.Key)
	}
	for _, key := range keys {
		if s.isPastTTL(s.journal.model.getRecord(key, s.journal.model.cursor), r.startTime) {
			s.reportViolation("I15: request %d was evaluated with %q, whose TTL had passed", r.number, key)
		}
	}
}
