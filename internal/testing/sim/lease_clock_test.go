package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The writer outlasts the shorter outage, and steps down during the longer one.
func TestTimeWithoutAQuorumDoesNotCountForALease(t *testing.T) {
	for _, outage := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			c.interruptLease(time.Second, outage)
			require.True(t, c.hasLeaseAfter(600*time.Millisecond), "after 1.6 s with a quorum")
			require.False(t, c.hasLeaseAfter(2*time.Second))
		})
	}
}

func TestLeaseThatIsDueJustAfterTheLossOfTheQuorumSurvives(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		t.Run(fmt.Sprint("isRenewed=", isRenewed), func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			c.interruptLease(1950*time.Millisecond, 1500*time.Millisecond)
			require.True(t, c.hasLeaseAfter(150*time.Millisecond), "after the batches of the outage were saved")
			if isRenewed {
				c.submitLeaseRequest(&peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_RENEW, Id: testLeaseID})
			}
			require.Equal(t, isRenewed, c.hasLeaseAfter(time.Second))
		})
	}
}

// The TTLs cover each phase of the heartbeat.
func TestExpiryIsOrderedOneCommitAfterTheDeadline(t *testing.T) {
	const commitLatency = 2*loadVoterDelay + 2*loadSyncDuration
	c := startLoadCluster(t, gigabitRate)
	for ttl := 2 * time.Second; ttl < 2100*time.Millisecond; ttl += 20 * time.Millisecond {
		c.submitLeaseRequest(&peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_GRANT, Id: testLeaseID, TtlMs: ttl.Milliseconds()})
		require.True(t, c.hasLeaseAfter(ttl))
		require.False(t, c.hasLeaseAfter(2*commitLatency+10*time.Millisecond), "TTL %v", ttl)
	}
}

func TestRepeatedOutagesOfOneWriterDoNotCountForALease(t *testing.T) {
	for name, testCase := range map[string]struct {
		outage, quorumDuration time.Duration
		losesReports           bool
	}{
		"partition":    {400 * time.Millisecond, 300 * time.Millisecond, true},
		"brief quorum": {400 * time.Millisecond, 150 * time.Millisecond, true},
		"only batches": {time.Second, 300 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			c.interruptLease(200*time.Millisecond, 0)
			epoch := c.voters[0].store.GetHead().Epoch
			for age := 200*time.Millisecond + testCase.quorumDuration; age <= 2*time.Second; age += testCase.quorumDuration {
				if testCase.losesReports {
					c.reportLossEndTime = c.now + testCase.outage
				}
				c.blockBatches(testCase.outage)
				require.True(t, c.hasLeaseAfter(testCase.quorumDuration), "after %v with a quorum", age)
			}
			require.True(t, c.voters[0].core.IsWriterOf(epoch))
			require.False(t, c.hasLeaseAfter(1500*time.Millisecond))
		})
	}
}

// Each gap between two saves counts for maxSaveGap.
func TestLeaseEndsOnSlowDisks(t *testing.T) {
	for _, syncDelay := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			c.interruptLease(200*time.Millisecond, 0)
			c.syncDelay = syncDelay
			require.True(t, c.hasLeaseAfter(10*syncDelay))
			first := c.voters[0].store.GetHead()
			require.True(t, c.hasLeaseAfter(4*(syncDelay+loadSyncDuration)))
			require.Equal(t, 4*maxSaveGap, lease.ReadLeaseClock(c.voters[0].store.GetHead().Cluster)-lease.ReadLeaseClock(first.Cluster))
			require.False(t, c.hasLeaseAfter(15*syncDelay))
		})
	}
}

// Such a silence delays a keep-alive as latency does, and the lease clock keeps running.
func TestSilencesBelowMaxSaveGapEndNoLeaseEarly(t *testing.T) {
	const ttl, silence, contactDuration = 2 * time.Second, 100 * time.Millisecond, 100 * time.Millisecond
	c := startLoadCluster(t, gigabitRate)
	c.interruptLease(200*time.Millisecond, 0)
	for _, duration := range []time.Duration{ttl - maxSaveGap, ttl - maxSaveGap, ttl} {
		c.submitLeaseRequest(&peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_RENEW, Id: testLeaseID})
		for renewalTime := c.now; c.now < renewalTime+duration; {
			c.reportLossEndTime = c.now + silence
			c.blockBatches(silence)
			require.True(t, c.hasLeaseAfter(contactDuration), "%v after a renewal", c.now-renewalTime)
		}
	}
	require.False(t, c.hasLeaseAfter(ttl/2), "the silences must count")
}

const testLeaseID = 7

// interruptLease grants a lease of 2 s. After delay, it lets no batch reach a follower for outage.
func (c *loadCluster) interruptLease(delay, outage time.Duration) {
	c.submitLeaseRequest(&peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_GRANT, Id: testLeaseID, TtlMs: 2000})
	require.True(c.t, c.hasLeaseAfter(delay))
	c.blockBatches(outage)
}

func (c *loadCluster) blockBatches(outage time.Duration) {
	for _, v := range c.voters {
		v.link.idleTime = c.now + outage
	}
	c.runFor(outage)
}

func (c *loadCluster) hasLeaseAfter(duration time.Duration) bool {
	c.runFor(duration)
	_, exists := lease.FindGranted(c.voters[0].store.GetHead().State, testLeaseID)
	return exists
}

func (c *loadCluster) submitLeaseRequest(request *peerpb.LeaseRequest) {
	c.gateways[0].session.Submit(forward.Request{Lease: request}, func(result forward.Result) { require.NoError(c.t, result.Err) }, c.now)
	c.runSession(c.gateways[0])
}

// A reverted writer has forgotten what it knew at its first seal, and its second may be the one that is saved (K466).
func TestIndexThatIsSealedTwiceIsBoundByWhatBothSealsKnew(t *testing.T) {
	var checker stallChecker
	id := batchID{1, 30}
	checker.addSeal(id, sealRecord{confirmedIndex: 26})
	checker.addSeal(id, sealRecord{confirmedIndex: 24, outageTime: time.Millisecond})
	require.Equal(t, sealRecord{confirmedIndex: 24, outageTime: time.Millisecond}, checker.seals[id])
}

// A reverted writer ends one gap between saves once in each run from its snapshot (K810).
func TestOverlappingOutagesCountOnce(t *testing.T) {
	var checker stallChecker
	for _, added := range []timeInterval{{0, 5}, {20, 30}, {10, 50}, {10, 70}, {70, 80}} {
		checker.addOutage(added)
	}
	require.Equal(t, time.Duration(75), checker.getOutageTimeSince(0))
	require.Equal(t, time.Duration(40), checker.getOutageTimeSince(40))
}
