package bench

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
)

const counterKey = "counter"

// measureCounter offers increments of one key from all regions, and checks that they return each sum exactly once.
func measureCounter(ctx context.Context, run *Run) (err error) {
	clients, latencies := make([]*client.Client, len(run.Gateways)), make([]Histogram, len(run.Gateways))
	for index, gateway := range run.Gateways {
		if clients[index], err = client.New(client.Options{Endpoints: []string{gateway.Address}, TLS: gateway.TLS}); err != nil {
			return err
		}
		defer clients[index].Close()
		if _, err := clients[index].Delete(ctx, counterKey); err != nil {
			return err
		}
		latencies[index] = NewHistogram()
	}
	var calls errgroup.Group
	var mutex sync.Mutex
	sums, startTime := make([]int64, int(run.Duration.Seconds()*float64(run.Rate))), time.Now()
	for index := 0; index < len(sums) && ctx.Err() == nil; index++ {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(run.Rate))
		time.Sleep(time.Until(dueTime))
		calls.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
			defer cancel()
			sums[index], err = clients[index%len(clients)].Increment(ctx, counterKey, 1)
			mutex.Lock()
			defer mutex.Unlock()
			latencies[index%len(clients)].Record(time.Since(dueTime))
			return err
		})
	}
	if err := errors.Join(calls.Wait(), ctx.Err()); err != nil {
		return err
	}
	run.Report.AddFigure("increments_per_s", float64(len(sums))/time.Since(startTime).Seconds())
	slices.Sort(sums)
	for index, sum := range sums {
		if sum != int64(index+1) {
			run.Ledger.ReportViolation("increment %d returned %d", index+1, sum)
		}
	}
	table := run.Report.AddTable("region", "increments", "p50_ms", "p99_ms")
	for index, gateway := range run.Gateways {
		table.AddRow(gateway.Region, float64(latencies[index].GetCount()), latencies[index].GetPercentile(50), latencies[index].GetPercentile(99))
	}
	return nil
}
