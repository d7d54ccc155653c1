package bench

import (
	"context"
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// transferPhase is an interval of the transfer scenario. Its name starts the names of its figures.
type transferPhase struct {
	name        string
	measure     func(context.Context) error
	from, until time.Duration
}

// measureTransfers times an import and a copy across regions, and how much each delays other writes.
// A gateway replies once it has applied a write, so the reply latency is its write-to-visible time.
func measureTransfers(ctx context.Context, run *Run) error {
	region := getLastRegion(run.Topology)
	if replica, isFound := run.removeGateway(region); isFound {
		if err := run.Cluster.RemoveReplica(ctx, replica); err != nil {
			return err
		}
	}
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	var joiner *Joiner
	phases := []*transferPhase{
		{name: "idle", measure: func(ctx context.Context) error { return waitForDuration(ctx, run.Duration) }},
		{name: "import", measure: run.importDataset},
		{name: "copy", measure: func(ctx context.Context) (err error) {
			if joiner, err = run.StartJoiner(ctx, region); err != nil {
				return err
			}
			return errors.Join(joiner.WaitUntilComplete(ctx), joiner.Client.Close())
		}},
	}
	for _, phase := range phases {
		if err := run.measurePhase(ctx, phase); err != nil {
			return err
		}
	}
	load.Stop()
	for _, phase := range phases[1:] {
		run.Report.AddFigure(phase.name+"_mb_per_s", float64(run.KeyCount*run.ValueSize)/1e6/(phase.until-phase.from).Seconds())
	}
	for _, phase := range phases {
		run.Report.AddFigure(phase.name+"_ack_over_floor_p99_ms", load.getWorstExcess(phase.from, phase.until))
	}
	run.AddJoinFigures([]*Joiner{joiner})
	load.AddFigures()
	return run.readEveryKey(ctx, joiner.Endpoint)
}

// measurePhase also reports the rate that the busiest path delivered, with headers, parity and retransmissions.
func (r *Run) measurePhase(ctx context.Context, phase *transferPhase) error {
	phase.from = workload.GetTime()
	statistics, err := r.collectPathStatistics(func() error { return phase.measure(ctx) })
	phase.until = workload.GetTime()
	var byteCount int64
	for _, path := range statistics {
		byteCount = max(byteCount, path.DeliveredBytes)
	}
	if byteCount > 0 {
		r.Report.AddFigure(phase.name+"_path_mb_per_s", float64(byteCount)/1e6/(phase.until-phase.from).Seconds())
	}
	return err
}
