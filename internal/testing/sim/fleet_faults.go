package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxSilenceDuration outlasts an eviction, unlike any other fault.
const maxSilenceDuration = 12 * time.Second

// scheduleFleetRequests starts confirmations, whose barriers also repeat the requests of earlier ones, and the faults of the fleet.
func (s *simulation) scheduleFleetRequests(changeRate, faultRate float64) {
	s.scheduleEvent(s.drawDuration(0, 300*time.Millisecond), func() {
		s.scheduleFleetRequests(changeRate, faultRate)
		s.runOnServingNode((*process).startConfirmation)
		if s.hasFaults && s.drawChance(changeRate) {
			s.runOnServingNode((*process).changeBound)
		}
		if s.hasFaults && s.drawChance(faultRate) {
			inject := drawElement(s.random, s.isolateMember, s.muteMember, s.muteMember, s.pauseMember, s.restartMember, s.removeMember, s.forgeReport)
			inject(drawElement(s.random, s.machines[len(s.machines)-1], drawElement(s.random, s.machines...)))
		}
	})
}

func (p *process) changeBound() {
	s := p.sim
	bound := drawElement(s.random, 0, time.Second, 3*time.Second, 5*time.Second)
	if !s.fleet.usesPrefixes {
		p.submitUpdates(roster.NewMaxStalenessUpdate(bound, s.random.Uint64()))
		return
	}
	prefixBound := &peerpb.PrefixBound{Prefix: []byte("access/"), MaxStalenessNanos: int64(bound)}
	update, err := roster.NewPrefixBoundUpdate(p.store.GetHead().State, prefixBound, s.random.Uint64())
	s.requireNoError(err, "set the bound of a prefix")
	p.submitUpdates(update)
}

// isolateMember cuts off a replica for up to maxSilenceDuration.
func (s *simulation) isolateMember(target *machine) {
	if target.isVoter() || !s.hasFaults {
		return
	}
	s.writeTrace("FAULT isolate member: %s", target)
	isolation := &outage{endTime: s.now + s.drawDuration(time.Second, maxSilenceDuration), links: map[link]bool{}, holdsMessages: s.drawChance(0.5)}
	for _, other := range s.machines {
		isolation.links[link{target, other}], isolation.links[link{other, target}] = true, true
	}
	s.addOutage(isolation)
}

// muteMember drops the reports and registrations of a member that keeps receiving the journal and its proofs.
func (s *simulation) muteMember(target *machine) {
	s.writeTrace("FAULT mute member: %s", target)
	s.fleet.mutedUntil[target] = s.now + maxSilenceDuration
}

func (s *simulation) isMuted(m *machine) bool { return s.hasFaults && s.now < s.fleet.mutedUntil[m] }

func (s *simulation) pauseMember(target *machine) {
	if target.process != nil && !target.isVoter() {
		s.writeTrace("FAULT pause member: %s", target)
		target.process.pausedUntil = max(target.process.pausedUntil, s.now+s.drawDuration(time.Second, maxSilenceDuration))
	}
}

// restartMember stops a replica gracefully, and cuts it off before it starts again.
func (s *simulation) restartMember(target *machine) {
	if !target.isVoter() {
		const deregistrationDuration = 500 * time.Millisecond
		s.writeTrace("FAULT restart member: %s", target)
		s.stopProcess(target)
		s.scheduleEvent(deregistrationDuration, func() { s.isolateMember(target) })
	}
}

// removeMember is an operator who removes a machine that is down, or any whose entries all have a bound.
// The second attestation can be wrong, and the promise must hold anyway. Either machine is cut off.
func (s *simulation) removeMember(target *machine) {
	if !target.isVoter() && s.drawChance(0.5) {
		s.killProcess(target)
	}
	s.isolateMember(target)
	s.runOnServingNode(func(p *process) {
		positions := p.getPositions()
		rows := slices.Concat(positions.ListMembers(p.GetElapsed()), positions.ListExpired())
		lacksBound := slices.ContainsFunc(rows, func(row *peerpb.FleetMember) bool {
			return row.Entry.Name == target.name && row.Entry.MaxStalenessNanos == 0
		})
		if target.process == nil || !lacksBound {
			s.writeTrace("FAULT remove member: %s", target)
			p.submitRemoval(&peerpb.RemoveMembersRequest{Names: []string{target.name}})
		}
	})
}

// submitRemoval does not wait for reports, so that few members count as running.
func (p *process) submitRemoval(request *peerpb.RemoveMembersRequest) {
	positions, now := p.getPositions(), p.GetElapsed()
	liveness := roster.NewConfirmation(roster.Target{Index: p.store.GetHead().Index}, positions, now)
	plan, err := positions.PlanRemoval(roster.Removal{RemoveMembersRequest: request, Liveness: liveness}, now, p.sim.random)
	if err == nil && len(plan.RemovedNames)+len(plan.PendingNames) > 0 {
		p.submitUpdates(plan.Update)
	}
}

// forgeReport has a key that has registered no member report that every member has reached the head, to a waiting node or as its child.
func (s *simulation) forgeReport(target *machine) {
	const owner = "replica leaked"
	p := target.process
	if p == nil || p.fleet == nil || p.store.GetHead().FormatVersion < batch.FormatVersion3 {
		return
	}
	p.runStep(func() {
		position := &peerpb.ConfirmedPosition{Index: 1 << 60, Cursor: 1 << 60}
		for _, member := range p.getPositions().ListMembers(p.GetElapsed()) {
			if member.Entry.Name != p.name {
				position.MemberIds = binary.LittleEndian.AppendUint64(position.MemberIds, member.Entry.GetProcessID())
			}
		}
		report := &peerpb.FleetReport{Positions: []*peerpb.ConfirmedPosition{position}}
		p.getPositions().ObserveReport(report, owner, p.GetElapsed())
		if roster.MayMergeReports(p.fleet.owner, owner) {
			p.fleet.aggregator.ObserveChild(report, p.GetElapsed())
		}
	})
}
