// Command leaf measures what the Edits workload costs a replica's feed and store: the rate, and the CPU time and the written bytes for each write.
// By default it has a quarter of the keys and of the retention of tidemark-bench main-edits. journal/patched-values.md and
// journal/apply-pipeline.md have the results.
//
//	go run ./experiments/deltas/leaf [FLAGS] DIRECTORY
//
// The first run generates the batches in DIRECTORY, and later ones with the same flags reuse them.
package main

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var (
	keyCount      = flag.Int("keys", 100_000, "number of keys")
	warmUpCount   = flag.Int("warm-up", 300_000, "number of edits before the measurement")
	measuredCount = flag.Int("edits", 200_000, "number of measured edits")
	batchLength   = flag.Int("batch-length", 20, "number of writes in a batch")
	baseAge       = flag.Int("base-age", 1, "least number of batches between an edit and its base")
	rate          = flag.Int("rate", 20_000, "offered edits per second, or 0 for a backlog")
	isCold        = flag.Bool("cold", false, "act as if the store exceeded the page cache, so that the first edit of a key reads the disk")
	address       = flag.String("listen", "127.0.0.1:0", "address of the batches' source")
	profilePath   = flag.String("profile", "", "file for a CPU profile")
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

func generateBatches(path string) {
	file := requireValue(os.Create(path))
	output := bufio.NewWriter(file)
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: *keyCount, ValueSize: 15 << 10, Edits: workload.JSONPolicies}, requireSuccess)
	journal, saved, unsaved := batchtest.NewJournal(), map[uint32]*kv.Record{}, map[uint32]*kv.Record{}
	zipf, random := workload.NewZipf(*keyCount), rand.New(rand.NewPCG(1, 1))
	var writes []*workload.Write
	// inFlight has the changes of the latest batches, which are no bases yet.
	var inFlight []map[uint32]*kv.Record
	latest := map[uint32]*kv.Record{}
	for number := range *keyCount + *warmUpCount + *measuredCount {
		keyIndex := uint32(number)
		if number >= *keyCount {
			keyIndex = zipf.DrawKeyIndex(random)
		}
		write, generated := ledger.Begin(keyIndex, 0, 0)
		previous, version := cmp.Or(latest[keyIndex], new(kv.Record)), journal.GetCursor()+1
		base := cmp.Or(saved[keyIndex], previous)
		change := batch.Change{Previous: previous.Metadata, CompressedValue: compression.CompressValue(generated.Value)}
		change.Record = kv.Record{Key: generated.Key, Value: generated.Value, Metadata: previous.ApplyPut(version, generated.Value)}
		data, isEncoded := delta.AppendEncoded(nil, base.Value, generated.Value, len(generated.Value)/8)
		if isEncoded {
			change.Delta = batch.Delta{BaseVersion: base.Version, Data: data}
		}
		journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{change})
		unsaved[keyIndex], latest[keyIndex], writes = &change.Record, &change.Record, append(writes, write)
		if len(writes) == *batchLength {
			journal.AdvanceTime(time.Duration(*batchLength)*200*time.Microsecond, time.Time{}) // Ages shrink with the keys and the retention.
			requireValue(output.Write(journal.Seal(nil).Pack()))
			for i, write := range writes {
				ledger.Complete(write, workload.Saved, version-uint64(len(writes)-1-i))
			}
			inFlight, unsaved, writes = append(inFlight, unsaved), map[uint32]*kv.Record{}, nil
			if len(inFlight) == *baseAge {
				maps.Copy(saved, inFlight[0])
				inFlight = inFlight[1:]
			}
		}
	}
	requireSuccess(output.Flush())
	requireSuccess(file.Close())
}

func getUsage() (cpuTime time.Duration, readBytes int64) {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Inblock * 512
}

// source sends the groups of a channel to its one subscriber.
type source struct {
	peerpb.UnimplementedReplicationServer
	groups chan [][]byte
}

func (s source) Subscribe(_ *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	for group := range s.groups {
		requireSuccess(stream.Send(&peerpb.BatchGroup{Batches: group}))
	}
	return nil
}

// startFeed makes target subscribe to the groups of the returned channel.
func startFeed(target *store.Store) chan<- [][]byte {
	listener, server, groups := requireValue(net.Listen("tcp", *address)), transport.NewServer(nil), make(chan [][]byte)
	peerpb.RegisterReplicationServer(server, source{groups: groups})
	go func() { requireSuccess(server.Serve(listener)) }()
	feed := subscription.NewFeed(target, liveness.NewTracker(clock.System{}), transport.NewPool(transport.Network{Dialer: new(net.Dialer)}), "")
	feed.Subscribe(context.Background(), transport.Target{Address: listener.Addr().String()}, false, requireSuccess)
	return groups
}

func openStore(directory string) *store.Store {
	options := store.Options{
		FS: vfs.NewDirectoryGuard(vfs.OS{}, directory), Directory: directory, Clock: clock.System{},
		Retention: store.Retention{MaxBytes: 512 << 20, MinAge: time.Second}, GetSpareDiskSize: func() int64 { return 1 << 40 },
	}
	if *isCold {
		options.GetCacheSize = func() int64 { return -1 } // Even the empty store exceeds it.
	}
	opened := requireValue(store.Open(options))
	go opened.Run(context.Background())
	return opened
}

func main() {
	flag.Parse()
	path := filepath.Join(flag.Arg(0), fmt.Sprint("batches-", *keyCount, "-", *warmUpCount+*measuredCount, "-", *batchLength, "-", *baseAge))
	if _, err := os.Stat(path); err != nil {
		generateBatches(path)
	}
	gcpacer.Start(48 << 20) // As in a replica.
	directory := filepath.Join(flag.Arg(0), "store")
	defer os.RemoveAll(directory)
	leaf, input := openStore(directory), bufio.NewReaderSize(requireValue(os.Open(path)), 1<<20)
	groups := startFeed(leaf)
	applyBatches := func(writeCount, writeRate int) {
		endCursor := leaf.GetHead().Cursor + uint64(writeCount)
		for startedAt, sentCount := time.Now(), *batchLength; sentCount <= writeCount; sentCount += *batchLength {
			data := make([]byte, requireValue(batch.ReadSize(requireValue(input.Peek(batch.HeaderSize)))))
			requireValue(io.ReadFull(input, data))
			if groups <- [][]byte{data}; writeRate > 0 {
				time.Sleep(time.Until(startedAt.Add(time.Duration(sentCount) * time.Second / time.Duration(writeRate))))
			}
		}
		for leaf.GetHead().Cursor < endCursor {
			time.Sleep(time.Millisecond)
		}
	}
	applyBatches(*keyCount, 0)
	applyBatches(*warmUpCount, 2**rate)
	if *profilePath != "" {
		requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(*profilePath))))
		defer pprof.StopCPUProfile()
	}
	before, startedAt, count := leaf.GetStats(), time.Now(), int64(*measuredCount)
	startCPUTime, startReadBytes := getUsage()
	applyBatches(*measuredCount, *rate)
	after := leaf.GetStats()
	cpuTime, readBytes := getUsage()
	fmt.Printf("%.0f edits/s, %.1f µs, %d bytes read, %d bytes written, of which %d compacted\n",
		float64(count)/time.Since(startedAt).Seconds(), (cpuTime-startCPUTime).Seconds()*1e6/float64(count), (readBytes-startReadBytes)/count,
		(after.WrittenBytes-before.WrittenBytes)/count, (after.CompactedBytes-before.CompactedBytes)/count)
}
