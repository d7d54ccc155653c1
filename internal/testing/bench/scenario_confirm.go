package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const confirmationsPerSecond = 100

func newConfirmationScenario(name, summary string, hasChurn bool) Scenario {
	return Scenario{
		Name: name, Summary: summary, RequiresTidemark: true,
		Dataset: workload.Dataset{KeyCount: 10_000, ValueSize: 1 << 10}, Rates: []int{600}, Duration: 30 * time.Second,
		Measure: func(ctx context.Context, run *Run) error { return measureConfirmations(ctx, run, hasChurn) },
	}
}

// measureConfirmations makes some writes of the first gateway wait for the fleet. It also
// times the deepest replica of each region, and reports what the fleet costs the writer.
// With hasChurn it times the gateways instead, since any other replica may leave.
func measureConfirmations(ctx context.Context, run *Run, hasChurn bool) error {
	inspector := run.newInspector()
	defer inspector.pool.Close()
	if err := run.Import(ctx); err != nil {
		return err
	}
	if err := run.addReplicas(ctx); err != nil {
		return err
	}
	replicas, err := inspector.listReplicas(ctx, run.Gateways[0].Endpoint)
	if err != nil {
		return err
	}
	if hasChurn {
		replicas = nil
	}
	watchers := &fleetWatchers{run: run, random: run.NewRandom(), clients: map[string]*client.Client{}}
	defer watchers.stopWatches()
	deepest, err := connectDeepestReplicas(run, replicas)
	for _, gateway := range deepest {
		defer gateway.Client.Close()
	}
	if err := errors.Join(err, watchers.watchReplicas(ctx, replicas)); err != nil {
		return err
	}
	observers, err := run.observeNodes(ctx, deepest)
	if err != nil {
		return err
	}
	publisher, err := run.startPublisher(confirmationsPerSecond)
	if err != nil {
		return err
	}
	defer publisher.native.Close()
	load := run.StartLoad(ctx, churnBacklog)
	defer load.Stop()
	table := run.Report.AddTable("window", "members", "silent", "writer_cores", "writer_sent_mb_per_s", "confirmed_p50_ms", "confirmed_p99_ms")
	if err := sampleWriter(ctx, run, table); err != nil {
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, observers); err != nil {
		return err
	}
	publisher.addFigures(run, load, table)
	run.AddVisibilityFigures(observers)
	load.AddFigures()
	return watchers.checkWatches(ctx)
}

// addReplicas starts the replicas of ReplicaCounts, and returns once they are complete.
func (r *Run) addReplicas(ctx context.Context) error {
	const joinConcurrency = 16
	joins, ctx := errgroup.WithContext(ctx)
	joins.SetLimit(joinConcurrency)
	for region, count := range r.ReplicaCounts {
		for range count {
			joins.Go(func() error {
				_, err := r.joinReplica(ctx, region)
				return err
			})
		}
	}
	return joins.Wait()
}

// joinReplica starts an empty replica in region, and returns once it is complete.
func (r *Run) joinReplica(ctx context.Context, region string) (Endpoint, error) {
	joiner, err := r.StartJoiner(ctx, region)
	if err != nil {
		return Endpoint{}, err
	}
	defer joiner.Client.Close()
	return joiner.Endpoint, joiner.WaitUntilComplete(ctx)
}

func connectDeepestReplicas(run *Run, replicas []*peerpb.NodeStatus) (deepest []Gateway, err error) {
	for _, gateway := range run.Gateways {
		depth := 0
		for _, status := range replicas {
			if status.Peer.Region == gateway.Region && len(status.Path) > depth {
				gateway.Name, gateway.Address, depth = status.Peer.Name, status.Peer.Address, len(status.Path)
			}
		}
		if gateway.Client, err = run.Cluster.Connect(gateway.Endpoint); err != nil {
			return deepest, err
		}
		deepest = append(deepest, gateway)
	}
	return deepest, nil
}

// sampleWriter adds a row for each window of the run. It needs the writer's machine to itself for the bytes sent.
func sampleWriter(ctx context.Context, run *Run, table *report.Table) error {
	writer, err := run.Cluster.GetWriter(ctx)
	if err != nil {
		return err
	}
	names := []string{"tidemark_fleet_members", "tidemark_fleet_silent_members", "process_cpu_seconds_total", "process_network_transmit_bytes_total"}
	var samples [][]float64
	computeRates := func(first, last []float64, duration time.Duration) (cores, megabytesPerSecond float64) {
		return (last[2] - first[2]) / duration.Seconds(), (last[3] - first[3]) / 1e6 / duration.Seconds()
	}
	for startTime, elapsed := workload.GetTime(), time.Duration(0); elapsed <= run.Duration; elapsed += min(fleetWindow, run.Duration) {
		waitErr := waitForDuration(ctx, startTime+elapsed-workload.GetTime())
		sample, err := fetchMetricValues(ctx, writer, names)
		if err := errors.Join(waitErr, err); err != nil {
			return err
		}
		if samples = append(samples, sample); elapsed > 0 {
			cores, sent := computeRates(samples[len(samples)-2], sample, min(fleetWindow, run.Duration))
			table.AddRow(elapsed.String(), sample[0], sample[1], cores, sent)
			slog.Info("fleet", "members", sample[0], "silent", sample[1], "writer_cores", cores, "writer_sent_mb_per_s", sent)
		}
	}
	cores, sent := computeRates(samples[0], samples[len(samples)-1], time.Duration(len(samples)-1)*min(fleetWindow, run.Duration))
	run.Report.AddFigure("writer_cores", cores)
	run.Report.AddFigure("writer_sent_mb_per_s", sent)
	return nil
}

// fetchMetricValues returns the values of metrics without labels.
func fetchMetricValues(ctx context.Context, node Endpoint, names []string) ([]float64, error) {
	text, err := node.fetchPath(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	values := make([]float64, len(names))
	for index, name := range names {
		_, rest, _ := bytes.Cut(text, []byte("\n"+name+" "))
		if _, err := fmt.Fscan(bytes.NewReader(rest), &values[index]); err != nil {
			return nil, fmt.Errorf("metric %s of %s: %w", name, node.Name, err)
		}
	}
	return values, nil
}

// confirmingClient waits for the fleet after a random share of its puts.
type confirmingClient struct {
	Client
	native *client.Client
	share  float64

	mutex            sync.Mutex
	timings          []confirmationTiming
	unconfirmedCount int
}

type confirmationTiming struct {
	sendTime, latency time.Duration
	expired           []string
	key               string
}

// startPublisher makes about rate writes a second of the first gateway wait for the fleet. The caller must close the result's native.
func (r *Run) startPublisher(rate float64) (*confirmingClient, error) {
	gateway := &r.Gateways[0]
	native, err := client.New(client.Options{Endpoints: []string{gateway.Address}, TLS: gateway.TLS, AcceptExpired: true})
	if err != nil {
		return nil, err
	}
	publisher := &confirmingClient{Client: gateway.Client, native: native, share: rate * float64(len(r.Gateways)) / float64(r.Rate)}
	gateway.Client = publisher
	return publisher, nil
}

// getConfirmationFloor returns the floor of T13 for a write of the first gateway.
func (r *Run) getConfirmationFloor() (floor time.Duration) {
	origin := r.Gateways[0].Region
	for _, gateway := range r.Gateways {
		floor = max(floor, r.Topology.GetFloor(origin, gateway.Region)+r.Topology.GetDelay(gateway.Region, origin))
	}
	return floor
}

func (c *confirmingClient) Put(put Put, done func(version uint64, err error)) {
	if rand.Float64() >= c.share {
		c.Client.Put(put, done)
		return
	}
	sendTime, key := workload.GetTime(), string(put.Key)
	operation := client.NewPut(key, slices.Clone(put.Value))
	go func() {
		// Without a deadline the node applies its default timeout.
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		defer time.AfterFunc(RequestTimeout, cancel).Stop()
		confirmation, err := c.native.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{operation}})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.timings = append(c.timings, confirmationTiming{sendTime, workload.GetTime() - sendTime, confirmation.Expired, key})
		if err != nil {
			c.unconfirmedCount++
		}
		if errors.Is(err, client.ErrUnconfirmed) {
			err = nil
		} else if errors.Is(err, client.ErrRefused) {
			err = errors.Join(ErrRefused, err)
		}
		done(confirmation.Cursor, err)
	}()
}

// addFigures requires that load has stopped.
func (c *confirmingClient) addFigures(run *Run, load *Load, table *report.Table) {
	getLatencies := func(from, duration time.Duration) Histogram {
		latencies := NewHistogram()
		for _, timing := range c.timings {
			if from <= timing.sendTime && timing.sendTime < from+duration {
				latencies.Record(timing.latency)
			}
		}
		return latencies
	}
	for index := range table.Rows {
		latencies := getLatencies(load.MeasuredFrom+time.Duration(index)*fleetWindow, fleetWindow)
		table.Rows[index].Values = append(table.Rows[index].Values, latencies.GetPercentile(50), latencies.GetPercentile(99))
	}
	latencies := getLatencies(load.MeasuredFrom, run.Duration)
	run.Report.AddFigure("confirmations", float64(latencies.GetCount()))
	run.Report.AddFigure("unconfirmed_writes", float64(c.unconfirmedCount))
	run.Report.AddFigure("confirmation_floor_ms", convertToMilliseconds(run.getConfirmationFloor()))
	run.Report.AddFigure("confirmed_p50_ms", latencies.GetPercentile(50))
	run.Report.AddFigure("confirmed_p99_ms", latencies.GetPercentile(99))
	run.Report.AddFigure("confirmed_max_ms", latencies.GetPercentile(100))
}
