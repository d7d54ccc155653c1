package snapshot

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var (
	keyCount    = flag.Int("keys", 2_000_000, "number of keys in BenchmarkJoin")
	workerCount = flag.Int("workers", 4, "store.Options.WorkerCount in BenchmarkJoin")
	valueSize   = flag.Int("value-size", 1024, "size of each value in BenchmarkJoin")
)

// singleSource is a Topology with one complete peer, and that peer's server.
type singleSource struct {
	*Server
	unimplementedServer
	peer *peerpb.Peer
}

type unimplementedServer struct {
	peerpb.UnimplementedReplicationServer
}

func (s singleSource) ListCopySources() []*peerpb.Peer     { return []*peerpb.Peer{s.peer} }
func (s singleSource) ListFetchSources() []*peerpb.Peer    { return s.ListCopySources() }
func (singleSource) RecordForgery(*peerpb.Peer, error)     {}
func (singleSource) CountBootstrapBytes(*peerpb.Peer, int) {}

func (s singleSource) ProbePeer(context.Context, *peerpb.Peer, *peerpb.ProbeRequest) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{Peer: s.peer, ClusterId: batchtest.ClusterID[:], Head: peerpb.NewJournalPosition(s.reader.GetHead().Position)}
}

func openStore(b *testing.B) *store.Store {
	opened, err := store.Open(store.Options{FS: vfs.OS{}, Directory: b.TempDir(), Clock: clock.System{}, WorkerCount: *workerCount})
	require.NoError(b, err)
	return opened
}

// releaseMemory makes the next iteration take the page faults of a new process.
func releaseMemory(b *testing.B) {
	b.StopTimer()
	defer b.StartTimer()
	debug.FreeOSMemory()
}

func startSource(b *testing.B) singleSource {
	filled, dataset, builder := openStore(b), workload.Dataset{ValueSize: *valueSize}, batch.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	for number := range uint32(*keyCount) {
		version, value := builder.GetCursor()+1, dataset.GenerateValue(number)
		record := kv.Record{Key: dataset.AppendKey(nil, number), Value: value, Metadata: kv.Metadata{}.ApplyPut(version, value)}
		builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{{Record: record, CompressedValue: compression.CompressValue(value)}})
		if number%100 == 99 {
			require.NoError(b, filled.Apply(builder.Seal(nil)))
		}
	}
	require.NoError(b, filled.Close())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	source := singleSource{Server: NewServer(filled.Reader, func() []*peerpb.VersionRange { return nil }), peer: &peerpb.Peer{Address: listener.Addr().String()}}
	server := transport.NewServer(nil)
	peerpb.RegisterReplicationServer(server, source)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	return source
}

// BenchmarkIndex times each end of the transfer of an index by itself.
func BenchmarkIndex(b *testing.B) {
	source := startSource(b)
	var chunks [][]byte
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			export, err := source.reader.ExportSnapshot(false)
			require.NoError(b, err)
			chunks = nil
			for chunk, err := export.ReadChunk(); err == nil; chunk, err = export.ReadChunk() {
				chunks = append(chunks, chunk)
			}
			export.Close()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			releaseMemory(b)
			install := openStore(b).BeginInstall()
			require.NoError(b, install.AddChunks(chunks))
			require.NoError(b, install.Commit())
		}
	})
}

// BenchmarkJoin copies an idle store over loopback, without TLS.
func BenchmarkJoin(b *testing.B) {
	source, pool := startSource(b), transport.NewPool(transport.Network{Dialer: &net.Dialer{}})
	defer pool.Close()
	for b.Loop() {
		releaseMemory(b)
		ctx, cancel := context.WithCancel(b.Context())
		joiner, startedAt := openStore(b), time.Now()
		transfer := IndexTransfer{Store: joiner, Pool: pool, Source: source.peer, OnReceive: func(int) {}}
		require.NoError(b, transfer.Install(ctx, func() { b.ReportMetric(time.Since(startedAt).Seconds(), "s/index") }))
		copier := NewCopier(CopierOptions{Self: &peerpb.Peer{}, Store: joiner, Pool: pool, Topology: source, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)})
		var running sync.WaitGroup
		running.Go(func() { joiner.Run(ctx) })
		running.Go(func() { copier.Run(ctx) })
		for !joiner.GetHead().IsComplete() {
			time.Sleep(time.Millisecond)
		}
		cancel()
		running.Wait()
	}
}
