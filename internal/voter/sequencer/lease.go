package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// renewalMargin is how far a renewal moves Lease.MaxDeadline past the deadline, so that the next
// ones change no row. It is also the most that any number of failovers can add to a lease.
const renewalMargin = 30 * lease.Second

func (s *Sequencer) orderLeaseRequest(request *peerpb.LeaseRequest, client *peerpb.Client) (outcome batch.Outcome, numbers batch.Numbers) {
	cluster := s.builder.GetCluster()
	now, ttlClock := lease.RoundDown(s.readLeaseClock()), s.readTTLClock()
	granted, _ := lease.FindGranted(cluster.State, request.Id)
	fixedDeadline, hasTTL := lease.DecodeTTLDeadline(request.Id)
	switch {
	case request.Action == peerpb.LeaseAction_LEASE_ACTION_GRANT:
		return s.grantLease(request, identity.Client{Role: client.GetRole(), Name: client.GetName()})
	case request.Action == peerpb.LeaseAction_LEASE_ACTION_INSPECT && ttlClock.IsUndecided(request.Id):
		return batch.OutcomeUnreadable, nil
	case request.Action == peerpb.LeaseAction_LEASE_ACTION_INSPECT && hasTTL && fixedDeadline > ttlClock.Time:
		remaining := getRemainingTime(fixedDeadline, ttlClock.Time)
		numbers = numbers.AppendNumber(remaining).AppendNumber(remaining)
	case !granted.IsActive():
		return batch.OutcomeLeaseNotFound, nil
	case request.Action == peerpb.LeaseAction_LEASE_ACTION_INSPECT:
		numbers = numbers.AppendNumber(getRemainingTime(s.leases.deadlines[granted.ID], now)).AppendNumber(int64(granted.TTL))
	case request.Action == peerpb.LeaseAction_LEASE_ACTION_RENEW:
		s.renewLease(granted, lease.ComputeDeadline(s.readLeaseClock(), granted.TTL))
		numbers = numbers.AppendNumber(int64(granted.TTL))
	default:
		s.endLease(granted)
	}
	return batch.OutcomeApplied, numbers
}

// getRemainingTime returns a lower bound, given that deadline was rounded up and now down.
func getRemainingTime(deadline, now lease.Milliseconds) int64 { return int64(max(0, deadline-now-2)) }

func (s *Sequencer) grantLease(request *peerpb.LeaseRequest, owner identity.Client) (batch.Outcome, batch.Numbers) {
	id := request.Id
	isInUse := func() bool {
		_, hasRow := s.leases.deadlines[id]
		return hasRow || lease.IsTTLDeadline(id)
	}
	switch {
	case isInUse():
		return batch.OutcomeLeaseExists, nil
	case s.leases.countByOwner[owner] >= lease.Capacity-s.leases.totalCount:
		return batch.OutcomeTooManyLeases, nil
	}
	for id == 0 || isInUse() {
		s.leases.lastID++
		id = s.leases.lastID
	}
	ttl := lease.Milliseconds(request.TtlMs)
	granted := lease.Lease{ID: id, TTL: ttl, MaxDeadline: lease.ComputeDeadline(s.readLeaseClock(), ttl), Owner: owner}
	s.builder.ChangeState(granted.EncodeRow())
	s.leases.addLease(granted, granted.MaxDeadline)
	return batch.OutcomeApplied, batch.Numbers{}.AppendNumber(id)
}

func (s *Sequencer) renewLease(granted lease.Lease, deadline lease.Milliseconds) {
	s.leases.setDeadline(granted.ID, deadline)
	if deadline > granted.MaxDeadline {
		granted.MaxDeadline = deadline + renewalMargin
		s.builder.ChangeState(granted.EncodeRow())
	}
}

// endLease makes a lease inactive, and queues it for ExpireLeases behind the others that are due.
func (s *Sequencer) endLease(granted lease.Lease) {
	s.leases.setDeadline(granted.ID, s.getLastDueDeadline())
	if granted.IsActive() {
		granted.MaxDeadline = 0
		s.builder.ChangeState(granted.EncodeRow())
	}
}
