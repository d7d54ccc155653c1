package sim

import (
	"log/slog"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	treeProbeTimeout    = 500 * time.Millisecond
	treeInstallDuration = time.Second
	// handshakeTripCount is the one-way trips of the TCP and TLS handshakes.
	handshakeTripCount = 4
	shortHistoryLength = 100
)

// treeNode is a voter or replica of a treeSimulation. It implements tree.Host and clock.Clock.
type treeNode struct {
	sim  *treeSimulation
	peer *peerpb.Peer
	// selector is nil on a voter.
	selector *tree.Selector
	children tree.Registry
	liveness *liveness.Tracker
	view     tree.View
	// headIndex stands for the whole store.
	headIndex                 uint64
	exportCount, installCount int
	// hasShortHistory makes the node report all but shortHistoryLength batches as trimmed.
	hasShortHistory bool
	// streams holds the inbound Attach and Subscribe streams.
	streams []*treeStream

	// machine is nil unless the node's bandwidth is limited.
	machine *treeMachine
	// pushedIndex is the newest batch that a push subscription with limited bandwidth has delivered.
	pushedIndex    uint64
	sentBatchCount float64
	// lastParentAddress outlasts the loss of that parent.
	lastParentAddress string
	parentChangeCount int

	isDead, isLeaving bool
	// isUnreachable refuses inbound connections only.
	isUnreachable bool
	pausedUntil   time.Duration
	diskError     error
	// applyDelay is added to each batch on a node that is short of CPU.
	applyDelay time.Duration
	// hasFault is set for good by any fault. excusedAt is when the node was last live, or had a reason not to be.
	hasFault  bool
	excusedAt time.Duration
	startedAt time.Duration
}

// treeStream is an Attach stream, or a subscription. It implements tree.Subscription.
type treeStream struct {
	client, server *treeNode
	onFailure      func(error)
	isCanceled     bool

	request  *peerpb.AttachRequest
	onReport func(tree.Report)
	// isWaiting is true while the server holds a request, which the client sent at sentAt.
	isWaiting          bool
	sentAt, receivedAt time.Duration
	// isReportDue is true after an urgent change since the last report. The next request is then answered at once.
	isReportDue bool
	// hasStagnantBacklog is the field of the latest request.
	hasStagnantBacklog bool

	mode          tree.Mode
	receivedIndex uint64
	streamTransfer
}

func (n *treeNode) GetElapsed() time.Duration { return n.sim.now }

func (n *treeNode) GetWallTime() time.Time { return time.Unix(0, int64(n.sim.now)) }

// scheduleStep runs step after delay, or when the node resumes, unless it is dead by then.
func (n *treeNode) scheduleStep(delay time.Duration, step func()) {
	n.sim.events.pushEvent(n.sim.now+delay, func() {
		switch {
		case n.isDead:
		case n.sim.now < n.pausedUntil:
			n.scheduleStep(n.pausedUntil-n.sim.now, step)
		default:
			step()
		}
	})
}

func (n *treeNode) sendMessage(to *treeNode, extraDelay time.Duration, receive func()) {
	if n.sim.isConnected(n, to) {
		to.scheduleStep(n.sim.getDelay(n, to)+extraDelay, receive)
	}
}

// connectToPeer runs serve on the peer after a handshake, or onRefusal here. A paused or cut-off peer runs neither.
func (n *treeNode) connectToPeer(server *treeNode, serve func(), onRefusal func(error)) {
	if delay := n.sim.getDelay(n, server); server.isDead || server.isUnreachable {
		n.scheduleStep(2*delay, func() { onRefusal(errCallFailed) })
	} else {
		n.sendMessage(server, handshakeTripCount*delay, serve)
	}
}

func (n *treeNode) startReplica() {
	n.selector = tree.NewSelector(tree.Options{Self: n.peer, Seeds: n.sim.seeds, Host: n, Random: n.sim.random, Logger: slog.New(slog.DiscardHandler)})
	var runTick func()
	runTick = func() {
		n.scheduleStep(tree.TickInterval, runTick)
		n.selector.Tick()
		n.sim.checkConvergence(n)
	}
	n.scheduleStep(0, runTick)
}

// stopProcess resets the node's connections.
func (n *treeNode) stopProcess() {
	n.isDead = true
	for _, stream := range n.streams {
		n.sendMessage(stream.client, 0, stream.reportFailure)
	}
}

func (n *treeNode) buildStatus() *peerpb.NodeStatus {
	n.closeStreams(func(stream *treeStream) bool { return stream.client.isDead })
	status := &peerpb.NodeStatus{
		Peer: n.peer, IsVoter: n.selector == nil, Head: &peerpb.JournalPosition{Epoch: 1, Index: n.headIndex}, StaleReason: n.liveness.GetState().Reason,
		IsLeaving: n.isLeaving, IsExporting: n.exportCount >= 2, Voters: n.sim.membership, WriterName: n.sim.membership[0].Name,
	}
	if n.hasShortHistory {
		status.TrimIndex = n.headIndex - shortHistoryLength
	}
	if n.children.FillStatus(status); status.IsVoter {
		const voterLagBound = 300 * time.Millisecond
		tree.FillVoterStatus(status, n.sim.now-voterLagBound, n.liveness, n.sim.now)
	} else {
		n.view.FillStatus(status, n.sim.now)
	}
	return status
}

func (n *treeNode) closeStreams(matches func(*treeStream) bool) {
	n.streams = slices.DeleteFunc(n.streams, func(stream *treeStream) bool {
		isMatch := matches(stream)
		if isMatch && stream.request != nil {
			n.children.RemoveChild(stream.request)
		}
		return isMatch
	})
}

// applyBatches moves the head to index, and sends it to the subscribers.
func (n *treeNode) applyBatches(index uint64) {
	if index <= n.headIndex || n.diskError != nil {
		return
	}
	n.sim.checkDelay(n, n.headIndex+1)
	n.headIndex = index
	n.liveness.ObserveBatch(n.sim.batches[index].Batch)
	for _, stream := range n.streams {
		if stream.request == nil {
			stream.sendBatches()
		}
	}
}

func (s *treeStream) sendBatches() {
	if s.isLimited() {
		return
	}
	index, delay := s.server.headIndex, s.client.applyDelay
	if s.mode == tree.ModeAnnounce {
		delay += subscription.MaxPullDelay + 2*s.server.sim.getDelay(s.server, s.client)
	}
	s.server.sendMessage(s.client, delay, func() {
		// An announcement starts no pull of a batch that has arrived.
		if !s.isCanceled && (s.mode == tree.ModePush || index > s.client.headIndex) {
			s.receivedIndex = index
			s.client.applyBatches(index)
		}
	})
}

func (s *treeStream) GetReceivedIndex() uint64 { return s.receivedIndex }

func (s *treeStream) Cancel() {
	s.isCanceled = true
	s.client.sendMessage(s.server, 0, s.closeOnServer)
}

func (s *treeStream) closeOnServer() {
	s.server.closeStreams(func(other *treeStream) bool { return other == s })
}

func (s *treeStream) reportFailure() {
	if !s.isCanceled {
		s.onFailure(errCallFailed)
	}
}

// sendReport answers the request that the server holds.
func (s *treeStream) sendReport() {
	sim, receivedAt := s.server.sim, s.receivedAt
	report := tree.Report{NodeStatus: s.server.buildStatus(), CreatedAt: s.sentAt + sim.now - receivedAt}
	s.isWaiting, s.isReportDue = false, false
	sim.result.ReportCount++
	s.server.scheduleStep(receivedAt+tree.ChildTimeout-min(sim.now, receivedAt+tree.ChildTimeout), func() {
		if s.receivedAt == receivedAt {
			s.closeOnServer()
			s.server.sendMessage(s.client, 0, s.reportFailure)
		}
	})
	s.server.sendMessage(s.client, 0, func() {
		if !s.isCanceled {
			s.sentAt = sim.now
			s.client.sendMessage(s.server, 0, s.holdRequest)
			s.onReport(report)
			s.hasStagnantBacklog = s.client.view.HasStagnantBacklog
		}
	})
}

func (s *treeStream) holdRequest() {
	receivedAt := s.server.sim.now
	s.isWaiting, s.receivedAt = true, receivedAt
	s.server.children.ObserveBacklog(s.request, s.hasStagnantBacklog)
	if s.isReportDue {
		s.sendReport()
		return
	}
	s.server.scheduleStep(tree.ReportInterval, func() {
		if s.isWaiting && s.receivedAt == receivedAt {
			s.sendReport()
		}
	})
}

func (n *treeNode) GetLocalState() tree.LocalState {
	var appliedBytes uint64
	if n.machine != nil {
		appliedBytes = n.headIndex * peakBatchSize
	}
	state := tree.LocalState{
		Now: n.sim.now, AppliedBytes: appliedBytes, AppliedIndex: n.headIndex, IsComplete: true, IsLive: n.liveness.GetState().Live,
		IsBusy: n.applyDelay > 0, DiskError: n.diskError,
	}
	n.children.FillLocalState(&state)
	return state
}

func (n *treeNode) PublishView(view tree.View, isUrgent bool) {
	previousReason := n.liveness.GetState().Reason
	n.view = view
	if parent := view.Upstream.GetPeer(); parent != nil && parent.Address != n.lastParentAddress {
		n.lastParentAddress = parent.Address
		n.parentChangeCount++
	}
	if n.liveness.ObserveLag(view.Lag); !isUrgent && n.liveness.GetState().Reason == previousReason {
		return
	}
	n.sendReports()
}

func (n *treeNode) sendReports() {
	for _, stream := range slices.Clone(n.streams) {
		stream.isReportDue = true
		if stream.isWaiting {
			stream.sendReport()
		}
	}
}

func (n *treeNode) ProbePeer(peer *peerpb.Peer, onResult func(*peerpb.NodeStatus, error)) {
	server, isFinished := n.sim.nodes[peer.Address], false
	finish := func(status *peerpb.NodeStatus, err error) {
		if !isFinished {
			isFinished = true
			onResult(status, err)
		}
	}
	n.sim.result.ProbeCount++
	n.connectToPeer(server, func() {
		status := server.buildStatus()
		server.sendMessage(n, 0, func() { finish(status, nil) })
	}, func(err error) { finish(nil, err) })
	n.scheduleStep(treeProbeTimeout+(handshakeTripCount+2)*n.sim.getDelay(n, server), func() { finish(nil, errCallFailed) })
}

func (n *treeNode) AttachToPeer(peer *peerpb.Peer, request *peerpb.AttachRequest, onReport func(tree.Report), onFailure func(error)) func() {
	server := n.sim.nodes[peer.Address]
	// The registry tells streams apart by their copy of the peer.
	request.Peer = &peerpb.Peer{Name: n.peer.Name, Region: n.peer.Region, Address: n.peer.Address}
	stream := &treeStream{client: n, server: server, onFailure: onFailure, request: request, onReport: onReport, sentAt: n.sim.now}
	n.connectToPeer(server, func() {
		if stream.isCanceled {
			return
		}
		if err := server.children.AddChild(request); err != nil {
			server.sendMessage(n, 0, func() { onFailure(err) })
			return
		}
		server.streams, stream.receivedAt = append(server.streams, stream), n.sim.now
		stream.sendReport()
	}, onFailure)
	return stream.Cancel
}

func (n *treeNode) SubscribeToPeer(peer *peerpb.Peer, mode tree.Mode, onFailure func(error)) tree.Subscription {
	server := n.sim.nodes[peer.Address]
	stream := &treeStream{client: n, server: server, onFailure: onFailure, mode: mode, streamTransfer: streamTransfer{sentIndex: float64(n.headIndex)}}
	n.connectToPeer(server, func() {
		if !stream.isCanceled {
			server.streams = append(server.streams, stream)
			stream.sendBatches()
		}
	}, onFailure)
	return stream
}

func (n *treeNode) InstallSnapshot(status *peerpb.NodeStatus, onResult func(error)) {
	source := n.sim.nodes[status.Peer.Address]
	if source.buildStatus().IsExporting {
		n.scheduleStep(2*n.sim.getDelay(n, source), func() { onResult(errCallFailed) })
		return
	}
	cutIndex := source.headIndex
	source.exportCount++
	n.installCount++
	source.hasShortHistory = false // The export pins the batches after its cut.
	n.sim.events.pushEvent(n.sim.now+treeInstallDuration, func() { source.exportCount-- })
	n.scheduleStep(treeInstallDuration, func() {
		if source.isDead || n.sim.now < source.pausedUntil || !n.sim.isConnected(source, n) {
			onResult(errCallFailed)
			return
		}
		if n.headIndex = cutIndex; source.peer.Region != n.peer.Region {
			n.sim.result.RemoteSnapshotCount++
		}
		onResult(nil)
	})
}
