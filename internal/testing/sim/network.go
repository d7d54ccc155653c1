package sim

import (
	"math"
	"slices"
	"time"
)

const (
	localDelay = 500 * time.Microsecond
	// maxMessageDelay outlasts an election and a restart, so a message can reach a later incarnation.
	maxMessageDelay = 4 * time.Second
	callTimeout     = 500 * time.Millisecond
	// never is the end time of an outage that lasts until the recovery.
	never = time.Duration(math.MaxInt64)
)

// link is one direction between two machines.
type link struct{ from, to *machine }

// outage breaks a set of links until endTime.
type outage struct {
	links   map[link]bool
	endTime time.Duration
	// holdsMessages delivers the messages when the outage ends, as TCP would. Otherwise they are lost.
	holdsMessages bool
	// minBatchSize, if not 0, spares all but the batches of that size on their way to voters, which use connections of their own.
	minBatchSize int
	// sparesBatches is for a failure of only the other connections.
	sparesBatches bool
}

// sendMessage calls receive in whichever process runs on to when the message
// arrives: never, once or twice, and in any order with other messages.
func (s *simulation) sendMessage(from, to *machine, receive func(*process)) {
	s.sendOverLink(link{from, to}, 0, receive)
}

// sendOverLink takes a batchSize of 0 for any message but a consensus.Append.
func (s *simulation) sendOverLink(route link, batchSize int, receive func(*process)) {
	var holdDuration time.Duration
	for _, o := range s.outages {
		if !o.links[route] || batchSize < o.minBatchSize || batchSize > 0 && o.sparesBatches {
			continue
		}
		if !o.holdsMessages {
			return
		}
		holdDuration = max(holdDuration, o.endTime-s.now)
	}
	if s.hasFaults && s.drawChance(s.scenario.lossRate) {
		return
	}
	deliver := func() {
		if recipient := route.to.process; recipient != nil && route.from.isPartitioned == route.to.isPartitioned {
			recipient.runStep(func() { receive(recipient) })
		}
	}
	s.scheduleEvent(holdDuration+s.drawMessageDelay(route), deliver)
	if s.hasFaults && s.drawChance(s.scenario.duplicateRate) {
		s.scheduleEvent(holdDuration+s.drawMessageDelay(route), deliver)
	}
}

// startOutage breaks the links that isBroken selects, for a random duration.
func (s *simulation) startOutage(isBroken func(link) bool) {
	o := &outage{endTime: s.now + s.drawFaultDuration(), holdsMessages: s.drawChance(0.5)}
	if s.drawChance(0.2) {
		o.minBatchSize = 1
	}
	o.links = s.selectLinks(isBroken)
	s.addOutage(o)
}

func (s *simulation) selectLinks(isSelected func(link) bool) map[link]bool {
	links := map[link]bool{}
	var names []string
	for _, from := range s.machines {
		for _, to := range s.machines {
			if route := (link{from, to}); from != to && isSelected(route) {
				links[route], names = true, append(names, from.name+">"+to.name)
			}
		}
	}
	s.writeTrace("links: %v", names)
	return links
}

func (s *simulation) addOutage(o *outage) {
	s.writeTrace("outage until %v, holds messages: %t, least batch size: %d", o.endTime, o.holdsMessages, o.minBatchSize)
	s.outages = append(s.outages, o)
	s.scheduleEvent(o.endTime-s.now, func() { s.outages = slices.DeleteFunc(s.outages, func(other *outage) bool { return other == o }) })
}

// startPartition cuts off the target, alone or with others, in one direction or both.
func (s *simulation) startPartition(target *machine) {
	inclusionRate := drawElement(s.random, 0, 0, 0.3, 0.5)
	side := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m != target && !s.drawChance(inclusionRate) })
	cutsOutgoing := s.drawChance(0.8)
	cutsIncoming := !cutsOutgoing || s.drawChance(0.7)
	s.startOutage(func(route link) bool {
		hasSender, hasRecipient := slices.Contains(side, route.from), slices.Contains(side, route.to)
		return hasSender != hasRecipient && (hasSender && cutsOutgoing || hasRecipient && cutsIncoming)
	})
}

// breakLinks gives the machines different views of who is reachable.
func (s *simulation) breakLinks(target *machine) {
	otherRate := drawElement(s.random, 0, 0.15, 0.3)
	s.startOutage(func(route link) bool { return s.drawChance(otherRate) || route.from == target && s.drawChance(0.7) })
}

func (s *simulation) drawMessageDelay(route link) time.Duration {
	delay := s.scenario.regionDelay
	if route.from.region == route.to.region {
		delay = localDelay
	}
	if s.hasFaults && s.drawChance(s.scenario.longDelayRate) {
		return s.drawDuration(delay, maxMessageDelay)
	}
	return s.drawDuration(delay*3/4, delay)
}

// canReachPeer reports whether peer is running, and no partition or outage blocks a call to it or its response.
func (p *process) canReachPeer(peer *machine) bool {
	blocksCall := func(o *outage) bool {
		return o.minBatchSize == 0 && (o.links[link{p.machine, peer}] || o.links[link{peer, p.machine}])
	}
	return peer.process != nil && p.sim.now >= peer.process.pausedUntil &&
		p.isPartitioned == peer.isPartitioned && !slices.ContainsFunc(p.sim.outages, blocksCall)
}

// callPeer is a remote procedure call: serve runs on peer, and returns the
// function that handles its response in p. Either that or onTimeout runs, once.
func (p *process) callPeer(peer *machine, serve func(server *process) (handle func()), onTimeout func()) {
	var isServed, isFinished bool
	revertCount := p.revertCount
	finish := func(handle func()) {
		if !isFinished {
			isFinished = true
			handle()
		}
	}
	p.sim.sendMessage(p.machine, peer, func(server *process) {
		if isServed || isFinished {
			return
		}
		isServed = true
		handle := serve(server)
		p.sim.sendMessage(peer, p.machine, func(recipient *process) {
			if recipient == p && p.revertCount == revertCount {
				finish(handle)
			}
		})
	})
	p.scheduleStep(callTimeout, func() { finish(onTimeout) })
}
