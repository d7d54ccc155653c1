package sim

import (
	"errors"
	"log/slog"
	"time"

	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var errCallFailed = errors.New("the call failed")

// replicaHost implements tree.Host for a process. Its streams are repeated calls, which may be lost or delayed.
type replicaHost struct {
	*process
}

// polledSubscription implements tree.Subscription.
type polledSubscription struct {
	receivedIndex uint64
	isCanceled    bool
}

func (s *polledSubscription) GetReceivedIndex() uint64 { return s.receivedIndex }

func (s *polledSubscription) Cancel() { s.isCanceled = true }

// followJournal feeds a replica for as long as it runs. Its seeds are the current voters, as if found through DNS.
func (p *process) followJournal() {
	seeds := make([]string, p.sim.scenario.voterCount)
	selector := tree.NewSelector(tree.Options{
		Self: p.getPeer(), Seeds: seeds, Voters: peerpb.ListVoters(p.store.GetHead().Membership),
		Host: replicaHost{p}, Random: p.sim.random, Logger: slog.New(slog.DiscardHandler),
	})
	var runTick func()
	runTick = func() {
		p.scheduleStep(tree.TickInterval, runTick)
		for index, voters := 0, p.sim.listVoters(); index < len(seeds); index++ {
			seeds[index] = voters[index%len(voters)].getSlot().Address
		}
		selector.Tick()
	}
	runTick()
}

// buildTreeStatus adds to buildNodeStatus what the relay tree needs.
func (p *process) buildTreeStatus() *peerpb.NodeStatus {
	status := p.buildNodeStatus()
	status.StaleReason, status.Voters = p.liveness.GetState().Reason, peerpb.ListVoters(p.store.GetHead().Membership)
	if p.children.FillStatus(status); p.voter != nil {
		tree.FillVoterStatus(status, p.voter.core.GetStatus().SafeTime, p.liveness, p.GetElapsed())
	} else {
		p.view.FillStatus(status, p.GetElapsed())
	}
	return status
}

func (h replicaHost) GetLocalState() tree.LocalState {
	head := h.store.GetHead()
	return tree.LocalState{
		Now: h.GetElapsed(), AppliedIndex: head.Index, IsComplete: head.IsComplete(),
		IsLive: h.liveness.GetState().Live, HasInboundLink: h.children.HasChildren(),
	}
}

func (h replicaHost) PublishView(view tree.View, _ bool) {
	h.view = view
	h.liveness.ObserveLag(view.Lag)
}

func (h replicaHost) ProbePeer(peer *peerpb.Peer, onResult func(*peerpb.NodeStatus, error)) {
	h.callPeer(h.sim.findMachine(peer.Address), func(server *process) func() {
		status := server.buildTreeStatus()
		return func() { onResult(status, nil) }
	}, func() { onResult(nil, errCallFailed) })
}

func (h replicaHost) AttachToPeer(peer *peerpb.Peer, request *peerpb.AttachRequest, onReport func(tree.Report), onFailure func(error)) func() {
	var isCanceled bool
	var servedAt time.Duration
	var requestReport func()
	requestReport = func() {
		if isCanceled {
			return
		}
		sentAt := h.GetElapsed()
		h.callPeer(h.sim.findMachine(peer.Address), func(server *process) func() {
			if err := server.children.AddChild(request); err != nil {
				return func() { onFailure(err) }
			}
			servedAt, request.RelayLimit = h.sim.now, 0 // The limit applies to a stream's first request.
			server.scheduleStep(tree.ChildTimeout, func() {
				if h.sim.now-servedAt >= tree.ChildTimeout {
					server.children.RemoveChild(request)
				}
			})
			status, isUpstreamReverted := server.buildTreeStatus(), server.dependsOnRevertedClock()
			return func() {
				if isUpstreamReverted { // The upstream's clock measures the age of its safe time.
					h.revertedProofEnd = max(h.revertedProofEnd, h.sim.now+staleNoticeLimit)
				}
				h.scheduleStep(h.sim.drawDuration(tree.ReportInterval/2, tree.ReportInterval), requestReport)
				onReport(tree.Report{NodeStatus: status, CreatedAt: sentAt})
			}
		}, requestReport)
	}
	requestReport()
	return func() { isCanceled = true }
}

// SubscribeToPeer ignores the mode, because every simulated subscription pulls.
func (h replicaHost) SubscribeToPeer(peer *peerpb.Peer, _ tree.Mode, onFailure func(error)) tree.Subscription {
	started := &polledSubscription{}
	var pullTail func()
	pullTail = func() {
		if started.isCanceled {
			return
		}
		afterIndex, missing := h.store.GetHead().Index, h.describeMissingValues()
		h.callPeer(h.sim.findMachine(peer.Address), func(server *process) func() {
			tail, isComplete := server.readTail(afterIndex, h.acceptsDeltas(), missing)
			headIndex := server.store.GetHead().Index
			return func() {
				if started.receivedIndex = headIndex; !started.isCanceled && (!h.applyTail(tail) || !isComplete) {
					onFailure(errCallFailed)
					return
				}
				h.scheduleStep(h.sim.drawDuration(10*time.Millisecond, 2*tickInterval), pullTail)
			}
		}, pullTail)
	}
	pullTail()
	return started
}

func (h replicaHost) InstallSnapshot(source *peerpb.NodeStatus, onResult func(error)) {
	onFailure := func() { onResult(errCallFailed) }
	h.callPeer(h.sim.findMachine(source.Peer.Address), func(server *process) func() {
		if server.store.GetHead().Index <= h.store.GetHead().Index {
			return onFailure // The source has restarted with less.
		}
		return h.openSnapshot(server, func() { onResult(nil) }, onFailure)
	}, onFailure)
}
