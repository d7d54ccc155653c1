// Command backlog measures what a subscriber that is behind costs its source: with the delta log,
// with deltas that are encoded again, and with whole values. journal/delta-log.md has the results.
//
//	go run ./experiments/deltas/leaf DIRECTORY
//	go run ./experiments/deltas/backlog DIRECTORY/batches-100000-500000-20-1
//
// It takes the batches that leaf has generated, and checks each design by applying its output to a second store.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/store"
)

// The first importBatchCount batches create the keys. The backlog is 10 s of the peak load.
const importBatchCount, backlogBatchCount, editCount = 5000, 10_000, 200_000

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runStore returns a store that has applied batches. stop removes its files.
func runStore(name string, batches [][]byte) (target *store.Store, stop func()) {
	directory := filepath.Join(filepath.Dir(os.Args[1]), name)
	target = requireValue(store.Open(store.Options{FS: vfs.OS{}, Directory: directory, Clock: clock.System{}}))
	go target.Run(context.Background())
	for _, packed := range batches {
		requireSuccess(target.Apply(requireValue(batch.Unpack(packed, target.ReadBase))))
	}
	requireValue(target.Sync())
	return target, func() {
		requireSuccess(target.Close())
		requireSuccess(os.RemoveAll(directory))
	}
}

func main() {
	var batches [][]byte
	for data := requireValue(os.ReadFile(os.Args[1])); len(batches) < importBatchCount+backlogBatchCount; {
		size := requireValue(batch.ReadSize(data))
		batches, data = append(batches, data[:size]), data[size:]
	}
	source, stopSource := runStore("source", batches)
	defer stopSource()
	server := subscription.Server{Reader: source.Reader, IsCompressing: true}
	designs := []struct {
		name      string
		readGroup func(afterIndex uint64) [][]byte
	}{
		{"delta log", func(afterIndex uint64) [][]byte { return requireValue(server.ReadGroup(afterIndex+1, true)).Batches }},
		{"encoded again", (&encoder{source: source}).encodeGroup},
		{"whole values", func(afterIndex uint64) [][]byte { return requireValue(server.ReadGroup(afterIndex+1, false)).Batches }},
	}
	for round := range 3 {
		for _, design := range designs {
			sent, size := batches[:importBatchCount:importBatchCount], 0
			startTime, startCPUTime := time.Now(), getCPUTime()
			for len(sent) < len(batches) {
				for _, packed := range design.readGroup(uint64(len(sent))) {
					sent, size = append(sent, packed), size+len(packed)
				}
			}
			fmt.Printf("%s: %d bytes and %.1f µs of CPU time for each edit, %.0f edits/s\n",
				design.name, size/editCount, (getCPUTime()-startCPUTime).Seconds()*1e6/editCount, editCount/time.Since(startTime).Seconds())
			if round == 0 {
				subscriber, stop := runStore("subscriber", sent)
				if actual, expected := subscriber.GetHead().Position, source.GetHead().Position; actual != expected {
					requireSuccess(fmt.Errorf("the subscriber is at %v, expected %v", actual, expected))
				}
				stop()
			}
		}
	}
}
