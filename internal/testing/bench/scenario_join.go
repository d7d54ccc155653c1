package bench

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// PreloadCursor is the cursor of a preloaded store, and the highest version in it.
	PreloadCursor = 1 << 30
	// overwriteCount imports of the small data set make a journal of 30 GB.
	overwriteCount = 15
)

// generatePreload yields every key once, in key order, and records the writes as saved.
func generatePreload(ledger *workload.Ledger, keyCount int) iter.Seq[workload.Record] {
	return func(yield func(workload.Record) bool) {
		slog.Info("preloading", "records", keyCount)
		keys, keyIndexes := make([][]byte, keyCount), make([]uint32, keyCount)
		for index := range keys {
			keys[index], keyIndexes[index] = ledger.GenerateKey(uint32(index)), uint32(index)
		}
		slices.SortFunc(keyIndexes, func(a, b uint32) int { return bytes.Compare(keys[a], keys[b]) })
		// Generating the values takes about as long as storing them, so the two overlap.
		records, done := make(chan workload.Record, 1024), make(chan struct{})
		defer close(done)
		go func() {
			defer close(records)
			for position, keyIndex := range keyIndexes {
				write, record := ledger.Begin(keyIndex, 0, 0)
				record.Version = uint64(PreloadCursor - keyCount + position + 1)
				ledger.Complete(write, workload.Saved, record.Version)
				select {
				case records <- record:
				case <-done:
					return
				}
			}
		}()
		for record := range records {
			if !yield(record) {
				return
			}
		}
	}
}

func measureJoinAfterOverwrites(ctx context.Context, run *Run) error {
	for range overwriteCount {
		if err := run.Import(ctx); err != nil {
			return err
		}
	}
	run.Report.Figures = nil // The time of each import is of no interest.
	return measureJoin(ctx, run)
}

// measureJoin runs the load for the run's duration, so that trimming is active, and then joins one
// replica. Afterwards it reads every key from the joiner and checks it against the ledger.
func measureJoin(ctx context.Context, run *Run) error {
	source := run.Gateways[len(run.Gateways)-1] // A joiner beside the writer would copy from another region.
	inspector := run.newInspector()
	defer inspector.pool.Close()
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	if err := waitForDuration(ctx, run.Duration); err != nil {
		return err
	}
	before, err := inspector.probeNode(ctx, source.Endpoint)
	if err != nil {
		return err
	}
	joiner, err := run.StartJoiner(ctx, source.Region)
	if err != nil {
		return err
	}
	defer joiner.Client.Close()
	observer, err := run.StartObserver(ctx, joiner.Gateway, 0)
	if err != nil {
		return err
	}
	if err := joiner.WaitUntilComplete(ctx); err != nil {
		return err
	}
	after, sourceErr := inspector.probeNode(ctx, source.Endpoint)
	joined, joinerErr := inspector.probeNode(ctx, joiner.Endpoint)
	if err := errors.Join(sourceErr, joinerErr, addJoinerFigures(run, joiner)); err != nil {
		return err
	}
	addJournalFigures(run, before, after, joined)
	load.Stop()
	if err := run.FinishObservers(ctx, []*Observer{observer}); err != nil {
		return err
	}
	run.AddVisibilityFigures([]*Observer{observer})
	load.AddFigures()
	return run.readEveryKey(ctx, joiner.Endpoint)
}

func addJoinerFigures(run *Run, joiner *Joiner) error {
	run.AddJoinFigures([]*Joiner{joiner})
	diskMB, diskErr := measureDiskMB(joiner.DataDirectory)
	usage, usageErr := SampleUsage(joiner.PID)
	run.Report.AddFigure("joiner_disk_mb", diskMB)
	run.Report.AddFigure("joiner_mb_per_s", diskMB/joiner.CompleteAfter.Seconds())
	run.Report.AddFigure("joiner_cpu_s", usage.CPUSeconds)
	run.Report.AddFigure("joiner_anonymous_mb", usage.AnonymousMB)
	return errors.Join(diskErr, usageErr)
}

// addJournalFigures takes the source's status before and after the join, and the joiner's after it.
func addJournalFigures(run *Run, before, after, joined *peerpb.NodeStatus) {
	run.Report.AddFigure("writes_during_join", float64(after.Head.Cursor-before.Head.Cursor))
	run.Report.AddFigure("trimmed_during_join", float64(after.TrimCursor-before.TrimCursor))
	run.Report.AddFigure("trimmed_past_cut", float64(max(after.TrimCursor, before.Head.Cursor)-before.Head.Cursor))
	run.Report.AddFigure("snapshots_installed", float64(joined.SnapshotCount))
	run.Report.AddFigure("wan_bootstrap_mb", float64(joined.WanBootstrapBytes)/1e6)
}

// readEveryKey checks the whole contents of node, once no write is in flight.
func (r *Run) readEveryKey(ctx context.Context, node Endpoint) error {
	slog.Info("reading every key", "node", node.Name)
	const window = 128 // Keeps the responses in flight small with large values.
	group, ctx := errgroup.WithContext(ctx)
	for first := range readerCount {
		group.Go(func() error {
			client, err := r.Cluster.Connect(node)
			if err != nil {
				return err
			}
			defer client.Close()
			if err := r.waitForSavedWrites(ctx, Gateway{Endpoint: node, Client: client}); err != nil {
				return err
			}
			reader := r.NewReader(client, window)
			for keyIndex := first; keyIndex < r.KeyCount && ctx.Err() == nil; keyIndex += readerCount {
				reader.Read(uint32(keyIndex), r.Ledger.GetSavedVersion(), nil)
			}
			return reader.Wait()
		})
	}
	r.Report.AddFigure("keys_checked", float64(r.KeyCount))
	return group.Wait()
}
