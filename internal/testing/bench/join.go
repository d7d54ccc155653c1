package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// maxServingLag is how far behind the newest saved write a joiner may be to count as serving.
const maxServingLag = 500 * time.Millisecond

// Joiner is a replica that started empty during a run.
type Joiner struct {
	Gateway
	// ServingAfter and CompleteAfter are measured from the request to start the process.
	ServingAfter, CompleteAfter time.Duration

	startedAt time.Duration
}

// StartJoiner starts an empty replica in region, and returns once it is serving: it is within
// maxServingLag of the newest saved write, and has answered a checked read of a random key.
func (r *Run) StartJoiner(ctx context.Context, region string) (*Joiner, error) {
	joiner := &Joiner{startedAt: workload.GetTime()}
	joiner.RegionIndex = slices.Index(r.Topology.Regions, region)
	var err error
	if joiner.Endpoint, err = r.Cluster.AddReplica(ctx, region); err != nil {
		return nil, err
	}
	if err := r.waitUntilReady(ctx, joiner.Endpoint); err != nil {
		return nil, err
	}
	if joiner.Client, err = r.Cluster.Connect(joiner.Endpoint); err != nil {
		return nil, err
	}
	random := r.NewRandom()
	err = WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
		status, err := joiner.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if saved := r.Ledger.GetSavedVersion(); status.Cursor+uint64(maxServingLag.Seconds()*float64(r.Rate)) < saved {
			return fmt.Errorf("%s is at cursor %d, far below saved version %d", joiner.Name, status.Cursor, saved)
		}
		reader := r.NewReader(joiner.Client, 1)
		reader.Read(random.Uint32N(uint32(r.KeyCount)), 0, nil)
		return reader.Wait()
	})
	if err != nil {
		return nil, errors.Join(err, joiner.Client.Close())
	}
	joiner.ServingAfter = workload.GetTime() - joiner.startedAt
	return joiner, nil
}

// waitUntilReady polls with a client of its own. A client that the node has refused backs off
// for up to a second, which would count as the node's time.
func (r *Run) waitUntilReady(ctx context.Context, node Endpoint) error {
	client, err := r.Cluster.Connect(node)
	if err != nil {
		return err
	}
	defer client.Close()
	return WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
		_, err := client.GetStatus(ctx)
		return err
	})
}

// WaitUntilComplete waits until the joiner stores every value.
func (j *Joiner) WaitUntilComplete(ctx context.Context) error {
	err := WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
		status, err := j.Client.GetStatus(ctx)
		if err == nil && !status.IsComplete {
			err = fmt.Errorf("%s is not complete", j.Name)
		}
		return err
	})
	j.CompleteAfter = workload.GetTime() - j.startedAt
	if err == nil {
		slog.Info("joined", "node", j.Name, "serving", j.ServingAfter, "complete", j.CompleteAfter)
	}
	return err
}

// AddJoinFigures reports the times of each complete joiner, their median and the worst.
func (r *Run) AddJoinFigures(joiners []*Joiner) {
	if len(joiners) == 0 {
		return
	}
	table := r.Report.AddTable("join", "serving_s", "complete_s")
	for _, joiner := range joiners {
		table.AddRow(joiner.Name, joiner.ServingAfter.Seconds(), joiner.CompleteAfter.Seconds())
	}
	r.Report.AddFigure("joins", float64(len(joiners)))
	for _, column := range table.Columns {
		sorted := slices.Sorted(slices.Values(table.GetColumn(column)))
		r.Report.AddFigure("median_join_"+column, sorted[len(sorted)/2])
		r.Report.AddFigure("worst_join_"+column, sorted[len(sorted)-1])
	}
}
