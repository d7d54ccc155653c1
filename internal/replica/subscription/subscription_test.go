package subscription

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// fixture is a feed with a parent and a backup parent, on simulated time.
type fixture struct {
	t              *testing.T
	feed           *Feed
	parent, backup *store.Store
	listeners      map[string]*bufconn.Listener
	journal        *batchtest.Journal
	failures       chan error
}

type testServer struct {
	*Server
	unimplementedServer
}

type unimplementedServer struct {
	peerpb.UnimplementedReplicationServer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, listeners: map[string]*bufconn.Listener{}, journal: batchtest.NewJournal(), failures: make(chan error, 2)}
	f.parent, f.backup = f.startSource("parent"), f.startSource("backup")
	f.feed = NewFeed(f.openStore(), liveness.NewTracker(&clock.Manual{}), transport.NewPool(transport.Network{Dialer: f}), "")
	t.Cleanup(f.feed.Wait)
	onFailure := func(err error) { f.failures <- err }
	f.feed.Subscribe(t.Context(), transport.Target{Address: "parent"}, false, onFailure)
	// The region makes GetRemoteBytes count what the backup parent sends.
	f.feed.Subscribe(t.Context(), transport.Target{Address: "backup", Region: "other"}, true, onFailure)
	synctest.Wait()
	return f
}

func (f *fixture) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return f.listeners[address].DialContext(ctx)
}

func (f *fixture) openStore() *store.Store { return openMemoryStore(f.t) }

func (f *fixture) startSource(address string) *store.Store {
	source := f.openStore()
	f.serveReplication(address, testServer{Server: &Server{Reader: source.Reader}})
	return source
}

func (f *fixture) serveReplication(address string, service peerpb.ReplicationServer) {
	server, listener := transport.NewServer(nil), bufconn.Listen(1<<20)
	f.listeners[address] = listener
	peerpb.RegisterReplicationServer(server, service)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(server.Stop)
}

// writeBatches gives sources one batch each millisecond. It checks that the feed has each within MaxPullDelay.
func (f *fixture) writeBatches(count int, sources ...*store.Store) (written []batch.Batch) {
	for range count {
		next := f.journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})
		for _, source := range sources {
			require.NoError(f.t, source.Apply(next))
		}
		time.AfterFunc(MaxPullDelay+time.Microsecond, func() {
			if headIndex := f.feed.Store.GetHead().Index; headIndex < next.GetIndex() {
				f.t.Errorf("the feed is at batch %d, expected %d", headIndex, next.GetIndex())
			}
		})
		written = append(written, next)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * MaxPullDelay)
	return written
}

func TestBackupParentSendsBatchesOnlyWhileTheParentDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 2 {
			pulledBytes := f.feed.GetRemoteBytes()
			f.writeBatches(50, f.backup, f.parent)
			require.Equal(t, pulledBytes, f.feed.GetRemoteBytes())

			for _, missed := range f.writeBatches(50, f.backup) {
				require.NoError(t, f.parent.Apply(missed))
				pulledBytes += uint64(missed.GetSize())
			}
			require.Equal(t, pulledBytes, f.feed.GetRemoteBytes())
			f.writeBatches(2, f.parent, f.backup)
		}
		require.Empty(t, f.failures)
	})
}

func TestBackupParentHidesAParentThatDeliversLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, parentDelay = 200, 50 * time.Millisecond
		f := newFixture(t)
		go func() {
			time.Sleep(parentDelay)
			for index := range uint64(batchCount) {
				late, _ := f.backup.ReadBatches(index, 0)
				_ = f.parent.Apply(late[0])
				time.Sleep(time.Millisecond)
			}
		}()
		f.writeBatches(batchCount, f.backup)
		time.Sleep(parentDelay)
		require.Equal(t, f.parent.GetHead().Position, f.feed.Store.GetHead().Position)
		require.Empty(t, f.failures)
	})
}

func TestBatchOfAnotherHistoryEndsItsSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		saved := f.writeBatches(1, f.backup)[0]
		other := batchtest.NewJournal()
		require.NoError(t, f.parent.Apply(other.BuildBatch()))
		require.NoError(t, f.parent.Apply(other.BuildBatch()))
		var mismatch *MismatchError
		require.ErrorAs(t, <-f.failures, &mismatch)
		require.Equal(t, f.parent.GetHead().Position, mismatch.Position)
		require.Equal(t, saved.GetPosition(), f.feed.Store.GetHead().Position)
	})
}

func TestCanceledSubscriptionEndsWhileAnotherWaitsForTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.True(t, f.feed.lockForBatch(t.Context(), 1))
		canceled := f.feed.Subscribe(t.Context(), transport.Target{Address: "backup"}, false, func(err error) { f.failures <- err })
		require.NoError(t, f.backup.Apply(f.journal.BuildBatch()))
		synctest.Wait()
		require.True(t, f.feed.IsBusy())
		canceled.Cancel()
		synctest.Wait()
		require.False(t, f.feed.IsBusy())
	})
}
