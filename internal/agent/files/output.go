// Package files keeps each key of an agent in a file, and runs the command that makes a server load them (I19).
package files

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// retryDelay follows a failure, unless the records change. It is also the interval at which the directory is checked.
const retryDelay = time.Second

// overdueFileDelay is how long a file whose TTL has ended before Open waits for the first snapshot, since its key may have been put again.
const overdueFileDelay = 10 * time.Second

// Options configures an Output.
type Options struct {
	// Directory is an absolute path.
	Directory string
	// ReloadCommand, if set, is a shell command that succeeds once the consumer enforces the current files.
	ReloadCommand string
	ReloadTimeout time.Duration
	// Changed is notified when the result of GetActivation may have changed.
	Changed syncutil.Wakeup
}

// Output is safe for concurrent use.
type Output struct {
	options           Options
	snapshotChanged   syncutil.Wakeup
	hasFiles          atomic.Bool
	hasInheritedFiles bool
	// inheritedDeadlines has the TTLDeadline of each file of an earlier process, or the end of overdueFileDelay if that had passed at Open. It is immutable.
	inheritedDeadlines map[string]int64
	// directory, needsReload and switched, the latest snapshot that its link has named, belong to Run.
	needsReload bool
	directory   *directory
	switched    *delivery.Snapshot

	mutex sync.Mutex
	// activated has been switched to and reloaded. rejected is a later snapshot that has failed, or nil.
	current, activated, rejected *delivery.Snapshot
	problem                      string
	// expiryDeadlines merges Snapshot.ExpiryDeadlines of the generations that Run has not taken.
	expiryDeadlines map[string]int64
}

// Open locks the directory. The files of an earlier process stay until the first snapshot, or the end of their TTL.
func Open(options Options) (*Output, error) {
	opened, err := openDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	o := &Output{
		options: options, snapshotChanged: syncutil.NewWakeup(), directory: opened, hasInheritedFiles: opened.currentPath != "",
		inheritedDeadlines: map[string]int64{}, expiryDeadlines: map[string]int64{},
	}
	if now := time.Now(); opened.loadRecords() == nil && opened.records != nil { // The first snapshot replaces an unreadable tree.
		opened.records.ScanPrefix("", func(record *recordset.Record) bool {
			if record.TTLDeadline > now.UnixMilli() {
				o.inheritedDeadlines[record.Key] = record.TTLDeadline
			} else if record.TTLDeadline != 0 {
				o.inheritedDeadlines[record.Key] = now.Add(overdueFileDelay).UnixMilli()
				markOverdueFile(opened.root, opened.currentPath, record)
			}
			return true
		})
	}
	return o, nil
}

// Close follows the end of Run, and leaves the files.
func (o *Output) Close() error { return o.directory.close() }

// HasFiles reports whether this process has made its first switch.
func (o *Output) HasFiles() bool { return o.hasFiles.Load() }

// HasInheritedFiles reports whether an earlier process has left a tree.
func (o *Output) HasInheritedFiles() bool { return o.hasInheritedFiles }

// ReadRecord returns the current tree's file of key with version 0, or nil if it has no readable one.
// TTLDeadline is 0 if a read has replaced it before Open, and the file has no extended attribute.
func (o *Output) ReadRecord(key string) *recordset.Record {
	filePath := filepath.Join(o.options.Directory, currentName, key)
	info, err := os.Lstat(filePath)
	if err != nil || !info.Mode().IsRegular() || !filepath.IsLocal(key) {
		return nil
	}
	record := newFileRecord(key, info)
	if record.TTLDeadline == 0 {
		record.TTLDeadline = o.inheritedDeadlines[key]
	}
	if record.Value, err = os.ReadFile(filePath); err != nil {
		return nil
	}
	return record
}

// SetSnapshot does not wait for the delivery, which may skip to a later snapshot.
func (o *Output) SetSnapshot(snapshot *delivery.Snapshot) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.current == nil || o.current.Generation != snapshot.Generation {
		maps.Copy(o.expiryDeadlines, snapshot.ExpiryDeadlines)
		o.snapshotChanged.Notify()
	}
	o.current = snapshot
}

// GetActivation returns what the consumer of the files enforces. It must follow SetSnapshot.
func (o *Output) GetActivation() client.Activation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	activation := client.Activation{Position: o.current.GetPositionOf(o.activated), RejectedPosition: o.current.GetPositionOf(o.rejected), Problem: o.problem}
	if activation.Position != o.current.Position && o.problem == "" {
		activation.Problem = "the files are not synced, or the reload command has not ended"
	}
	return activation
}

// Run delivers snapshots until ctx ends. It may precede the first one.
func (o *Output) Run(ctx context.Context) {
	for ; ctx.Err() == nil; syncutil.Wait(ctx, o.snapshotChanged, o.getRetryDelay()) {
		err := o.restoreDirectory()
		if !clock.Sleep(ctx, time.Until(o.directory.getSwitchTime())) {
			return
		}
		o.directory.pruneRetiredTrees(time.Now()) // After a full disk, the delivery may need that space.
		o.mutex.Lock()
		snapshot := o.current
		o.directory.addExpiryDeadlines(o.expiryDeadlines)
		clear(o.expiryDeadlines)
		o.mutex.Unlock()
		if err == nil {
			err = o.deliverSnapshot(ctx, snapshot)
		}
		if snapshot != nil { // An earlier failure is repeated, and reported with the first snapshot.
			o.recordOutcome(snapshot, err)
		}
	}
}

// getRetryDelay shortens retryDelay to the next deadline of an inherited file.
func (o *Output) getRetryDelay() time.Duration {
	delay := retryDelay
	if o.HasFiles() {
		return delay
	}
	for _, deadline := range o.inheritedDeadlines {
		if remaining := time.Until(time.UnixMilli(deadline)); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}

// restoreDirectory makes the next delivery write all files, if the directory or its link has been replaced or removed.
func (o *Output) restoreDirectory() error {
	if o.directory.isIntact() {
		return nil
	}
	o.mutex.Lock()
	o.switched, o.activated = nil, nil
	o.mutex.Unlock()
	return o.directory.reopen()
}

// deliverSnapshot accepts nil before the first snapshot.
func (o *Output) deliverSnapshot(ctx context.Context, snapshot *delivery.Snapshot) error {
	if snapshot == nil {
		return o.removeExpiredInheritedFiles(ctx)
	}
	if o.activated != nil && o.activated.Generation == snapshot.Generation { // Only Run changes activated.
		return nil
	}
	if snapshot.IsBefore(o.directory.clusterID, o.directory.cursor) {
		err := fmt.Errorf("the files have cursor %d, and the agent's replica only %d", o.directory.cursor, snapshot.Position.Cursor)
		return errors.Join(err, o.removeExpiredInheritedFiles(ctx))
	}
	// Files carry no validity time. Existing ones still get each change, which may be a revocation.
	if snapshot.HasUnknownTTL && !o.hasInheritedFiles && !o.HasFiles() {
		return errors.New("the TTL of a key may have passed, so the first files wait; " + delivery.SuspensionAdvice)
	}
	if o.switched == nil || o.switched.Generation != snapshot.Generation {
		err := o.directory.switchTree(snapshot)
		if errors.Is(err, errInvalidKey) {
			return errors.Join(err, o.removeEndedKeys(ctx, snapshot))
		} else if err != nil {
			return errors.Join(err, o.removeEndedKeysAfterFailure(ctx, snapshot))
		}
		o.switched, o.needsReload = snapshot, true
		o.hasFiles.Store(true)
	}
	if err := o.reloadFiles(ctx); err != nil {
		return err
	}
	if !o.directory.isIntact() {
		return fmt.Errorf("the output directory %s or its link was replaced during the delivery", o.options.Directory)
	}
	return nil
}

// removeExpiredInheritedFiles ends the TTLs of an earlier process's files while no snapshot is as new as they are.
func (o *Output) removeExpiredInheritedFiles(ctx context.Context) error {
	if o.HasFiles() || o.directory.records == nil || len(o.inheritedDeadlines) == 0 {
		return nil
	}
	remaining, now := recordset.NewBuilder(*o.directory.records), time.Now().UnixMilli()
	for key, deadline := range o.inheritedDeadlines {
		if deadline <= now {
			remaining.DeleteRecord(key)
		}
	}
	return o.removeEndedKeys(ctx, &delivery.Snapshot{Records: remaining.Build()})
}

// removeEndedKeys keeps a rejected snapshot from extending a TTL.
func (o *Output) removeEndedKeys(ctx context.Context, rejected *delivery.Snapshot) error {
	isSwitched, err := o.directory.removeEndedKeys(rejected, time.Now())
	if err != nil {
		return err
	}
	o.needsReload = o.needsReload || isSwitched
	return o.reloadFiles(ctx)
}

// removeEndedKeysAfterFailure follows a switch that has failed, as for a value that does not fit the volume.
// It publishes a tree only for a change, since the failure recurs at each retry.
func (o *Output) removeEndedKeysAfterFailure(ctx context.Context, rejected *delivery.Snapshot) error {
	currentPath, wasPublished := o.directory.currentPath, o.directory.isPublished
	if err := o.restoreDirectory(); err != nil {
		return err
	}
	o.directory.isPublished = wasPublished && o.directory.currentPath == currentPath
	return o.removeEndedKeys(ctx, rejected)
}

func (o *Output) reloadFiles(ctx context.Context) error {
	if !o.needsReload || o.options.ReloadCommand == "" {
		return nil
	}
	err := runReloadCommand(ctx, o.options, o.directory.cursor)
	o.needsReload = err != nil
	return err
}

func (o *Output) recordOutcome(snapshot *delivery.Snapshot, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err == nil {
		o.activated, o.rejected, o.problem = snapshot, nil, ""
	} else {
		o.rejected, o.problem = snapshot, err.Error()
	}
	o.options.Changed.Notify()
}
