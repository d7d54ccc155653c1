package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
)

// returningRegion is replicas that serve reads, and have missed the changes of all keys.
type returningRegion struct {
	*testCluster
	replicas  []*testNode
	isServing atomic.Bool
}

// startReturningRegion returns as soon as the replicas can reach the voter again.
func startReturningRegion(t *testing.T, retention store.Retention, replicaCount int, rateLimit int64, beforeReturn ...func(voter *testNode)) *returningRegion {
	r := &returningRegion{testCluster: newTestCluster(t, 1, retention)}
	r.isServing.Store(true)
	r.putKeys(largeKeyCount, 10)
	dialer := &faultyDialer{address: r.voters[0].self.Address}
	for range replicaCount {
		r.replicas = append(r.replicas, r.startReplica(withRateLimit(rateLimit), func(options *Options) {
			options.Network.Dialer, options.IsServing = dialer, r.isServing.Load
		}))
		r.requireConverged(r.replicas...)
	}
	r.waitUntilLive(r.replicas...)
	dialer.isBroken.Store(true)
	for _, replica := range r.replicas {
		r.waitUntil("the replica is stale", func() bool { return !replica.getLiveness().Live })
	}
	r.putKeys(largeKeyCount, largeValueSize)
	r.waitUntil("the changes are trimmed", func() bool { return r.voters[0].getHead().TrimCursor == r.voters[0].getHead().Cursor })
	for _, prepare := range beforeReturn {
		prepare(r.voters[0])
	}
	dialer.isBroken.Store(false)
	return r
}

// waitForSwitch requires that no replica lacks a value until all have installed an index.
func (r *returningRegion) waitForSwitch() {
	r.waitUntil("every replica has switched", func() bool {
		switchedCount := 0
		for _, replica := range r.replicas {
			if replica.snapshotCount.Load() == 2 {
				switchedCount++
			}
			if !replica.getHead().IsComplete() {
				r.t.Errorf("%s serves an index without its values", replica.self.Name)
				return true
			}
		}
		return switchedCount == len(r.replicas)
	})
	r.requireConverged(r.replicas...)
}

func TestReturningRegionServesOnlyCompleteStates(t *testing.T) {
	r := startReturningRegion(t, shortRetention, 3, 16<<20)
	r.waitForSwitch()
}

func TestStagingStartsOverIfTheJournalIsTrimmedPastItsIndex(t *testing.T) {
	retention := shortRetention
	retention.MaxChanges = 50 // The source's pin yields at twice that.
	r := startReturningRegion(t, retention, 1, 8<<20)
	replica := r.replicas[0]
	r.waitUntil("an index is staged", func() bool { return replica.getHead().CopyTarget.StagedCursor != 0 })
	r.putKeys(largeKeyCount, largeValueSize/4)
	r.waitForSwitch()
}

func TestReplicaThatRefusesReadsSwitchesAtOnce(t *testing.T) {
	r := startReturningRegion(t, shortRetention, 1, 1<<20)
	replica := r.replicas[0]
	r.waitUntil("an index is staged", func() bool { return replica.getHead().CopyTarget.StagedCursor != 0 })
	r.isServing.Store(false)
	r.waitUntilLive(replica)
	require.False(t, replica.getHead().IsComplete())
}

func TestWholeRegionServesItsOldStateForOneStagingAtMost(t *testing.T) {
	const replicaCount, relayStagingDuration = 4, time.Second
	r := startReturningRegion(t, shortRetention, replicaCount, 256<<10, func(voter *testNode) {
		// A jump of the clocks would time out every report, and make a relay of each replica. So the voter reports the time as spent.
		now := voter.options.Clock.GetElapsed()
		voter.stagingDelay.Store(&stagingDelay{startedAt: now - maxStagingDuration + relayStagingDuration, endedAt: now})
	})
	stagedBelow := map[bool]bool{} // By whether the upstream is a voter.
	r.waitUntil("every replica has switched", func() bool {
		switchedCount := 0
		for _, replica := range r.replicas {
			if upstream := replica.view.Load().Upstream; upstream != nil && replica.getHead().CopyTarget.StagedCursor != 0 {
				stagedBelow[upstream.IsVoter] = true
			}
			if replica.snapshotCount.Load() > 1 {
				switchedCount++
			}
		}
		return switchedCount == replicaCount
	})
	require.True(t, stagedBelow[true], "a relay stages for the remaining time")
	require.False(t, stagedBelow[false], "a replica begins its staging after that of its parent has used up maxStagingDuration")
}
