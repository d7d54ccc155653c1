package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxStaleTime and maxJoinTime bound how long a healthy replica that can reach the voters is not live, whatever fails around it.
	// A joiner may have to wait for several generations of others to copy the index.
	maxStaleTime = 10 * time.Second
	maxJoinTime  = 15 * time.Second
	// maxSingleFaultDelay is the bound of I11, without the hops within the region.
	maxSingleFaultDelay = 10 * time.Millisecond
	maxTreeDepth        = 16
)

func (s *treeSimulation) requireTrue(condition bool, n *treeNode, format string, arguments ...any) {
	if !condition {
		panic(violation(fmt.Sprintf("%s, with path %v and backup %v, %s", n.peer.Name, n.view.GetPath(), n.view.Backup, fmt.Sprintf(format, arguments...))))
	}
}

// checkConvergence checks that a healthy replica becomes live in time, and that a live one is current (I9).
func (s *treeSimulation) checkConvergence(n *treeNode) {
	state := n.liveness.GetState()
	if state.Live && int(n.headIndex)+1 < len(s.batches) && s.now-s.batches[n.headIndex+1].writtenAt > staleNoticeLimit {
		s.requireTrue(false, n, "is live more than %v behind", staleNoticeLimit)
	}
	if state.Live || n.hasFault || s.isCongested || n.peer.Region == s.isolatedRegion {
		n.excusedAt = s.now
		return
	}
	longest, bound := &s.result.MaxStaleTime, maxStaleTime
	if state.StaleCount == 0 {
		longest, bound = &s.result.MaxJoinTime, maxJoinTime
	}
	*longest = max(*longest, s.now-n.excusedAt)
	s.requireTrue(*longest <= bound, n, "has been stale for %v: %s", *longest, state.Reason)
}

// checkDelay checks the time at which n applies the batch at index (I11).
func (s *treeSimulation) checkDelay(n *treeNode, index uint64) {
	writtenAt := s.batches[index].writtenAt
	if !s.hasSingleFaults || n.selector == nil || n.hasFault || writtenAt-n.startedAt < repairDuration-treeBatchInterval {
		return
	}
	// The relays need a moment to return to a voter that has resumed.
	delay := s.now - writtenAt - s.getFloor(n.peer.Region, writtenAt-repairDuration/2)
	s.result.MaxSingleFaultDelay = max(s.result.MaxSingleFaultDelay, delay)
	s.requireTrue(delay <= maxSingleFaultDelay+maxTreeDepth*hopDelay, n, "applies batch %d at %v over the floor", index, delay)
}

// checkRedundancy checks that no healthy replica depends on one other node, and no region on one voter.
func (s *treeSimulation) checkRedundancy() {
	feeds, relayCounts, reachableCounts := map[string]map[*treeNode]bool{}, map[string]int{}, map[string]int{}
	for _, region := range s.topology.Regions {
		feeds[region] = map[*treeNode]bool{}
	}
	for _, voter := range s.voters {
		for _, stream := range voter.streams {
			if stream.request == nil && !stream.client.isDead {
				feeds[stream.client.peer.Region][voter] = true
			}
		}
	}
	var healthy []*treeNode
	for _, n := range s.replicas {
		if n.hasFault {
			continue
		}
		if healthy = append(healthy, n); n.isUnreachable {
			continue
		}
		if reachableCounts[n.peer.Region]++; n.view.Upstream.GetIsVoter() {
			relayCounts[n.peer.Region]++
		}
	}
	s.result.MaxDepth, s.result.MeanDepth = 0, 0
	for _, n := range healthy {
		region, status := n.peer.Region, n.buildStatus()
		s.result.MaxDepth = max(s.result.MaxDepth, len(status.Path))
		s.result.MeanDepth += float64(len(status.Path)) / float64(len(healthy))
		s.requireTrue(status.IsLive() && tree.IsRooted(status) && len(status.Path) <= maxTreeDepth, n, "is stale, unrooted or too deep")
		s.requireTrue(len(feeds[region]) >= 2, n, "is in a region that %d voters feed", len(feeds[region]))
		s.requireTrue(relayCounts[region] <= tree.RelayCount, n, "is in a region with %d working relays", relayCounts[region])
	}
	// A replica that has just moved up is without a backup parent for a moment.
	exposed := slices.DeleteFunc(healthy, func(n *treeNode) bool { return reachableCounts[n.peer.Region] < 2 || s.hasSecondPath(n) })
	s.runFor(time.Second)
	for _, n := range exposed {
		s.requireTrue(s.hasSecondPath(n), n, "has no live backup parent outside its parent's subtree")
	}
}

func (s *treeSimulation) hasSecondPath(n *treeNode) bool {
	if n.view.Upstream.GetIsVoter() {
		return true
	}
	backup := s.nodes[n.view.Backup.GetAddress()]
	return backup != nil && backup.liveness.GetState().Live &&
		!peerpb.ContainsAddress(append(backup.view.GetPath(), backup.peer), n.view.Upstream.GetPeer().GetAddress())
}
