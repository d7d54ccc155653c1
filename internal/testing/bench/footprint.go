package bench

import (
	"context"
	"time"
)

// The phases of a replica's measurement, in multiples of the run's duration. With the default of 5 s
// at peak, the first lasts until the replica's history is full and compaction has begun, and the
// second includes several checkpoints and garbage collections.
const (
	afterJoinIntervalCount = 11
	steadyIntervalCount    = 4
)

// fillRelaySlots starts the second relay of the home region, so that the next joiner there is a leaf.
// A relay receives the journal twice and sends it on; the main job reports that cost.
func fillRelaySlots(ctx context.Context, run *Run) error {
	if run.System.IsPeer {
		return nil
	}
	relay, err := run.StartJoiner(ctx, run.Topology.PreferredWriterRegion)
	if err != nil {
		return err
	}
	return relay.Client.Close()
}

// measureFootprint reports the resources of a replica that has just become complete and serves no
// reads: first while its history grows, then in steady state.
func measureFootprint(ctx context.Context, run *Run, node Endpoint) error {
	if err := addFootprintFigures(ctx, run, node, "after_join", afterJoinIntervalCount*run.Duration); err != nil {
		return err
	}
	if err := addFootprintFigures(ctx, run, node, "replica", steadyIntervalCount*run.Duration); err != nil {
		return err
	}
	diskMB, err := measureDiskMB(node.DataDirectory)
	run.Report.AddFigure("replica_disk_mb", diskMB)
	return err
}

func addFootprintFigures(ctx context.Context, run *Run, node Endpoint, prefix string, duration time.Duration) error {
	before, err := SampleUsage(node.PID)
	if err != nil {
		return err
	}
	after, peakMemory := before, before.AnonymousMB
	for time.Since(before.SampledAt) < duration {
		if err := waitForDuration(ctx, seriesInterval); err != nil {
			return err
		}
		if after, err = SampleUsage(node.PID); err != nil {
			return err
		}
		peakMemory = max(peakMemory, after.AnonymousMB)
	}
	run.Report.AddFigure(prefix+"_cores", after.GetCoresSince(before))
	run.Report.AddFigure(prefix+"_peak_anonymous_mb", peakMemory)
	return nil
}
