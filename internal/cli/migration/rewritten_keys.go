package migration

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dosmark/tidemark/client"
)

// historyRangeSize is the number of cursors in one query of isWrittenByMigration, which must not read all progress writes of a long run.
const historyRangeSize = 4096

// progressHistory caches which transactions wrote the state or a chunk log.
type progressHistory struct {
	// cursors is nil until the first query.
	cursors map[uint64]bool
	// rangeErrors has the result of each query, by its afterCursor. After an error, cursors is incomplete in that range.
	rangeErrors map[uint64]error
}

// readNextCursor returns a cursor above that of every write that Tidemark has confirmed.
func (m *Migration) readNextCursor(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	result, err := m.Destination.Get(ctx, m.getStateKey(), client.WithLinearizability())
	if err != nil {
		return 0, fmt.Errorf("read the progress under --state-prefix %q: %w", m.StatePrefix, err)
	}
	return result.Cursor + 1, nil
}

func (m *Migration) getCopyCursor() uint64 { return cmp.Or(m.state.CopyCursor, m.stateVersion) }

// getComparedVersion returns the version that the next write of pair.Key requires. That is lostVersion if another client put
// etcd's value during the comparison, because etcd's changes after the compared revision can be older than that put.
func (m *Migration) getComparedVersion(pair Pair) uint64 {
	version := pair.Destination.Version
	// An earlier run can write until acquireState fences it at stateVersion.
	isFromOtherClient := version > m.stateVersion || m.replay.skippedKeys[hashKey(pair.Key)]
	if isFromOtherClient && version >= m.comparisonCursor && pair.IsEqual() {
		return lostVersion
	}
	return version
}

// detectRewrite sets the key's expected version to lostVersion if another client put its copied value before an earlier run's last progress write.
// It defers a key that is equal on both sides to skipRewrittenKeys, because only a replay would write it.
func (m *Migration) detectRewrite(ctx context.Context, pair Pair, earlier *earlierCopy) error {
	key, version := hashKey(pair.Key), pair.Destination.Version
	if m.hasSavedRevision || version != earlier.versions[key] || version < m.state.LagCursor || version >= m.getCopyCursor() {
		return nil
	}
	if earlier.versionDigest == m.state.VersionDigest {
		return nil
	}
	if pair.IsEqual() {
		if int64(pair.Source.Version) > m.state.Revision {
			m.replay.unverifiedRecords = append(m.replay.unverifiedRecords, client.Record{Key: pair.Key, Version: version})
		}
		return nil
	}
	isCopy, err := m.isWrittenByMigration(ctx, pair.Destination)
	if !isCopy {
		earlier.versions[key] = lostVersion
	}
	return err
}

// skipRewrittenKeys adds each of the replay's unverifiedRecords that is no copy to its skippedKeys and resolvedKeys.
func (m *Migration) skipRewrittenKeys(ctx context.Context) error {
	for _, record := range m.replay.unverifiedRecords {
		isCopy, err := m.isWrittenByMigration(ctx, record)
		if err != nil {
			return err
		}
		if key := hashKey(record.Key); !isCopy {
			m.replay.skippedKeys[key] = true
			m.replay.resolvedKeys = append(m.replay.resolvedKeys, key)
		}
	}
	return nil
}

// isWrittenByMigration reports whether the transaction at record.Version also wrote the state or a chunk log.
func (m *Migration) isWrittenByMigration(ctx context.Context, record client.Record) (bool, error) {
	history := &m.replay.progressHistory
	if history.cursors == nil {
		history.cursors, history.rangeErrors = map[uint64]bool{}, map[uint64]error{}
	}
	afterCursor := record.Version - 1 - (record.Version-m.state.LagCursor)%historyRangeSize
	historyError, isCached := history.rangeErrors[afterCursor]
	if !isCached {
		throughCursor := min(afterCursor+historyRangeSize, m.getCopyCursor())
		historyError = m.visitHistory(ctx, m.getStateKey(), afterCursor, throughCursor, func(event client.Event) { history.cursors[event.Cursor] = true })
		history.rangeErrors[afterCursor] = historyError
	}
	if historyError != nil && !history.cursors[record.Version] {
		// A cluster without archives can still read at the cursors that its stores retain.
		progressRecords, err := m.listRecordsWithOption(ctx, m.getStateKey(), client.WithExactCursor(record.Version))
		if err != nil {
			return false, fmt.Errorf("etcd changed key %.256q, and Tidemark's history must show whether its version %d is a copy: %w; %w; run again, or put etcd's value in Tidemark, or: %s",
				record.Key, record.Version, historyError, err, overwriteAdvice)
		}
		for _, progress := range progressRecords {
			history.cursors[progress.Version] = true
		}
	}
	return history.cursors[record.Version], nil
}
