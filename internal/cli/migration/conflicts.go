package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	keyHashSize = len(keyHash{})
	// maxConflictCount is the number of hashes that the conflict log's value holds.
	maxConflictCount = kv.MaxValueSize / keyHashSize
)

// conflictError reports a key that was changed in Tidemark and differs from etcd's.
type conflictError struct{ key string }

func (e conflictError) Error() string {
	return fmt.Sprintf("key %.256q was changed in Tidemark, and differs from etcd's; make it equal on both sides and run again, or: %s", e.key, overwriteAdvice)
}

// conflictLog holds the keys that have had a conflictError, or a change that a replay skipped, since the copy was last current.
// It is saved in Tidemark, because no comparison finds such a key once both sides are equal.
type conflictLog map[keyHash]bool

func (l conflictLog) addKey(key string) {
	if len(l) < maxConflictCount {
		l[hashKey(key)] = true
	}
}

// logSkippedKey makes the next saveChangeSet save key in the conflict log, before the state passes the skipped change.
func (m *Migration) logSkippedKey(key keyHash) error {
	if m.conflicts[key] || !m.replay.skippedKeys[key] {
		return nil
	}
	if len(m.conflicts) >= maxConflictCount {
		return fmt.Errorf("more than %d keys were changed in both etcd and Tidemark; %s", maxConflictCount, overwriteAdvice)
	}
	m.conflicts[key] = true
	m.replay.hasUnsavedConflicts = true
	return nil
}

// saveSkippedKeys saves the conflict log if logSkippedKey has added to it.
func (m *Migration) saveSkippedKeys(ctx context.Context) error {
	if !m.replay.hasUnsavedConflicts {
		return nil
	}
	err := m.saveConflictLog(ctx)
	m.replay.hasUnsavedConflicts = err != nil
	return err
}

// getConflictLogKey ends in an invalid URL escape, so the result is not the state key of any prefix.
func (m *Migration) getConflictLogKey() string { return m.getStateKey() + "%conflicts" }

func (m *Migration) loadConflictLog(ctx context.Context) error {
	records, err := m.listRecords(ctx, m.getConflictLogKey())
	if err != nil {
		return err
	}
	m.conflicts = conflictLog{}
	for _, record := range records {
		if len(record.Value)%keyHashSize != 0 {
			return fmt.Errorf("key %q does not hold the conflict log of a migration", record.Key)
		}
		for hash := range slices.Chunk(record.Value, keyHashSize) {
			m.conflicts[keyHash(hash)] = true
		}
	}
	return nil
}

func (m *Migration) saveConflictLog(ctx context.Context) error {
	var value []byte
	for hash := range m.conflicts {
		value = append(value, hash[:]...)
	}
	_, err := m.saveChanges(ctx, nil, client.NewPut(m.getConflictLogKey(), value))
	return err
}

// saveComparisonResult saves the conflict log after a complete comparison. If the log holds every key that etcd has changed and that
// is no copy, it also advances the state's LagCursor, so that the run after the conflicts are resolved needs no history.
func (m *Migration) saveComparisonResult(ctx context.Context) error {
	if len(m.replay.unverifiedRecords) > 0 || len(m.conflicts)+len(m.replay.resolvedKeys) >= maxConflictCount {
		return m.saveConflictLog(ctx)
	}
	for _, resolvedKey := range m.replay.resolvedKeys {
		m.conflicts[resolvedKey] = true
	}
	if err := m.saveConflictLog(ctx); err != nil {
		return err
	}
	next := m.state
	next.LagCursor = m.comparisonCursor
	return m.saveState(ctx, nil, next)
}

// deleteResolvedConflictLog does nothing until the replay has ended.
func (m *Migration) deleteResolvedConflictLog(ctx context.Context) error {
	if len(m.conflicts) == 0 || m.state.Revision < m.replay.endRevision {
		return nil
	}
	clear(m.conflicts)
	_, err := m.saveChanges(ctx, nil, client.NewDelete(m.getConflictLogKey()))
	return err
}
