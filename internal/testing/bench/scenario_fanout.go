package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/testing/bench/heavy"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	fanoutWatcherCount    = 40_000
	fanoutConnectionCount = 400
	fanoutPrefix          = "fanout/"
)

// measureWatchFanout times one write at a time to etcd watchers of its prefix on one node:
// first with one stream on each connection, then with one stream for each watcher.
func measureWatchFanout(ctx context.Context, run *Run) error {
	watchesPerConnection := max(cmp.Or(run.WatcherCount, fanoutWatcherCount)/fanoutConnectionCount, 1)
	options := heavy.WatcherOptions{Prefix: fanoutPrefix, StreamCount: fanoutConnectionCount, WatchesPerStream: watchesPerConnection}
	if err := measureFanoutLayout(ctx, run, "shared_streams_", options); err != nil {
		return err
	}
	options.StreamCount, options.WatchesPerStream = fanoutConnectionCount*watchesPerConnection, 1
	return measureFanoutLayout(ctx, run, "own_streams_", options)
}

func measureFanoutLayout(ctx context.Context, run *Run, figurePrefix string, options heavy.WatcherOptions) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	node := run.GetHomeGateway().Endpoint
	task, err := run.newHeavyTask("")
	if err != nil {
		return err
	}
	tlsConfig, err := task.LoadTLSConfig()
	if err != nil {
		return err
	}
	connections := make([]*grpc.ClientConn, 1+fanoutConnectionCount)
	for index := range connections {
		if connections[index], err = (transport.Network{Dialer: new(net.Dialer), TLS: tlsConfig}).Connect(node.Address); err != nil {
			return err
		}
		defer connections[index].Close()
	}
	watchers, err := heavy.OpenWatchers(ctx, connections[1:], options)
	if err != nil {
		return fmt.Errorf("open %d watch streams: %w", options.StreamCount, err)
	}
	before, err := SampleUsage(node.PID)
	if err != nil {
		return err
	}
	delays := NewHistogram()
	for time.Since(before.SampledAt) < run.Duration {
		put := &pb.PutRequest{Key: []byte(fanoutPrefix + "key"), Value: run.GenerateValue(uint32(delays.GetCount()))}
		delay, err := timeFanout(ctx, cancel, pb.NewKVClient(connections[0]), put, watchers)
		if err != nil {
			return err
		}
		delays.Record(delay)
	}
	after, err := SampleUsage(node.PID)
	run.Report.AddFigure(figurePrefix+"p50_ms", delays.GetPercentile(50))
	run.Report.AddFigure(figurePrefix+"max_ms", delays.GetPercentile(100))
	run.Report.AddFigure(figurePrefix+"cpu_ms_per_write", 1000*(after.CPUSeconds-before.CPUSeconds)/float64(delays.GetCount()))
	run.Report.AddFigure(figurePrefix+"anonymous_mb", after.AnonymousMB)
	return err
}

// timeFanout returns the time from the node's apply of put to the last watcher's event. The
// first sign of the apply is the reply to put or the first event, whichever is earlier.
func timeFanout(ctx context.Context, cancelWatchers func(), client pb.KVClient, put *pb.PutRequest, watchers *heavy.Watchers) (time.Duration, error) {
	var replyTime time.Time
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := client.Put(ctx, put)
		if replyTime = time.Now(); err != nil {
			cancelWatchers()
		}
		return err
	})
	firstTime, lastTime, err := watchers.ReceiveEvents(1)
	err = cmp.Or(writer.Wait(), err)
	return max(lastTime.Sub(firstTime), lastTime.Sub(replyTime)), err
}
