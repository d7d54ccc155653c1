package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	progressInterval = time.Second
	// maxChangeSize leaves room in a transaction for the lock and the progress.
	maxChangeSize = kv.MaxTransactionSize - 5*kv.MaxKeySize
)

var errOmittedDeletes = errors.New("etcd omitted the deletes of a compacted revision")

// changeSet is the effect of consecutive revisions.
type changeSet struct {
	changes map[string]client.Operation
	// size is at least that of the changes.
	size         int
	lastRevision int64
}

// hasRoomFor reports whether one transaction holds the set with events added.
func (s *changeSet) hasRoomFor(events []*mvccpb.Event) bool {
	return len(s.changes)+len(events) <= maxChangeCount && s.size+measureEvents(events) <= maxChangeSize
}

func isDelete(change client.Operation) bool {
	return change.Type == api.OperationType_OPERATION_TYPE_DELETE
}

func measureEvents(events []*mvccpb.Event) (size int) {
	for _, event := range events {
		size += len(event.Kv.Key) + len(event.Kv.Value)
	}
	return size
}

// followSource copies each revision after the state's, in order.
func (m *Migration) followSource(ctx context.Context, leasedCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch, err := startWatch(ctx, m.Source, m.Prefix, m.state.Revision+1, m.getTimeout())
	if err != nil {
		return err
	}
	m.mayMissDeletes = !watch.hasCompactedDeletes
	m.requiredCursor = m.stateVersion
	pending, progressTicks := &changeSet{changes: map[string]client.Operation{}}, time.Tick(progressInterval)
	for err == nil {
		select {
		case revision, isOpen := <-watch.revisions:
			if !isOpen {
				return watch.err
			}
			err = m.addRevision(ctx, pending, revision)
			if err == nil && len(watch.revisions) == 0 {
				err = m.saveWatchedChanges(ctx, pending)
			}
		case <-progressTicks:
			err = m.reportProgress(ctx, watch, leasedCount)
		}
	}
	return err
}

// addRevision keeps revision in one transaction, unless it exceeds the limits by itself.
func (m *Migration) addRevision(ctx context.Context, pending *changeSet, revision sourceRevision) error {
	if len(revision.events) > 0 && revision.number <= m.state.Revision {
		return fmt.Errorf("etcd sent revision %d after it had reported revision %d as delivered, so the copy is incomplete; %s", revision.number, m.state.Revision, overwriteAdvice)
	}
	if !pending.hasRoomFor(revision.events) {
		if err := m.saveWatchedChanges(ctx, pending); err != nil {
			return err
		}
	}
	for _, event := range revision.events {
		key := string(event.Kv.Key)
		change := client.NewDelete(key)
		if event.Type == mvccpb.PUT && event.Kv.Lease == 0 {
			change = client.NewPut(key, event.Kv.Value)
		}
		if strings.HasPrefix(key, m.StatePrefix) {
			if !isDelete(change) && revision.number > m.replayEndRevision { // CheckStatePrefix found no such key at that revision.
				return m.newReservedKeyError(key)
			}
			continue
		}
		pending.changes[key] = change
	}
	pending.size += measureEvents(revision.events)
	pending.lastRevision = max(pending.lastRevision, revision.number)
	return nil
}

// saveWatchedChanges empties pending, which the watch has filled.
func (m *Migration) saveWatchedChanges(ctx context.Context, pending *changeSet) error {
	if m.mayMissDeletes && pending.lastRevision > m.state.Revision {
		if err := m.verifyWatchedChanges(ctx, pending); err != nil {
			return fmt.Errorf("%w: verify the watch's events up to revision %d: %w", errInterrupted, pending.lastRevision, err)
		}
	}
	return m.saveChangeSet(ctx, pending)
}

// verifyWatchedChanges returns an error unless pending includes every delete.
// A watch can omit deletes only if etcd was compacted above the state's revision.
func (m *Migration) verifyWatchedChanges(ctx context.Context, pending *changeSet) error {
	if _, err := m.readHeader(ctx, clientv3.WithRev(m.state.Revision)); !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	// These are the keys of pending that Tidemark would have, and that the listing has not shown in etcd.
	unconfirmedPuts := maps.Clone(pending.changes)
	maps.DeleteFunc(unconfirmedPuts, func(_ string, change client.Operation) bool { return isDelete(change) })
	for pair, err := range m.ListPairs(ctx, m.newSnapshot(pending.lastRevision)) {
		switch {
		case err != nil:
			return err
		case pair.IsInSource():
			delete(unconfirmedPuts, pair.Key)
		case !isDelete(pending.changes[pair.Key]):
			return errOmittedDeletes
		}
	}
	if len(unconfirmedPuts) > 0 {
		return errOmittedDeletes
	}
	return nil
}

// saveChangeSet empties pending.
func (m *Migration) saveChangeSet(ctx context.Context, pending *changeSet) error {
	changes := slices.SortedFunc(maps.Values(pending.changes), func(a, b client.Operation) int { return strings.Compare(a.Key, b.Key) })
	isAtomic, revision := pending.hasRoomFor(nil), pending.lastRevision
	*pending = changeSet{changes: map[string]client.Operation{}}
	switch {
	case revision <= m.state.Revision:
		return nil
	case isAtomic:
		return m.saveAtomically(ctx, changes, revision)
	}
	return m.saveInChunks(ctx, func(yield func(client.Operation, error) bool) {
		for _, change := range changes {
			if !yield(change, nil) {
				return
			}
		}
	}, revision)
}

func (m *Migration) reportProgress(ctx context.Context, watch *sourceWatch, leasedCount int) error {
	header, err := m.readHeader(ctx)
	if err != nil {
		return err
	}
	if err := m.checkRevision(header); err != nil {
		return err
	}
	if err := m.checkStateVersion(ctx); err != nil {
		return err
	}
	if checkedCursor, err := m.foreignWrites.checkWrites(); err != nil || checkedCursor < m.requiredCursor {
		return err
	}
	m.requiredCursor = m.stateVersion
	// If the watch has ended, header may come from another history.
	if watch.stream.Context().Err() != nil {
		return nil
	}
	m.ReportProgress(Progress{Revision: m.state.Revision, Lag: header.Revision - m.state.Revision, LeasedCount: leasedCount})
	return watch.requestProgress()
}
