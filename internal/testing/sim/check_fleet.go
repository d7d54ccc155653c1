package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const confirmationTimeout = 8 * time.Second

// fleetChecker is what the confirmations have promised so far (I13).
type fleetChecker struct {
	isEnabled bool
	// usesPrefixes makes the operator change the bound of one prefix, instead of that of all keys.
	usesPrefixes bool
	// restartRate is the probability of a restart after a confirmation, and
	// triggerRate that a member is cut off just when it has seen a change of a bound.
	restartRate, triggerRate float64
	// No node answers from before confirmedIndex without the stale mark, or for the prefix from before prefixIndex.
	confirmedIndex, prefixIndex uint64
	// strictIndexes holds, for each machine, the latest confirmation that did not report it as expired.
	strictIndexes map[*machine]uint64
	// waiters holds the machine that has requested reports for each location.
	waiters    map[roster.Location]*machine
	mutedUntil map[*machine]time.Duration
	// state is the cluster state at the end of the saved journal.
	state *clusterstate.State
}

// FleetCoverage counts the successful confirmations of a run, and those that reported a fenced or an expired
// node. It also counts the checks of a node that was starting, or serving, from before a confirmation.
type FleetCoverage struct {
	ConfirmationCount, FencedConfirmationCount, ExpiredConfirmationCount int
	OutdatedStartCount, ExpiredReadCount                                 int
}

type confirmation struct {
	*roster.Confirmation
	index    uint64
	deadline time.Duration
	// hadPrefixBound is true if the prefix had a bound at the start.
	hadPrefixBound bool
	// key, unless it is empty, selects the mirrors that count.
	key string
}

func newFleetChecker() fleetChecker {
	return fleetChecker{isEnabled: true, strictIndexes: map[*machine]uint64{}, waiters: map[roster.Location]*machine{}, mutedUntil: map[*machine]time.Duration{}}
}

func (s *simulation) startFleetChecker(seed uint64) {
	if seed&FleetSeedBit == 0 {
		return
	}
	s.fleet = newFleetChecker()
	s.fleet.usesPrefixes, s.fleet.restartRate = s.drawChance(0.4), drawElement(s.random, 0, 0, 0.1, 0.3, 0.6)
	s.scenario.replicaCount += 2
	changeRate, faultRate := drawElement(s.random, 0, 0.1, 0.3), drawElement(s.random, 0, 0.1)
	// An eviction needs a writer for many seconds, and a wrong one shows only if a confirmation then succeeds.
	if s.drawChance(0.6) {
		s.scenario.faultDuration, s.scenario.faultInterval, s.scenario.triggerRate = 25*time.Second, 8*time.Second, 0
		s.scenario.requestInterval = 500 * time.Millisecond
		s.fleet.restartRate, s.fleet.triggerRate = drawElement(s.random, 0, 0.03), drawElement(s.random, 0, 0.2)
		changeRate, faultRate = drawElement(s.random, 0, 0.02, 0.1), drawElement(s.random, 0.04, 0.1)
		if s.drawChance(0.5) {
			s.scheduleEvent(time.Second, func() { s.runOnServingNode((*process).changeBound) })
		}
	}
	s.scheduleFleetRequests(changeRate, faultRate)
}

// addFleetMachine holds a new machine to every earlier confirmation.
func (s *simulation) addFleetMachine(m *machine) {
	if _, isKnown := s.fleet.strictIndexes[m]; !isKnown {
		s.fleet.strictIndexes[m] = s.fleet.confirmedIndex
	}
}

func (p *process) startConfirmation() {
	location, _ := p.fleet.GetLocation(p.store.GetHead())
	p.sim.fleet.waiters[location] = p.machine
	p.submitRequest(&request{Request: forward.Request{ReportRecipient: string(location)}}, func(result forward.Result) {
		if result.Err != nil {
			return
		}
		key, keys := p.sim.drawConfirmedKey()
		target := roster.Target{Index: result.ReportIndex, Cursor: result.Cursor, AcceptsExpired: true, Keys: keys}
		p.fleet.confirmations = append(p.fleet.confirmations, &confirmation{
			Confirmation: roster.NewConfirmation(target, p.getPositions(), p.GetElapsed()), key: key,
			index: result.ReportIndex, deadline: p.sim.now + confirmationTimeout,
			hadPrefixBound: len(roster.GetSettings(p.store.GetHead().State).PrefixBounds) > 0,
		})
	})
}

func (p *process) reviewConfirmation(c *confirmation) (hasEnded bool) {
	s := p.sim
	if !c.IsComplete(p.GetElapsed()) {
		return s.now > c.deadline
	}
	settings := roster.GetSettings(p.store.GetHead().State)
	result := c.GetResult(settings, p.GetElapsed())
	s.recordAgentConfirmation(c.key, c.index, result)
	if result.Err != nil {
		return true
	}
	s.writeTrace("%s confirms batch %d: %+v", p.name, c.index, result)
	s.result.Fleet.ConfirmationCount++
	s.result.Fleet.FencedConfirmationCount += min(len(result.Fenced), 1)
	s.result.Fleet.ExpiredConfirmationCount += min(result.ExpiredCount, 1)
	s.fleet.confirmedIndex = max(s.fleet.confirmedIndex, c.index)
	s.recordMirrorConfirmation(c.key, c.index)
	if c.hadPrefixBound && len(settings.PrefixBounds) > 0 {
		s.fleet.prefixIndex = max(s.fleet.prefixIndex, c.index)
	}
	for _, m := range s.machines {
		if !slices.Contains(result.Expired, m.name) && result.ExpiredCount == len(result.Expired) {
			s.fleet.strictIndexes[m] = max(s.fleet.strictIndexes[m], c.index)
		}
		if m.process != nil && m.process.fleet != nil {
			m.process.checkConfirmedIndex()
		}
	}
	// A restart just after a confirmation leaves a disk that lacks the confirmed batch.
	target := drawElement(s.random, s.machines...)
	if s.hasFaults && !target.isVoter() && s.drawChance(s.fleet.restartRate) {
		restart := drawElement(s.random, s.killProcess, s.stopProcess, s.wipeDisk)
		s.scheduleEvent(0, func() { restart(target) })
	}
	return true
}

// checkConfirmedIndex fails the run if a read that began now would break the promise of a confirmation.
func (p *process) checkConfirmedIndex() {
	s, serving, head := p.sim, p.fleet.serving.GetState(), p.store.GetHead()
	if !serving.MayBeginRead() {
		if serving.IsStarting() && head.Index < s.fleet.confirmedIndex {
			s.result.Fleet.OutdatedStartCount++
		}
		return
	}
	if !p.isServing {
		s.reportViolation("I17: %s answers reads at batch %d before it has passed a barrier", p.name, head.Index)
	}
	servesPrefix := len(serving.ExceededPrefixes) == 0
	switch {
	case head.Index >= s.fleet.confirmedIndex:
	case head.Index < s.fleet.strictIndexes[p.machine] && s.fleet.confirmedIndex <= p.revertIndex: // K472
		s.countPath(pathRevertedRead)
	case head.Index < s.fleet.strictIndexes[p.machine]:
		s.reportViolation("I13: %s answers reads at batch %d after the fleet confirmed batch %d", p.name, head.Index, s.fleet.strictIndexes[p.machine])
	case serving.IsLive():
		s.reportViolation("I13: %s answers at batch %d without the stale mark after the fleet confirmed batch %d", p.name, head.Index, s.fleet.confirmedIndex)
	case head.Index < s.fleet.prefixIndex && servesPrefix:
		s.reportViolation("I13: %s serves a prefix with a bound at batch %d after the fleet confirmed batch %d", p.name, head.Index, s.fleet.prefixIndex)
	default:
		s.result.Fleet.ExpiredReadCount++
	}
}

// checkFleetRecovery requires that a confirmation succeeds in the recovered cluster.
// The operator acts only if a node has expired without a bound that was set later.
func (s *simulation) checkFleetRecovery() {
	if !s.fleet.isEnabled {
		return
	}
	deadline, lastIndex := s.now+recoveryTimeout+2*roster.DefaultMemberTimeout, s.journal.getLast().Index
	for ; s.fleet.confirmedIndex <= lastIndex; s.runUntil(s.now + recoveryStep) {
		if s.now >= deadline {
			s.reportViolation("I13: no confirmation succeeds after the recovery")
		}
		for _, m := range s.machines {
			if m.isRetired {
				m.heldUntil = deadline
				s.killProcess(m)
			}
		}
		s.runOnServingNode((*process).removeUnboundedMembers)
	}
}

// removeUnboundedMembers removes the expired members that make confirmations fail, once no running process depends on their rows.
func (p *process) removeUnboundedMembers() {
	for _, row := range p.getPositions().ListExpired() {
		m := p.sim.findMachine(row.Entry.Name)
		if row.LacksBound && (m.isRetired || m.process != nil && m.process.isRegisteredAt(p.store.GetHead().Index)) {
			p.submitRemoval(&peerpb.RemoveMembersRequest{Names: []string{m.name}, SilentForNanos: int64(roster.SilenceTimeout)})
		}
	}
}

// isRegisteredAt reports whether the process is registered at a head that has reached index.
func (p *process) isRegisteredAt(index uint64) bool {
	head := p.store.GetHead()
	_, isRegistered := p.fleet.GetLocation(head)
	return isRegistered && head.Index >= index
}
