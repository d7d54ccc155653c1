package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const fleetWindow = 10 * time.Second

// measureFleet keeps the load on while something else, such as an autoscaler, changes the fleet.
// For each window it reports the reply latency on the initial gateways and the shape of the tree.
// A gateway replies once it has applied the write, so that latency is its write-to-visible time.
func measureFleet(ctx context.Context, run *Run) error {
	if run.Gateways[0].HTTPAddress == "" {
		return fmt.Errorf("%w: the scenario inspects Tidemark nodes", errors.ErrUnsupported)
	}
	inspector := run.newInspector()
	defer inspector.pool.Close()
	if err := run.Import(ctx); err != nil {
		return err
	}
	load := run.StartLoad(ctx, churnBacklog)
	defer load.Stop()
	watchers := &fleetWatchers{run: run, random: run.NewRandom(), clients: map[string]*client.Client{}}
	defer watchers.stopWatches()

	table := run.Report.AddTable("window", "replicas", "live", "complete", "max_depth", "max_children", "watchers")
	var replicas []*peerpb.NodeStatus
	for end := load.MeasuredFrom + fleetWindow; end <= load.MeasuredFrom+run.Duration; end += fleetWindow {
		err := waitForDuration(ctx, end-workload.GetTime())
		if err == nil {
			replicas, err = inspector.listReplicas(ctx, run.Gateways[0].Endpoint)
		}
		if err := errors.Join(err, watchers.watchReplicas(ctx, replicas)); err != nil {
			return err
		}
		row := append(summarizeTree(replicas), float64(len(watchers.watches)))
		table.AddRow(time.Now().UTC().Format(time.TimeOnly), row...)
		slog.Info("fleet", "columns", table.Columns, "values", row)
	}
	load.Stop()
	addWindowLatencies(load, table)
	addRegionTable(run, replicas)
	load.AddFigures()
	return watchers.checkWatches(ctx)
}

func summarizeTree(replicas []*peerpb.NodeStatus) []float64 {
	var liveCount, completeCount, maxDepth, maxChildCount int
	for _, status := range replicas {
		if status.IsLive() {
			liveCount++
		}
		if status.IsComplete() {
			completeCount++
		}
		maxDepth, maxChildCount = max(maxDepth, len(status.Path)), max(maxChildCount, len(status.Children))
	}
	return []float64{float64(len(replicas)), float64(liveCount), float64(completeCount), float64(maxDepth), float64(maxChildCount)}
}

// addWindowLatencies adds a column for each gateway to table, which has a row for each window.
func addWindowLatencies(load *Load, table *report.Table) {
	for senderIndex, sender := range load.senders {
		table.Columns = append(table.Columns, sender.gateway.Region+"_p99_ms")
		ofGateway := load.selectSender(senderIndex)
		for index := range table.Rows {
			from := load.MeasuredFrom + time.Duration(index)*fleetWindow
			table.Rows[index].Values = append(table.Rows[index].Values, ofGateway.GetLatencies(from, from+fleetWindow).GetPercentile(99))
		}
	}
}

// addRegionTable reports what the running replicas have received from other regions since they started.
func addRegionTable(run *Run, replicas []*peerpb.NodeStatus) {
	table := run.Report.AddTable("region", "replicas", "wan_tail_mb", "wan_bootstrap_mb", "snapshots")
	for _, region := range run.Topology.Regions {
		row := make([]float64, len(table.Columns))
		for _, status := range replicas {
			if status.Peer.Region == region {
				for index, value := range []float64{1, float64(status.WanTailBytes) / 1e6, float64(status.WanBootstrapBytes) / 1e6, float64(status.SnapshotCount)} {
					row[index] += value
				}
			}
		}
		table.AddRow(region, row...)
	}
}

// fleetWatchers opens Settings.WatcherCount watches on each replica. Each covers about one key in 360.
type fleetWatchers struct {
	run     *Run
	random  *rand.Rand
	clients map[string]*client.Client
	watches []*fleetWatch
	group   sync.WaitGroup
}

type fleetWatch struct {
	prefix      string
	afterCursor uint64
	cursor      atomic.Uint64
	eventCount  atomic.Int64
}

func (w *fleetWatchers) watchReplicas(ctx context.Context, replicas []*peerpb.NodeStatus) error {
	for _, status := range replicas {
		if w.run.WatcherCount == 0 || w.clients[status.Peer.Address] != nil || !status.IsComplete() {
			continue
		}
		connection, err := client.New(client.Options{Endpoints: []string{status.Peer.Address}, TLS: w.run.Gateways[0].TLS, GetConnections: 1})
		if err != nil {
			return err
		}
		w.clients[status.Peer.Address] = connection
		for range w.run.WatcherCount {
			key := w.run.Ledger.GenerateKey(w.random.Uint32N(uint32(w.run.KeyCount)))
			watch := &fleetWatch{prefix: getWatchPrefix(key), afterCursor: status.Head.Cursor}
			w.watches = append(w.watches, watch)
			w.group.Go(func() { w.receiveEvents(ctx, connection, watch) })
		}
	}
	return nil
}

func (w *fleetWatchers) receiveEvents(ctx context.Context, connection *client.Client, watch *fleetWatch) {
	for update, err := range connection.Watch(ctx, watch.prefix, watch.afterCursor) {
		if err != nil {
			return // checkWatches reports a watch that ended early.
		}
		for _, event := range update.Events {
			w.run.Ledger.CheckRecord(workload.Record{Key: []byte(event.Key), Value: event.Value, Version: event.Cursor})
		}
		watch.eventCount.Add(int64(len(update.Events)))
		watch.cursor.Store(update.Cursor)
	}
}

// checkWatches requires that each watch has delivered as many events as the ledger has writes under its prefix.
func (w *fleetWatchers) checkWatches(ctx context.Context) error {
	versionsByPrefix := map[string][]uint64{}
	for write := range w.run.Ledger.GetWrites() {
		prefix := getWatchPrefix(w.run.Ledger.GenerateKey(write.KeyIndex))
		versionsByPrefix[prefix] = append(versionsByPrefix[prefix], write.GetVersion())
	}
	eventCount := int64(0)
	for _, watch := range w.watches {
		expectedCount := int64(0)
		for _, version := range versionsByPrefix[watch.prefix] {
			if version > watch.afterCursor {
				expectedCount++
			}
		}
		err := WaitUntil(ctx, RequestTimeout, func(context.Context) error {
			if cursor, count := watch.cursor.Load(), watch.eventCount.Load(); cursor < w.run.Ledger.GetSavedVersion() || count != expectedCount {
				return fmt.Errorf("a watch of %q has %d events at cursor %d; expected %d", watch.prefix, count, cursor, expectedCount)
			}
			return nil
		})
		if err != nil {
			return err
		}
		eventCount += expectedCount
	}
	w.run.Report.AddFigure("watch_events_checked", float64(eventCount))
	return nil
}

// getWatchPrefix returns key up to the third character of its service number.
func getWatchPrefix(key []byte) string { return string(key[:bytes.IndexByte(key, '-')+4]) }

func (w *fleetWatchers) stopWatches() {
	for _, connection := range w.clients {
		_ = connection.Close()
	}
	w.group.Wait()
}
