package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/agenthost"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
)

// maxUnreadResponseCount stands for the flow control of a stream.
const maxUnreadResponseCount = 4

var errConnectionReset = errors.New("connection reset")

// mirrorServer drives a node's mirroring.Hub as package service does.
type mirrorServer struct {
	hub    *mirroring.Hub
	lessor *roster.Lessor
	// woken holds the streams that may have a response.
	woken        []*mirrorStream
	isSubmitting bool
	// agents is nil unless the seed has AgentSeedBit. stepTime is the earliest time of the next step.
	agents   *hostServer
	stepTime time.Duration
}

func (p *process) startMirrorServer() {
	if !p.sim.mirrors.isEnabled {
		return
	}
	lessor := roster.NewLessor(p.fleet.Member, func() {})
	p.mirrorServer = &mirrorServer{lessor: lessor, hub: mirroring.NewHub(mirroring.Options{
		NodeName: p.name, Store: p.store.Reader, Clock: p, TTLClock: &p.ttlClock, Lessor: lessor, Notify: func() {},
		GetServingState: p.fleet.serving.GetState, GetSafeTime: p.fleet.serving.GetSafeTime, MaxBacklogSize: drawElement(p.sim.random, 0, 4<<10, 32<<10),
	})}
}

// stepMirrorServer runs after every input of the process.
func (p *process) stepMirrorServer() {
	server := p.mirrorServer
	if server == nil || p.sim.now < server.stepTime {
		return
	}
	if p.sim.agents.isLarge || p.sim.mirrors.isLarge {
		server.stepTime = p.sim.now + 10*time.Millisecond
	}
	position, _ := server.hub.Advance()
	p.stepAgentHost()
	p.fleet.aggregator.SetLessorPosition(position, p.GetElapsed())
	if update := server.lessor.NewUpdate(p.store.GetHead()); update != nil && !server.isSubmitting && !p.sim.isMuted(p.machine) {
		server.isSubmitting = true
		p.submitUpdate(update, func(time.Duration, forward.Result) { server.isSubmitting = false })
	}
	for index := 0; index < len(server.woken); index++ {
		server.woken[index].sendResponses()
	}
	server.woken = server.woken[:0]
}

// mirrorStream is one Subscribe call. Each direction delivers in order, and an outage delays it, as with TCP.
type mirrorStream struct {
	mirror *mirrorProcess
	id     mirror.StreamID
	node   *machine
	// server is the node's process, if any, when the first request has arrived. subscription is nil unless it is open.
	hasArrived   bool
	server       *process
	subscription *mirroring.Subscription
	session      *agenthost.Session
	// staleReason is that of the latest response.
	staleReason         string
	requests, responses messageQueue
}

// messageQueue holds the handlers of the messages in transit.
type messageQueue struct {
	handlers    []func()
	arrivalTime time.Duration
}

func (q *messageQueue) handleNext() {
	handle := q.handlers[0]
	q.handlers = q.handlers[1:]
	handle()
}

// sendMessage calls deliver when a message arrives over route. deliver must then call queue.handleNext.
func (t *mirrorStream) sendMessage(queue *messageQueue, route link, handle, deliver func()) {
	s := t.mirror.sim
	sendTime := max(s.now, t.mirror.isolatedUntil)
	for _, o := range s.outages {
		if o.links[route] && o.minBatchSize == 0 {
			sendTime = max(sendTime, min(o.endTime, s.now+maxSilenceDuration))
		}
	}
	queue.handlers, queue.arrivalTime = append(queue.handlers, handle), max(queue.arrivalTime, sendTime+s.drawMessageDelay(route))
	s.scheduleEvent(queue.arrivalTime-s.now, deliver)
}

func (t *mirrorStream) sendToNode(handle func()) {
	t.sendMessage(&t.requests, link{t.mirror.location, t.node}, handle, func() {
		if !t.hasArrived {
			t.hasArrived, t.server = true, t.node.process
		}
		if t.server != nil && t.server.isRunning() {
			t.server.runStep(t.requests.handleNext)
		} else {
			t.sendEnd(errConnectionReset)
		}
	})
}

func (t *mirrorStream) sendToMirror(handle func(now time.Duration)) {
	m := t.mirror
	t.sendMessage(&t.responses, link{t.node, m.location}, func() { handle(m.getElapsed()) }, func() {
		m.runStep(func(time.Duration) { t.responses.handleNext() })
		if t.subscription != nil && len(t.responses.handlers) == maxUnreadResponseCount-1 {
			m.sim.scheduleEvent(0, func() { t.server.runStep(t.sendResponses) })
		}
	})
}

func (t *mirrorStream) connectNode(request *api.SubscribeRequest) {
	t.sendToNode(func() {
		server, s := t.server.mirrorServer, t.mirror.sim
		first := &api.SubscribeResponse{StaleReason: t.server.fleet.serving.GetState().StaleReason}
		first.ClusterId = t.server.store.GetHead().ClusterID.String()
		for _, m := range s.machines {
			if m.region == t.node.region {
				first.NodeAddresses = append(first.NodeAddresses, m.getSlot().Address)
			}
		}
		var err error
		t.subscription, err = server.hub.Open(request, mirroring.Caller{
			CheckGrants: func() error { return nil }, Notify: func() { server.woken = append(server.woken, t) },
		})
		if err != nil {
			t.sendEnd(err)
			return
		}
		if server.agents != nil {
			t.session = server.agents.NewSession(t.subscription, "client agents")
		}
		t.sendResponse(first)
	})
}

// sendRequest closes the stream if request is nil.
func (t *mirrorStream) sendRequest(request *api.SubscribeRequest) {
	t.sendToNode(func() {
		if request == nil {
			t.endSubscription(io.EOF)
		} else if t.subscription != nil {
			t.subscription.Receive(request)
			t.mirror.sim.requireNoError(t.session.Receive(request.Agent), "receive the report of an agent")
		}
	})
}

func (t *mirrorStream) sendResponses() {
	for t.subscription != nil && len(t.responses.handlers) < maxUnreadResponseCount {
		response, err := t.subscription.TakeResponse()
		if missing, isMissing := errors.AsType[*mirroring.MissingValuesError](err); isMissing {
			t.server.fetchValues(missing.References, func(int) {})
			t.server.scheduleStep(tickInterval, t.sendResponses)
			return
		}
		switch {
		case err != nil:
			t.endSubscription(err)
		case response == nil:
			return
		case !response.IsEmpty:
			if t.session != nil {
				response.Message.AgentStatus = t.session.TakeStatus()
			}
			message, err := response.DecodeMessage()
			t.mirror.sim.requireNoError(err, "decode a response")
			t.sendResponse(message)
		}
	}
}

func (t *mirrorStream) sendResponse(response *api.SubscribeResponse) {
	m := t.mirror
	t.staleReason = response.StaleReason
	if response.Snapshot.GetIsIncremental() || slices.ContainsFunc(response.Records, (*api.MirrorRecord).GetUnchanged) {
		m.sim.result.Mirrors.CatchUpCount++
	}
	t.sendToMirror(func(now time.Duration) {
		m.sim.writeTrace("%s receives on stream %d: commit {%v}, renewal {%v}, %d records, %q", m.name, t.id, response.Commit, response.Renewal, len(response.Records), response.StaleReason)
		m.machine.ReceiveResponse(t.id, response, now)
	})
}

func (t *mirrorStream) endSubscription(err error) {
	if t.subscription != nil {
		if t.session != nil {
			t.session.Close()
		}
		t.subscription.Close()
		t.subscription = nil
		t.sendEnd(err)
	}
}

func (t *mirrorStream) sendEnd(err error) {
	isExpected := func(expected error) bool { return errors.Is(err, expected) }
	if !slices.ContainsFunc([]error{io.EOF, errConnectionReset, servingstate.ErrUnavailable, mirroring.ErrNoLeases}, isExpected) {
		t.server.requireDiskFault(err)
	}
	t.sendToMirror(func(now time.Duration) {
		t.mirror.machine.EndStream(t.id, status.Error(codes.Unavailable, err.Error()), now)
	})
}
