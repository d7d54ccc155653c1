package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A source can replay batches from before its trim point, but only with deltas, and no voter can confirm them to the auditor.
// A node needs a snapshot if it cannot apply such a batch. It also takes one if it applies them too slowly, because a snapshot
// skips the replaced versions. On a slow link it does not, because a source keeps no more deltas than data. See journal/delta-log.md.
const (
	// A replay is too slow if the feed is busy in minBusyCount of replaySampleCount
	// samples, and yet applies less than minReplaySpeed seconds of the journal in a second.
	replaySampleInterval            = 200 * time.Millisecond
	replaySampleCount, minBusyCount = 15, 12
	// At minReplaySpeed, a node that is D seconds behind is current after D seconds.
	minReplaySpeed = 2
	// replaySuspension is the time in which the node must find a source for its snapshot.
	replaySuspension = 10 * time.Second
)

var errSlowReplay = errors.New("this node applies trimmed batches too slowly, and will copy the index instead")

// watchedSubscription also ends the goroutine that watches it.
type watchedSubscription struct {
	*subscription.Subscription
	cancel context.CancelFunc
}

func (s watchedSubscription) Cancel() { s.cancel() }

// subscribeToPeer is Feed.Subscribe, but also fails with errSlowReplay. It adds a goroutine to group.
func (n *Replicator) subscribeToPeer(ctx context.Context, group *sync.WaitGroup, peer *peerpb.Peer, mode tree.Mode, onFailure func(error)) tree.Subscription {
	ctx, cancel := context.WithCancel(ctx)
	fail := func(err error) {
		if status.Code(err) == codes.OutOfRange || store.IsMismatch(err) {
			n.failedReplayIndex.Store(n.options.Store.GetHead().Index)
		}
		n.recordForgery(peer, err)
		cancel()
		onFailure(err)
	}
	if mode == tree.ModePush {
		group.Go(func() {
			if n.waitForSlowReplay(ctx, peer) {
				n.replayResumesAt.Store(int64(n.options.Clock.GetElapsed() + replaySuspension))
				fail(errSlowReplay)
			}
		})
	}
	return watchedSubscription{n.feed.Subscribe(ctx, newTarget(peer, transport.ClassJournal), mode == tree.ModeAnnounce, fail), cancel}
}

// waitForSlowReplay reports true once the node is too slow and behind the trim point of peer, or false when ctx ends.
func (n *Replicator) waitForSlowReplay(ctx context.Context, peer *peerpb.Peer) bool {
	for {
		startTime, startUptime, busyCount := n.options.Clock.GetElapsed(), n.options.Store.GetHead().Uptime, 0
		for range replaySampleCount {
			if !clock.SleepUntilTick(ctx, replaySampleInterval) {
				return false
			}
			if n.feed.IsBusy() {
				busyCount++
			}
		}
		// A window in which this process was paused shows nothing about its speed.
		duration := n.options.Clock.GetElapsed() - startTime
		wasPaused := duration > 2*replaySampleCount*replaySampleInterval
		if busyCount < minBusyCount || wasPaused || n.options.Store.GetHead().Uptime-startUptime >= minReplaySpeed*duration {
			continue
		}
		if source, err := n.probePeer(ctx, peer, &peerpb.ProbeRequest{}); err == nil && n.options.Store.GetHead().Index < source.TrimIndex {
			return true
		}
	}
}

// limitReplay hides batches of source while this node needs a snapshot in their place.
func (n *Replicator) limitReplay(source *peerpb.NodeStatus) {
	headIndex := n.options.Store.GetHead().Index
	if headIndex > 0 && n.unprovableIndex.Load() == headIndex && source.Head.GetIndex() > headIndex {
		source.PackedBatchCount, source.TrimIndex = 0, max(source.TrimIndex, headIndex+1)
	}
	if n.failedReplayIndex.Load() == headIndex || int64(n.options.Clock.GetElapsed()) < n.replayResumesAt.Load() {
		source.PackedBatchCount = 0
	}
}
