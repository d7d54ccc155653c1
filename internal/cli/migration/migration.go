// Package migration copies a live etcd into Tidemark, and follows it.
//
// The migration is the only writer of its prefix: each of its transactions locks the prefix, until Finish
// unlocks it. Its progress is saved in Tidemark, in the transactions that it describes.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

// DefaultStatePrefix is the default of Migration.StatePrefix.
const DefaultStatePrefix = "tidemark/migrate-etcd/"

const overwriteAdvice = "--compare lists the differences, and --overwrite makes the prefix equal to etcd's"

var (
	// ErrFinished ends a Run whose migration another process has finished or aborted.
	ErrFinished = errors.New("another command has ended the migration, with --finish or --abort")
	// errInterrupted ends an attempt, after which Run compares both sides again.
	errInterrupted = errors.New("the copy was interrupted")
)

// Migration copies the keys under Prefix.
type Migration struct {
	Source      *clientv3.Client
	Destination *client.Client
	Prefix      string
	// StatePrefix starts the keys in Destination that hold the progress. They are never compared, and Source must have none under Prefix.
	StatePrefix string
	// Overwrites makes Run begin by making Prefix equal to etcd's, whatever it holds.
	Overwrites bool
	// CallTimeout, if set, replaces Timeout.
	CallTimeout    time.Duration
	ReportProgress func(Progress)
	ReportRestart  func(cause error)

	state state
	// stateVersion is the version of the state's key. Every write requires it, which fences an earlier run.
	stateVersion uint64
	// hasAcquiredState means that this run has written the state, so any other version of it is a later run's.
	hasAcquiredState bool
	// replayEndRevision is etcd's revision at the start of the current attempt.
	replayEndRevision int64
	// mayMissDeletes means that the current watch lacks hasCompactedDeletes.
	mayMissDeletes bool
	// foreignWrites is nil unless the current attempt has acquired the state.
	foreignWrites *foreignWriteDetector
	// requiredCursor is the write that foreignWrites must have passed for the next report of progress. Waiting for the latest would stall the copy.
	requiredCursor uint64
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
		err = m.runAttempt(ctx, false)
	}
	return cmp.Or(ctx.Err(), err)
}

func (m *Migration) runAttempt(ctx context.Context, overwrites bool) error {
	deadline := time.Now().Add(m.getTimeout())
	err := m.acquireState(ctx, overwrites)
	for errors.Is(err, errInterrupted) {
		if time.Now().After(deadline) {
			return fmt.Errorf("another migrate-etcd changed key %q during every takeover attempt for %v; stop it and run again", m.getStateKey(), m.getTimeout())
		}
		err = m.acquireState(ctx, overwrites)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.foreignWrites = m.startForeignWriteDetector(ctx)
	defer func() { m.foreignWrites = nil }()
	header, err := m.readHeader(ctx) // No earlier run can save a revision after this read.
	if err != nil {
		return err
	}
	if err := cmp.Or(m.checkRevision(header), m.CheckStatePrefix(ctx, header.Revision)); err != nil {
		return err
	}
	m.replayEndRevision = header.Revision
	latest := m.newSnapshot(header.Revision)
	switch {
	case overwrites:
		err = m.saveInChunks(ctx, m.listChanges(ctx, latest), latest.Revision)
	case m.state.Revision == 0:
		err = m.makeFirstCopy(ctx, latest)
	default:
		err = m.resumeCopy(ctx, latest)
	}
	if err != nil {
		return err
	}
	err = m.followSource(ctx, latest.LeasedCount)
	if errors.Is(err, errExceedsLimits) && m.state.Revision < m.replayEndRevision {
		return fmt.Errorf("%w; etcd saved it after revision %d, and omitting it would split a transaction; %s", err, m.state.Revision, overwriteAdvice)
	}
	return err
}

func (m *Migration) newSnapshot(revision int64) *Snapshot {
	return &Snapshot{Source: m.Source, Prefix: m.Prefix, CallTimeout: m.CallTimeout, Revision: revision}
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
	return fmt.Errorf("etcd was restored from an older copy after its revision %d was copied: %s; %s", m.state.getLatestRevision(), evidence, overwriteAdvice)
}

func (m *Migration) checkRevision(header *pb.ResponseHeader) error {
	if header.Revision < m.state.getLatestRevision() {
		return m.newRestoredError(fmt.Sprint("it is at revision ", header.Revision))
	}
	return nil
}
