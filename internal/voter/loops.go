package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// retryInterval separates two attempts to catch up.
	retryInterval = time.Second

	// The store is synced, so that the log can be trimmed, after storeSyncSize
	// bytes or storeSyncAge. Each sync ends a segment file, so it must not be frequent.
	storeSyncSize          = 64 << 20
	storeSyncAge           = 30 * time.Second
	storeSyncCheckInterval = 2 * time.Second

	// staleLogInterval separates two records of one reason. With slow disks, a voter becomes stale before each saved batch.
	staleLogInterval = 10 * time.Second

	// faultSource names this package to the liveness tracker.
	faultSource = "voter"
)

// runDisk executes the disk tasks, one group commit at a time.
func (v *Voter) runDisk(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-v.diskTasks:
			startTime := time.Now()
			err := v.disk.Execute(task)
			v.options.Stages.RecordSince(stage.Sync, startTime)
			v.runCycle(func(core *Core) {
				v.stageTimer.observeSync()
				v.traces.observeSync()
				core.CompleteDiskTask(err)
			})
		}
	}
}

func (v *Voter) runStoreSync(ctx context.Context) {
	syncTime := v.options.Clock.GetElapsed()
	for {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-v.storeSyncRequests:
			isRequested = true
		// The interval is random because a quorum hides only the stalls that voters do not share.
		case <-time.After(clock.AddJitter(storeSyncCheckInterval)):
		}
		now := v.options.Clock.GetElapsed()
		if !isRequested && v.unsyncedSize.Load() < storeSyncSize && now < syncTime+storeSyncAge {
			continue
		}
		v.unsyncedSize.Store(0)
		syncTime = now
		durable, err := v.options.Store.Sync()
		v.runCycle(func(core *Core) {
			if err != nil {
				core.Fail(fmt.Errorf("sync the store: %w", err))
			} else {
				core.AllowTrim(durable.Index)
			}
		})
	}
}

// runStoreWriter serves the core's requests to apply and to catch up, and pauses so that the store never changes while the core is replaced.
func (v *Voter) runStoreWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case saved := <-v.applyTasks:
			membership := v.options.Store.GetHead().Membership
			startTime := time.Now()
			applied, err := ApplyBatches(v.options.Store, saved)
			v.options.Stages.RecordSince(stage.Apply, startTime)
			// After a reboot, only the store's durable head proves an admission saved, and a cold start needs that proof.
			if admitsOmittedSlot(membership, applied) {
				v.storeSyncRequests.Notify()
			}
			v.runCycle(func(core *Core) { core.CompleteApplyTask(applied, err) })
			v.logEpochStarts(applied)
		case <-v.catchUpRequests:
			if err := v.catchUp(ctx); err != nil {
				return err
			}
		case resumed := <-v.pauseRequests:
			<-resumed
		}
	}
}

// admitsOmittedSlot reports whether a record in applied gives an incarnation to a slot that had none.
// previous is the membership before applied, and is nil at index 0.
func admitsOmittedSlot(previous *batch.Membership, applied []batch.Batch) bool {
	for _, b := range applied {
		next := b.GetMembership()
		if next == nil {
			continue
		}
		for _, voter := range next.Voters {
			wasOmitted := func(old batch.Voter) bool { return old.Name == voter.Name && old.Incarnation.IsZero() }
			if previous != nil && slices.ContainsFunc(previous.Voters, wasOmitted) && !voter.Incarnation.IsZero() {
				return true
			}
		}
		previous = next
	}
	return false
}

func (v *Voter) logEpochStarts(applied []batch.Batch) {
	for _, b := range applied {
		if membership := b.GetMembership(); membership != nil && membership.EpochCause != nil {
			v.options.Logger.Info("writer changed", "writer", membership.GetWriter().Name, "epoch", b.GetEpoch(),
				"is_planned", membership.EpochCause.Planned, "reason", membership.EpochCause.Reason)
		}
	}
}

func (v *Voter) catchUp(ctx context.Context) error {
	v.options.Logger.Info("catching up from other voters", "index", v.options.Store.GetHead().Index)
	var addresses []string
	v.runCycle(func(core *Core) { addresses = core.ListCatchUpSources() })
	err := v.options.CatchUp(ctx, addresses)
	if store.IsMismatch(err) {
		return fmt.Errorf("catch up: %w", err)
	}
	if err != nil && ctx.Err() == nil {
		v.options.Logger.Warn("the catch-up failed and will be repeated if it is still needed", "error", err)
		clock.Sleep(ctx, retryInterval)
	}
	v.runCycle((*Core).CompleteCatchUp)
	return nil
}

// pauseStoreWriter returns once runStoreWriter has no task, or the voter has stopped. It starts none until resume is called.
func (v *Voter) pauseStoreWriter() (resume func()) {
	resumed := make(chan struct{})
	select {
	case v.pauseRequests <- resumed:
	case <-v.stopped:
	}
	return func() { close(resumed) }
}

// runDiskRecovery serves the core's requests to restart.
func (v *Voter) runDiskRecovery(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.restartRequests:
			if err := v.reopenDisk(ctx); err != nil {
				v.options.Logger.Error("the disk still fails", "error", err)
			}
		}
	}
}

// reopenDisk makes one attempt to rejoin the quorum. The failed core issues no disk task. It keeps
// publishing saved batches meanwhile, however slow the disk is, because its clients wait for those.
func (v *Voter) reopenDisk(ctx context.Context) error {
	if v.disk != nil {
		if err := v.disk.Close(); err != nil {
			v.options.Logger.Warn("closing the failed log", "error", err)
		}
		v.disk = nil
	}
	if err := v.options.Store.ReplaceLostFiles(ctx); err != nil {
		return err
	}
	if _, err := v.options.Store.GetRecoveredHead(); err != nil {
		return v.reopenWithStoreRecovery()
	}
	disk, recovered, err := v.openDisk()
	if err != nil {
		return err
	}
	defer v.pauseStoreWriter()()
	// The store has advanced since its sync. The new core syncs it before it resets the log, but counts its head at once as proof that nothing is lost.
	if v.lacksConfirmedBatch(recovered) {
		if _, err := v.options.Store.Sync(); err != nil {
			return errors.Join(fmt.Errorf("sync the store: %w", err), disk.Close())
		}
	}
	v.replaceCore(disk, recovered)
	return nil
}

// lacksConfirmedBatch reports whether the recovered log ends before a batch that this voter may have acknowledged.
func (v *Voter) lacksConfirmedBatch(recovered consensus.Recovered) (isLacking bool) {
	last := recovered.Base
	if count := len(recovered.Batches); count > 0 {
		last = recovered.Batches[count-1].GetPosition()
	}
	v.lock.Run(func() { isLacking = last.GetID().IsBefore(v.resumeRecord.Confirmed.GetID()) })
	return isLacking
}

// reopenWithStoreRecovery is for a store that could not read a file. It repeats its recovery, which may move its head.
func (v *Voter) reopenWithStoreRecovery() error {
	defer v.pauseStoreWriter()()
	position := v.options.Store.GetHead().Position
	disk, recovered, err := v.openDisk()
	if err == nil {
		v.replaceCore(disk, recovered)
	} else if v.options.Store.GetHead().Position != position {
		v.runCycle(v.adoptStoreHead)
	}
	return err
}

// runMonitor logs changes of the status and closes idle links.
func (v *Voter) runMonitor(ctx context.Context) {
	var previous consensus.Status
	loggedReason, logTime := "", time.Now()
	staleLevel := slog.LevelInfo // Every voter is stale when it starts.
	for clock.Sleep(ctx, consensus.ReportInterval) {
		var status consensus.Status
		if !v.runCycle(func(core *Core) {
			status = core.GetStatus()
			v.links.closeIdleLinks()
		}) {
			return
		}
		if status.StaleReason == "" {
			staleLevel = slog.LevelWarn
		} else if status.StaleReason != loggedReason || previous.StaleReason == "" && time.Since(logTime) >= staleLogInterval {
			loggedReason, logTime = status.StaleReason, time.Now()
			v.options.Logger.Log(ctx, staleLevel, "voter is stale", "reason", status.StaleReason, "bottlenecks", v.options.Monitor.DescribeBottlenecks())
		}
		if status.Admitted && !previous.Admitted {
			v.options.Logger.Info("voter admitted", "index", status.Watermark.Index)
		}
		previous = status
	}
}
