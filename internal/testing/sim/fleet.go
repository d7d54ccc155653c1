package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// FleetSeedBit makes a seed run the roster, with confirmations, evictions and changes of the staleness bounds.
const FleetSeedBit = 1 << 40

const (
	// fleetHeartbeatInterval is shorter than in production, so that more evictions fit in a run.
	fleetHeartbeatInterval = 550 * time.Millisecond
	// maxClockDrift is within the tolerance of TTLs. Package roster tolerates ten times as much, which its own tests cover.
	maxClockDrift = 0.0009
)

// fleetMember drives the parts of package roster as roster.Agent does.
type fleetMember struct {
	*roster.Member
	serving       *servingstate.Machine
	owner         string
	aggregator    *roster.Aggregator
	positions     roster.PositionTable
	confirmations []*confirmation
	// parent is nil at the top of a tree. It is drawn at random, so the trees have cycles at times.
	parent                   *machine
	wasEvicted               bool
	isRegistering, isStopped bool
}

// drawClockDrift spares the voters, against whose clocks the checks of leases allow no drift.
func (s *simulation) drawClockDrift(m *machine) float64 {
	if !s.fleet.isEnabled || m.isVoter() {
		return 0
	}
	return drawElement(s.random, 0, maxClockDrift, maxClockDrift*s.random.Float64())
}

func (p *process) startFleetMember() error {
	s := p.sim
	if !s.fleet.isEnabled {
		return nil
	}
	// The replicas are containers with one host name and one path.
	options := roster.LocationOptions{
		HostName: "container", FS: p.disk, DataDirectory: "data", NewDirectoryID: fmt.Sprint(p.sessionID),
	}
	machineIndex := uint64(slices.Index(s.machines, p.machine))
	f := &fleetMember{owner: fmt.Sprint("replica ", machineIndex%2)}
	if p.isVoter() {
		options.HostName, f.owner = p.name, "voter "+p.voterName
	}
	location, err := roster.OpenLocation(options)
	if err != nil {
		return err
	}
	entry := &peerpb.RosterEntry{
		MemberId: p.sessionID | 1, Name: p.name, Region: p.region, IsVoter: p.isVoter(),
		ListenerId: drawElement(s.random, 0, machineIndex+1),
	}
	f.Member = roster.NewMember(roster.MemberOptions{
		Entry: roster.Entry{Location: location, RosterEntry: entry}, Store: p.store,
		GetSafeTime: p.getSafeTime, GetOwner: func() string { return f.owner },
	})
	f.serving = servingstate.NewMachine(servingstate.Sources{Clock: p, Liveness: p.liveness, Member: f.Member})
	p.fleet, f.aggregator = f, roster.NewAggregator(entry.MemberId)
	s.addFleetMachine(p.machine)
	p.startMirrorServer()
	p.startAgentHost(entry)
	p.store.SetStateObserver(p.observeStateChanges)
	if p.isVoter() {
		p.scheduleStep(fleetHeartbeatInterval, p.runFleetWriter)
	}
	return nil
}

func (p *process) observeStateChanges(head *store.Head, changes []clusterstate.Change) {
	for _, change := range changes {
		if change.Table == clusterstate.Settings && p.sim.hasFaults && p.sim.drawChance(p.sim.fleet.triggerRate) {
			p.sim.isolateMember(p.machine)
		}
		if change.Table != clusterstate.ReportRequests {
			continue
		}
		p.fleet.aggregator.ObserveRequest(roster.Location(change.Key), head.Index, p.GetElapsed())
		if roster.Location(change.Key) == roster.AllVoters {
			p.fleet.positions.ObserveHeartbeat(p.GetElapsed())
		}
	}
}

func (p *process) getSafeTime() time.Duration {
	if p.voter != nil {
		return p.voter.core.GetStatus().SafeTime
	}
	return p.view.Lag.ProvenAt
}

// getPositions returns the position table at the store's head.
func (p *process) getPositions() *roster.PositionTable {
	p.fleet.positions.ObserveHead(p.store.GetHead(), p.GetElapsed())
	return &p.fleet.positions
}

// stepFleet runs after every input of the process.
func (p *process) stepFleet() {
	f, head := p.fleet, p.store.GetHead()
	if f == nil {
		return
	}
	f.AdvanceSafeTime(p.getSafeTime())
	// The hardest case for an eviction is a member whose last proof is from just before its end.
	isEvicted := f.GetRegistration().IsMarkedForEviction
	if isEvicted && !f.wasEvicted && p.sim.isMuted(p.machine) {
		p.scheduleStep(p.sim.drawDuration(0, 4*time.Second), func() { p.sim.isolateMember(p.machine) })
	}
	f.wasEvicted = isEvicted
	if !f.isRegistering && !f.isStopped && head.Index > 0 {
		p.registerMember(f.NewRegistration(head))
	}
	if _, isRegistered := f.GetLocation(head); isRegistered {
		f.aggregator.SetPosition(head.Position, p.GetElapsed())
	}
	p.stepMirrorServer()
	if report := f.aggregator.TakeReport(p.GetElapsed()); report != nil {
		p.sendReport(report)
	}
	p.getPositions()
	f.confirmations = slices.DeleteFunc(f.confirmations, p.reviewConfirmation)
	p.checkConfirmedIndex()
}

// submitUpdate submits update after a delay that is often 0, and then calls onResult with the time of the submission.
func (p *process) submitUpdate(update *peerpb.StateUpdate, onResult func(submitTime time.Duration, result forward.Result)) {
	p.scheduleStep(drawElement(p.sim.random, 0, 0, p.sim.drawDuration(0, 2*time.Second)), func() {
		submitTime := p.GetElapsed()
		p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(result forward.Result) { onResult(submitTime, result) })
	})
}

func (p *process) submitUpdates(updates ...*peerpb.StateUpdate) {
	for _, update := range updates {
		p.submitUpdate(update, func(time.Duration, forward.Result) {})
	}
}

func (p *process) registerMember(update *peerpb.StateUpdate) {
	if update == nil || p.sim.isMuted(p.machine) {
		return
	}
	p.fleet.isRegistering = true
	p.submitUpdate(update, func(submitTime time.Duration, result forward.Result) {
		p.fleet.isRegistering = false
		if result.Err == nil {
			p.fleet.AdvanceSafeTime(submitTime)
		}
	})
}

// leaveRoster is the first step of a graceful stop.
func (p *process) leaveRoster() {
	p.fleet.isStopped = true
	p.fleet.serving.Stop("shutdown was requested")
	if update := p.fleet.NewDeregistration(p.store.GetHead()); update != nil {
		p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(forward.Result) {})
	}
}

// runFleetWriter requests heartbeats and evicts members, on any voter whose store calls it the writer.
func (p *process) runFleetWriter() {
	p.scheduleStep(fleetHeartbeatInterval, p.runFleetWriter)
	membership := p.store.GetHead().Membership
	if p.isServing && membership != nil && membership.GetWriter().Name == p.voterName {
		p.submitRequest(&request{Request: forward.Request{ReportRecipient: string(roster.AllVoters)}}, func(forward.Result) {})
		p.submitUpdates(p.getPositions().PlanEvictions(p.GetElapsed(), p.sim.random)...)
	}
}

func (p *process) sendReport(report *peerpb.FleetReport) {
	s, f := p.sim, p.fleet
	if s.isMuted(p.machine) {
		return
	}
	if !p.isVoter() && s.drawChance(0.2) {
		f.parent = drawElement(s.random, nil, drawElement(s.random, s.machines...))
	}
	if f.parent != nil {
		s.sendMessage(p.machine, f.parent, func(parent *process) {
			if roster.MayMergeReports(parent.fleet.owner, f.owner) {
				parent.fleet.aggregator.ObserveChild(report, parent.GetElapsed())
			} else {
				f.parent = nil
			}
		})
		return
	}
	for _, location := range f.aggregator.TakeRecipients(report, p.GetElapsed()) {
		recipients := s.listVoters()
		if location != roster.AllVoters {
			recipients = []*machine{s.fleet.waiters[location]}
		}
		for _, recipient := range recipients {
			s.sendMessage(p.machine, recipient, func(waiter *process) { waiter.getPositions().ObserveReport(report, f.owner, waiter.GetElapsed()) })
		}
	}
}
