// Command joiner measures a join beside 20,000 edits/s: the bytes, the CPU time and the delay of the journal on both nodes.
// It replays the batches that experiments/deltas/leaf has generated. journal/joiner-deltas.md has the method and the results.
//
//	joiner -batches FILE -keys COUNT -directory DIRECTORY -design whole|mixed|fetch
//
// The process is the source, and starts the joiner as a child.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	batchLength       = 20
	baselineDuration  = 5 * time.Second
	warmUpBatchCount  = 10_000
	catchUpBatchCount = 2000 // The joiner's delay counts from this many batches after the start of its process.
)

var (
	batchesPath   = flag.String("batches", "", "file of batches")
	keyCount      = flag.Int("keys", 100_000, "number of keys that the file imports")
	directory     = flag.String("directory", "", "parent of the two stores")
	design        = flag.String("design", "mixed", "whole: no deltas; mixed: the source replaces deltas; fetch: the joiner fetches bases")
	batchInterval = flag.Duration("interval", time.Millisecond, "time between batches of 20 edits")
	cacheSize     = flag.Int64("cache-size", math.MaxInt64, "bytes of page cache that each store assumes")
	yields        = flag.Bool("yield", true, "the source delays the copy while it applies batches late")
	joinerCPUs    = flag.String("joiner-cpus", "0-1", "CPU list of the joiner, for taskset")
	profilePrefix = flag.String("profile", "", "prefix of the CPU profiles")
	sourceAddress = flag.String("source", "", "address of the source; set only for the joiner")
	originNanos   = flag.Int64("origin", 0, "Unix time at which batch 0 is due; set only for the joiner")
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func getDueTime(index uint64) time.Time {
	return time.Unix(0, *originNanos).Add(time.Duration(index) * *batchInterval)
}

func openStore(name string) *store.Store {
	path := filepath.Join(*directory, name)
	requireSuccess(os.RemoveAll(path))
	opened := requireValue(store.Open(store.Options{
		FS: vfs.OS{}, Directory: path, Clock: clock.System{}, WorkerCount: 2, GetCacheSize: func() int64 { return *cacheSize },
		Retention: store.Retention{MaxBytes: 512 << 20, MinAge: time.Second}, GetSpareDiskSize: func() int64 { return 1 << 40 },
	}))
	go opened.Run(context.Background())
	return opened
}

func getUsage() (cpuTime time.Duration, readBytes int64) {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Inblock * 512
}

// measureNode prints the cost of the time until isDone, and the delays of the batches from firstIndex on.
func measureNode(name string, target *store.Store, firstIndex uint64, isDone func() bool) {
	if *profilePrefix != "" {
		requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(*profilePrefix + name))))
		defer pprof.StopCPUProfile()
	}
	startedAt, delays := time.Now(), []time.Duration{0}
	startCPUTime, startReadBytes := getUsage()
	for index := firstIndex; !isDone(); {
		applied := target.GetBatchChannel(index)
		if target.GetHead().Index >= index {
			delays, index = append(delays, time.Since(getDueTime(index))), index+1
			continue
		}
		select {
		case <-applied:
		case <-time.After(10 * time.Millisecond):
		}
	}
	slices.Sort(delays)
	cpuTime, readBytes := getUsage()
	fmt.Printf("%s: %.1f s, %.2f cores, %d MB read, delay p50 %.1f p99 %.1f ms; ", name, time.Since(startedAt).Seconds(),
		(cpuTime-startCPUTime).Seconds()/time.Since(startedAt).Seconds(), (readBytes-startReadBytes)/1e6,
		delays[len(delays)/2].Seconds()*1e3, delays[len(delays)*99/100].Seconds()*1e3)
}

type (
	subscriptionServer  = subscription.Server
	unimplementedServer struct {
		peerpb.UnimplementedReplicationServer
	}
	sourceServer struct {
		*snapshot.Server
		*subscriptionServer
		unimplementedServer
	}
)

// Subscribe treats the request as release bde1430 does, if design says so.
func (s sourceServer) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	if *design == "whole" {
		request.MissingValues = nil
	}
	return s.subscriptionServer.Subscribe(request, stream)
}

func runSource() {
	source, input := openStore("source"), bufio.NewReaderSize(requireValue(os.Open(*batchesPath)), 1<<20)
	pipeline, _ := batch.NewUnpackPipeline(context.Background())
	applyBatches := func(count int) {
		for range count {
			size := requireValue(batch.ReadSize(requireValue(input.Peek(batch.HeaderSize))))
			time.Sleep(time.Until(getDueTime(batch.ReadIndex(requireValue(input.Peek(size))))))
			unpacker := batch.NewUnpacker(requireValue(input.Peek(size)))
			task := source.NewUnpackTask(unpacker)
			task.Commit = func() error { return source.Apply(requireValue(unpacker.Finish(source.ReadBase))) }
			requireSuccess(pipeline.Submit(task))
			requireValue(input.Discard(size))
		}
	}
	applyBatches(*keyCount/batchLength + warmUpBatchCount)
	for source.GetHead().Index < uint64(*keyCount/batchLength+warmUpBatchCount) {
		time.Sleep(time.Millisecond)
	}
	*originNanos = time.Now().Add(-time.Duration(source.GetHead().Index) * *batchInterval).UnixNano()
	go applyBatches(math.MaxInt) // The end of the file ends the process.
	joinTime := time.Now().Add(baselineDuration)
	measureNode("alone", source, source.GetHead().Index+1, func() bool { return time.Now().After(joinTime) })

	listener, server := requireValue(net.Listen("tcp", "127.0.0.1:0")), transport.NewServer(nil)
	snapshots := snapshot.NewServer(source.Reader, func() []*peerpb.VersionRange { return nil })
	snapshots.IsOverloaded = func() bool { return *yields && time.Since(getDueTime(source.GetHead().Index)) > 10*time.Millisecond } // As a Feed's.
	peerpb.RegisterReplicationServer(server, sourceServer{Server: snapshots, subscriptionServer: &subscription.Server{Reader: source.Reader}})
	go func() { requireSuccess(server.Serve(listener)) }()
	child := exec.Command("taskset", slices.Concat([]string{"-c", *joinerCPUs}, os.Args, []string{"-source", listener.Addr().String(), "-origin", fmt.Sprint(*originNanos)})...)
	child.Stdout, child.Stderr, child.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var hasExited atomic.Bool
	go func() { requireSuccess(child.Run()); hasExited.Store(true) }()
	measureNode("source", source, source.GetHead().Index+1, hasExited.Load)
	fmt.Println()
}

// singleSource is a snapshot.Topology with one complete peer.
type singleSource struct {
	peer        *peerpb.Peer
	copiedBytes *atomic.Int64
}

func (s singleSource) ListCopySources() []*peerpb.Peer              { return []*peerpb.Peer{s.peer} }
func (s singleSource) ListFetchSources() []*peerpb.Peer             { return s.ListCopySources() }
func (singleSource) RecordForgery(_ *peerpb.Peer, err error)        { requireSuccess(err) }
func (s singleSource) CountBootstrapBytes(_ *peerpb.Peer, size int) { s.copiedBytes.Add(int64(size)) }

func (s singleSource) ProbePeer(context.Context, *peerpb.Peer, *peerpb.ProbeRequest) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{Peer: s.peer, ClusterId: batchtest.ClusterID[:], Head: &peerpb.JournalPosition{Index: 1, Cursor: math.MaxUint64}}
}

func runJoiner() {
	ctx, joiner, pool := context.Background(), openStore("joiner"), transport.NewPool(transport.Network{Dialer: &net.Dialer{}})
	source := singleSource{&peerpb.Peer{Address: *sourceAddress}, new(atomic.Int64)}
	firstIndex := uint64(time.Since(getDueTime(0)) / *batchInterval) + catchUpBatchCount
	transfer := snapshot.IndexTransfer{Store: joiner, Pool: pool, Source: source.peer, OnReceive: func(int) {}}
	requireSuccess(transfer.Install(ctx, func() {}))
	cut, missingBytes := joiner.GetHead().Cursor, joiner.GetHead().MissingBytes
	copier := snapshot.NewCopier(snapshot.CopierOptions{Self: &peerpb.Peer{}, Store: joiner, Pool: pool, Topology: source, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler)})
	go copier.Run(ctx)

	feed, target := subscription.NewFeed(joiner, liveness.NewTracker(clock.System{}), pool, ""), transport.Target{Address: *sourceAddress, Class: transport.ClassJournal}
	feed.GetMissingRanges = copier.GetMissingRanges
	fetcher := &baseFetcher{store: joiner}
	if *design == "fetch" {
		go func() { requireSuccess(pool.UseTarget(target, fetcher.followJournal)) }()
	} else {
		feed.Subscribe(ctx, target, false, requireSuccess)
	}
	measureNode("joiner", joiner, firstIndex, func() bool { return joiner.GetHead().IsComplete() })
	journalBytes := feed.GetAppliedBytes() + fetcher.receivedBytes.Load()
	fmt.Printf("%d MB missing, %d MB copied, %d MB of journal, %d bytes an edit; ", missingBytes/1e6, source.copiedBytes.Load()/1e6,
		journalBytes/1e6, journalBytes/(joiner.GetHead().Cursor-cut))
}

func main() {
	flag.Parse()
	gcpacer.Start(48 << 20) // As in a replica.
	if *sourceAddress == "" {
		runSource()
	} else {
		runJoiner()
	}
}
