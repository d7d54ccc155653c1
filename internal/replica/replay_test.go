package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

// editRetention keeps about 30 edits whole, and all of a test's as deltas.
var editRetention = store.Retention{MinAge: 100 * time.Millisecond, MaxBytes: 2 << 20}

// writeTrimmedEdits returns once the first voter has trimmed some of its edits. If lacksBase is set, the last of the trimmed ones names an absent base.
func (c *testCluster) writeTrimmedEdits(count int, lacksBase bool) {
	var startCursor uint64
	for i := range count {
		c.publishBatch(func() batch.Batch {
			c.journal.AdvanceTime(50*time.Millisecond, time.Now()) // A replay is fast enough even on a busy machine.
			base := c.journal.Records[formatKey(0)]
			if i == count/4 {
				if startCursor = base.Version; lacksBase {
					base.Version = 1 << 20
				}
			}
			return c.journal.BuildBatch(batchtest.Write{Key: formatKey(0), Value: append(slices.Clone(base.Value), "edit"...), Base: base})
		})
	}
	c.waitUntil("the edits are trimmed", func() bool { return c.voters[0].getHead().TrimCursor > startCursor })
}

// startEditedCluster returns once the voter logs its heartbeats too, for which it needs an earlier edit.
func startEditedCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 1, editRetention)
	c.putKeys(1, largeValueSize)
	c.writeTrimmedEdits(60, false)
	return c
}

func TestReplicaBehindTheTrimPointReplaysDeltas(t *testing.T) {
	for name, lacksBase := range map[string]bool{"with every base": false, "without a base": true} {
		t.Run(name, func(t *testing.T) {
			c := startEditedCluster(t)
			replica := c.startReplica()
			c.requireConverged(replica)
			replica.stop()
			c.writeTrimmedEdits(200, lacksBase)

			restarted := c.startReplicaOnDisk(replica.disk)
			c.requireConverged(restarted)
			require.Equal(t, lacksBase, restarted.snapshotCount.Load() > 0)
			require.Less(t, restarted.feed.GetRemoteBytes(), uint64(4*largeValueSize))
		})
	}
}

func TestVoterBehindTheTrimPointReplaysDeltas(t *testing.T) {
	for name, lacksBase := range map[string]bool{"with every base": false, "without a base": true} {
		t.Run(name, func(t *testing.T) {
			c := startEditedCluster(t)
			voter := c.startNode(Options{Name: "behind", Region: voterRegion, IsVoter: true}, faultfs.NewMemory(0))
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			sources := []string{c.voters[0].self.Address}
			require.NoError(t, voter.CatchUp(ctx, sources))
			c.writeTrimmedEdits(200, lacksBase)

			expectedSnapshotCount := voter.snapshotCount.Load()
			if lacksBase {
				require.Error(t, voter.CatchUp(ctx, sources))
				expectedSnapshotCount++
			}
			require.NoError(t, voter.CatchUp(ctx, sources))
			require.Equal(t, expectedSnapshotCount, voter.snapshotCount.Load())
			require.Greater(t, voter.getHead().Index, c.voters[0].getHead().TrimIndex)
		})
	}
}

func TestOnlyANodeThatAppliesTooSlowlyPrefersASnapshot(t *testing.T) {
	for name, hasSlowDisk := range map[string]bool{"slow disk": true, "slow link": false} {
		t.Run(name, func(t *testing.T) {
			c, dialer := startEditedCluster(t), new(faultyDialer)
			replica := c.startReplica()
			c.requireConverged(replica)
			replica.stop()
			c.writeTrimmedEdits(800, false) // The slow link needs 4 s for them.

			dialer.isBroken.Store(true)
			restarted := c.startReplicaOnDisk(replica.disk, func(options *Options) { options.Network.Dialer = dialer })
			resume := make(chan struct{})
			resumeDisk := sync.OnceFunc(func() { close(resume) })
			defer resumeDisk()
			replica.disk.SetHook(func(operation faultfs.Operation, _ string) error {
				if hasSlowDisk && operation == faultfs.OperationWrite {
					<-resume
				}
				return nil
			})
			dialer.isSlow.Store(!hasSlowDisk)
			dialer.isBroken.Store(false)
			if hasSlowDisk {
				c.waitUntil("the replica ends its replay", func() bool { return restarted.replayResumesAt.Load() > 0 })
				resumeDisk()
			}
			c.requireConverged(restarted)
			require.Equal(t, hasSlowDisk, restarted.snapshotCount.Load() > 0)
		})
	}
}
