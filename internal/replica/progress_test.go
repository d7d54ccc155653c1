package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestCatchUpPassesABatchThatOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	c, dialer := newTestCluster(t, 1, store.Retention{}), new(faultyDialer)
	c.putKeys(1, 10)
	lagging := c.startNode(Options{Name: "lagging", Region: replicaRegion, IsVoter: true, Network: transport.Network{Dialer: dialer}}, faultfs.NewMemory(0))
	catchUp := func() {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		for lagging.CatchUp(ctx, []string{c.voters[0].self.Address}) != nil { // A voter repeats it too.
			require.NoError(t, ctx.Err())
		}
	}
	catchUp()
	c.putKeys(1, 150_000) // It needs 3 s.
	dialer.isSlow.Store(true)
	catchUp()
	c.requireConverged(lagging)
}

func TestLongCatchUpAlsoTakesTheBatchesThatWereSavedMeanwhile(t *testing.T) {
	t.Parallel()
	c, dialer := newTestCluster(t, 1, store.Retention{}), new(faultyDialer)
	c.putKeys(1, 10)
	lagging := c.startNode(Options{Name: "lagging", Region: replicaRegion, IsVoter: true, Network: transport.Network{Dialer: dialer}}, faultfs.NewMemory(0))
	sources := []string{c.voters[0].self.Address}
	require.NoError(t, lagging.CatchUp(t.Context(), sources))
	startCursor := lagging.getHead().Cursor
	c.putKeys(1, 100_000) // It needs 2 s.
	c.waitUntil("the subscription has ended", func() bool { return c.voters[0].subscriberCount.Load() == 0 })
	dialer.isSlow.Store(true)
	result := make(chan error)
	go func() { result <- lagging.CatchUp(t.Context(), sources) }()
	c.waitUntil("the voter has subscribed", func() bool { return c.voters[0].subscriberCount.Load() > 0 })
	time.Sleep(300 * time.Millisecond) // The first probe of the head precedes the next write.
	c.putKeys(1, 30_000)
	require.NoError(t, <-result)
	require.Equal(t, startCursor+2, lagging.getHead().Cursor)
}

func TestUnreachableRelaysDoNotKeepAReachableReplicaOut(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(10, 10)
	var addresses []string
	for err := error(nil); err == nil; {
		addresses = append(addresses, testnode.ReserveAddress(t))
		relay := &peerpb.Peer{Region: replicaRegion, Address: addresses[len(addresses)-1]}
		err = c.voters[0].children.AddProbedChild(&peerpb.AttachRequest{Peer: relay, RelayLimit: 1, UnusableRelays: addresses}, func() bool { return false })
	}
	require.Len(t, c.voters[0].GetChildren(), 8)
	c.requireConverged(c.startReplica())
}

func TestFetchedValuesDoNotExtendTheWaitForASilentJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joiner := New(Options{Store: (&testCluster{t: t}).openStore(faultfs.NewMemory(0), false)})
		defer joiner.pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*remoteTimeout)
		defer cancel()
		go func() {
			for clock.Sleep(ctx, remoteTimeout/4) {
				if err := joiner.options.Store.FillValues(nil); err != nil {
					t.Error(err)
				}
			}
		}()
		require.ErrorIs(t, joiner.waitForIndex(ctx, 1), errNoProgress)
	})
}
