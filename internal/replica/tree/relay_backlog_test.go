package tree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var usualFeeds = map[string]Mode{"west-1": ModePush, "west-2": ModePush, "europe-1": ModePush}

// startBacklog returns a relay that has been current with a feed from west-1, and is now stale and far behind.
func startBacklog(hasOtherRelay bool) *scriptedHost {
	h := newScriptedHost("tokyo", 160, 160, 90, 90, 140)
	if hasOtherRelay {
		h.addOtherRelay()
	}
	h.runRounds(20)
	h.backlogLength, h.local.IsLive = 10_000, false
	h.runRounds(3)
	return h
}

// shrinkBacklog applies two batches for each that the voters save.
func (h *scriptedHost) shrinkBacklog(duration time.Duration) {
	for range duration / ReportInterval {
		h.local.AppliedIndex, h.backlogLength = h.local.AppliedIndex+1, h.backlogLength-1
		h.runRounds(1)
	}
}

func TestRelayTakesItsBacklogFromOneFeed(t *testing.T) {
	h := startBacklog(false)
	for range 3 * comparisonInterval / time.Second {
		require.Equal(t, map[string]Mode{"west-1": ModePush}, h.getFeeds())
		h.shrinkBacklog(time.Second)
	}
	h.local.IsLive = true
	h.shrinkBacklog(time.Second)
	require.Len(t, h.getFeeds(), 1, "a live relay can still have over a second of backlog")
	h.local.AppliedIndex, h.backlogLength = h.local.AppliedIndex+h.backlogLength, 0
	h.runRounds(1)
	require.Equal(t, usualFeeds, h.getFeeds())
}

// The successor starts a round trip behind the replaced feed, and has no more bandwidth.
func TestReplacedFeedOfABacklogEndsAtOnce(t *testing.T) {
	h := startBacklog(false)
	h.voters["west-1"].impairment, h.feedLags["west-2"] = "its disk is full", 1
	h.runRounds(3)
	require.Equal(t, map[string]Mode{"west-2": ModePush}, h.getFeeds())
}

func TestRelayComparesItsFeedsIfTheBacklogDoesNotShrink(t *testing.T) {
	for slowName, expectedName := range map[string]string{"west-1": "west-2", "west-2": "west-1"} {
		h := startBacklog(false)
		h.runRounds(int(comparisonInterval / ReportInterval))
		require.Equal(t, usualFeeds, h.getFeeds())
		h.feedLags[slowName] = 10
		h.runRounds(int(comparisonDuration/ReportInterval) + 1)
		require.Equal(t, map[string]Mode{expectedName: ModePush}, h.getFeeds())
	}
}

func TestRelayComparesItsFeedsIfTheBacklogShrinksSlowly(t *testing.T) {
	h := startBacklog(false)
	for range comparisonInterval/(10*ReportInterval) + 1 {
		h.shrinkBacklog(ReportInterval)
		h.runRounds(9)
	}
	require.Equal(t, usualFeeds, h.getFeeds())
}

func TestRelayComparesItsFeedsOnceAfterItsPathHasSlowed(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		h := startBacklog(false)
		h.local.IsBusy = isBusy
		// countComparisons applies roundSize bytes in each round.
		countComparisons := func(roundSize uint64, duration time.Duration) (count int) {
			for range duration / ReportInterval {
				hadOneFeed := len(h.getFeeds()) == 1
				h.local.AppliedBytes += roundSize
				if h.shrinkBacklog(ReportInterval); hadOneFeed && len(h.getFeeds()) > 1 {
					count++
				}
			}
			return count
		}
		require.Zero(t, countComparisons(500_000, 5*time.Second))
		require.Zero(t, countComparisons(0, slowdownInterval)+countComparisons(500_000, 2*slowdownInterval), "the voter has paused")
		require.Equal(t, !isBusy, countComparisons(50_000, 3*slowdownInterval) == 1)
		require.Zero(t, countComparisons(50_000, 2*comparisonInterval))
	}
}

func TestComparisonOfFeedsLastsWhileThePrimaryOneTrails(t *testing.T) {
	h := startBacklog(false)
	h.runRounds(int((comparisonInterval + stalledFeedTimeout) / ReportInterval))
	h.feedLags["west-1"] = 10
	h.runRounds(int(2 * comparisonDuration / ReportInterval))
	require.Equal(t, map[string]Mode{"west-2": ModePush}, h.getFeeds())
}

func TestRelayWithABacklogOpensFurtherFeedsIfNoBatchArrives(t *testing.T) {
	h := startBacklog(false)
	for range stalledFeedTimeout/ReportInterval + 1 {
		h.local.AppliedIndex--
		h.runRounds(1)
	}
	require.Equal(t, usualFeeds, h.getFeeds())
}

func TestRelaysWithABacklogShareTheFasterFeed(t *testing.T) {
	h := startBacklog(true)
	h.feedLags["west-1"] = 10
	h.shrinkBacklog(2 * stalledFeedTimeout)
	require.Equal(t, map[string]Mode{"relay": ModePush}, h.getFeeds())
	require.Equal(t, "west-1", h.view.Upstream.Peer.Name)
	for range maxReportAge/ReportInterval + 1 {
		h.local.AppliedIndex--
		h.runRounds(1)
	}
	require.Equal(t, map[string]Mode{"relay": ModePush, "west-1": ModePush}, h.getFeeds())
}

func TestRelayKeepsTheVoterWhoseReportsItsBacklogDelays(t *testing.T) {
	h := startBacklog(false)
	voter, subscriptionCount := h.voters["west-1"], h.voters["west-1"].subscriptionCount
	voter.delay = 400 * time.Millisecond
	h.shrinkBacklog(2 * time.Second)
	voter.onReport = nil
	h.shrinkBacklog(2 * reportTimeout)
	require.Equal(t, map[string]Mode{"west-1": ModePush}, h.getFeeds())
	require.Equal(t, subscriptionCount, voter.subscriptionCount)

	for range stalledFeedTimeout/ReportInterval + 1 {
		h.local.AppliedIndex--
		h.runRounds(1)
	}
	require.Equal(t, "west-2", h.view.Upstream.Peer.Name, "the voter sends neither reports nor batches")
}

type snapshotCountingHost struct {
	*scriptedHost
	snapshotCount int
}

func (h *snapshotCountingHost) InstallSnapshot(*peerpb.NodeStatus, func(error)) { h.snapshotCount++ }

func TestNewRelayPrefersAVoterWithItsBatchesToASnapshot(t *testing.T) {
	for _, isOtherVoterSilent := range []bool{false, true} {
		h := &snapshotCountingHost{scriptedHost: newScriptedHost("tokyo", 160, 160, 90, 90, 140)}
		h.selector.host, h.backlogLength = h, 10_000
		sendReport := func(peer *peerpb.Peer, packedBatchCount uint64) {
			status := h.buildStatus(peer)
			status.TrimIndex, status.PackedBatchCount = 5000, packedBatchCount
			h.voters[peer.Name].onReport(Report{NodeStatus: status, CreatedAt: h.local.Now})
		}
		for ; h.local.Now < remoteHandshakeTimeout/2; h.local.Now += ReportInterval {
			h.selector.Tick()
			sendReport(h.peers[0], 0)
		}
		require.Zero(t, h.snapshotCount)
		if isOtherVoterSilent {
			h.local.Now = remoteHandshakeTimeout
			sendReport(h.peers[0], 0)
			require.Equal(t, 1, h.snapshotCount)
		} else {
			sendReport(h.peers[4], 4999)
			require.Equal(t, map[string]Mode{"europe-1": ModePush}, h.getFeeds())
			require.Zero(t, h.snapshotCount)
		}
	}
}
