package tree

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxReportAge is the age at which a report no longer speaks for its node. It outlasts the
	// interval between two reports at the longest round trip, and ends before the replica would go stale.
	maxReportAge = 650 * time.Millisecond
	// minProofGain separates a new proof from a repetition of the last one.
	minProofGain = 50 * time.Millisecond
	// overloadTickCount is the excess of busy ticks over idle ones at which a stale replica is itself the bottleneck.
	overloadTickCount = 15
	// catchUpTickCount replaces it after a start or a snapshot.
	catchUpTickCount = 80
	// A tick at which a replica is behind a neighbor adds lateTickScore to its score, and any other tick subtracts 1.
	// From maxLateScore on the replica counts as late.
	lateTickScore = 3
	maxLateScore  = 30
)

// healthState is a replica's judgment of itself.
type healthState struct {
	monitor liveness.LagMonitor
	// observed is the report that monitor saw last.
	observed *peerpb.NodeStatus
	// hasCaughtUp is true if the replica has been live since its start and its last snapshot.
	hasCaughtUp bool
	// staleAt is when the replica was last stale.
	staleAt       time.Duration
	busyTickCount int
	// neighborHeads follows the newest head that the parent or another relay has reported.
	neighborHeads tickHistory
	lateScore     int
	impairment    string
	published     View
}

// isLiveSource reports whether l shows that the cluster is live, and delivers accordingly.
func (s *Selector) isLiveSource(l *link) bool {
	if !l.isEstablished() || !l.IsLive() || s.local.Now-min(l.reportedAt, l.currentAt) > maxReportAge {
		return false
	}
	// Two relays must not keep each other live when the voters say otherwise.
	return l == s.primary || IsRooted(l.NodeStatus) && !slices.ContainsFunc(s.links, func(voter *link) bool {
		return voter.role == roleVoter && voter.isEstablished() && !voter.IsLive() && isInSubtree(l.NodeStatus, voter.peer.Address)
	})
}

// measureLag measures against the primary upstream, or against another one while only that is live.
// So a replica is stale only if all of its paths are, and then has the primary's reason.
func (s *Selector) measureLag() (lag liveness.Lag, hasLiveSource bool) {
	h, reference := &s.health, s.primary
	if hasLiveSource = s.isLiveSource(reference); !hasLiveSource {
		if index := slices.IndexFunc(s.links, s.isLiveSource); index >= 0 {
			reference, hasLiveSource = s.links[index], true
		}
	}
	if reference != nil && reference.NodeStatus != h.observed {
		h.observed = reference.NodeStatus
		h.monitor.ObserveReport(liveness.Report{
			CreatedAt: reference.CreatedAt, HeadIndex: reference.GetHead().GetIndex(), StaleReason: reference.StaleReason,
			Lag: time.Duration(reference.LagNanos), ProofAge: time.Duration(reference.ProofAgeNanos),
			Failover: liveness.Failover{Index: reference.FailoverIndex, Reason: reference.FailoverReason},
		})
	}
	lag = h.monitor.MeasureLag(s.local.AppliedIndex, s.local.Now)
	if err := s.discovery.publishedError; lag.StaleReason != "" && err != nil {
		lag.StaleReason = "no upstream: " + err.Error()
	}
	return lag, hasLiveSource
}

// sampleHealth runs at each tick.
func (s *Selector) sampleHealth() {
	h := &s.health
	var neighborIndex uint64
	for _, l := range s.links {
		if l.role == roleParent || l.role == roleOtherRelay {
			neighborIndex = max(neighborIndex, l.GetHead().GetIndex())
		}
	}
	if h.neighborHeads.addSample(neighborIndex); s.local.AppliedIndex >= h.neighborHeads.recentIndex {
		h.lateScore = max(h.lateScore-1, 0)
	} else if h.hasCaughtUp {
		h.lateScore = min(h.lateScore+lateTickScore, 2*maxLateScore)
	}
	switch {
	case s.local.IsLive:
		h.busyTickCount = 0
	case s.local.IsBusy:
		h.busyTickCount = min(h.busyTickCount+1, 2*catchUpTickCount)
	default:
		h.busyTickCount = max(h.busyTickCount-1, 0)
	}
}

// isFit reports whether the replica can feed others in time.
func (s *Selector) isFit() bool {
	return s.health.impairment == "" && s.health.lateScore < maxLateScore
}

// isOverloaded is false for a replica that waits for a slow network. More relays would only slow that further.
func (s *Selector) isOverloaded() bool {
	return s.health.busyTickCount >= catchUpTickCount || s.health.busyTickCount >= overloadTickCount && s.health.hasCaughtUp
}

func (s *Selector) updateImpairment(hasLiveSource bool) {
	h := &s.health
	h.hasCaughtUp = (h.hasCaughtUp || s.local.IsLive) && !s.isInstalling
	if !s.local.IsLive {
		h.staleAt = s.local.Now
	}
	switch {
	case s.local.DiskError != nil:
		h.impairment = s.local.DiskError.Error()
	case hasLiveSource && s.isOverloaded():
		h.impairment = "it cannot keep up with its upstream"
	default:
		h.impairment = ""
	}
}

func (s *Selector) publishView() {
	lag, hasLiveSource := s.measureLag()
	s.updateImpairment(hasLiveSource)
	view, previous := View{Lag: lag, Impairment: s.health.impairment, relaySinceIndex: s.relay.sinceIndex}, s.health.published
	view.HasStagnantBacklog, view.childLimit = s.congestion.hasStagnantBacklog, uint32(s.childLimit.count)
	if s.primary != nil {
		view.Upstream = s.primary.NodeStatus
	}
	for _, l := range s.links {
		if l.mode == modeNone {
			continue
		}
		if view.SourceCount++; view.Backup == nil && (l.role == roleBackup || l.role == roleOtherRelay) {
			view.Backup = l.peer
		}
	}
	isSameNode := func(a, b *peerpb.Peer) bool { return a.GetAddress() == b.GetAddress() }
	hasSamePath := isSameNode(view.Upstream.GetPeer(), previous.Upstream.GetPeer()) &&
		slices.EqualFunc(view.Upstream.GetPath(), previous.Upstream.GetPath(), isSameNode)
	// A proof that waited for the next report at every level would expire on its way down a deep tree.
	hasNewProof := lag.ProvenAt > previous.Lag.ProvenAt+minProofGain
	s.health.published = view
	s.host.PublishView(view, !hasSamePath || hasNewProof || view.Impairment != previous.Impairment)
}
