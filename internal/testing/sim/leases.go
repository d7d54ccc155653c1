package sim

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxJumpEffect is the most by which a jump of a voter's monotonic clock may shorten a lease. One of the wall clock may not.
	maxJumpEffect = 200 * time.Millisecond
	// maxFailoverExtension is the uptime that failovers may add to a lease that was renewed.
	maxFailoverExtension = 30 * time.Second
)

// leaseChecker compares the end of each lease with the simulation's time, which no node knows.
type leaseChecker struct {
	granted map[int64]*grantedLease
	// grantedIDs includes the leases that have ended.
	grantedIDs []int64
	fixed      map[ttlDeadlineKey]*ttlDeadline
	jumpTimes  []time.Duration
	stalls     stallChecker
	// epoch is that of the batch that is being checked. mayHaveGap is true if the downtime has a gap before or after it.
	epoch      uint64
	mayHaveGap bool
	// ttlAllowance is the sum of what elections and the administrator may have taken from every TTL.
	ttlAllowance time.Duration
	// clockLead is the most by which the TTL clock of a batch of leadEpoch exceeded the time of its publication.
	clockLead time.Duration
	leadEpoch uint64
}

// leasePromise lasts for ttl from the time at which its client sent the request.
type leasePromise struct{ startTime, ttl time.Duration }

type grantedLease struct {
	leasePromise
	isRenewed, isRevoked, hasEnded bool
	// epoch and uptime are those of the batch with the grant or the last renewal. epoch is 0 during that batch.
	epoch  uint64
	uptime time.Duration
	// overdueIndex is 0 or the first batch past the deadline. The first batch that is sealed after that one is confirmed must end the lease.
	overdueIndex uint64
}

func (s *simulation) drawTTL() time.Duration {
	return s.drawDuration(time.Millisecond, drawElement(s.random, 300*time.Millisecond, 5*time.Second)).Truncate(time.Millisecond)
}

func (s *simulation) drawLeaseID() int64 {
	ids := s.journal.leases.grantedIDs
	return drawElement(s.random, append([]int64{1}, ids[max(0, len(ids)-5):]...)...)
}

func (p *process) startLeaseRequest() {
	s, lease := p.sim, &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_RENEW, Id: p.sim.drawLeaseID()}
	if draw := s.random.IntN(10); draw < 3 {
		lease = &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_GRANT, TtlMs: s.drawTTL().Milliseconds()}
	} else if draw == 3 {
		lease.Action = peerpb.LeaseAction_LEASE_ACTION_REVOKE
	}
	p.submitRequest(&request{Request: forward.Request{Lease: lease}, startTime: s.now}, func(forward.Result) {})
}

func (s *simulation) checkLeaseEntry(r *request, entry *batch.Entry) {
	leases := &s.journal.leases
	switch granted := leases.granted[r.Lease.Id]; {
	case r.Lease.Action == peerpb.LeaseAction_LEASE_ACTION_GRANT:
		ids := entry.Numbers.Decode()
		if len(ids) != 1 || slices.Contains(leases.grantedIDs, ids[0]) {
			s.reportViolation("I15: a grant has outcome %d and IDs %v, expected one new ID", entry.Outcome, ids)
		}
		leases.grantedIDs = append(leases.grantedIDs, ids[0])
		leases.granted[ids[0]] = &grantedLease{leasePromise: leasePromise{r.startTime, time.Duration(r.Lease.TtlMs) * time.Millisecond}}
	case !s.checkLeaseUse(r.Lease.Id, entry):
	case r.Lease.Action == peerpb.LeaseAction_LEASE_ACTION_RENEW:
		s.countPath(pathLeaseRenewed)
		granted.startTime, granted.isRenewed, granted.epoch = max(granted.startTime, r.startTime), true, 0
	default:
		granted.isRevoked, granted.hasEnded = true, true
	}
}

// checkLeaseUse reports whether entry found the lease active.
func (s *simulation) checkLeaseUse(id int64, entry *batch.Entry) bool {
	granted := s.journal.leases.granted[id]
	if entry.Outcome == batch.OutcomeLeaseNotFound {
		s.checkLeaseEnd(granted)
	} else if granted == nil || granted.hasEnded {
		s.reportViolation("I15: lease %x is used after its end, with outcome %d", id, entry.Outcome)
	}
	return entry.Outcome != batch.OutcomeLeaseNotFound
}

func (s *simulation) checkLeaseEnd(granted *grantedLease) {
	if granted != nil && !granted.hasEnded {
		granted.hasEnded = true
		outageTime := s.journal.leases.stalls.getOutageTimeSince(granted.startTime)
		s.checkPromiseEnd(leasePromise{granted.startTime, granted.ttl + outageTime}, maxJumpEffect)
	}
}

// checkPromiseEnd allows each jump of a voter's clock to shorten promise by jumpEffect.
func (s *simulation) checkPromiseEnd(promise leasePromise, jumpEffect time.Duration) {
	jumpTimes := s.journal.leases.jumpTimes
	earlierCount, _ := slices.BinarySearch(jumpTimes, promise.startTime)
	if age := s.now - promise.startTime; age < promise.ttl-time.Duration(len(jumpTimes)-earlierCount)*jumpEffect {
		s.reportViolation("I15: a lease that must last %v has ended after %v", promise.ttl, age)
	}
}

// checkExpiry checks an entry that answers no request.
func (s *simulation) checkExpiry(entry *batch.Entry) {
	m := &s.journal.model
	before := m.cursor
	for mutation := range entry.GetMutations() {
		record := m.getRecord(mutation.Key, before)
		if granted := s.journal.leases.granted[record.Lease]; record.Lease == 0 || mutation.Exists() {
			s.reportViolation("I15: the writer changes %q, which has lease %x, without a request", record.Key, record.Lease)
		} else if granted != nil {
			s.checkLeaseEnd(granted)
		} else {
			s.checkTTLDeadlineEnd(record)
		}
		s.countPath(pathKeyExpired)
		m.addRevision(kv.Record{Key: record.Key}, before+1)
	}
}

// checkLeaseRows checks, after the entries of b, that each lease is removed in time and leaves no key.
func (s *simulation) checkLeaseRows(b batch.Batch) {
	leases, m := s.journal.leases.granted, &s.journal.model
	for _, change := range b.GetStateChanges() {
		if change.Table != clusterstate.Leases || change.Value != "" {
			continue
		}
		id := int64(binary.BigEndian.Uint64([]byte(change.Key)))
		if s.checkLeaseEnd(leases[id]); !leases[id].isRevoked && leases[id].epoch != 0 && leases[id].epoch < b.GetEpoch() {
			s.countPath(pathLeaseOutlivedWriter)
		}
		if slices.ContainsFunc(m.listRecords(allKeys, m.cursor), func(record kv.Record) bool { return record.Lease == id }) {
			s.reportViolation("I15: a key outlives lease %x", id)
		}
		delete(leases, id)
	}
	leaseClock, confirmedIndex := s.checkLeaseClock(b)
	for _, id := range slices.Sorted(maps.Keys(leases)) {
		granted, maxAge := leases[id], leases[id].ttl
		if granted.epoch == 0 {
			granted.epoch, granted.uptime, granted.overdueIndex = b.GetEpoch(), leaseClock, 0
		}
		if granted.isRenewed && granted.epoch < b.GetEpoch() {
			maxAge += maxFailoverExtension
		}
		switch age := leaseClock - granted.uptime; {
		case age < maxAge+time.Millisecond: // A deadline is rounded up.
			granted.overdueIndex = 0
		case granted.overdueIndex == 0:
			granted.overdueIndex = b.GetIndex()
		case granted.overdueIndex <= confirmedIndex:
			s.reportViolation("I15: lease %x with a TTL of %v is active after %v of uptime with a quorum", id, granted.ttl, age)
		}
	}
}
