// Package files keeps each key of an agent in a file, and runs the command that makes a server load them (I19).
package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// retryDelay follows a failure, unless the records change.
const retryDelay = time.Second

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
	options         Options
	snapshotChanged syncutil.Wakeup
	hasFiles        atomic.Bool
	// inheritedCursor is that of the files of an earlier process, or 0.
	inheritedCursor uint64
	// directory and switched, the snapshot that its link names, belong to Run.
	directory *directory
	switched  *delivery.Snapshot

	mutex sync.Mutex
	// activated has been switched to and reloaded. rejected is a later snapshot that has failed, or nil.
	current, activated, rejected *delivery.Snapshot
	problem                      string
}

// Open locks the directory. The files of an earlier process stay until the first snapshot.
func Open(options Options) (*Output, error) {
	opened, err := openDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	return &Output{options: options, snapshotChanged: syncutil.NewWakeup(), directory: opened, inheritedCursor: opened.cursor}, nil
}

// Close follows the end of Run, and leaves the files.
func (o *Output) Close() error { return o.directory.close() }

// HasFiles reports whether this process has made its first switch.
func (o *Output) HasFiles() bool { return o.hasFiles.Load() }

// WasRemoved reports whether the files of an earlier process had reached version, and key has no file.
func (o *Output) WasRemoved(key string, version uint64) bool {
	if version > o.inheritedCursor {
		return false
	}
	_, err := o.directory.root.Stat(path.Join(currentName, key))
	return errors.Is(err, fs.ErrNotExist)
}

// SetSnapshot does not wait for the delivery, which may skip to a later snapshot.
func (o *Output) SetSnapshot(snapshot *delivery.Snapshot) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.current == nil || o.current.Generation != snapshot.Generation {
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

// Run delivers snapshots until ctx ends.
func (o *Output) Run(ctx context.Context) {
	o.snapshotChanged.Wait(ctx)
	for clock.Sleep(ctx, time.Until(o.directory.getSwitchTime())) {
		o.mutex.Lock()
		snapshot := o.current
		o.mutex.Unlock()
		err := o.deliverSnapshot(ctx, snapshot)
		o.recordOutcome(snapshot, err)
		if err != nil && !errors.Is(err, errInvalidKey) {
			syncutil.Wait(ctx, o.snapshotChanged, retryDelay)
		} else {
			o.snapshotChanged.Wait(ctx)
		}
	}
}

func (o *Output) deliverSnapshot(ctx context.Context, snapshot *delivery.Snapshot) error {
	if o.activated != nil && o.activated.Generation == snapshot.Generation { // Only Run changes activated.
		return nil
	}
	if snapshot.IsBefore(o.directory.clusterID, o.directory.cursor) {
		return fmt.Errorf("the files have cursor %d, and the agent's replica only %d", o.directory.cursor, snapshot.Position.Cursor)
	}
	// Files carry no validity time. Existing ones still get each change, which may be a revocation.
	if snapshot.HasUnknownTTL && o.directory.currentPath == "" {
		return errors.New("the TTL of a key may have passed, so the first files wait; if tidemark status says that TTLs are suspended, run tidemark admin resume-ttls")
	}
	if o.switched == nil || o.switched.Generation != snapshot.Generation {
		if err := o.directory.switchTree(snapshot); err != nil {
			return err
		}
		o.switched = snapshot
		o.hasFiles.Store(true)
	}
	if o.options.ReloadCommand == "" {
		return nil
	}
	return runReloadCommand(ctx, o.options, o.switched.Position.Cursor)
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
