package tree

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Options configures a Selector.
type Options struct {
	Self *peerpb.Peer
	// Seeds are the addresses of any nodes of the cluster.
	Seeds []string
	// Voters is the membership in the replica's store, if it has one.
	Voters []*peerpb.Peer
	// Referral, if set, is a current status of a seed, which saves a probe.
	Referral *peerpb.NodeStatus
	Host     Host
	Random   *rand.Rand
	Logger   *slog.Logger
}

// Selector is the state machine that selects one replica's upstreams. After each
// input it compares the links that it has with those that it should have, and
// starts or cancels the difference. It is not safe for concurrent use.
type Selector struct {
	options Options
	host    Host
	self    *peerpb.Peer

	// local is read once for each input.
	local       LocalState
	applied     tickHistory
	journalRate rateMeter
	// voters is the latest known membership, in its own order. votersIndex is the head of the node that named it.
	voters      []*peerpb.Peer
	votersIndex uint64
	contacts    map[string]*contact

	// links is a parent and a backup parent, or voters and other relays.
	links []*link
	// primary is the one of links that defines the replica's path. It is nil for an orphan.
	primary *link
	// replaced holds subscriptions that last until their successors keep up.
	replaced     []replacedSubscription
	isInstalling bool
	isLeaving    bool

	discovery  discoveryState
	relay      relayState
	health     healthState
	congestion congestionState
	childLimit childLimit
}

// tickHistory delays an index by one to two ticks. A node that lacks recentIndex is late, not merely a few hops away.
type tickHistory struct {
	lastIndex, recentIndex uint64
}

func (h *tickHistory) addSample(index uint64) { h.recentIndex, h.lastIndex = h.lastIndex, index }

// NewSelector returns a selector that starts to work at its first Tick.
func NewSelector(options Options) *Selector {
	s := &Selector{options: options, host: options.Host, self: options.Self, voters: options.Voters, contacts: map[string]*contact{}}
	s.discovery.usesSeeds = true
	if options.Referral != nil {
		s.adoptReferral(options.Referral)
	}
	return s
}

// Tick applies the passage of time.
func (s *Selector) Tick() {
	s.runStep(func() {
		s.applied.addSample(s.local.AppliedIndex)
		s.sampleHealth()
		s.sampleCongestion()
		s.updateChildLimit()
		s.journalRate.observeBytes(s.local.AppliedBytes, s.local.Now)
		s.refreshVoters()
		s.expireContacts()
	})
}

// Leave detaches the replica from the tree. Its subscriptions continue, so that it feeds its children until they have moved.
func (s *Selector) Leave() {
	s.runStep(func() {
		s.isLeaving = true
		for _, l := range s.links {
			l.cancelAttach()
		}
	})
}

// runStep handles one input and all of its consequences.
func (s *Selector) runStep(handleInput func()) {
	s.local = s.host.GetLocalState()
	handleInput()
	if !s.isLeaving {
		s.checkLinks()
		if s.isRelay() {
			s.reconcileRelay()
		} else {
			s.reconcileChild()
		}
		s.advanceDiscovery()
		s.cancelReplaced()
	}
	if s.primary != nil && (s.primary.NodeStatus == nil || !slices.Contains(s.links, s.primary)) {
		panic("tree: the primary link is not established")
	}
	s.publishView()
}

// getDeadline returns a random time within half of meanDelay from now plus meanDelay, so that replicas do not act in step.
func (s *Selector) getDeadline(meanDelay time.Duration) time.Duration {
	return s.local.Now + meanDelay/2 + time.Duration(s.options.Random.Int64N(int64(meanDelay)))
}

// setPrimary makes l, which is established, define the replica's path.
func (s *Selector) setPrimary(l *link) {
	if l != s.primary {
		s.primary = l
		s.learnNeighbors(l.NodeStatus)
		s.options.Logger.Info("following an upstream", "upstream", l.peer.Name, "is_relay", l.role == roleVoter, "depth", len(l.Path)+1)
	}
}

// followPrimary subscribes to the primary upstream, after a snapshot if its journal does not reach back far enough.
func (s *Selector) followPrimary() {
	source := s.primary
	switch {
	case s.isInstalling || source.mode == ModePush || !hasBatches(source.NodeStatus):
		return
	case !NeedsSnapshot(s.local.AppliedIndex, source.NodeStatus):
		s.setMode(source, ModePush)
		return
	case s.local.DiskError != nil && s.local.AppliedIndex > 0:
		return // The store can answer reads from its old state, but could not store the values of a new one.
	}
	for _, l := range s.links {
		s.setMode(l, modeNone)
	}
	s.isInstalling = true
	s.cancelReplaced()
	s.host.InstallSnapshot(source.NodeStatus, func(err error) {
		s.runStep(func() {
			if s.isInstalling = false; err != nil && source.isClosed {
				s.options.Logger.Warn("the copy of the index has failed", "error", err)
			} else if err != nil {
				s.failLink(source, err, reattachDelay)
			} else if !source.isClosed {
				s.setMode(source, ModePush) // Only the source has pinned the batches after the cut.
			}
		})
	})
}
