package continuous

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// journalDownloadCount hides the latency of a store with an object for each second. It bounds their memory to 512 MiB.
const journalDownloadCount = 16

// ReplayOptions configures Replay.
type ReplayOptions struct {
	Objects objectstore.Store
	Target  Target
	// ScratchDirectory receives a store, which the caller removes after it has read the result's records.
	ScratchDirectory string
	// History, without a store, is the archive that receives the replayed changes.
	History archive.Options
	// UsesNewestSnapshot reads no objects for the sake of the history alone.
	UsesNewestSnapshot bool
}

// Result is the state at a Target.
type Result struct {
	*backup.Backup
	// Time is the writer's clock at the last batch.
	Time time.Time
	// HistoryCursor is the cursor after which the changes were replayed.
	HistoryCursor uint64
	// MissingIndex, if not 0, is that of an absent batch before HistoryCursor, with which the history would be longer.
	MissingIndex uint64
	// SnapshotErrors describes the damaged snapshots that the restore has passed over.
	SnapshotErrors []error
}

// replayer applies a backup to a store, as a voter would. So the store verifies the hash chain and each digest (I8).
type replayer struct {
	options ReplayOptions
	store   *store.Store
	history *archive.Archive
	result  Result
}

// Replay returns the state at options.Target, or an error if any object that it needs is missing, corrupt or foreign.
func Replay(ctx context.Context, options ReplayOptions) (Result, error) {
	r := repository{options.Objects}
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return Result{}, err
	}
	replay := &replayer{options: options}
	p, err := replay.loadPlannedSnapshot(ctx, r, c)
	if err != nil {
		return Result{}, err
	}
	err = replay.applyJournal(ctx, r, p)
	if err == nil && !options.Target.Time.IsZero() {
		err = r.checkTimeIsUnique(ctx, c, options.Target.Time, replay.store.GetHead().Position)
	}
	if err == nil && !options.Target.Time.IsZero() {
		err = r.checkTimeWasNotPassed(ctx, c, options.Target.Time, p.snapshot)
	}
	if err := errors.Join(err, replay.history.Close(), replay.store.Close()); err != nil {
		return Result{}, err
	}
	replay.result.MissingIndex = p.missingIndex
	return replay.completeResult(ctx)
}

// loadPlannedSnapshot passes over a snapshot only if a follower has reported it damaged, and it still is.
func (r *replayer) loadPlannedSnapshot(ctx context.Context, objects repository, c *catalog) (plan, error) {
	historySize := cmp.Or(r.options.History.MaxBytes, archive.DefaultMaxBytes)
	if r.options.UsesNewestSnapshot {
		historySize = -1
	}
	for {
		p, err := c.planRestore(r.options.Target, historySize, cmp.Or(r.options.History.MaxAge, archive.DefaultMaxAge))
		if err != nil {
			return p, errors.Join(append([]error{err}, r.result.SnapshotErrors...)...)
		}
		if p.snapshot.IsDamaged {
			if err := objects.verifySnapshot(ctx, p.snapshot); isDamage(err) {
				r.result.SnapshotErrors = append(r.result.SnapshotErrors, err)
				c.head.Index = c.getEndIndex()
				c.snapshots = slices.DeleteFunc(c.snapshots, func(snapshot manifest) bool { return snapshot == p.snapshot })
				continue
			}
		}
		if err := r.loadSnapshot(ctx, objects, p.snapshot); err != nil {
			return p, fmt.Errorf("%s: %w", p.snapshot.getName(), err)
		}
		return p, nil
	}
}

func (r *replayer) loadSnapshot(ctx context.Context, objects repository, snapshot manifest) error {
	opened, err := backup.Open(&partReader{ctx: ctx, repository: objects, snapshot: snapshot})
	if err != nil {
		return err
	}
	origin := &store.Origin{Position: snapshot.Position}
	clusterID, _ := hex.DecodeString(snapshot.ClusterID) // A wrong ID fails at the first batch.
	copy(origin.ClusterID[:], clusterID)
	options := store.Options{
		FS: vfs.OS{}, Directory: r.options.ScratchDirectory, Clock: clock.System{}, PurgeInterval: 24 * time.Hour,
		GetSpareDiskSize: func() int64 {
			space, _ := vfs.GetSpace(r.options.ScratchDirectory) // After an error there is none.
			return space.AvailableSize/2 - space.GetReservedSize()
		},
	}
	content := store.Content{Cursor: snapshot.Position.Cursor, Cluster: opened.Cluster, Records: opened.ReadRecords, CompressesValues: true, Origin: origin}
	if err := store.Restore(options, content); err != nil {
		return err
	}
	r.store, err = store.Open(options)
	if err != nil {
		return err
	}
	r.result.Backup, r.result.Time, r.result.HistoryCursor = opened, snapshot.Time, snapshot.Position.Cursor
	r.result.Header = &api.Header{ClusterId: snapshot.ClusterID, Cursor: snapshot.Position.Cursor}
	historyOptions := r.options.History
	historyOptions.Store, historyOptions.LastCursor = r.store, r.options.Target.Cursor
	r.history, err = archive.Open(historyOptions)
	return err
}

func listJournalObjects(journal []journalObject) iter.Seq2[journalObject, error] {
	return func(yield func(journalObject, error) bool) {
		for _, object := range journal {
			if !yield(object, nil) {
				return
			}
		}
	}
}

// readJournal yields the batches of each object of journal, in order. The caller cancels ctx to end the downloads.
func (r repository) readJournal(ctx context.Context, journal []journalObject, clusterID string) iter.Seq2[[]batch.Batch, error] {
	download := func(object journalObject) ([]batch.Batch, error) { return r.readBatches(ctx, object, clusterID) }
	return syncutil.MapInOrder(listJournalObjects(journal), journalDownloadCount, download)
}

func (r *replayer) applyJournal(ctx context.Context, objects repository, p plan) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for batches, err := range objects.readJournal(ctx, p.journal, p.snapshot.ClusterID) {
		if err != nil && r.result.Header.Cursor == r.options.Target.Cursor && isDamage(err) {
			return nil // The target is the last state before the damage.
		} else if err != nil {
			return fmt.Errorf("after cursor %d: %w", r.result.Header.Cursor, err)
		}
		// The store trims only here, so it retains the target's cursor within the last batch.
		if err := runToCompletion(r.store.Maintain); err != nil {
			return err
		}
		isFinished, err := r.applyBatches(batches)
		if err != nil {
			return err
		}
		if err := runToCompletion(r.history.Maintain); err != nil || isFinished {
			return err
		}
	}
	return p.checkEnd(r.options.Target, r.store.GetHead().Position, r.result.Time)
}

func runToCompletion(runStep func() (hasMore bool, err error)) error {
	for {
		if hasMore, err := runStep(); !hasMore || err != nil {
			return err
		}
	}
}

// applyBatches reports whether it has found the first batch that exceeds the target.
func (r *replayer) applyBatches(batches []batch.Batch) (isFinished bool, _ error) {
	target := r.options.Target
	for _, next := range batches {
		previous := r.store.GetHead()
		if next.GetIndex() <= previous.Index {
			continue
		}
		// Even a batch that is not applied must be the next one, because it proves that the target is reached.
		if err := next.CheckFollows(previous.Position); err != nil {
			return false, err
		}
		isFinished = target.isBefore(next.GetPosition().Cursor, next.GetTime())
		if isFinished && target.Cursor <= previous.Cursor {
			return true, nil
		}
		if err := r.store.Apply(next); err != nil {
			return false, err
		}
		r.result.Header.Cursor, r.result.Cluster = next.GetPosition().Cursor, r.store.GetHead().Cluster
		applied := partialBatch{Batch: next, cursor: next.GetPosition().Cursor}
		if isFinished {
			applied = newPartialBatch(next, target.Cursor)
			r.result.Header.Cursor, r.result.Cluster.State = target.Cursor, previous.State.ApplyChanges(applied.listStateChanges()...)
		}
		if !next.GetTime().IsZero() {
			r.result.Time = next.GetTime()
		}
		r.addRequestIDs(applied)
		if isFinished {
			break
		}
	}
	return isFinished, nil
}

// addRequestIDs omits an ID after the restored cursor, whose write would be reported as saved although it is lost.
func (r *replayer) addRequestIDs(applied partialBatch) {
	retained, uptime := r.result.RetainedRequests, r.result.Cluster.Uptime
	for entry := range applied.GetEntries() {
		if !entry.IsRetained || !applied.hasEntry(entry) {
			continue
		}
		if _, exists := retained.Lookup(entry.RequestID); !exists { // A snapshot can have the IDs of later refusals.
			retained.SetNumbers(entry.RequestID, entry.Numbers)
			retained.Add(requests.Entry{ID: entry.RequestID, RequestResult: entry.RequestResult}, requests.NewRetention(uptime, entry.Author))
		}
	}
	retained.RemoveExpired(uptime)
}

// completeResult makes the result read its records from the store.
func (r *replayer) completeResult(ctx context.Context) (Result, error) {
	allKeys, cursor := kv.NewPrefixRange(nil), r.result.Header.Cursor
	r.result.RecordCount, r.result.HasKeyWithTTL = 0, false
	err := r.store.Scan(allKeys, store.ScanOptions{Cursor: cursor}, func(record kv.Record) bool {
		r.result.RecordCount++
		r.result.HasKeyWithTTL = r.result.HasKeyWithTTL || lease.IsTTLDeadline(record.Lease)
		return true
	})
	r.result.ReadRecords = func(yield func(kv.Record, error) bool) {
		isStopped := false
		err := r.store.Scan(allKeys, store.ScanOptions{Cursor: cursor, WithValues: true}, func(record kv.Record) bool {
			isStopped = !yield(record, ctx.Err())
			return !isStopped
		})
		if err != nil && !isStopped {
			yield(kv.Record{}, err)
		}
	}
	return r.result, err
}
