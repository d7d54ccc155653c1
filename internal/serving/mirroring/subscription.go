package mirroring

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// heartbeatTimeout ends the stream of a mirror that is paused or cut off.
	heartbeatTimeout = 10 * time.Second
	// startTimeout is how long a mirror that is ahead of the node waits for it.
	startTimeout = 2 * time.Second
	// surrenderTimeout is how long a mirror that has lost a grant keeps its stream, in order to surrender.
	surrenderTimeout = time.Second
)

// Caller connects a subscription to its stream. No function may block, or call the hub.
type Caller struct {
	// Client names the caller in the queue for snapshots.
	Client admission.Client
	// CheckGrants returns an error unless the policy in force lets the caller read every prefix. The hub's mutex guards its calls.
	CheckGrants func() error
	// Notify says that TakeResponse may have a result. It can be called after Close.
	Notify func()
	// Release, if set, says that the subscription takes no more memory. That follows Close, and the end of the lease.
	Release func()
}

// Subscription is one Subscribe stream, and its lease. One goroutine may call Receive while another calls TakeResponse.
type Subscription struct {
	hub                                           *Hub
	caller                                        Caller
	takesLease, acceptsDeltas, acceptsIncremental bool
	// interests is in the order of the prefixes, none of which covers another. The hub's mutex guards their state, and all later fields.
	interests []interest

	// start is the least position of a commit, which the node must reach by startDeadline.
	start         position
	startDeadline time.Duration
	isStarted     bool

	backlog backlog
	// needsSnapshot is true while the backlog lacks changes. The mirror has the records at baseCursor, or none if that is 0.
	needsSnapshot bool
	baseCursor    uint64
	isQueued      bool
	snapshot      *snapshot
	audit         audit
	// committed is the step of the latest commit, or nil.
	committed *step

	heartbeat heartbeat
	// round is 0 unless the mirror may get leases. renewalTime is when it last needed one.
	round       uint64
	renewalTime time.Duration
	// leaseEndTime is when every lease of the stream's earlier rounds has ended, on any mirror's clock.
	leaseEndTime time.Duration
	progress     mirrorProgress
	// staleCount and staleReason are what the mirror has been told.
	staleCount  uint64
	staleReason string
	// moveReason is not empty until it is sent.
	moveReason string
	// lastChangeIndex is for an agent's host, and only the goroutine of Advance uses it.
	lastChangeIndex uint64

	// denial is the loss of a grant, which becomes err at denialDeadline.
	denial         error
	denialDeadline time.Duration
	denialIndex    uint64
	owesDenial     bool
	// err ends the stream.
	err                           error
	isWoken, isClosed, isReleased bool
}

// Open starts a subscription with the first request of its stream. The caller must close it.
func (h *Hub) Open(request *api.SubscribeRequest, caller Caller) (*Subscription, error) {
	if request.Start == nil || request.HeartbeatTime == nil {
		return nil, fmt.Errorf("%w: the first request must have start and heartbeat_time", ErrInvalid)
	}
	prefixes, err := NormalizePrefixes(request.Start.Prefixes)
	if err != nil {
		return nil, err
	}
	serving := h.options.GetServingState()
	if serving.Refusal != nil {
		return nil, serving.Refusal
	}
	s := &Subscription{
		hub: h, caller: caller, takesLease: !request.Start.AllowStale, acceptsDeltas: request.Start.AcceptDeltas, acceptsIncremental: request.Start.AcceptIncremental,
		interests: make([]interest, len(prefixes)), needsSnapshot: true, staleCount: serving.Liveness.StaleCount,
	}
	if err := s.setStart(request.Start, h.options.Store.GetHead()); err != nil {
		return nil, err
	}

	now := h.lock()
	defer h.unlock()
	if err := h.drain.getRefusal(); err != nil {
		return nil, err
	}
	for i, prefix := range prefixes {
		s.interests[i].subscription = s
		h.topics.addInterest(&s.interests[i], prefix)
	}
	s.startDeadline = now + startTimeout
	s.heartbeat = heartbeat{mirrorTime: *request.HeartbeatTime, receiveTime: now, owesRenewal: true}
	h.subscriptions, h.starting = append(h.subscriptions, s), append(h.starting, s)
	h.stats.StreamCount++
	if s.takesLease {
		h.leaseSeekerCount++
	}
	h.options.Notify()
	return s, nil
}

func (s *Subscription) setStart(start *api.SubscribeStart, head *store.Head) error {
	clusterID := head.ClusterID.String()
	lineageID := lineage.GetID(clusterID, head.State)
	switch {
	case start.Position != nil && start.ClusterId == "":
		return fmt.Errorf("%w: start has a position, but no cluster_id", ErrInvalid)
	case start.ClusterId != "" && start.ClusterId != clusterID && start.LineageId != lineageID:
		return fmt.Errorf("%w: it belongs to %.64q, and this node to %q, which is of another lineage", ErrOtherLineage, start.ClusterId, clusterID)
	case s.takesLease && !head.GetFeatures().HasMirrorLeases:
		return ErrNoLeases
	}
	s.start.cursor = start.Position.GetCursor()
	if start.ClusterId == clusterID {
		s.start.index = start.Position.GetIndex()
		if start.HasRecords {
			s.baseCursor = s.start.cursor
		}
	}
	return nil
}

func (h *Hub) startSubscriptions(now time.Duration) {
	head := h.current.head
	h.starting = slices.DeleteFunc(h.starting, func(s *Subscription) bool {
		switch {
		case s.err != nil:
		case head.Index >= s.start.index && head.Cursor >= s.start.cursor:
			// Only now, since an earlier state may have a grant that the mirror has lost, or lack one that it has.
			s.isStarted = true
			err := s.caller.CheckGrants()
			if err != nil {
				s.end(err)
			}
			s.wake()
		case now >= s.startDeadline:
			s.end(fmt.Errorf("%w: it is at index %d and cursor %d, and the mirror at %d and %d",
				servingstate.ErrUnavailable, head.Index, head.Cursor, s.start.index, s.start.cursor))
		}
		return s.isStarted || s.err != nil
	})
}

// Receive processes a request after the first. A malformed one ends the stream.
func (s *Subscription) Receive(request *api.SubscribeRequest) {
	now := s.hub.lock()
	defer s.hub.unlock()
	if request.Surrender {
		s.round, s.leaseEndTime = 0, 0
		s.hub.notifyProgress()
		s.end(cmp.Or(s.denial, io.EOF))
		return
	}
	applied := position{request.Applied.GetIndex(), request.Applied.GetCursor()}
	switch {
	case request.Start != nil:
		s.end(fmt.Errorf("%w: only the first request may have start", ErrInvalid))
	case request.Applied == nil:
	case s.committed == nil || applied.index > s.committed.head.Index || applied.cursor > s.committed.head.Cursor:
		s.end(fmt.Errorf("%w: applied has index %d and cursor %d, which is after every commit of this stream", ErrInvalid, applied.index, applied.cursor))
	default:
		s.recordApplied(applied)
		s.planAudit(applied, request.Digest, now)
	}
	if request.HeartbeatTime != nil {
		s.heartbeat = heartbeat{mirrorTime: *request.HeartbeatTime, receiveTime: now, owesResponse: true, owesRenewal: true}
		s.wake()
	}
}

// End makes TakeResponse return err, unless the stream has ended already. It does not end the lease.
func (s *Subscription) End(err error) {
	s.hub.lock()
	defer s.hub.unlock()
	s.end(err)
}

// Close must be called once. The node counts the lease until it ends.
func (s *Subscription) Close() {
	now := s.hub.lock()
	defer s.hub.unlock()
	s.end(io.EOF)
	s.isClosed = true
	s.hub.stats.StreamCount--
	s.releaseIfUnused(now)
	s.hub.admitSnapshots(now)
}

func (s *Subscription) end(err error) {
	if s.err == nil {
		s.wake()
		s.err = err
		s.stopSending()
	}
}

// stopSending leaves needsSnapshot set for good, so that no run is added.
func (s *Subscription) stopSending() {
	s.leaveRound(s.hub.options.Clock.GetElapsed())
	s.dropBacklog()
	s.snapshot, s.audit.scan = nil, nil
}

func (s *Subscription) isSending() bool { return s.err == nil && s.denial == nil }

func (s *Subscription) wake() {
	if !s.isWoken && s.err == nil {
		s.isWoken = true
		s.hub.woken = append(s.hub.woken, s)
	}
}

// checkGrants counts the loss of any grant as a change of every key, which the mirror confirms only by giving up its lease.
func (s *Subscription) checkGrants(next *step, now time.Duration) {
	if s.denial != nil || s.isReleased {
		return
	}
	s.denial = s.caller.CheckGrants()
	if s.denial != nil {
		s.markAllChanged(next)
		s.stopSending()
		s.owesDenial, s.denialDeadline, s.denialIndex = true, now+surrenderTimeout, s.hub.options.Store.GetHead().Index
		s.wake()
	}
}

func (s *Subscription) applyTimeouts(now time.Duration) {
	if now-s.renewalTime >= roundTimeout {
		s.leaveRound(now)
	}
	switch {
	case s.err != nil:
		s.releaseIfUnused(now)
	case s.denial != nil && now >= s.denialDeadline:
		s.end(s.denial)
	case now-s.heartbeat.receiveTime >= heartbeatTimeout:
		s.end(fmt.Errorf("%w: the mirror has sent no heartbeat for %v", servingstate.ErrUnavailable, heartbeatTimeout))
	}
}

// releaseIfUnused keeps the topics of a lease, whose changes the node must go on reporting as lagging.
func (s *Subscription) releaseIfUnused(now time.Duration) {
	if !s.isClosed || s.isReleased || s.hasLease(now) {
		return
	}
	s.isReleased, s.progress.lagging = true, nil
	for i := range s.interests {
		s.hub.topics.removeInterest(&s.interests[i])
	}
	if s.takesLease {
		s.hub.leaseSeekerCount--
	}
	if s.caller.Release != nil {
		s.caller.Release()
	}
}
