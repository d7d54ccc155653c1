package server_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/bench/heavy"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The benchmark runs client and node in one process, so its CPU time covers both.

func formatKey(index int) []byte { return fmt.Appendf(nil, "policy/%07d", index) }

// measureCPU reports the process's CPU time from now to the end of the benchmark, for each of b.N * unitCount units.
func measureCPU(b *testing.B, unitCount int, unit string) (stop func()) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getCPUTime()
	b.ReportAllocs()
	b.ResetTimer()
	return func() { b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*unitCount), "cpu-ns/"+unit) }
}

// BenchmarkWatchers writes 20,000 keys a second, each of which has at most one watcher.
func BenchmarkWatchers(b *testing.B) {
	const writesPerBatch, watchedKeyCount = 20, 10_000
	for _, watcherCount := range []int{0, 1, watchedKeyCount} {
		b.Run(fmt.Sprint("watchers=", watcherCount), func(b *testing.B) {
			node, value := testnode.Start(b, testnode.Options{}), make([]byte, 1<<10)
			client := api.NewTidemarkClient(node.Connect(b, nil))
			for i := range watcherCount {
				request := &api.WatchRequest{}
				if watcherCount > 1 {
					request.Prefix = formatKey(i)
				}
				stream, err := client.Watch(b.Context(), request)
				require.NoError(b, err)
				go func() {
					for err == nil {
						_, err = stream.Recv()
					}
				}()
			}
			testnode.WaitUntil(b, "all watches are open", func() bool { return node.Service.GetStatus().WatchCount == int64(watcherCount) })
			ticker := time.NewTicker(time.Millisecond)
			defer ticker.Stop()
			defer measureCPU(b, writesPerBatch, "write")()
			for range b.N {
				<-ticker.C
				operations, first := make([]*txn.Operation, writesPerBatch), rand.IntN(watchedKeyCount-writesPerBatch)
				for i := range operations {
					operations[i] = txn.NewPut(formatKey(first+i), value)
				}
				node.Write(b, operations...)
			}
		})
	}
}

// BenchmarkWatchFanout delivers each write to 40,000 etcd watchers of its prefix, on 400 streams.
func BenchmarkWatchFanout(b *testing.B) {
	node, connections := testnode.Start(b, testnode.Options{}), make([]*grpc.ClientConn, 400)
	for i := range connections {
		connections[i] = node.Connect(b, nil)
	}
	watchers, err := heavy.OpenWatchers(b.Context(), connections, heavy.WatcherOptions{Prefix: "a/", StreamCount: len(connections), WatchesPerStream: 100})
	require.NoError(b, err)
	for value := strings.Repeat("v", 1<<10); b.Loop(); {
		node.Put(b, "a/key", value)
		_, _, err := watchers.ReceiveEvents(1)
		require.NoError(b, err)
	}
}
