package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/serving/agenthost"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// AgentSeedBit makes most mirrors of a seed with MirrorSeedBit agents.
const AgentSeedBit = 1 << 48

// consumer is a program beside an agent, such as a proxy. It outlives the agent's processes, and activates whatever they deliver, even an earlier state.
type consumer struct {
	sim     *simulation
	name    string
	process *mirrorProcess
	// enforced has Index 0 until the first activation. prefixes are those of the process that delivered it.
	enforced mirror.Position
	prefixes []string
	// isActivating is true while process waits for an activation.
	isActivating bool
	// The consumer activates nothing before pausedUntil, and rejects each state before rejectsUntil.
	pausedUntil, rejectsUntil time.Duration
	// isExcused is true from a confirmation that names the agent as expired until the consumer has caught up.
	isExcused bool
}

// attachConsumer makes m an agent. It takes over the consumer of previous, if that still runs, and often its prefixes.
func (s *simulation) attachConsumer(m, previous *mirrorProcess) {
	if previous != nil && previous.consumer != nil {
		m.consumer = previous.consumer
		if s.agents.isLarge || s.drawChance(0.7) {
			m.options.Prefixes = previous.options.Prefixes
		}
	} else {
		s.agents.startCount++
		m.consumer = &consumer{sim: s, name: fmt.Sprint("agent", s.agents.startCount)}
	}
	m.consumer.process, m.consumer.isActivating, m.name = m, false, m.consumer.name
	m.options.AllowStale, m.options.Agent = false, &mirror.AgentOptions{Name: m.name, DirectoryID: 1, ProcessID: s.random.Uint64() | 1}
}

// deliverState starts the activation of the newest state that the agent may read, unless one is in progress.
func (c *consumer) deliverState() {
	s, m := c.sim, c.process
	state := m.state
	if m.activatedState != nil && haveSameRecords(m.activatedState, state) { // A key may have been created and deleted in between.
		c.enforced.Index, c.enforced.Cursor = state.Index, state.Cursor
	}
	if c.isActivating || state.GetRefusal(m.getElapsed()) != nil || m.delivered != nil && haveSameRecords(m.delivered, state) && !m.hasSkippedState {
		m.hasSkippedState = m.hasSkippedState || m.delivered != nil && !haveSameRecords(m.delivered, state)
		return
	}
	c.isActivating, m.delivered, m.hasSkippedState = true, state, false
	delay := s.drawDuration(0, drawElement(s.random, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond))
	s.scheduleEvent(max(c.pausedUntil-s.now, delay), func() {
		if m.consumer == c && !m.isKilled {
			c.activateState(m, state)
		}
	})
}

func haveSameRecords(a, b *mirror.State) bool {
	for range a.Records.ListChanges(&b.Records) {
		return false
	}
	return true
}

func (c *consumer) activateState(m *mirrorProcess, state *mirror.State) {
	s, position := c.sim, mirror.Position{ClusterID: state.ClusterID, Index: state.Index, Cursor: state.Cursor}
	activation := mirror.Activation{Position: position, ConsumerCount: 1}
	if s.now < c.rejectsUntil {
		activation = mirror.Activation{Position: m.activated, RejectedPosition: position, Problem: "a fault", ConsumerCount: 1}
		s.scheduleEvent(c.rejectsUntil-s.now, func() {
			m.delivered = nil
			m.runStep(m.machine.Tick)
		})
	} else {
		s.writeTrace("the consumer of %s activates batch %d", c.name, position.Index)
		c.enforced, c.prefixes, m.activated, m.activatedState = position, m.options.Prefixes, position, state
		c.checkActivation()
	}
	m.runStep(func(now time.Duration) {
		c.isActivating = false
		m.machine.ReportActivation(activation, now)
	})
}

// injectConsumerFault affects the consumer of the agent at index.
func (s *simulation) injectConsumerFault(index int) {
	c, endTime := s.mirrors.processes[index].consumer, s.now+s.drawDuration(0, drawElement(s.random, time.Second, 8*time.Second))
	fault := drawElement(s.random, "pause", "reject", "stop", "vanish", "outlive", "outlive")
	s.writeTrace("FAULT consumer of %s: %s, until %v", c.name, fault, endTime)
	switch fault {
	case "pause":
		c.pausedUntil = max(c.pausedUntil, endTime)
	case "reject":
		c.rejectsUntil = max(c.rejectsUntil, endTime)
	case "outlive": // The agent is down, at times for longer than the member timeout.
		m := c.process
		m.isKilled = true
		s.scheduleEvent(2*(endTime-s.now), func() {
			if s.mirrors.processes[index] == m {
				s.startMirror(index)
			}
		})
	default:
		s.replaceAgent(index, fault == "vanish")
	}
}

// replaceAgent stops an agent with its consumer, and starts another. Unless isSilent, the agent deregisters.
// An operator's hook removes its name in any case, since the delayed registration of an earlier process can add a row after a deregistration.
func (s *simulation) replaceAgent(index int, isSilent bool) {
	m := s.mirrors.processes[index]
	m.consumer, m.isKilled = nil, m.isKilled || isSilent
	m.runStep(m.machine.Deregister)
	s.scheduleEvent(2*time.Second, func() {
		m.isKilled, s.agents.goneNames = true, append(s.agents.goneNames, m.name)
		if m.machine.IsDeregistered() {
			s.result.Agents.DeregistrationCount++
		}
	})
	s.startMirror(index)
}

// scheduleAgentRemovals is the operator's hook. It runs seldom enough for some rows to expire.
func (s *simulation) scheduleAgentRemovals() {
	s.scheduleEvent(s.drawDuration(0, 16*time.Second), func() {
		s.scheduleAgentRemovals()
		s.removeGoneAgents()
	})
}

func (s *simulation) removeGoneAgents() {
	s.runOnServingNode(func(p *process) {
		for _, agent := range p.getPositions().ListAgents().Listed {
			if slices.Contains(s.agents.goneNames, agent.Name) {
				p.submitRemoval(&peerpb.RemoveMembersRequest{Names: []string{agent.Name}})
			}
		}
	})
}

// hostServer drives a node's agenthost.Host as package service does.
type hostServer struct {
	*agenthost.Host
	hasUpdate, isSubmitting bool
}

func (p *process) startAgentHost(entry *peerpb.RosterEntry) {
	if !p.sim.agents.isEnabled {
		return
	}
	server := new(hostServer)
	server.Host = agenthost.NewHost(agenthost.Options{
		Entry: entry, GetOwner: func() string { return p.fleet.owner }, Clock: p, NotifyAdvance: func() {}, NotifyUpdate: func() { server.hasUpdate = true },
	})
	p.mirrorServer.agents = server
}

// stepAgentHost follows each step of the hub.
func (p *process) stepAgentHost() {
	server := p.mirrorServer.agents
	if server == nil {
		return
	}
	position, _ := server.Advance(p.mirrorServer.hub.GetStep())
	p.fleet.aggregator.SetHostPosition(position, p.GetElapsed())
	if !server.hasUpdate || server.isSubmitting || p.sim.isMuted(p.machine) {
		return
	}
	update := server.NewUpdate(p.store.GetHead())
	server.hasUpdate, server.isSubmitting = update != nil, update != nil
	if update != nil {
		p.sim.result.Agents.UpdateCount++
		p.submitUpdate(update, func(time.Duration, forward.Result) { server.isSubmitting = false })
	}
}
