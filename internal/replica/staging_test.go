package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// returningRegion is replicas that serve reads, and have missed the changes of all keys.
type returningRegion struct {
	*testCluster
	replicas  []*testNode
	isServing atomic.Bool
	clock     skippingClock
}

// skippingClock is the system's clock plus the time that a test has skipped.
type skippingClock struct {
	clock.System
	skipped atomic.Int64
}

func (c *skippingClock) GetElapsed() time.Duration {
	return c.System.GetElapsed() + time.Duration(c.skipped.Load())
}

// startReturningRegion returns as soon as the replicas can reach the voter again.
func startReturningRegion(t *testing.T, retention store.Retention, replicaCount int, rateLimit int64) *returningRegion {
	r := &returningRegion{testCluster: newTestCluster(t, 1, retention)}
	r.isServing.Store(true)
	r.putKeys(largeKeyCount, 10)
	dialer := &faultyDialer{address: r.voters[0].self.Address}
	for range replicaCount {
		r.replicas = append(r.replicas, r.startReplica(withRateLimit(rateLimit), func(options *Options) {
			options.Network.Dialer, options.IsServing, options.Clock = dialer, r.isServing.Load, &r.clock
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
	const replicaCount = 4
	r := startReturningRegion(t, shortRetention, replicaCount, 256<<10)
	isStaging := func(replica *testNode) bool { return replica.getHead().CopyTarget.StagedCursor != 0 }
	hasSwitched := func(replica *testNode) bool { return replica.snapshotCount.Load() > 1 }
	r.waitUntil("an index is staged", func() bool { return slices.ContainsFunc(r.replicas, isStaging) })
	waiting := slices.DeleteFunc(slices.Clone(r.replicas), func(replica *testNode) bool { return replica.isInstalling.Load() })
	r.clock.skipped.Store(int64(maxStagingDuration + time.Second))
	var err error
	r.waitUntil("every other replica has switched, or one stages", func() bool {
		if slices.ContainsFunc(waiting, isStaging) {
			err = errors.New("a replica begins its staging after that of its parent has used up maxStagingDuration")
		}
		return err != nil || !slices.ContainsFunc(waiting, func(replica *testNode) bool { return !hasSwitched(replica) })
	})
	knownbug.ExpectFailure(t, "K894", err, "begins its staging after")
}
