package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
)

const defaultIdleWatchCount = 10_000

var idleWatchScenario = Scenario{
	Name: "watch-idle", Summary: "the CPU time of 10,000 idle watches on one replica, with 100 and with 10 on each connection", RequiresTidemark: true,
	Dataset: smallDataset, Rates: []int{1}, Duration: 5 * time.Second, Measure: measureIdleWatches,
}

func measureIdleWatches(ctx context.Context, run *Run) error {
	watchCount := cmp.Or(run.WatcherCount, defaultIdleWatchCount)
	err := run.measureIdleCores(ctx, "cores_without_watches", 0, 0)
	for _, sharingCount := range []int{100, 10} {
		if err == nil {
			err = run.measureIdleCores(ctx, fmt.Sprintf("cores_with_%d_on_each_connection", sharingCount), watchCount/sharingCount, sharingCount)
		}
	}
	return err
}

// measureIdleCores fails if a watch ends early, or has an event.
func (r *Run) measureIdleCores(ctx context.Context, figureName string, connectionCount, sharingCount int) error {
	node := r.GetHomeGateway()
	status, err := node.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watches, ctx := errgroup.WithContext(ctx)
	for index := 0; index < connectionCount && ctx.Err() == nil; index++ {
		connection, err := client.New(client.Options{Endpoints: []string{node.Address}, TLS: node.TLS, GetConnections: 1})
		if err != nil {
			return err
		}
		defer connection.Close()
		for range sharingCount {
			watches.Go(func() error { return followIdleWatch(ctx, connection, status.Cursor) })
		}
		time.Sleep(mirrorStartInterval)
	}
	err = WaitUntil(ctx, RequestTimeout, func(ctx context.Context) error {
		values, err := fetchMetricValues(ctx, node.Endpoint, []string{"tidemark_watches"})
		if err == nil && int(values[0]) != connectionCount*sharingCount {
			err = fmt.Errorf("%s has %v watches, expected %d", node.Name, values[0], connectionCount*sharingCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	first, firstError := SampleUsage(node.PID)
	_ = waitForDuration(ctx, r.Duration) // watches has the cause of an early end.
	last, lastError := SampleUsage(node.PID)
	cancel()
	slog.Info("idle watches", figureName, last.GetCoresSince(first))
	r.Report.AddFigure(figureName, last.GetCoresSince(first))
	return cmp.Or(watches.Wait(), firstError, lastError)
}

func followIdleWatch(ctx context.Context, connection *client.Client, cursor uint64) error {
	for update, err := range connection.Watch(ctx, "idle/", cursor) {
		if ctx.Err() == nil && (err != nil || len(update.Events) > 0) {
			return errors.Join(fmt.Errorf("an idle watch has ended, after an update with %d events", len(update.Events)), err)
		}
	}
	return nil
}
