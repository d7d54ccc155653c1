package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// immediateAttempts covers the longest chain of referrals: a seed in another region, a voter, the region.
	immediateAttempts = 2
	retryInterval     = 100 * time.Millisecond
	warningInterval   = 5 * time.Second
)

var errNoFreeParent = errors.New("no replica of the region can take a child yet")

// findUpstream returns a slot in the relay tree. It returns nil only when ctx ends or the node leaves.
func (f *follower) findUpstream(ctx context.Context) *attachment {
	warnings := f.node.newPacer(warningInterval)
	defer f.node.setSearchError(nil)
	useSeeds := f.feed.current == nil
	var referral *peerpb.NodeStatus
	for attempt := 0; ctx.Err() == nil && !f.node.isLeaving.Load(); attempt++ {
		seeker := f.node.describeSeeker()
		attached, hasTree := f.searchRegion(ctx, seeker)
		if attached != nil {
			return attached
		}
		err := errNoFreeParent
		if limit := seeker.GetRelayLimit(); referral.GetIsVoter() && !hasTree && len(f.listOtherRelays(referral)) < limit {
			if attached, err = f.claimRelaySlot(ctx, limit); err == nil {
				return attached
			}
		}
		if attempt >= immediateAttempts {
			clock.Sleep(ctx, clock.AddJitter(retryInterval))
		}
		if referral = nil; !hasTree {
			var referralErr error
			referral, referralErr = f.requestReferral(ctx, useSeeds)
			useSeeds = referralErr != nil && !useSeeds // Seeds and voters take turns while neither answers.
			err = cmp.Or(referralErr, err)
		}
		if attempt == immediateAttempts {
			f.node.setSearchError(err) // Only once, because each new reason is sent to every watcher.
		}
		if attempt >= immediateAttempts && warnings.tryStartInterval() {
			f.node.options.Logger.Warn("still looking for an upstream", "error", err)
		}
	}
	return nil
}

// searchRegion returns a slot at a replica of this region, or nil. See fanout.Search for hasTree.
func (f *follower) searchRegion(ctx context.Context, seeker fanout.Seeker) (attached *attachment, hasTree bool) {
	search := fanout.NewSearch(seeker, f.hints, f.random)
	for {
		step := search.GetNextStep()
		switch {
		case step.Parent != nil:
			if attached, err := f.node.attachToPeer(ctx, step.Parent.Peer, 0); err == nil {
				return attached, true
			}
		case len(step.Probes) == 0:
			return nil, search.HasTree()
		}
		results := f.node.probePeers(ctx, step.Probes)
		for range step.Probes {
			if result := <-results; result.err == nil {
				search.ObserveStatus(result.status)
			}
		}
	}
}

// requestReferral asks the seeds or the voters, and learns from the first answer.
func (f *follower) requestReferral(ctx context.Context, useSeeds bool) (*peerpb.NodeStatus, error) {
	peers := f.voters
	if useSeeds || len(peers) == 0 {
		peers = nil
		for _, address := range f.node.options.Seeds {
			peers = append(peers, &peerpb.Peer{Address: address})
		}
	}
	var err error
	results := f.node.probePeers(ctx, peers)
	for range peers {
		result := <-results
		if result.err == nil && len(result.status.Voters) == 0 {
			result.err = fmt.Errorf("%s has not received the membership yet", result.status.Peer.GetName())
		}
		if result.err == nil {
			f.learnNeighbors(result.status)
			return result.status, nil
		}
		err = result.err
	}
	return nil, fmt.Errorf("none of %d known nodes answers; the last error is: %w", len(peers), err)
}

// claimRelaySlot asks to become one of at most limit relays. The first voter
// that answers decides, so replicas that ask at the same time ask the same one.
func (f *follower) claimRelaySlot(ctx context.Context, limit int) (attached *attachment, err error) {
	for _, voter := range f.voters {
		attached, err = f.node.attachToPeer(ctx, voter, limit)
		if err == nil || grpcstatus.Code(err) == codes.ResourceExhausted {
			break
		}
	}
	return attached, err
}
