package migration

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dosmark/tidemark/client"
)

// lagCheckpoint says that every write in Tidemark below lagCursor is older than every change in etcd after revision.
type lagCheckpoint struct {
	lagCursor uint64
	revision  int64
}

// progressHistory caches which transactions wrote the state or a chunk log.
type progressHistory struct {
	// cursors is nil until the history has been read.
	cursors map[uint64]bool
	// err is set if cursors is incomplete.
	err error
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

// advanceLagCheckpoint takes a sourceRevision that was read after the last write of the state.
// At a lag of 0 it saves the checkpoint, so that the next run needs no history.
func (m *Migration) advanceLagCheckpoint(ctx context.Context, sourceRevision int64) error {
	if m.state.Revision < m.checkpoint.revision {
		return nil
	}
	m.checkpoint = lagCheckpoint{lagCursor: m.stateVersion + 1, revision: sourceRevision}
	if m.state.Revision < sourceRevision || !m.hasSavedRevision || m.state.LagCursor >= m.getCopyCursor() {
		return nil
	}
	next := m.state
	next.LagCursor, next.CopyCursor, next.ResumeCursor = m.checkpoint.lagCursor, m.getCopyCursor(), cmp.Or(next.ResumeCursor, m.stateVersion)
	return m.saveState(ctx, nil, next)
}

func (m *Migration) getCopyCursor() uint64 { return cmp.Or(m.state.CopyCursor, m.stateVersion) }

// getComparedVersion returns the version that the next write of pair.Key requires. That is lostVersion if another client put
// etcd's value during the comparison, because etcd's changes after the compared revision can be older than that put.
func (m *Migration) getComparedVersion(pair Pair) uint64 {
	version := pair.Destination.Version
	// An earlier run can write until acquireState fences it at stateVersion.
	isFromOtherClient := version > m.stateVersion || m.replay.skippedKeys[hashKey(pair.Key)]
	if isFromOtherClient && version >= m.checkpoint.lagCursor && pair.IsEqual() {
		return lostVersion
	}
	return version
}

// detectRewrite sets the key's expected version to lostVersion if another client put its copied value while an earlier run lagged.
// It defers a key that is equal on both sides to skipRewrittenKeys, because only a replay would write it.
func (m *Migration) detectRewrite(ctx context.Context, pair Pair, earlier *earlierCopy) error {
	key, version := hashKey(pair.Key), pair.Destination.Version
	if m.hasSavedRevision || version != earlier.versions[key] || version < m.state.LagCursor || version >= m.getCopyCursor() {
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
		history.cursors = map[uint64]bool{}
		history.err = m.visitHistory(ctx, m.getStateKey(), m.state.LagCursor-1, func(event client.Event) { history.cursors[event.Cursor] = true })
	}
	if history.err != nil && !history.cursors[record.Version] {
		// A cluster without archives can still read at the cursors that its stores retain.
		progressRecords, err := m.listRecordsWithOption(ctx, m.getStateKey(), client.WithExactCursor(record.Version))
		if err != nil {
			return false, fmt.Errorf("etcd changed key %.256q, and Tidemark's history must show whether its version %d is a copy: %w; %w; run again, or put etcd's value in Tidemark, or: %s",
				record.Key, record.Version, history.err, err, overwriteAdvice)
		}
		for _, progress := range progressRecords {
			history.cursors[progress.Version] = true
		}
	}
	return history.cursors[record.Version], nil
}
