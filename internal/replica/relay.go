package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	reattachInterval = 500 * time.Millisecond
	// rankingDelay is how long a new relay waits for the first report of the voter that it prefers.
	rankingDelay = 500 * time.Millisecond
)

var errNoVoter = errors.New("no voter answers")

// relay is attached to every voter, so that each can refer joiners to it and
// can be ranked, and subscribes to the best one. It also subscribes to the
// region's other relay. That costs no traffic between regions, and hides a lost
// packet or a lost voter on either path. See journal/wan-streams.md and journal/packet-loss.md.
type relay struct {
	*follower
	// links holds a function for each voter address, which ends that voter's goroutine.
	links map[string]context.CancelFunc
	group sync.WaitGroup
	// attachments maps the address of each voter that answers to its *attachment.
	attachments sync.Map
}

// runAsRelay follows the voters until none answers, this node leaves, or it steps down to a parent, which it returns.
func (f *follower) runAsRelay(ctx context.Context, claim *attachment) (*attachment, error) {
	r := &relay{follower: f, links: map[string]context.CancelFunc{}}
	ranking := fanout.NewVoterRanking(f.node.options.Liveness)
	ranking.ObserveStatus(claim.getStatus(), f.node.options.Clock.GetElapsed())
	f.node.upstream.setRanking(ranking)
	defer f.node.upstream.setRanking(nil)
	defer r.stopLinks()
	r.attachments.Store(claim.peer.Address, claim)
	r.startLink(ctx, claim.peer, claim)
	r.updateLinks(ctx, f.voters)

	defer f.feed.setSecondSource(ctx, nil)
	moves, pairings := f.node.newPacer(moveInterval), f.node.newPacer(moveInterval/2)
	var current *attachment
	for chosen := r.chooseFirstVoter(ctx, claim); ctx.Err() == nil && !f.node.isLeaving.Load(); chosen = r.chooseVoter(current) {
		if chosen == nil {
			return nil, errNoVoter
		}
		if current != nil && isClosed(f.feed.current.ended) {
			f.node.options.Logger.Warn("lost the upstream", "error", f.feed.current.err)
			current = nil
		}
		if chosen != current {
			current = r.switchVoter(ctx, chosen)
		}
		status := chosen.getStatus()
		f.learnNeighbors(status)
		r.updateLinks(ctx, f.voters)
		otherRelays := f.listOtherRelays(status)
		if current != nil && pairings.tryStartInterval() {
			f.feed.setSecondSource(ctx, otherRelays)
		}
		if fanout.IsExcessRelay(otherRelays, f.node.self.Address) && moves.tryStartInterval() {
			seeker := f.node.describeSeeker()
			seeker.RequireLive = true
			if parent, _ := f.searchRegion(ctx, seeker); parent != nil {
				return parent, nil
			}
		}
		syncutil.Wait(ctx, chosen.ended, reviewInterval)
	}
	return nil, nil
}

// chooseFirstVoter has no measurements, so it waits briefly for the voter of guessFirstVoter.
func (r *relay) chooseFirstVoter(ctx context.Context, claim *attachment) *attachment {
	guess := r.guessFirstVoter(claim.getStatus())
	waiting, cancel := context.WithTimeout(ctx, rankingDelay)
	defer cancel()
	for r.findAttachment(guess.Address) == nil && waiting.Err() == nil {
		clock.Sleep(waiting, pollInterval)
	}
	return r.chooseVoter(r.findAttachment(guess.Address))
}

// guessFirstVoter returns the voter that a promoted child's parent chose. Any
// other relay may need a snapshot, which should neither cross regions nor load the writer.
func (r *relay) guessFirstVoter(granter *peerpb.NodeStatus) *peerpb.Peer {
	if path := r.node.upstream.getPath(); len(path) > 0 {
		return path[0]
	}
	for _, voter := range peerpb.FilterByRegion(granter.Voters, r.node.self.Region) {
		if voter.Name != granter.WriterName {
			return voter
		}
	}
	return granter.Peer
}

// chooseVoter returns nil if no voter answers. current may be nil.
func (r *relay) chooseVoter(current *attachment) (chosen *attachment) {
	currentAddress := ""
	if current != nil {
		currentAddress = current.peer.Address
	}
	r.node.upstream.useRanking(func(ranking *fanout.VoterRanking) {
		for chosen == nil {
			status := ranking.ChooseVoter(r.node.describeSeeker(), currentAddress, r.node.options.Clock.GetElapsed())
			if status == nil {
				return
			}
			if chosen = r.findAttachment(status.Peer.Address); chosen == nil {
				ranking.RemoveVoter(status.Peer.Address)
			}
		}
	})
	return chosen
}

// switchVoter returns chosen, or nil if the switch failed.
func (r *relay) switchVoter(ctx context.Context, chosen *attachment) *attachment {
	err := r.switchUpstream(ctx, chosen)
	r.node.upstream.useRanking((*fanout.VoterRanking).ResetSamples)
	if err != nil {
		r.node.options.Logger.Warn("cannot follow a voter", "error", err)
		return nil
	}
	return chosen
}

func (r *relay) findAttachment(address string) *attachment {
	if found, exists := r.attachments.Load(address); exists && !isClosed(found.(*attachment).ended) {
		return found.(*attachment)
	}
	return nil
}

// updateLinks follows the membership: a voter slot can move to another address.
func (r *relay) updateLinks(ctx context.Context, voters []*peerpb.Peer) {
	for address, cancel := range r.links {
		if !peerpb.ContainsAddress(voters, address) {
			cancel()
			delete(r.links, address)
		}
	}
	for _, voter := range voters {
		if r.links[voter.Address] == nil {
			r.startLink(ctx, voter, nil)
		}
	}
}

// startLink keeps an attachment to voter, starting with attached unless that is nil.
func (r *relay) startLink(ctx context.Context, voter *peerpb.Peer, attached *attachment) {
	ctx, r.links[voter.Address] = context.WithCancel(ctx)
	holdSlot := func(attached *attachment) {
		r.attachments.Store(voter.Address, attached)
		defer attached.releaseSlot()
		select {
		case <-attached.ended:
		case <-ctx.Done():
		}
	}
	r.group.Go(func() {
		if attached != nil {
			holdSlot(attached)
		}
		for ; ctx.Err() == nil; clock.Sleep(ctx, reattachInterval) {
			// The ranking skips a voter that does not answer.
			if attached, err := r.node.attachToPeer(ctx, voter, 0); err == nil {
				holdSlot(attached)
			}
		}
	})
}

func (r *relay) stopLinks() {
	for _, cancel := range r.links {
		cancel()
	}
	r.group.Wait()
}
