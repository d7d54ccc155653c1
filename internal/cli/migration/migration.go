// Package migration copies a live etcd into Tidemark, and follows it.
//
// Every write is conditional on the version at which the migration left the key, so it cannot undo a
// change that was made in Tidemark. Its progress is saved in Tidemark, in the transactions that it describes.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

// DefaultStatePrefix is the default of Migration.StatePrefix.
const DefaultStatePrefix = "tidemark/migrate-etcd/"

const overwriteAdvice = "--compare lists the differences, and --overwrite undoes all of them"

// errInterrupted ends an attempt, after which Run compares both sides again.
var errInterrupted = errors.New("the copy was interrupted")

// Migration copies the keys under Prefix.
type Migration struct {
	Source      *clientv3.Client
	Destination *client.Client
	Prefix      string
	// StatePrefix starts the keys in Destination that hold the progress. They are never compared, and Source must have none under Prefix.
	StatePrefix string
	// Overwrites makes Run begin by making Prefix equal to etcd's, which undoes the changes that were made in Tidemark.
	Overwrites bool
	// CallTimeout, if set, replaces Timeout.
	CallTimeout    time.Duration
	ReportProgress func(Progress)
	ReportRestart  func(cause error)

	state state
	// stateVersion is the version of the state's key. Every write requires it, which fences an earlier run.
	stateVersion uint64
	copied       *versionTable
	// digest is at the last revision that was read from etcd, which the next write of the state records.
	digest    *sourceDigest
	replay    replayPlan
	conflicts conflictLog
	// hasChunkLogs means that the next revision is partly saved, so saveInChunks must finish it.
	hasChunkLogs bool
	// unmarkedLogDeletes has a delete for each of those logs that lacks chunkLogMarker.
	unmarkedLogDeletes []client.Operation
	// mayMissDeletes means that the current watch lacks hasCompactedDeletes.
	mayMissDeletes bool
	// comparisonCursor becomes the state's LagCursor. Every write below it is older than every change in etcd after the compared revision.
	comparisonCursor uint64
	// hasSavedRevision means that this run has advanced the copy, so copied holds verified versions.
	hasSavedRevision bool
	// hasAcquiredState means that this run has written the state, so any other version of it is a later run's.
	hasAcquiredState bool
	// absentKeys has the copied keys that the previous comparison of this run found on neither side, or is nil if that one needed no repeat.
	absentKeys versionMap
}

// Progress says that Tidemark has every change through Revision, and that etcd is Lag revisions further.
type Progress struct {
	Revision int64 `json:"revision"`
	Lag      int64 `json:"lag"`
	// LeasedCount is the number of keys that the copy left out.
	LeasedCount int `json:"leased_count"`
}

// Run brings the copy to etcd's current revision, and then follows etcd until ctx ends.
func (m *Migration) Run(ctx context.Context) error {
	err := m.runAttempt(ctx, m.Overwrites)
	for errors.Is(err, errInterrupted) && ctx.Err() == nil {
		m.ReportRestart(err)
		err = m.runAttempt(ctx, m.Overwrites && m.state.IsOverwriting)
	}
	return cmp.Or(ctx.Err(), err)
}

// startAttempt reads etcd's revision and fences any earlier run. It reads the state before the revision, and acquireState requires
// that version of it. So the saved revision is not above the header's, and no write of the state follows the read of the header.
// A chunk can follow it and belong to a later revision, so startAttempt then returns errInterrupted.
func (m *Migration) startAttempt(ctx context.Context, overwrites bool) (_ *pb.ResponseHeader, chunkLogs []client.Record, _ error) {
	lagCursor, err := m.readNextCursor(ctx) // It must precede the read of etcd's revision.
	if err != nil {
		return nil, nil, err
	}
	saved, err := m.readState(ctx, overwrites)
	if err != nil {
		return nil, nil, err
	}
	header, err := m.readHeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	m.comparisonCursor = lagCursor
	if err := m.CheckStatePrefix(ctx, header.Revision); err != nil {
		return nil, nil, err
	}
	chunkLogs, err = m.acquireState(ctx, saved, header, overwrites)
	if slices.ContainsFunc(chunkLogs, func(log client.Record) bool { return log.Version >= m.comparisonCursor }) {
		return nil, nil, fmt.Errorf("%w by a write of an earlier migrate-etcd", errInterrupted)
	}
	return header, chunkLogs, err
}

func (m *Migration) runAttempt(ctx context.Context, overwrites bool) error {
	header, chunkLogs, err := m.startAttempt(ctx, overwrites)
	for deadline := time.Now().Add(m.getTimeout()); errors.Is(err, errInterrupted) && !m.hasAcquiredState; {
		if time.Now().After(deadline) {
			return fmt.Errorf("another migrate-etcd changed key %q during every takeover attempt for %v; stop it and run again", m.getStateKey(), m.getTimeout())
		}
		header, chunkLogs, err = m.startAttempt(ctx, overwrites)
	}
	if err != nil {
		return err
	}
	if err := m.loadConflictLog(ctx); err != nil {
		return err
	}
	m.hasChunkLogs, m.unmarkedLogDeletes = len(chunkLogs) > 0, m.listUnmarkedLogDeletes(chunkLogs)
	var earlier *earlierCopy
	if !overwrites {
		earlier, err = m.recoverVersions(ctx, chunkLogs)
		if err != nil {
			return err
		}
	}
	snapshot := &Snapshot{Source: m.Source, Prefix: m.Prefix, CallTimeout: m.CallTimeout, Revision: header.Revision}
	previousVersions := m.copied
	m.state.EtcdClusterID, m.copied, m.digest = header.ClusterId, newVersionTable(), newSourceDigest()
	m.replay = replayPlan{endRevision: snapshot.Revision, skippedKeys: map[keyHash]bool{}}
	changes := m.listChanges(ctx, snapshot, earlier)
	if m.state.Revision == 0 || m.state.IsOverwriting {
		err = m.saveInChunks(ctx, changes, snapshot.Revision)
	} else if err = m.resumeCopy(ctx, changes, earlier); err != nil {
		m.copied = previousVersions // The state's revision is unchanged, so a key that is equal at snapshot.Revision is not yet a copy.
	}
	if err != nil {
		return err
	}
	err = m.followSource(ctx, snapshot.LeasedCount)
	if errors.Is(err, errExceedsLimits) && m.state.Revision < m.replay.endRevision {
		return fmt.Errorf("%w; etcd saved it after revision %d, and omitting it would split a transaction; %s", err, m.state.Revision, overwriteAdvice)
	}
	return err
}

func (m *Migration) getTimeout() time.Duration { return cmp.Or(m.CallTimeout, Timeout) }

func (m *Migration) readHeader(ctx context.Context, options ...clientv3.OpOption) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	response, err := m.Source.Get(ctx, cmp.Or(m.Prefix, "\x00"), append(options, clientv3.WithCountOnly())...)
	if err != nil {
		return nil, fmt.Errorf("read etcd's revision: %w", err)
	}
	return response.Header, nil
}

func (m *Migration) newRestoredError(evidence string) error {
	return fmt.Errorf("etcd was restored from an older copy after its revision %d was copied: %s; %s", m.state.Revision, evidence, overwriteAdvice)
}

func (m *Migration) checkRevision(header *pb.ResponseHeader) error {
	if header.Revision < m.state.Revision {
		return m.newRestoredError(fmt.Sprint("it is at revision ", header.Revision))
	}
	return nil
}
