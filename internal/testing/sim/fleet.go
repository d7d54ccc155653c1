package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// FleetSeedBit makes a seed run the roster, with confirmations and changes of the staleness bound.
const FleetSeedBit = 1 << 40

const confirmationTimeout = 8 * time.Second

// fleetChecker is what the confirmations have promised so far (I13).
type fleetChecker struct {
	isEnabled      bool
	restartRate    float64
	confirmedIndex uint64
	// state is the cluster state at the end of the saved journal.
	state *clusterstate.State
}

// FleetCoverage counts the successful confirmations of a run, those that needed
// fencing, and the checks of a node that served before it had passed a barrier.
type FleetCoverage struct{ ConfirmationCount, FencedConfirmationCount, StaleStartCount int }

func (s *simulation) startFleetChecker(seed uint64) {
	if s.fleet.isEnabled = seed&FleetSeedBit != 0; s.fleet.isEnabled {
		s.scenario.replicaCount += 2
		s.fleet.restartRate = drawElement(s.random, 0, 0.3, 0.6)
		s.scheduleFleetRequests(drawElement(s.random, 0, 0.1, 0.3))
	}
}

// fleetMember drives the parts of package roster as roster.Agent does.
type fleetMember struct {
	*roster.Member
	aggregator     *roster.Aggregator
	ledger         roster.Ledger
	confirmations  []*confirmation
	voterProofTime time.Duration
	// parent is nil at the top of a tree. It is drawn at random, so the trees have cycles at times.
	parent                                *machine
	servesStale, isRegistering, isStopped bool
}

type confirmation struct {
	*roster.Confirmation
	index    uint64
	deadline time.Duration
}

func (p *process) startFleetMember() error {
	s := p.sim
	if !s.fleet.isEnabled {
		return nil
	}
	// A disk that is put back whole is the one case in which --serve-stale gives up the promise.
	servesStale := !p.isVoter() && p.backup == nil && s.drawChance(0.7)
	entry := &peerpb.RosterEntry{MemberId: p.sessionID, Name: p.name, Region: p.region, ServesStale: servesStale}
	member, err := roster.NewMember(roster.MemberOptions{
		Entry: roster.Entry{Location: s.getLocation(p.machine), RosterEntry: entry},
		Clock: p, Store: p.store, FS: p.disk, DataDirectory: "data", GetProofTime: p.getProofTime,
	})
	p.fleet = &fleetMember{Member: member, aggregator: roster.NewAggregator(entry.MemberId), servesStale: servesStale}
	p.store.SetStateObserver(func(head *store.Head, changes []clusterstate.Change) {
		for _, change := range changes {
			if change.Table == clusterstate.ReportRequests {
				p.fleet.aggregator.ObserveRequest(roster.Location(change.Key), head.Index, p.GetElapsed())
			}
		}
	})
	return err
}

func (s *simulation) getLocation(m *machine) roster.Location {
	return roster.Location([]byte{byte(slices.Index(s.machines, m))})
}

func (p *process) getProofTime() time.Duration {
	if p.voter != nil {
		return p.fleet.voterProofTime
	}
	return p.view.Lag.ProvenAt
}

// stepFleet runs after every input of the process.
func (p *process) stepFleet() {
	f, head := p.fleet, p.store.GetHead()
	if f == nil {
		return
	}
	if p.voter != nil {
		f.voterProofTime = p.GetElapsed() - p.voter.core.GetStatus().Lag
	}
	if !f.isRegistering && !f.isStopped && head.Index > 0 {
		p.registerMember(f.NewRegistration(head))
	}
	if _, isRegistered := f.GetLocation(head); isRegistered {
		if f.servesStale && p.sim.drawChance(0.1) {
			p.requireDiskFault(f.SyncStore())
		}
		f.aggregator.SetPosition(f.GetConfirmedPosition(head), p.GetElapsed())
	}
	if report := f.aggregator.TakeReport(p.GetElapsed()); report != nil {
		p.sendReport(report)
	}
	f.confirmations = slices.DeleteFunc(f.confirmations, p.reviewConfirmation)
	p.checkConfirmedIndex()
}

func (p *process) registerMember(update *peerpb.StateUpdate) {
	if update == nil {
		return
	}
	if err := p.fleet.SyncStore(); err != nil {
		p.requireDiskFault(err)
		return
	}
	p.fleet.isRegistering = true
	delay := drawElement(p.sim.random, 0, 0, p.sim.drawDuration(0, 2*time.Second))
	p.scheduleStep(delay, func() {
		submitTime := p.GetElapsed()
		p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(result forward.Result) {
			if p.fleet.isRegistering = false; result.Err == nil {
				p.fleet.ObserveProof(submitTime)
			}
		})
	})
}

// leaveRoster is the first step of a graceful stop.
func (p *process) leaveRoster() {
	p.fleet.isStopped = true
	if update := p.fleet.NewDeregistration(p.store.GetHead()); update != nil {
		p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(forward.Result) {})
	}
}

func (p *process) sendReport(report *peerpb.FleetReport) {
	s, f := p.sim, p.fleet
	if !p.isVoter() && s.drawChance(0.2) {
		f.parent = drawElement(s.random, nil, drawElement(s.random, s.machines...))
	}
	if f.parent != nil {
		s.sendMessage(p.machine, f.parent, func(parent *process) { parent.fleet.aggregator.ObserveChild(report, parent.GetElapsed()) })
		return
	}
	for _, location := range f.aggregator.TakeRecipients(report, p.GetElapsed()) {
		s.sendMessage(p.machine, s.machines[location[0]], func(waiter *process) { waiter.fleet.ledger.ObserveReport(report, waiter.GetElapsed()) })
	}
}

// scheduleFleetRequests starts confirmations, whose barriers also repeat the requests of earlier ones, and changes the bound.
func (s *simulation) scheduleFleetRequests(changeRate float64) {
	s.scheduleEvent(s.drawDuration(0, 300*time.Millisecond), func() {
		s.scheduleFleetRequests(changeRate)
		s.runOnServingNode((*process).startConfirmation)
		if s.hasFaults && s.drawChance(changeRate) {
			update := roster.NewMaxStalenessUpdate(drawElement(s.random, 0, time.Second, time.Second, 3*time.Second), s.random.Uint64())
			s.runOnServingNode(func(p *process) {
				p.submitRequest(&request{Request: forward.Request{StateUpdate: update}}, func(forward.Result) {})
			})
		}
	})
}

func (p *process) startConfirmation() {
	barrier := forward.Request{ReportRecipient: string(p.sim.getLocation(p.machine))}
	p.submitRequest(&request{Request: barrier}, func(result forward.Result) {
		if f := p.fleet; result.Err == nil {
			started := roster.NewConfirmation(roster.Target{Index: result.ReportIndex, Cursor: result.Cursor}, p.store.GetHead(), &f.ledger, p.GetElapsed())
			f.confirmations = append(f.confirmations, &confirmation{started, result.ReportIndex, p.sim.now + confirmationTimeout})
		}
	})
}

func (p *process) reviewConfirmation(c *confirmation) (hasEnded bool) {
	s := p.sim
	if !c.IsComplete(p.store.GetHead(), p.GetElapsed()) {
		return s.now > c.deadline
	}
	result := c.GetResult(p.store.GetHead(), p.GetElapsed())
	if result.Err != nil {
		return true
	}
	s.writeTrace("%s confirms batch %d: %+v", p.name, c.index, result)
	if s.result.Fleet.ConfirmationCount++; len(result.Fenced) > 0 {
		s.result.Fleet.FencedConfirmationCount++
	}
	s.fleet.confirmedIndex = max(s.fleet.confirmedIndex, c.index)
	for _, m := range s.machines {
		if m.process != nil {
			m.process.checkConfirmedIndex()
		}
	}
	// A restart just after a confirmation is the hardest case for a replica that serves stale.
	if target := drawElement(s.random, s.machines...); s.hasFaults && !target.isVoter() && s.drawChance(s.fleet.restartRate) {
		restart := drawElement(s.random, s.killProcess, s.stopProcess, s.wipeDisk)
		s.scheduleEvent(0, func() { restart(target) })
	}
	return true
}

// checkConfirmedIndex fails the run if a read that began now would be answered from before a confirmed batch.
func (p *process) checkConfirmedIndex() {
	f, head := p.fleet, p.store.GetHead()
	isAnswered := (p.isServing || f.servesStale && head.Index > 0) && !f.isStopped && f.IsListed(head) && !f.IsFenced(head)
	if isAnswered && !p.isServing {
		p.sim.result.Fleet.StaleStartCount++
	}
	if isAnswered && head.Index < p.sim.fleet.confirmedIndex {
		p.sim.reportViolation("I13: %s answers reads at batch %d after the fleet confirmed batch %d", p.name, head.Index, p.sim.fleet.confirmedIndex)
	}
}

// checkFleetRecovery requires that a confirmation succeeds in the recovered cluster. The operator removes the machines that are gone.
func (s *simulation) checkFleetRecovery() {
	for deadline, lastIndex := s.now+recoveryTimeout, s.journal.getLast().Index; s.fleet.isEnabled && s.fleet.confirmedIndex <= lastIndex; s.runUntil(s.now + recoveryStep) {
		if s.now >= deadline {
			s.reportViolation("I13: no confirmation succeeds within %v of the recovery", recoveryTimeout)
		}
		for _, m := range s.machines {
			if m.isRetired {
				m.heldUntil = deadline
				s.killProcess(m)
				s.runOnServingNode(func(p *process) {
					removal := roster.NewRemoval(p.store.GetHead().State, s.getLocation(m))
					p.submitRequest(&request{Request: forward.Request{StateUpdate: removal}}, func(forward.Result) {})
				})
			}
		}
	}
}
