// Command leaf measures what the Edits workload costs a store: the CPU time and the written bytes for each write, without a network.
// It has a quarter of the keys and of the retention of tidemark-bench main-edits. journal/patched-values.md has the results.
//
//	go run ./experiments/deltas/leaf DIRECTORY [CPU_PROFILE]
//
// The first run generates the batches in DIRECTORY, and later ones reuse them.
package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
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
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	keyCount, warmUpCount, measuredCount = 100_000, 300_000, 200_000
	batchLength, batchInterval           = 20, time.Millisecond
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
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: keyCount, ValueSize: 15 << 10, Edits: workload.JSONPolicies}, requireSuccess)
	journal, saved, unsaved := batchtest.NewJournal(), map[uint32]*kv.Record{}, map[uint32]*kv.Record{}
	zipf, random := workload.NewZipf(keyCount), rand.New(rand.NewPCG(1, 1))
	var writes []*workload.Write
	for number := range keyCount + warmUpCount + measuredCount {
		keyIndex := uint32(number)
		if number >= keyCount {
			keyIndex = zipf.DrawKeyIndex(random)
		}
		write, generated := ledger.Begin(keyIndex, 0, 0)
		previous, version := cmp.Or(unsaved[keyIndex], saved[keyIndex], new(kv.Record)), journal.GetCursor()+1
		base := cmp.Or(saved[keyIndex], previous)
		change := batch.Change{Previous: previous.Metadata, CompressedValue: compression.CompressValue(generated.Value)}
		change.Record = kv.Record{Key: generated.Key, Value: generated.Value, Metadata: previous.ApplyPut(version, generated.Value)}
		data, isEncoded := delta.AppendEncoded(nil, base.Value, generated.Value, len(generated.Value)/8)
		if isEncoded {
			change.Delta = batch.Delta{BaseVersion: base.Version, Data: data}
		}
		journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{change})
		unsaved[keyIndex], writes = &change.Record, append(writes, write)
		if len(writes) == batchLength {
			journal.AdvanceTime(4*batchInterval, time.Time{}) // Ages shrink with the keys and the retention.
			requireValue(output.Write(journal.Seal(nil).Pack()))
			for i, write := range writes {
				ledger.Complete(write, workload.Saved, version-batchLength+1+uint64(i))
			}
			maps.Copy(saved, unsaved)
			clear(unsaved)
			writes = nil
		}
	}
	requireSuccess(output.Flush())
	requireSuccess(file.Close())
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	path, directory := filepath.Join(os.Args[1], "batches"), filepath.Join(os.Args[1], "store")
	if _, err := os.Stat(path); err != nil {
		generateBatches(path)
	}
	gcpacer.Start(48 << 20) // As in a replica.
	defer os.RemoveAll(directory)
	leaf := requireValue(store.Open(store.Options{
		FS: vfs.NewDirectoryGuard(vfs.OS{}, directory), Directory: directory, Clock: clock.System{},
		Retention: store.Retention{MaxBytes: 512 << 20, MinAge: time.Second}, GetSpareDiskSize: func() int64 { return 1 << 40 },
	}))
	go leaf.Run(context.Background())
	file := requireValue(os.Open(path))
	input := bufio.NewReaderSize(file, 1<<20)
	applyBatches := func(writeCount int, interval time.Duration) {
		for startedAt, index := time.Now(), 0; index < writeCount/batchLength; index++ {
			size := requireValue(batch.ReadSize(requireValue(input.Peek(batch.HeaderSize))))
			requireSuccess(leaf.Apply(requireValue(batch.Unpack(requireValue(input.Peek(size)), leaf.ReadBase))))
			requireValue(input.Discard(size))
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * interval)))
		}
	}
	applyBatches(keyCount, 0)
	applyBatches(warmUpCount, batchInterval/2)
	if len(os.Args) > 2 {
		requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(os.Args[2]))))
		defer pprof.StopCPUProfile()
	}
	before, startedAt := leaf.GetStats(), getCPUTime()
	applyBatches(measuredCount, batchInterval)
	after := leaf.GetStats()
	fmt.Printf("%.1f µs, %d bytes written, of which %d compacted\n", (getCPUTime()-startedAt).Seconds()*1e6/measuredCount,
		(after.WrittenBytes-before.WrittenBytes)/measuredCount, (after.CompactedBytes-before.CompactedBytes)/measuredCount)
}
