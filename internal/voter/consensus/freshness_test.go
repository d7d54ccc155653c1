package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireFreshnessIsTruthful fails if the voter is live while it lacks a batch that was published 1.4 s earlier.
func requireFreshnessIsTruthful(c *testCluster, name string, publishedCounts []int) {
	v := c.getVoter(name)
	for range 3 * time.Second / stepDuration {
		c.runStep()
		publishedCounts = append(publishedCounts, len(c.journal))
		if age := int((maxLag + 2*heartbeatInterval) / stepDuration); len(publishedCounts) > age && v.machine.GetStaleReason() == "" {
			require.GreaterOrEqual(c.t, len(v.disk.store), publishedCounts[len(publishedCounts)-age])
		}
	}
}

func TestVoterThatReplaysBufferedMessagesAfterPauseIsStale(t *testing.T) {
	for _, name := range []string{"A", "C"} {
		c := newCluster(t, 3)
		require.Empty(t, c.getMachine(name).GetStaleReason())
		c.setPaused(name, true)
		var publishedCounts []int
		for range 4 * time.Second / stepDuration {
			c.runStep()
			publishedCounts = append(publishedCounts, len(c.journal))
		}
		// The voter reads its sockets at twice the rate at which they were filled.
		for i := range c.inFlight {
			c.inFlight[i].arrivalTime = (c.inFlight[i].arrivalTime+c.now)/2 + 2*time.Second
		}
		c.getDelay = func(p packet) time.Duration { return map[bool]time.Duration{true: 2 * time.Second}[p.isTo(name)] }
		c.setPaused(name, false)
		requireFreshnessIsTruthful(c, name, publishedCounts)
	}
}

func TestFollowerOfDeposedWriterIsStale(t *testing.T) {
	c := newCluster(t, 5)
	c.setPaused("A", true)
	c.partitionNetwork("AE", "BCD")
	c.advanceTime(3 * time.Second)
	c.setPaused("A", false)
	for range 3 * time.Second / stepDuration {
		c.runStep()
		require.NotEmpty(t, c.getMachine("E").GetStaleReason())
	}
}

func TestVoterWhoseStoreStallsIsStale(t *testing.T) {
	for _, name := range []string{"A", "C"} {
		c := newCluster(t, 3)
		c.getVoter(name).isStoreStalled = true
		requireFreshnessIsTruthful(c, name, nil)
	}
}

func TestWriterThatMissesAcknowledgementsIsStale(t *testing.T) {
	c := newCluster(t, 3)
	// C publishes on its own acknowledgement and A's. B answers A, but receives no batches.
	c.dropUnless(func(p packet) bool { return !p.isFrom("C") && (!p.isAppend() || p.isTo("C")) })
	c.getMachine("A").peers.findPeer("C").absentTime += time.Minute
	requireFreshnessIsTruthful(c, "A", nil)
}

func TestFollowerOnSlowLinkIsStale(t *testing.T) {
	c := newCluster(t, 3)
	c.getDelay = func(p packet) time.Duration {
		return map[bool]time.Duration{true: 1500 * time.Millisecond}[p.isTo("C") && p.isAppend()]
	}
	requireFreshnessIsTruthful(c, "C", nil)
	require.Contains(t, c.getMachine("C").GetStaleReason(), "is behind")
}

func TestFollowerThatLagsLessThanTheLimitStaysLive(t *testing.T) {
	c := newWideAreaCluster(t)
	getDelay := c.getDelay
	c.getDelay = func(p packet) time.Duration {
		return getDelay(p) + map[bool]time.Duration{true: maxLag / 2}[p.isTo("E") && p.isAppend()]
	}
	c.advanceTime(time.Second)
	for range 5 * time.Second / stepDuration {
		c.runStep()
		require.Empty(t, c.getMachine("E").GetStaleReason())
	}
}

func TestPlannedHandoverMakesNoVoterStale(t *testing.T) {
	c := newWideAreaCluster(t)
	c.advanceTime(time.Second)
	_, _, err := c.getMachine("A").HandOver("E")
	require.NoError(t, err)
	for range 3 * time.Second / stepDuration {
		c.runStep()
		for _, v := range c.voters {
			require.Empty(t, v.machine.GetStaleReason())
		}
	}
	require.NotNil(t, c.findWriter("E"))
}

// The TTL clock takes its samples from these proofs.
func TestStaleVoterKeepsGainingProofs(t *testing.T) {
	const appendDelay = maxLag + 300*time.Millisecond
	c := newCluster(t, 3)
	c.getDelay = func(p packet) time.Duration {
		return map[bool]time.Duration{true: appendDelay}[p.isTo("C") && p.isAppend()]
	}
	c.advanceTime(10 * time.Second)
	machine := c.getMachine("C")
	require.NotEmpty(t, machine.GetStaleReason())
	require.Less(t, machine.lastTick-machine.freshness.provenTime, 2*appendDelay)
}

func TestStalledStoreHoldsBoundedProofs(t *testing.T) {
	var f freshness
	for index := range uint64(2 * maxPendingProofs) {
		f.offerProof(1, freshnessProof{index: index, headTime: time.Duration(index) * ReportInterval})
	}
	require.Len(t, f.pending, maxPendingProofs)
}

func TestOnlyLostReportsDateAnOutageBeforeTheLastBatch(t *testing.T) {
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 260 * time.Millisecond} {
		for blockedLinks, isFailover := range map[string]bool{"CA CB": false, "AB AC BA CA": true, "AB AC": true, "BA CA": true} {
			c := newCluster(t, 3)
			c.getDelay = func(packet) time.Duration { return roundTrip / 2 }
			c.advanceTime(2 * time.Second)
			follower := c.getMachine("C")
			require.Empty(t, follower.GetStaleReason())
			c.blockLinks(blockedLinks)
			faultTime := follower.lastTick
			c.waitUntil("C is stale", func() bool { return follower.GetStaleReason() != "" })
			if isFailover {
				require.Zero(t, follower.GetOutboundLossDuration(), blockedLinks)
			} else {
				require.GreaterOrEqual(t, follower.GetOutboundLossDuration(), follower.lastTick-faultTime-lostEchoTimeout)
			}
		}
	}
}
