package bench

import (
	"context"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// measureWatchCatchUp runs the load for the run's duration, and then watches the home gateway from
// the cursor at which the load started. It times that watch until it has every write that was saved
// when it opened, and the live watches of all gateways from then until warmUp later.
func measureWatchCatchUp(ctx context.Context, run *Run) error {
	home := run.GetHomeGateway()
	status, err := home.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	if err := waitForDuration(ctx, run.Duration); err != nil {
		return err
	}
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	if home.Client, err = run.Cluster.Connect(home.Endpoint); err != nil { // The backlog must not share a connection with a live watch.
		return err
	}
	defer home.Client.Close()
	if err := waitForDuration(ctx, warmUp); err != nil {
		return err
	}

	openedAt, savedVersion := workload.GetTime(), run.Ledger.GetSavedVersion()
	lagging := run.startObserverAfter(ctx, home, status.Cursor, openedAt)
	if err := lagging.waitForVersion(ctx, savedVersion); err != nil {
		return err
	}
	catchUpTime := workload.GetTime() - openedAt
	if err := waitForDuration(ctx, warmUp); err != nil {
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, append(observers, lagging)); err != nil {
		return err
	}
	run.Report.AddFigure("events_behind", float64(run.Ledger.CountWatchedVersions(status.Cursor, savedVersion)))
	run.Report.AddFigure("catch_up_s", catchUpTime.Seconds())
	run.AddVisibilityFigures(observers)
	load.AddFigures()
	return nil
}
