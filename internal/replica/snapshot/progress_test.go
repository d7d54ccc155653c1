package snapshot

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// transferFixture is a source and a joiner in a synctest bubble. It is also the joiner's dialer.
type transferFixture struct {
	t              *testing.T
	filled, joiner *store.Store
	sourceDisk     *faultfs.Memory
	storeClock     clock.Manual
	journal        *batchtest.Journal
	source         singleSource
	listener       *bufconn.Listener
	pool           *transport.Pool
	// byteDelay is the time in nanoseconds that the joiner needs to receive a byte.
	byteDelay atomic.Int64
}

func newTransferFixture(t *testing.T, joinerDisk *faultfs.Memory) *transferFixture {
	f := &transferFixture{t: t, journal: batchtest.NewJournal(), sourceDisk: faultfs.NewMemory(0)}
	openMemoryStore := func(disk *faultfs.Memory) *store.Store {
		opened, err := store.Open(store.Options{FS: disk, Directory: "store", Clock: &f.storeClock})
		require.NoError(t, err)
		return opened
	}
	f.filled, f.joiner = openMemoryStore(f.sourceDisk), openMemoryStore(joinerDisk)
	f.source = singleSource{Server: NewServer(f.filled.Reader, func() []*peerpb.VersionRange { return nil }), peer: &peerpb.Peer{Address: "source"}}
	f.startServer(f.source)
	f.pool = transport.NewPool(transport.Network{Dialer: f})
	t.Cleanup(f.pool.Close)
	return f
}

// startServer makes source answer the connections that are opened afterwards.
func (f *transferFixture) startServer(source peerpb.ReplicationServer) {
	server, listener := transport.NewServer(nil), bufconn.Listen(64<<10)
	peerpb.RegisterReplicationServer(server, source)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(server.Stop)
	f.listener = listener
}

func (f *transferFixture) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := f.listener.DialContext(ctx)
	return slowConnection{connection, f}, err
}

type slowConnection struct {
	net.Conn
	fixture *transferFixture
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if delay := time.Duration(c.fixture.byteDelay.Load()); delay > 0 {
		clock.Sleep(c.fixture.t.Context(), time.Duration(size)*delay)
	}
	return size, err
}

// putKeys adds keyCount keys of about keySize bytes, with incompressible values, to the source.
func (f *transferFixture) putKeys(keyCount, keySize, valueSize int) {
	value := make([]byte, valueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for number := range keyCount {
		require.NoError(f.t, f.filled.Apply(f.journal.BuildBatch(batchtest.Write{Key: fmt.Sprintf("%-*d", keySize, number), Value: value})))
	}
}

func (f *transferFixture) installIndex(whilePinned func()) error {
	return IndexTransfer{Store: f.joiner, Pool: f.pool, Source: f.source.peer, OnReceive: func(int) {}}.Install(f.t.Context(), whilePinned)
}

func (f *transferFixture) newCopier(rateLimit int64) *Copier {
	return NewCopier(CopierOptions{
		Self: &peerpb.Peer{}, Store: f.joiner, Pool: f.pool, Topology: f.source, Clock: &clock.Manual{}, Logger: slog.New(slog.DiscardHandler), RateLimit: rateLimit,
	})
}

func (f *transferFixture) fetchAllValues() error {
	missing := f.joiner.ListMissingValues()
	return f.newCopier(0).FetchValues(f.t.Context(), missing.GetRefs(0, missing.GetLength()))
}

// runWithJoiner runs test with a joiner that lacks the values of keyCount keys.
func runWithJoiner(t *testing.T, keyCount, valueSize int, test func(*testing.T, *transferFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newTransferFixture(t, faultfs.NewMemory(0))
		f.putKeys(keyCount, 1, valueSize)
		require.NoError(t, f.installIndex(func() {}))
		test(t, f)
	})
}

func TestCopyOutlastsTheStallTimeoutWhileBytesArrive(t *testing.T) {
	runWithJoiner(t, 1, kv.MaxValueSize, func(t *testing.T, f *transferFixture) {
		f.byteDelay.Store(int64(3 * stallTimeout / kv.MaxValueSize))
		go f.newCopier(0).Run(t.Context())
		time.Sleep(4 * stallTimeout)
		require.True(t, f.joiner.GetHead().IsComplete())
	})
}

func TestFetchLeavesASilentSource(t *testing.T) {
	runWithJoiner(t, 1, 100, func(t *testing.T, f *transferFixture) {
		f.byteDelay.Store(int64(time.Second))
		var hasFailed atomic.Bool
		go func() {
			_ = f.newCopier(0).useValueStream(t.Context(), f.source.peer, transport.ClassBulk, fetchTimeout, nil, func(readValues readValuesFunc) error {
				_, err := readValues(new(TransferBuffers))
				hasFailed.Store(err != nil)
				return err
			})
		}()
		time.Sleep(fetchTimeout + time.Millisecond)
		require.True(t, hasFailed.Load())
	})
}

func TestFetchOfManyLargeValues(t *testing.T) {
	runWithJoiner(t, 50, kv.MaxValueSize, func(t *testing.T, f *transferFixture) {
		require.NoError(t, f.fetchAllValues())
		require.True(t, f.joiner.GetHead().IsComplete())
	})
}

func TestJoinerHoldsNoPermitWhileItsRateLimitDelaysIt(t *testing.T) {
	runWithJoiner(t, 12, kv.MaxValueSize, func(t *testing.T, f *transferFixture) {
		copier := f.newCopier(100_000)
		go copier.Run(t.Context())
		time.Sleep(time.Second)
		synctest.Wait()
		require.Greater(t, copier.GetProgress().CopiedBytes, int64(copier.limiter.Burst()))
		require.Empty(t, f.source.copyPermits)
		time.Sleep(3 * time.Minute)
		require.True(t, f.joiner.GetHead().IsComplete())
	})
}

func TestPinLastsUntilTheJoinerHasReplayedTheTail(t *testing.T) {
	runWithJoiner(t, 1, 1, func(t *testing.T, f *transferFixture) {
		trimSource := func() (trimIndex uint64) {
			synctest.Wait()
			f.storeClock.Advance(2 * time.Hour)
			_, err := f.filled.Maintain()
			require.NoError(t, err)
			return f.filled.GetHead().TrimIndex
		}
		require.NoError(t, f.installIndex(func() {
			f.putKeys(1, 1, 1)
			time.Sleep(10 * stallTimeout)
			require.Equal(t, uint64(1), trimSource())
		}))
		require.Equal(t, uint64(2), trimSource())
	})
}

func TestIndexCrossesALinkOnWhichAChunkOutlastsTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTransferFixture(t, faultfs.NewMemory(0))
		f.putKeys(300, 4000, 0)
		f.byteDelay.Store(int64(30 * time.Microsecond))
		require.NoError(t, f.installIndex(func() {}))
		require.Equal(t, f.filled.GetHead().Position, f.joiner.GetHead().Position)
	})
}

func TestFullDiskKeepsTheStateThatItCanServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewMemory(0)
		f := newTransferFixture(t, disk)
		f.putKeys(1, 1, 1)
		require.NoError(t, f.installIndex(func() {}))
		require.NoError(t, f.fetchAllValues())
		f.putKeys(1, 1, 2)

		disk.SetFull(true)
		require.ErrorIs(t, f.installIndex(func() {}), syscall.ENOSPC)
		require.ErrorIs(t, f.joiner.GetDiskError(), syscall.ENOSPC)
		require.True(t, f.joiner.GetHead().IsComplete())
		disk.Heal()
		require.NoError(t, f.installIndex(func() {}))
	})
}

// stalledSource answers every call, but sends no chunk.
type stalledSource struct{ singleSource }

func (stalledSource) ReadSnapshot(_ *peerpb.ReadSnapshotRequest, stream peerpb.Replication_ReadSnapshotServer) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestJoinerLeavesASourceThatAnswersOnlyRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTransferFixture(t, faultfs.NewMemory(0))
		f.putKeys(1, 1, 1)
		f.startServer(stalledSource{f.source})
		ctx, cancel := context.WithTimeout(t.Context(), 3*stallTimeout)
		defer cancel()
		transfer := IndexTransfer{Store: f.joiner, Pool: f.pool, Source: f.source.peer}
		require.ErrorIs(t, transfer.Install(ctx, func() {}), errStalled)
	})
}

func TestMissingValuesAreReadableIfTheDiskFillsAfterTheInstall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk := newTransferFixture(t, faultfs.NewMemory(0)), faultfs.NewMemory(0)
		var err error
		f.joiner, err = store.Open(store.Options{FS: disk, Directory: "store", Clock: &f.storeClock, SegmentSize: 16 << 10, MaxBacklogLength: 2})
		require.NoError(t, err)
		f.putKeys(40, 1, 16<<10)
		require.NoError(t, f.installIndex(func() {}))

		disk.SetFull(true)
		missing := f.joiner.ListMissingValues()
		for _, reference := range missing.GetRefs(0, missing.GetLength()) {
			fetchErr := f.newCopier(0).FetchValues(t.Context(), []store.ValueRef{reference})
			record, err := f.joiner.Get(reference.Key, f.joiner.GetHead().Cursor, nil)
			require.NoError(t, err, "fetch error: %v", fetchErr)
			require.Equal(t, record.ValueHash, kv.HashValue(record.Value))
		}

		unstored := missing.GetRefs(0, missing.GetLength())
		require.NotEmpty(t, unstored, "a cached value still counts as missing")
		require.ErrorIs(t, f.newCopier(0).FetchValues(t.Context(), unstored), syscall.ENOSPC)
		disk.SetFull(false)
		require.NoError(t, f.newCopier(0).FetchValues(t.Context(), unstored))
		require.True(t, f.joiner.GetHead().IsComplete())
	})
}

func TestCopyWaitsForAnExportForABoundedTimeAndAFetchDoesNot(t *testing.T) {
	runWithJoiner(t, 2, 100, func(t *testing.T, f *transferFixture) {
		go func() {
			_ = f.pool.UseConnection(f.source.peer.Address, func(connection *grpc.ClientConn) error {
				_, err := peerpb.NewReplicationClient(connection).OpenSnapshot(t.Context(), &peerpb.OpenSnapshotRequest{})
				<-t.Context().Done() // The export is never read.
				return err
			})
		}()
		synctest.Wait()
		openedAt := time.Now()
		require.NoError(t, f.newCopier(0).FetchValues(t.Context(), f.joiner.ListMissingValues().GetRefs(0, 1)))
		require.Zero(t, time.Since(openedAt))

		go f.newCopier(0).Run(t.Context())
		time.Sleep(maxExportPriorityTime - time.Millisecond)
		require.False(t, f.joiner.GetHead().IsComplete())
		time.Sleep(2 * time.Millisecond)
		require.True(t, f.joiner.GetHead().IsComplete())
	})
}

func TestCopyDoesNotWaitForThePinOfAnExportThatWasRead(t *testing.T) {
	runWithJoiner(t, 1, 100, func(t *testing.T, f *transferFixture) {
		require.NoError(t, f.installIndex(func() {
			go f.newCopier(0).Run(t.Context())
			time.Sleep(maxExportPriorityTime / 2)
			require.True(t, f.joiner.GetHead().IsComplete())
		}))
	})
}
