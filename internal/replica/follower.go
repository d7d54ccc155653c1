package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// reviewInterval is how often a replica reconsiders its upstream.
	reviewInterval = 100 * time.Millisecond
	// moveInterval separates attempts to leave an upstream that still works, or to become a relay.
	moveInterval = time.Second
	// rebalanceInterval separates searches for a shallower parent. Orphans attach
	// with their whole subtree, so without these the tree would only get deeper.
	rebalanceInterval = 20 * time.Second
	// minLifetime keeps an upstream that fails at once from being retried in a tight loop.
	minLifetime = 100 * time.Millisecond
)

// follower is the goroutine that keeps a replica attached to the relay tree.
type follower struct {
	node   *Node
	feed   feed
	random *rand.Rand
	// hints are the nodes from which a search of the region starts.
	hints []*peerpb.Peer
	// voters is the latest known membership, in its own order.
	voters []*peerpb.Peer
}

func newFollower(node *Node) *follower {
	return &follower{
		node:   node,
		feed:   feed{node: node},
		random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		voters: listVoters(node.options.Store.GetHead().Membership),
	}
}

// followJournal alternates between the roles of orphan, child and relay until ctx ends.
func (f *follower) followJournal(ctx context.Context) {
	defer f.feed.stopSubscriptions()
	var next *attachment
	for ctx.Err() == nil && !f.node.isLeaving.Load() {
		if next == nil {
			f.node.setUpstream(nil)
			next = f.findUpstream(ctx)
			continue
		}
		startedAt := f.node.options.Clock.GetElapsed()
		var err error
		if next.getStatus().IsVoter {
			next, err = f.runAsRelay(ctx, next)
		} else {
			next, err = f.runAsChild(ctx, next)
		}
		if err != nil && ctx.Err() == nil {
			f.node.options.Logger.Warn("lost the upstream", "error", err)
			clock.Sleep(ctx, startedAt+minLifetime-f.node.options.Clock.GetElapsed())
		}
	}
	if next != nil {
		next.releaseSlot()
	}
	<-ctx.Done() // A leaving node has released its slot, but still feeds its subscribers.
}

// runAsChild follows parent until it fails, this node leaves, or there is a better upstream, which it returns.
func (f *follower) runAsChild(ctx context.Context, parent *attachment) (*attachment, error) {
	defer parent.releaseSlot()
	if err := f.switchUpstream(ctx, parent); err != nil {
		return nil, err
	}
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	moves := f.node.newPacer(moveInterval)
	rebalances := f.node.newPacer(rebalanceInterval)
	rebalances.tryStartInterval()
	for !f.node.isLeaving.Load() {
		status := parent.getStatus()
		f.learnNeighbors(status)
		seeker := f.node.describeSeeker()
		var next *attachment
		switch {
		case status.IsLeaving:
			return f.findUpstream(ctx), nil
		case !status.IsLive() && moves.tryStartInterval():
			seeker.RequireLive = true
			next, _ = f.searchRegion(ctx, seeker)
		case f.isRelayCandidate(status) && moves.tryStartInterval():
			next, _ = f.claimRelaySlot(ctx, fanout.RelayCount)
		case len(status.Path) > 1 && rebalances.tryStartInterval():
			seeker.RequireLive, seeker.MaxParentDepth = true, len(status.Path)-1
			next, _ = f.searchRegion(ctx, seeker)
		}
		if next != nil {
			return next, nil
		}
		select {
		case <-parent.ended:
			f.hints = peerpb.ExcludeAddress(f.hints, parent.peer.Address) // A probe of it could only time out.
			return nil, fmt.Errorf("probe of %s: %s", parent.peer.Name, transport.DescribeError(parent.err))
		case <-f.feed.current.ended:
			return nil, f.feed.current.err
		case <-ticker.C:
		}
	}
	return nil, nil
}

// isRelayCandidate reports whether the region lacks a relay, and this node is fit and next in line.
func (f *follower) isRelayCandidate(parent *peerpb.NodeStatus) bool {
	return len(parent.Path) == 1 && fanout.IsRooted(parent) && len(parent.Relays) < fanout.RelayCount &&
		f.node.options.Store.GetHead().IsComplete() && f.node.options.Liveness.GetState().Live
}

// switchUpstream makes the node at the other end of attached feed the store.
func (f *follower) switchUpstream(ctx context.Context, attached *attachment) error {
	status := attached.getStatus()
	f.node.options.Logger.Info("following an upstream", "upstream", status.Peer.Name, "is_relay", status.IsVoter, "depth", len(status.Path)+1)
	f.node.setUpstream(attached)
	return f.feed.switchSource(ctx, status)
}

// learnNeighbors replaces the hints with the nodes that status names in this region.
func (f *follower) learnNeighbors(status *peerpb.NodeStatus) {
	if len(status.Voters) > 0 {
		f.voters = status.Voters
	}
	// The ancestors are where a slot has just become free, if the parent fails.
	region := f.node.self.Region
	hints := slices.Concat(listRelays(status, region), peerpb.FilterByRegion(buildPath(status), region))
	f.hints = slices.DeleteFunc(hints, func(peer *peerpb.Peer) bool { return peerpb.ContainsAddress(f.voters, peer.Address) })
}

func (f *follower) listOtherRelays(status *peerpb.NodeStatus) []*peerpb.Peer {
	return peerpb.ExcludeAddress(listRelays(status, f.node.self.Region), f.node.self.Address)
}
