package migration

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/client"
)

// checkAbsentKeys takes the expected versions of the keys that a comparison found on neither side. It returns errInterrupted unless the
// previous comparison found the same for each copied one: a delete in Tidemark during this comparison can be newer than a put in etcd.
func (m *Migration) checkAbsentKeys(absentKeys versionMap) error {
	previousKeys := m.absentKeys
	m.absentKeys = absentKeys
	for key, expectedVersion := range absentKeys {
		if expectedVersion != 0 && previousKeys[key] != expectedVersion {
			return fmt.Errorf("%w to verify that etcd has not recreated a key that both sides deleted", errInterrupted)
		}
	}
	m.absentKeys = nil // These keys can be copied and deleted again before the next comparison.
	return nil
}

// skipIfDeletedInTidemark adds the key of change to the replay's skippedKeys if change would create it, both sides
// have deleted it since, and so no comparison finds it. Only Tidemark's history shows that.
func (m *Migration) skipIfDeletedInTidemark(ctx context.Context, change client.Operation, revision int64) (err error) {
	if revision > m.replay.endRevision || isDelete(change) {
		return nil
	}
	key := hashKey(change.Key)
	if _, isInSource := m.replay.endDigest.hashes[key]; isInSource || m.replay.skippedKeys[key] || m.copied.getVersion(change.Key) != 0 {
		return nil
	}
	if m.replay.deletedKeys == nil {
		if m.replay.deletedKeys, err = m.listDeletedKeys(ctx); err != nil {
			return fmt.Errorf("etcd created and deleted key %.256q, and Tidemark's history after cursor %d must show whether it was changed there too: %w; run again, or: %s",
				change.Key, m.state.ResumeCursor, err, overwriteAdvice)
		}
	}
	if m.replay.deletedKeys[key] {
		m.replay.skippedKeys[key] = true
	}
	return nil
}

// listDeletedKeys returns the keys that were deleted in Tidemark after the state's ResumeCursor, other than by a migration.
func (m *Migration) listDeletedKeys(ctx context.Context) (map[keyHash]bool, error) {
	migrationCursors, keys := map[uint64]bool{}, map[keyHash]bool{}
	// Every transaction of a migration also writes its progress.
	if err := m.visitHistory(ctx, m.getStateKey(), m.state.ResumeCursor, 0, func(event client.Event) { migrationCursors[event.Cursor] = true }); err != nil {
		return nil, err
	}
	return keys, m.visitHistory(ctx, m.Prefix, m.state.ResumeCursor, 0, func(event client.Event) {
		if event.Deleted && !migrationCursors[event.Cursor] {
			keys[hashKey(event.Key)] = true
		}
	})
}

// visitHistory has no upper bound if throughCursor is 0.
func (m *Migration) visitHistory(ctx context.Context, prefix string, afterCursor, throughCursor uint64, visit func(client.Event)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pageTimer := time.AfterFunc(m.getTimeout(), func() { cancel(fmt.Errorf("no response for %v", m.getTimeout())) })
	defer pageTimer.Stop()
	for page, err := range m.Destination.ListHistory(ctx, client.HistoryQuery{Key: prefix, IsPrefix: true, AfterCursor: afterCursor, ThroughCursor: throughCursor}) {
		if err != nil {
			return err
		}
		if page.TrimCursor != 0 {
			return fmt.Errorf("cursor %d is trimmed", page.TrimCursor)
		}
		for _, event := range page.Events {
			visit(event)
		}
		pageTimer.Reset(m.getTimeout())
	}
	return nil
}
