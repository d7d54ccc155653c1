package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/dosmark/tidemark/client"
)

// makeFirstCopy begins or continues a copy that has never been whole.
func (m *Migration) makeFirstCopy(ctx context.Context, latest *Snapshot) error {
	firstKey, err := m.findFirstKey(ctx)
	if err == nil && firstKey != "" {
		err = m.deleteOutdatedKeys(ctx, latest.Revision)
	}
	if err != nil {
		return err
	}
	return m.saveInChunks(ctx, m.listChanges(ctx, latest), latest.Revision)
}

// deleteOutdatedKeys reduces an unfinished first copy to the keys that etcd still has at revision, so that it never mixes two revisions.
func (m *Migration) deleteOutdatedKeys(ctx context.Context, revision int64) error {
	if err := m.verifyCopy(ctx, revision); err != nil {
		return err
	}
	return m.saveChunks(ctx, func(yield func(client.Operation, error) bool) {
		for pair, err := range m.ListPairs(ctx, m.newSnapshot(revision)) {
			isOutdated := pair.Destination.Version != 0 && !pair.IsEqual()
			if (err != nil || isOutdated) && !yield(client.NewDelete(pair.Key), err) {
				return
			}
		}
	})
}

// resumeCopy continues a copy that readers may already use, so it must split none of etcd's transactions. It saves
// the changes up to latest in one transaction if they fit. Otherwise it leaves them to followSource, which replays etcd's history.
func (m *Migration) resumeCopy(ctx context.Context, latest *Snapshot) error {
	if err := m.verifyCopy(ctx, latest.Revision); err != nil {
		return err
	}
	pending := &changeSet{changes: map[string]client.Operation{}, lastRevision: latest.Revision}
	for change, err := range m.listChanges(ctx, latest) {
		if err := cmp.Or(err, validateChange(change)); err != nil {
			return err
		}
		if pending.hasRoomFor(nil) {
			pending.changes[change.Key] = change
			pending.size += len(change.Key) + len(change.Value)
		}
	}
	if !pending.hasRoomFor(nil) {
		return nil
	}
	return m.saveChangeSet(ctx, pending)
}

// verifyCopy returns an error unless the copy is part of etcd's history. If etcd has compacted
// that part, a change cannot be told from a restore, so the copy must equal etcd at latestRevision.
func (m *Migration) verifyCopy(ctx context.Context, latestRevision int64) error {
	if m.state.getLatestRevision() == 0 {
		return m.checkPrefixIsEmpty(ctx)
	}
	key, err := m.findDifferentKey(ctx, cmp.Or(m.state.Revision, m.state.PendingRevision), m.state.getLatestRevision())
	isCompacted := errors.Is(err, rpctypes.ErrCompacted)
	if isCompacted {
		key, err = m.findDifferentKey(ctx, latestRevision, latestRevision)
	}
	switch {
	case key == "":
		return err
	case isCompacted:
		return fmt.Errorf("key %.256q differs, and etcd has compacted revision %d, which would show whether it changed the key or was restored from an older copy; %s",
			key, cmp.Or(m.state.Revision, m.state.PendingRevision), overwriteAdvice)
	default:
		return m.newRestoredError(fmt.Sprintf("key %.256q differs from its copy at that revision, unless it was changed in Tidemark while the prefix was not locked", key))
	}
}

// findDifferentKey returns the first key whose copy equals etcd's record at neither revision, or "". A first copy may lack any key.
func (m *Migration) findDifferentKey(ctx context.Context, revision, otherRevision int64) (string, error) {
	differentKeys := map[string]bool{}
	for pair, err := range m.ListPairs(ctx, m.newSnapshot(revision)) {
		switch {
		case err != nil:
			return "", err
		case pair.IsEqual() || m.state.Revision == 0 && pair.Destination.Version == 0:
		case otherRevision == revision:
			return pair.Key, nil
		default:
			differentKeys[pair.Key] = true
		}
	}
	if len(differentKeys) == 0 {
		return "", nil
	}
	for change, err := range m.listChanges(ctx, m.newSnapshot(otherRevision)) {
		if err != nil || differentKeys[change.Key] {
			return change.Key, err
		}
	}
	return "", nil
}

// listChanges yields what Tidemark lacks to equal snapshot.
func (m *Migration) listChanges(ctx context.Context, snapshot *Snapshot) iter.Seq2[client.Operation, error] {
	return func(yield func(client.Operation, error) bool) {
		for pair, err := range m.ListPairs(ctx, snapshot) {
			if (err != nil || !pair.IsEqual()) && !yield(pair.getChange(), err) {
				return
			}
		}
	}
}
