package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	// churnFleetSize replicas in churnRegionCount regions are enough for trees of three levels.
	churnFleetSize   = 12
	churnRegionCount = 2
	churnSampleCount = 12
	churnBacklog     = 10 * time.Second

	idleWatcherCount = 1000
	// idleWatcherWindow is the least that gRPC allows, so that the node, not the client, must hold back events.
	idleWatcherWindow = 64 << 10
)

// churn keeps a fleet of joiners at a constant size by terminating one for each that joins.
type churn struct {
	run       *Run
	inspector inspector
	random    *rand.Rand
	// running holds the observers of the joiners that are not terminated.
	running, stopped []*Observer
	joiners          []*Joiner
	relayCount       int
}

// measureChurn reports whether the permanent nodes' resources level off while replicas come and go.
func measureChurn(ctx context.Context, run *Run) error {
	c := &churn{run: run, inspector: run.newInspector(), random: run.NewRandom()}
	defer c.closeClients()
	if err := run.Import(ctx); err != nil {
		return err
	}
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, churnBacklog)
	defer load.Stop()
	connection, err := openIdleWatchers(ctx, run.Gateways[0].Endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := c.startStalledJoiner(ctx); err != nil {
		return err
	}
	if err := c.replaceReplicas(ctx); err != nil {
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, slices.Concat(observers, c.running)); err != nil {
		return err
	}
	for _, observer := range c.stopped {
		observer.checkCompleteness()
	}
	run.AddVisibilityFigures(observers)
	c.addFigures()
	load.AddFigures()
	return run.readEveryKey(ctx, c.running[0].gateway.Endpoint)
}

func (c *churn) replaceReplicas(ctx context.Context) error {
	table := c.run.Report.AddTable("most of any permanent node, by minute", "goroutines", "anonymous_mb", "disk_mb")
	startedAt := workload.GetTime()
	for elapsed := time.Duration(0); elapsed < c.run.Duration; elapsed = workload.GetTime() - startedAt {
		if err := c.addJoiner(ctx); err != nil {
			return err
		}
		if len(c.running) > churnFleetSize {
			if err := c.terminateJoiner(ctx); err != nil {
				return err
			}
			if err := waitForDuration(ctx, startedAt+time.Duration(len(c.stopped))*c.run.JoinInterval-workload.GetTime()); err != nil {
				return err
			}
		}
		if elapsed = workload.GetTime() - startedAt; elapsed >= c.run.Duration*time.Duration(len(table.Rows)+1)/churnSampleCount {
			if err := c.sampleResources(ctx, table, elapsed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *churn) addJoiner(ctx context.Context) error {
	joiner, err := c.run.StartJoiner(ctx, c.run.Gateways[c.random.IntN(churnRegionCount)].Region)
	if err != nil {
		return err
	}
	c.joiners = append(c.joiners, joiner)
	observer, err := c.run.StartObserver(ctx, joiner.Gateway, 0)
	if err != nil {
		return err
	}
	c.running = append(c.running, observer)
	return joiner.WaitUntilComplete(ctx)
}

// terminateJoiner selects a relay one time in three, and otherwise any joiner. Half get SIGKILL without warning.
func (c *churn) terminateJoiner(ctx context.Context) error {
	isRelay := func(observer *Observer) bool {
		status, err := c.inspector.probeNode(ctx, observer.gateway.Endpoint)
		return err == nil && len(status.Path) == 1
	}
	index := -1
	if c.random.IntN(3) == 0 {
		index = slices.IndexFunc(c.running, isRelay)
	}
	if index < 0 {
		index = c.random.IntN(len(c.running))
	}
	victim := c.running[index]
	if isRelay(victim) {
		c.relayCount++
	}
	if err := victim.Stop(ctx); err != nil {
		return err
	}
	c.running, c.stopped = slices.Delete(c.running, index, index+1), append(c.stopped, victim)
	_ = victim.gateway.Client.Close()
	if c.random.IntN(2) == 0 {
		if err := shutDownProcess(ctx, victim.gateway.PID); err != nil {
			return err
		}
	}
	return c.run.Cluster.RemoveReplica(ctx, victim.gateway.Endpoint)
}

func shutDownProcess(ctx context.Context, pid int) error {
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		return err
	}
	return WaitUntil(ctx, RequestTimeout, func(context.Context) error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("process %d has not exited after SIGTERM", pid)
		}
		return nil
	})
}

// startStalledJoiner pauses a joiner for good, as soon as it has an upstream.
func (c *churn) startStalledJoiner(ctx context.Context) error {
	node, err := c.run.Cluster.AddReplica(ctx, c.run.Gateways[0].Region)
	if err != nil {
		return err
	}
	err = WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
		status, err := c.inspector.probeNode(ctx, node)
		if err == nil && len(status.Path) == 0 {
			err = fmt.Errorf("%s has no upstream", node.Name)
		}
		return err
	})
	_, pauseError := c.run.Cluster.InjectFault(ctx, Pause, node)
	return errors.Join(err, pauseError)
}

// openIdleWatchers opens watches of every key that are never read. They end with the connection.
func openIdleWatchers(ctx context.Context, node Endpoint) (*grpc.ClientConn, error) {
	connection, err := grpc.NewClient(node.Address,
		grpc.WithTransportCredentials(transport.NewCredentials(node.TLS)), grpc.WithStaticStreamWindowSize(idleWatcherWindow))
	if err != nil {
		return nil, err
	}
	for range idleWatcherCount {
		if _, err := api.NewTidemarkClient(connection).Watch(ctx, &api.WatchRequest{}); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
	}
	return connection, nil
}

func (c *churn) sampleResources(ctx context.Context, table *report.Table, elapsed time.Duration) error {
	var goroutineCount, anonymousMB, diskMB float64
	for _, node := range c.run.Cluster.GetNodes() {
		count, countErr := countGoroutines(ctx, node)
		usage, usageErr := SampleUsage(node.PID)
		size, sizeErr := measureDiskMB(node.DataDirectory)
		if err := errors.Join(countErr, usageErr, sizeErr); err != nil {
			return fmt.Errorf("sample %s: %w", node.Name, err)
		}
		goroutineCount, anonymousMB, diskMB = max(goroutineCount, count), max(anonymousMB, usage.AnonymousMB), max(diskMB, size)
		slog.Info("resources", "node", node.Name, "goroutines", count, "anonymous_mb", int(usage.AnonymousMB), "disk_mb", int(size))
	}
	table.AddRow(fmt.Sprintf("%.1f", elapsed.Minutes()), goroutineCount, anonymousMB, diskMB)
	return nil
}

func countGoroutines(ctx context.Context, node Endpoint) (count float64, err error) {
	profile, err := node.fetchPath(ctx, "/debug/pprof/goroutine?debug=1")
	if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(string(profile), "goroutine profile: total %f", &count)
	return count, err
}

func (c *churn) addFigures() {
	var servingSeconds, completeSeconds []float64
	for _, joiner := range c.joiners {
		servingSeconds, completeSeconds = append(servingSeconds, joiner.ServingAfter.Seconds()), append(completeSeconds, joiner.CompleteAfter.Seconds())
	}
	failedReadCount, worstExcess := int64(0), 0.0
	for _, observer := range slices.Concat(c.stopped, c.running) {
		failedReadCount += observer.reader.failedCount.Load()
		worstExcess = max(worstExcess, observer.excess.GetPercentile(99))
	}
	figures := c.run.Report
	figures.AddFigure("joins", float64(len(c.joiners)))
	figures.AddFigure("terminations", float64(len(c.stopped)))
	figures.AddFigure("relay_terminations", float64(c.relayCount))
	figures.AddFigure("median_join_serving_s", report.ComputeMedian(servingSeconds))
	figures.AddFigure("worst_join_serving_s", slices.Max(servingSeconds))
	figures.AddFigure("worst_join_complete_s", slices.Max(completeSeconds))
	figures.AddFigure("worst_joiner_over_floor_p99_ms", worstExcess)
	figures.AddFigure("joiner_failed_reads", float64(failedReadCount))
}

func (c *churn) closeClients() {
	c.inspector.pool.Close()
	for _, joiner := range c.joiners {
		_ = joiner.Client.Close()
	}
}
