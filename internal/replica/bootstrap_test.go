package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// largeKeyCount values of largeValueSize are several times what a rate-limited copy takes in its first burst.
	largeKeyCount  = 400
	largeValueSize = 64 << 10
	// stalledRate lets a copy take its first burst and then nothing more.
	stalledRate = 1
)

// startStalledJoiner returns a replica that is serving, and whose copy has stopped with values missing.
func (c *testCluster) startStalledJoiner() *testNode {
	c.t.Helper()
	joiner := c.startReplica(withRateLimit(stalledRate))
	c.waitUntil("the copy has begun", func() bool { return joiner.GetStatus().CopiedBytes > 0 })
	c.waitUntilLive(joiner)
	require.Equal(c.t, PhaseCopyingValues, joiner.GetStatus().Phase)
	return joiner
}

func listMissingValues(node *testNode) []store.ValueRef {
	missing := node.options.Store.ListMissingValues()
	return missing.GetRefs(0, missing.GetLength())
}

// F3 in small: the cut, the start of the tail and the trim point must line up while the copy outlasts the history.
func TestSlowCopyOutlastsRetentionWithOneSnapshot(t *testing.T) {
	c := newTestCluster(t, 1, shortRetention)
	c.putKeys(largeKeyCount, largeValueSize)
	stopLoad := c.startLoad(100)
	joiner := c.startReplica(withRateLimit(5 << 20))
	c.waitUntil("the copy reports its progress", func() bool { return joiner.GetStatus().TimeLeft > 0 })
	indexAfterCut := joiner.getHead().Index
	c.waitUntil("the joiner is complete", func() bool { return joiner.GetStatus().Phase == PhaseComplete })
	require.Greater(t, c.voters[0].getHead().TrimIndex, indexAfterCut, "the source must have trimmed past the cut during the copy")
	stopLoad()
	c.requireConverged(joiner)
	require.EqualValues(t, 1, joiner.snapshotCount.Load())
}

func TestCopyStoresNoMoreThanItsBurstAheadOfTheRateLimit(t *testing.T) {
	const burstSize = 5 << 20
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(largeKeyCount, largeValueSize)
	joiner := c.startStalledJoiner()
	c.waitUntil("the burst is used up", func() bool { return joiner.GetStatus().CopiedBytes > burstSize })
	require.Never(t, func() bool {
		return largeKeyCount*largeValueSize-joiner.getHead().MissingBytes > burstSize
	}, 200*time.Millisecond, 5*time.Millisecond)
}

func TestMissingValuesAreFetchedOnDemand(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(largeKeyCount, largeValueSize)
	joiner := c.startStalledJoiner()
	require.NoError(t, joiner.FetchValues(t.Context(), listMissingValues(joiner)))
	require.True(t, joiner.getHead().IsComplete())
	c.requireConverged(joiner)
}

// Schedule 12: a key is overwritten, and the cluster trims its old value, before a joiner has copied it.
func TestSchedule12ValueIsTrimmedBeforeItIsCopied(t *testing.T) {
	c := newTestCluster(t, 1, shortRetention)
	c.putKeys(largeKeyCount, largeValueSize)
	c.retention = store.Retention{} // The joiner still has the old version in its history.
	joiner := c.startStalledJoiner()
	old, oldCursor := listMissingValues(joiner), joiner.getHead().Cursor
	c.putKeys(largeKeyCount, 10)
	c.waitUntil("the voter has dropped the old values", func() bool {
		return !slices.ContainsFunc(c.voters[0].options.Store.ReadValues(old), func(value []byte) bool { return value != nil })
	})
	c.requireConverged(joiner)

	require.ErrorIs(t, joiner.FetchValues(t.Context(), old), snapshot.ErrValueUnavailable)
	supersededCount := 0
	for _, reference := range old {
		_, err := joiner.options.Store.Get(reference.Key, oldCursor, nil)
		if missing, isMissing := errors.AsType[*store.MissingValueError](err); isMissing && missing.Superseded {
			supersededCount++
		}
	}
	require.Positive(t, supersededCount, "a read at the past cursor must fail, not return another value")
}

func TestCopyResumesAfterJoinerRestarts(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(largeKeyCount, largeValueSize)
	joiner := c.startStalledJoiner()
	c.waitUntil("values are stored", func() bool { return joiner.getHead().MissingCount < largeKeyCount })
	joiner.stop()
	restarted := c.startReplicaOnDisk(joiner.disk)
	c.requireConverged(restarted)
	require.Zero(t, restarted.snapshotCount.Load())
	require.EqualValues(t, joiner.getHead().MissingCount*largeValueSize, restarted.wanBootstrapBytes.Load())
}

func TestCopyResumesAfterSourceDies(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(largeKeyCount, largeValueSize)
	source := c.startReplica()
	c.requireConverged(source)
	joiner := c.startReplica(withRateLimit(8 << 20))
	c.waitUntil("the copy has begun", func() bool { return joiner.GetStatus().CopiedBytes > 0 })
	source.stop()
	c.requireConverged(joiner)
	require.EqualValues(t, 1, joiner.snapshotCount.Load())
	require.Positive(t, joiner.wanBootstrapBytes.Load(), "the rest must have come from the voter")
	require.Less(t, joiner.wanBootstrapBytes.Load(), uint64(largeKeyCount*largeValueSize))
}

func TestReplicaBehindTrimPointCopiesOnlyChangedValues(t *testing.T) {
	const changedCount = 10
	c := newTestCluster(t, 1, shortRetention)
	c.putKeys(100, largeValueSize)
	replica := c.startReplica()
	c.requireConverged(replica)
	replica.stop()
	c.putKeys(changedCount, largeValueSize)
	c.writeBatch(batchtest.Write{Key: formatKey(50)})
	c.waitUntil("the changes are trimmed", func() bool { return c.voters[0].getHead().TrimCursor > replica.getHead().Cursor+changedCount })

	restarted := c.startReplicaOnDisk(replica.disk)
	c.requireConverged(restarted)
	require.EqualValues(t, 1, restarted.snapshotCount.Load())
	require.InDelta(t, changedCount*largeValueSize, restarted.wanBootstrapBytes.Load(), largeValueSize/2)
}

func TestSnapshotDuringCopyStartsANewPass(t *testing.T) {
	c := newTestCluster(t, 1, shortRetention)
	c.putKeys(largeKeyCount, largeValueSize)
	dialer := &faultyDialer{address: c.voters[0].self.Address}
	joiner := c.startReplica(withRateLimit(8<<20), func(options *Options) { options.Network.Dialer = dialer })
	c.waitUntil("the copy has begun", func() bool { return joiner.GetStatus().CopiedBytes > 0 })
	dialer.isBroken.Store(true)
	c.waitUntil("the joiner has no upstream", func() bool { return joiner.GetStatus().Upstream == "" })
	c.putKeys(largeKeyCount, 10)
	c.waitUntil("the changes are trimmed", func() bool { return c.voters[0].getHead().TrimCursor == c.voters[0].getHead().Cursor })
	dialer.isBroken.Store(false)
	c.requireConverged(joiner)
	require.EqualValues(t, 2, joiner.snapshotCount.Load())
}

func TestCorruptValueIsRepaired(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(50, largeValueSize)
	replica := c.startReplica()
	c.requireConverged(replica)
	_, err := replica.options.Store.Sync()
	require.NoError(t, err)
	corruptedCount := 0
	for _, path := range replica.disk.ListFiles() {
		// Only files of values are this large.
		if replica.disk.FlipBit(path, 8*3*largeValueSize/2) == nil {
			corruptedCount++
		}
	}
	require.Positive(t, corruptedCount)

	response, err := inspectionServer{node: replica.Replicator}.Verify(t.Context(), &peerpb.VerifyRequest{WithValues: true})
	require.NoError(t, err)
	require.Equal(t, response.Position.Digest, response.ComputedDigest)
	require.Positive(t, response.MissingValueCount)
	c.requireConverged(replica)
}

func TestStalledJoinerLosesItsPinAndItsSlots(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, shortRetention)
	c.putKeys(10, 10)
	voter := c.voters[0]
	connection, err := transport.Network{Dialer: c}.Connect(voter.self.Address)
	require.NoError(t, err)
	defer connection.Close()
	client := peerpb.NewReplicationClient(connection)

	attach, err := client.Attach(t.Context())
	require.NoError(t, err)
	require.NoError(t, attach.Send(&peerpb.AttachRequest{Peer: &peerpb.Peer{Region: replicaRegion, Address: "stalled"}}))
	_, err = attach.Recv()
	require.NoError(t, err)
	var exports []peerpb.Replication_OpenSnapshotClient
	for !voter.snapshots.IsExporting() {
		export, err := client.OpenSnapshot(t.Context(), &peerpb.OpenSnapshotRequest{})
		require.NoError(t, err)
		_, err = export.Recv()
		require.NoError(t, err)
		exports = append(exports, export)
	}
	cut := voter.getHead().Index

	c.requireConverged(c.startReplica())
	for _, export := range exports {
		_, err = export.Recv()
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	}
	c.waitUntil("the voter trims past the cut", func() bool { return voter.getHead().TrimIndex > cut })
}

func TestCatchUpLeavesASourceThatCannotCompleteTheStore(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(100, 1000)
	c.voters[0].stop()
	export, err := c.voters[0].options.Store.ExportSnapshot(true)
	require.NoError(t, err)
	defer export.Close()
	incomplete := c.startNode(Options{Name: "incomplete", Region: voterRegion, IsVoter: true}, faultfs.NewMemory(0))
	install := incomplete.options.Store.BeginInstall()
	for {
		chunk, err := export.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.NoError(t, install.AddChunk(chunk))
	}
	require.NoError(t, install.Commit())
	blank := c.startNode(Options{Name: "blank", Region: voterRegion, IsVoter: true}, faultfs.NewMemory(0))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err = blank.CatchUp(ctx, []string{incomplete.self.Address})
	for ctx.Err() == nil && strings.Contains(fmt.Sprint(err), "deadline exceeded") { // A voter also repeats a catch-up whose probe timed out.
		err = blank.CatchUp(ctx, []string{incomplete.self.Address})
	}
	require.ErrorContains(t, err, "incomplete has neither the missing values nor a batch")
}

func TestBlankVoterCatchesUpWithoutWriter(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, store.Retention{})
	c.putKeys(100, 1000)
	c.isHalted.Store(true)
	c.waitUntil("the voters are stale", func() bool { return !c.voters[1].getLiveness().Live })
	c.voters[0].stop()
	blank := c.startNode(Options{Name: "blank", Region: voterRegion, IsVoter: true}, faultfs.NewMemory(0))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.Error(t, blank.CatchUp(ctx, []string{c.voters[0].self.Address}))
	require.NoError(t, blank.CatchUp(ctx, []string{c.voters[0].self.Address, c.voters[1].self.Address}))
	require.Equal(t, c.voters[1].getHead().Position, blank.getHead().Position)
	require.True(t, blank.getHead().IsComplete())
	c.requireConverged(blank)
}

func TestSuspendedCopierRequestsNoValue(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(largeKeyCount, largeValueSize)
	// The joiner cannot connect until its copier is suspended.
	dialer := &blockedDialer{Dialer: c, released: make(chan struct{})}
	joiner := c.startReplica(func(options *Options) { options.Network.Dialer = dialer })
	resume := sync.OnceFunc(joiner.copier.Suspend())
	defer resume()
	close(dialer.released)
	c.waitUntilLive(joiner)
	require.Never(t, func() bool { return joiner.getHead().MissingCount < largeKeyCount }, 300*time.Millisecond, 5*time.Millisecond)
	resume()
	c.requireConverged(joiner)
}

type blockedDialer struct {
	transport.Dialer
	released chan struct{}
}

func (d *blockedDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	<-d.released
	return d.Dialer.DialContext(ctx, network, address)
}
