package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dosmark/tidemark/client"
)

// keyChange is a change of key at cursor. With an empty key it stands for every change at that cursor.
type keyChange struct {
	cursor uint64
	key    string
}

// foreignWriteDetector watches Prefix in Tidemark for the writes that the migration has not made. The lock
// does not rule them out, since a client can remove it, or name it in its own transaction. It is safe for concurrent use.
type foreignWriteDetector struct {
	mutex sync.Mutex
	// own and observed hold the changes that checkWrites has not matched yet. An event can precede the result of its write.
	own      map[keyChange]bool
	observed []keyChange
	// observed is complete through watchCursor.
	watchCursor uint64
	watchError  error
	// isStale means that writes after watchCursor may exist which the watch cannot receive.
	isStale bool
}

// startForeignWriteDetector covers the writes after the current state, until ctx ends.
func (m *Migration) startForeignWriteDetector(ctx context.Context) *foreignWriteDetector {
	d := &foreignWriteDetector{own: map[keyChange]bool{}, watchCursor: m.stateVersion}
	updates := m.Destination.Watch(ctx, m.Prefix, m.stateVersion)
	go func() {
		for update, err := range updates {
			update.Events = slices.DeleteFunc(update.Events, func(event client.Event) bool { return strings.HasPrefix(event.Key, m.StatePrefix) })
			d.observeUpdate(update, err)
		}
	}()
	return d
}

// observeUpdate keeps one put of each transaction, or all its deletes if it has no put.
func (d *foreignWriteDetector) observeUpdate(update client.Update, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watchCursor, d.watchError, d.isStale = max(d.watchCursor, update.Cursor), err, update.Stale
	putKeys := map[uint64]string{}
	for _, event := range update.Events {
		if !event.Deleted {
			putKeys[event.Cursor] = event.Key
		}
	}
	for _, event := range update.Events {
		if putKey, hasPut := putKeys[event.Cursor]; !hasPut || putKey == event.Key {
			d.observed = append(d.observed, keyChange{event.Cursor, event.Key})
		}
	}
}

// recordOwnWrite takes the result of a transaction. One that only deletes absent keys returns the cursor of an earlier, perhaps foreign, write.
func (d *foreignWriteDetector) recordOwnWrite(cursor uint64, changes []client.Operation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.ContainsFunc(changes, func(change client.Operation) bool { return !isDelete(change) }) {
		d.own[keyChange{cursor: cursor}] = true
		return
	}
	for _, change := range changes {
		d.own[keyChange{cursor, change.Key}] = true
	}
}

// checkWrites returns errInterrupted if a foreign write was or may have been saved. No write of the migration may be in flight.
// checkedCursor is 0 while the watch is stale.
func (d *foreignWriteDetector) checkWrites() (checkedCursor uint64, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, change := range d.observed {
		if !d.own[keyChange{cursor: change.cursor}] && !d.own[change] {
			return 0, fmt.Errorf("%w by a write of key %.256q in Tidemark at cursor %d, which the migration has not made", errInterrupted, change.key, change.cursor)
		}
	}
	d.observed = nil
	maps.DeleteFunc(d.own, func(change keyChange, _ bool) bool { return change.cursor <= d.watchCursor })
	switch {
	case errors.Is(d.watchError, client.ErrTrimmed):
		return 0, fmt.Errorf("%w: watch Tidemark's keys: %w", errInterrupted, d.watchError)
	case d.watchError != nil:
		return 0, fmt.Errorf("watch Tidemark's keys: %w", d.watchError)
	case d.isStale:
		return 0, nil
	}
	return d.watchCursor, nil
}
