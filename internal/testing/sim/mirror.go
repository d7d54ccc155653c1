package sim

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror"
)

// MirrorSeedBit adds mirrors and their faults to a seed that has FleetSeedBit.
const MirrorSeedBit = 1 << 47

// mirrorProcess runs a mirror.Machine, and is its mirror.Host. It shares the links of a machine, but none of its other faults.
type mirrorProcess struct {
	sim      *simulation
	name     string
	location *machine
	options  mirror.Options
	machine  *mirror.Machine
	state    *mirror.State
	streams  map[mirror.StreamID]*mirrorStream

	clockOffset time.Duration
	// clockDrift is the share by which the clock runs slow.
	clockDrift float64
	// tickTime is the simulation's time of the earliest scheduled tick.
	tickTime time.Duration
	// No step runs before pausedUntil, and no message passes before isolatedUntil.
	pausedUntil, isolatedUntil time.Duration
	isKilled                   bool

	// consumer is nil unless the mirror is an agent, and its consumer runs.
	consumer *consumer
	// delivered is the latest state that the consumer was given. hasSkippedState is true if a later one had other records.
	delivered       *mirror.State
	hasSkippedState bool
	activated       mirror.Position
	activatedState  *mirror.State
}

// startMirrors lets the first nodes start before the mirrors do.
func (s *simulation) startMirrors() {
	count := 2 + s.random.IntN(6)
	s.mirrors = mirrorChecker{isEnabled: true, processes: make([]*mirrorProcess, count), confirmedCursors: map[string]uint64{}}
	for index := range count {
		s.scheduleEvent(s.drawDuration(time.Second, 3*time.Second), func() { s.startMirror(index) })
	}
	s.scheduleMirrorFaults(drawElement(s.random, 0, 0.05, 0.2))
	if s.seed&AgentSeedBit != 0 {
		s.agents = agentChecker{isEnabled: true, confirmedCursors: map[string]uint64{}}
		s.scheduleAgentRemovals()
	}
}

// startMirror replaces the mirror at index with an empty one.
func (s *simulation) startMirror(index int) {
	m := &mirrorProcess{
		sim: s, name: fmt.Sprint("mirror", index), location: drawElement(s.random, s.machines...), streams: map[mirror.StreamID]*mirrorStream{},
		clockOffset: s.drawDuration(0, time.Hour), clockDrift: drawElement(s.random, 0, maxClockDrift), tickTime: never,
	}
	m.options = mirror.Options{MaxMemory: 1 << 30, AllowStale: s.drawChance(0.2), Host: m, Random: s.random}
	for range 1 + s.random.IntN(3) {
		key := s.drawKey()
		m.options.Prefixes = append(m.options.Prefixes, string(key[:len(key)-s.random.IntN(3)]))
	}
	if s.mirrors.isLarge {
		m.options.Prefixes = []string{fmt.Sprintf("%s%02d", keyPrefix, index%s.scenario.keyCount), m.name + "/"}
	}
	for _, index := range s.random.Perm(len(s.machines)) {
		m.options.Endpoints = append(m.options.Endpoints, s.machines[index].getSlot().Address)
	}
	if s.agents.isEnabled && (index > 0 || s.agents.isLarge) {
		s.attachConsumer(m, s.mirrors.processes[index])
	}
	s.writeTrace("%s starts on %s with prefixes %q, allows stale reads: %t", m.name, m.location, m.options.Prefixes, m.options.AllowStale)
	m.machine, s.mirrors.processes[index] = mirror.NewMachine(m.options), m
	m.runStep(m.machine.Tick)
}

func (m *mirrorProcess) getElapsed() time.Duration {
	return m.sim.now + m.clockOffset - time.Duration(m.clockDrift*float64(m.sim.now))
}

// runStep runs one input. A paused mirror runs it when it resumes.
func (m *mirrorProcess) runStep(step func(now time.Duration)) {
	s := m.sim
	if m.isKilled {
		return
	}
	if s.now < m.pausedUntil {
		s.scheduleEvent(m.pausedUntil-s.now, func() { m.runStep(step) })
		return
	}
	step(m.getElapsed())
	if m.consumer != nil {
		m.consumer.deliverState()
	}
	delay := min(max(m.machine.GetDeadline()-m.getElapsed(), 0), time.Minute)
	if tickTime := s.now + delay + delay/500 + time.Microsecond; tickTime < m.tickTime { // The addition covers clockDrift.
		m.tickTime = tickTime
		s.scheduleEvent(tickTime-s.now, func() {
			if m.tickTime == tickTime {
				m.tickTime = never
				m.runStep(m.runTick)
			}
		})
	}
}

func (m *mirrorProcess) runTick(now time.Duration) {
	m.machine.Tick(now)
	if m.machine.GetDeadline() <= now {
		m.sim.reportViolation("the tick of %s is due again at once", m.name)
	}
}

func (m *mirrorProcess) PublishState(state *mirror.State) {
	previous := m.state
	m.state = state
	if !m.sim.agents.isLarge {
		m.checkPublication(previous)
	}
}

func (m *mirrorProcess) OpenStream(id mirror.StreamID, address string, request *api.SubscribeRequest) {
	m.sim.writeTrace("%s opens stream %d to %s", m.name, id, address)
	stream := &mirrorStream{mirror: m, id: id, node: m.sim.findMachine(address)}
	m.streams[id] = stream
	stream.connectNode(request)
}

func (m *mirrorProcess) SendRequest(id mirror.StreamID, request *api.SubscribeRequest) {
	if request.Surrender {
		m.sim.result.Mirrors.SurrenderCount++
	}
	m.streams[id].sendRequest(request)
}

func (m *mirrorProcess) CloseStream(id mirror.StreamID) {
	m.sim.writeTrace("%s closes stream %d", m.name, id)
	m.streams[id].sendRequest(nil)
	delete(m.streams, id)
}

// scheduleMirrorFaults also reads a random mirror, since the passage of time alone can make an answer wrong.
func (s *simulation) scheduleMirrorFaults(faultRate float64) {
	s.scheduleEvent(s.drawDuration(0, 100*time.Millisecond), func() {
		s.scheduleMirrorFaults(faultRate)
		index := s.random.IntN(len(s.mirrors.processes))
		m := s.mirrors.processes[index]
		if m == nil {
			return
		}
		m.checkReads()
		if s.hasFaults && s.drawChance(faultRate) {
			s.injectMirrorFault(index)
		} else if m.consumer != nil && s.hasFaults && s.drawChance(0.03) {
			s.injectConsumerFault(index)
		}
	})
}

func (s *simulation) injectMirrorFault(index int) {
	m, endTime := s.mirrors.processes[index], s.now+s.drawDuration(0, drawElement(s.random, time.Second, 8*time.Second))
	var stream *mirrorStream
	for _, open := range m.streams {
		if stream == nil || open.id < stream.id {
			stream = open
		}
	}
	fault := drawElement(s.random, "pause", "isolate", "isolate", "kill", "close", "reset", "move", "move", "restart its node")
	s.writeTrace("FAULT %s: %s, until %v", m.name, fault, endTime)
	switch {
	case fault == "pause":
		m.pausedUntil = max(m.pausedUntil, endTime)
	case fault == "isolate":
		m.isolatedUntil = max(m.isolatedUntil, endTime)
	case fault == "kill" || fault == "close":
		if fault == "close" && s.now >= m.pausedUntil {
			m.runStep(m.machine.Close)
		}
		m.isKilled = true
		s.startMirror(index)
	case stream == nil || stream.server == nil || !stream.server.isRunning():
	case fault == "reset":
		// The node sees the connection end, and the mirror is the last to learn of it.
		m.isolatedUntil = max(m.isolatedUntil, endTime)
		stream.server.runStep(func() { stream.endSubscription(errConnectionReset) })
	case fault == "move":
		stream.sendResponse(&api.SubscribeResponse{MoveReason: "a fault", StaleReason: stream.staleReason})
	case !stream.node.isVoter():
		m.isolatedUntil = max(m.isolatedUntil, endTime)
		s.restartProcess(stream.node)
	}
}
