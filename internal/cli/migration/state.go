package migration

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"regexp"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// maxChangeCount leaves one operation and one condition of a transaction for the progress.
const maxChangeCount = kv.MaxOperationCount - 1

// maxRecordedAttemptCount bounds state.Attempts.
const maxRecordedAttemptCount = 4096

// copyAttempt says that the chunks after Cursor, up to the next attempt's, were read at Revision.
type copyAttempt struct {
	Revision int64 `json:"revision"`
	// Cursor is that of the attempt's write of the state, or 0 if that is the state's version.
	Cursor uint64 `json:"cursor,omitempty"`
}

// state is the value of the key StatePrefix + the escaped Prefix.
//
// Changes that need several transactions leave it as it is until the last one. Each of the others
// writes a chunk log below that key, so that a later run can tell their writes from anyone else's.
type state struct {
	EtcdClusterID uint64 `json:"etcd_cluster_id,string"`
	// Revision is the last one that was copied whole, or 0.
	Revision int64 `json:"revision"`
	// Digest is the sum of hashRecord over etcd's records at Revision.
	Digest uint64 `json:"digest,string"`
	// IsOverwriting is set from the start of a run with Overwrites until its copy is whole.
	IsOverwriting bool `json:"overwriting,omitempty"`
	// FirstAttemptRevision is etcd's revision at the first attempt of an unfinished first copy, or 0. No chunk is from an earlier one.
	FirstAttemptRevision int64 `json:"first_attempt_revision,omitempty"`
	// LastAttemptRevision is etcd's revision at the last attempt of an unfinished first copy or overwrite, or 0.
	LastAttemptRevision int64 `json:"last_attempt_revision,omitempty"`
	// Attempts is the latest attempts of an unfinished first copy or overwrite, oldest first. Earlier builds drop it.
	Attempts []copyAttempt `json:"attempts,omitempty"`
	// ResumeCursor is Tidemark's cursor when the copy was last interrupted, or 0 once it has caught up since.
	ResumeCursor uint64 `json:"resume_cursor,omitempty"`
	// CopyCursor is the cursor of the write that recorded Revision, or of a later comparison at Revision, or 0 if that is the state's version.
	// No copy has a greater version, unless a chunk log lists it.
	CopyCursor uint64 `json:"copy_cursor,omitempty"`
	// LagCursor is the first cursor whose write no comparison has classified. Builds before it was added drop it.
	LagCursor uint64 `json:"lag_cursor,omitempty"`
	// VersionDigest is the sum of hashVersion over the copies at Revision, other than those written with it. Earlier builds drop it.
	VersionDigest uint64 `json:"version_digest,string,omitempty"`
}

// chunkLogMarker starts the name of a chunk log, so that one delete covers all of them and no key of a user.
// Earlier releases omit it, and their names have unmarkedNameLength characters.
const (
	chunkLogMarker     = "CHUNKLOGQ7XW3ZKJ"
	unmarkedNameLength = 26
)

// chunkLogNamePattern matches the results of rand.Text, with or without chunkLogMarker and the suffix from encodeReplacedDigest.
var chunkLogNamePattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

func (m *Migration) getStateKey() string { return m.StatePrefix + url.PathEscape(m.Prefix) }

func (m *Migration) getChunkLogPrefix() string { return m.getStateKey() + "/" }

func (m *Migration) listUnmarkedLogDeletes(records []client.Record) (deletes []client.Operation) {
	for _, record := range records {
		name, isChunkLog := strings.CutPrefix(record.Key, m.getChunkLogPrefix())
		if len(name) == unmarkedNameLength && isChunkLog && chunkLogNamePattern.MatchString(name) {
			deletes = append(deletes, client.NewDelete(record.Key))
		}
	}
	return deletes
}

// CheckStatePrefix returns an error if etcd has a key to copy under StatePrefix at revision, or now if that is 0.
func (m *Migration) CheckStatePrefix(ctx context.Context, revision int64) error {
	if !strings.HasPrefix(m.StatePrefix, m.Prefix) {
		return nil
	}
	snapshot := &Snapshot{Source: m.Source, Prefix: m.StatePrefix, CallTimeout: m.CallTimeout, Revision: revision}
	for page, err := range snapshot.ListPages(ctx) {
		if err != nil {
			return fmt.Errorf("list etcd's keys under --state-prefix %q: %w", m.StatePrefix, err)
		}
		if len(page.Records) > 0 {
			return m.newReservedKeyError(page.Records[0].Key)
		}
	}
	return nil
}

func (m *Migration) newReservedKeyError(key string) error {
	return fmt.Errorf("etcd's key %.256q cannot be copied, because it starts with --state-prefix %q; choose another, or delete the key in etcd", key, m.StatePrefix)
}

// decodeState refuses JSON that no migration has written, which saveState would replace.
func decodeState(value []byte, decoded *state) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(value, &fields); err != nil {
		return err
	}
	if fields["etcd_cluster_id"] == nil || fields["digest"] == nil {
		return errors.New("it lacks the field etcd_cluster_id or digest")
	}
	return json.Unmarshal(value, decoded)
}

// acquireState decodes saved and writes it back, after which no write of an earlier run can be saved.
func (m *Migration) acquireState(ctx context.Context, saved client.Record, header *pb.ResponseHeader, overwrites bool) (chunkLogs []client.Record, _ error) {
	if m.hasAcquiredState && saved.Version != m.stateVersion {
		return nil, fmt.Errorf("key %q was changed: another migrate-etcd has taken over", m.getStateKey())
	}
	m.state, m.stateVersion = state{EtcdClusterID: header.ClusterId}, saved.Version
	if saved.Version != 0 {
		if err := decodeState(saved.Value, &m.state); err != nil {
			return nil, fmt.Errorf("key %q does not hold the progress of a migration: %w; choose a --state-prefix that has no other keys", saved.Key, err)
		}
	}
	if !overwrites {
		if m.state.EtcdClusterID != header.ClusterId {
			return nil, fmt.Errorf("prefix %q was copied from etcd cluster %x, not %x; %s", m.Prefix, m.state.EtcdClusterID, header.ClusterId, overwriteAdvice)
		}
		if err := m.checkRevision(header); err != nil {
			return nil, err
		}
		if header.Revision < m.state.LastAttemptRevision {
			return nil, newUnfinishedCopyError(m.state.LastAttemptRevision, fmt.Sprint("it is at revision ", header.Revision))
		}
	}
	m.state.ResumeCursor = cmp.Or(m.state.ResumeCursor, saved.Version)
	m.state.CopyCursor = cmp.Or(m.state.CopyCursor, saved.Version)
	m.state.LagCursor = cmp.Or(m.state.LagCursor, m.state.CopyCursor+1)
	if m.state.Revision == header.Revision { // There is nothing to replay, so no later save would clear them.
		m.state.ResumeCursor = 0
		m.state.CopyCursor = max(saved.Version, m.comparisonCursor-1) // A later put can be newer than a change in etcd.
		m.state.LagCursor = m.comparisonCursor
	}
	m.state.IsOverwriting = m.state.IsOverwriting || overwrites
	if overwrites { // etcd may have another history now.
		m.state.FirstAttemptRevision, m.state.Attempts = 0, nil
	} else if saved.Version == 0 {
		m.state.FirstAttemptRevision = header.Revision
	}
	if m.state.Revision == 0 || m.state.IsOverwriting {
		m.state.LastAttemptRevision = header.Revision
		m.state.recordAttempt(header.Revision, saved.Version)
	}
	if err := m.saveState(ctx, nil, m.state); err != nil {
		return nil, err
	}
	m.hasAcquiredState = true
	return m.listRecords(ctx, m.getChunkLogPrefix())
}

// recordAttempt appends an attempt at revision. savedVersion is the version that the previous attempt gave the state.
func (s *state) recordAttempt(revision int64, savedVersion uint64) {
	if count := len(s.Attempts); count > 0 {
		s.Attempts[count-1].Cursor = savedVersion
		s.Attempts = s.Attempts[max(0, count+1-maxRecordedAttemptCount):]
	}
	s.Attempts = append(s.Attempts, copyAttempt{Revision: revision})
}

func newUnfinishedCopyError(revision int64, evidence string) error {
	return fmt.Errorf("etcd was restored from an older copy after the copy of its revision %d began: %s; %s", revision, evidence, overwriteAdvice)
}

// readState refuses the state of an overlapping prefix, since this run would not know which keys that one had copied.
func (m *Migration) readState(ctx context.Context, allowsOverlap bool) (saved client.Record, _ error) {
	records, err := m.listRecords(ctx, m.StatePrefix)
	if err != nil {
		return client.Record{}, err
	}
	for _, record := range records { // Every key under the prefix of the chunk logs is read as one.
		name, isChunkLog := strings.CutPrefix(record.Key, m.getChunkLogPrefix())
		if isChunkLog && (!chunkLogNamePattern.MatchString(name) || len(record.Value)%chunkLogEntrySize != 0) {
			return client.Record{}, fmt.Errorf("key %.256q does not hold the progress of a migration; choose a --state-prefix that has no other keys", record.Key)
		}
	}
	if logCount := len(m.listUnmarkedLogDeletes(records)); logCount >= maxChangeCount {
		return client.Record{}, fmt.Errorf("an earlier build left %d keys under %q, and one transaction can delete only %d of them; finish the copy with that build",
			logCount, m.getChunkLogPrefix(), maxChangeCount-1)
	}
	var overlapError error
	for _, record := range records {
		name := strings.TrimPrefix(record.Key, m.StatePrefix)
		prefix, err := url.PathUnescape(name)
		switch {
		case err != nil || strings.Contains(name, "/"): // It is not the key of a state.
		case prefix == m.Prefix:
			return record, nil
		case !allowsOverlap && (strings.HasPrefix(prefix, m.Prefix) || strings.HasPrefix(m.Prefix, prefix)):
			overlapError = fmt.Errorf("prefix %q overlaps %q, which an earlier run has copied; %s", m.Prefix, prefix, overwriteAdvice)
		}
	}
	return client.Record{}, overlapError
}

func (m *Migration) listRecords(ctx context.Context, prefix string) ([]client.Record, error) {
	return m.listRecordsWithOption(ctx, prefix, client.WithLinearizability())
}

func (m *Migration) listRecordsWithOption(ctx context.Context, prefix string, option client.ReadOption) (records []client.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	for page, err := range m.Destination.List(ctx, prefix, option) {
		if err != nil {
			return nil, fmt.Errorf("read the progress under --state-prefix %q: %w", m.StatePrefix, err)
		}
		records = append(records, page.Records...)
	}
	return records, nil
}

// saveAtomically saves changes, which must fit in one transaction and bring the copy to revision.
func (m *Migration) saveAtomically(ctx context.Context, changes []client.Operation, revision int64, cleanup ...client.Operation) error {
	next := state{EtcdClusterID: m.state.EtcdClusterID, Revision: revision, Digest: m.digest.sum, LagCursor: m.comparisonCursor}
	next.VersionDigest = m.copied.getDigest() - m.copied.sumVersionHashes(changes, lostVersion)
	if revision < m.replay.endRevision {
		next.ResumeCursor = m.state.ResumeCursor
	}
	err := m.saveState(ctx, changes, next, cleanup...)
	m.hasSavedRevision = m.hasSavedRevision || err == nil
	return err
}

// saveInChunks saves changes, which bring the copy to revision, in concurrent transactions.
func (m *Migration) saveInChunks(ctx context.Context, changes iter.Seq2[client.Operation, error], revision int64) error {
	logPrefix := m.getChunkLogPrefix() + chunkLogMarker
	err := bulk.SaveChunks(changes, maxChangeCount, m.getTimeout(), func(chunk []client.Operation) error {
		logKey := logPrefix + rand.Text() + encodeReplacedDigest(m.copied.sumVersionHashes(chunk, m.getCopyCursor()))
		_, err := m.saveChanges(ctx, chunk, client.NewPut(logKey, encodeChunkLog(chunk)))
		return err
	})
	if err != nil {
		return err
	}
	cleanup := append([]client.Operation{client.NewDeletePrefix(logPrefix)}, m.unmarkedLogDeletes...)
	m.hasChunkLogs, m.unmarkedLogDeletes = false, nil
	return m.saveAtomically(ctx, nil, revision, cleanup...)
}

func (m *Migration) saveState(ctx context.Context, changes []client.Operation, next state, cleanup ...client.Operation) error {
	value, err := json.Marshal(next)
	if err != nil {
		return err
	}
	cursor, err := m.saveChanges(ctx, changes, append(cleanup, client.NewPut(m.getStateKey(), value))...)
	if err != nil {
		return err
	}
	m.state, m.stateVersion = next, cursor
	return nil
}

var errExceedsLimits = errors.New("cannot be copied")

func validateChange(change client.Operation) error {
	if err := errors.Join(kv.ValidateKey([]byte(change.Key)), kv.ValidateValue(change.Value)); err != nil {
		return fmt.Errorf("key %.256q %w: %w", change.Key, errExceedsLimits, err)
	}
	return nil
}

// saveChanges saves changes and progress in one transaction, unless anyone else has changed one of their keys.
func (m *Migration) saveChanges(ctx context.Context, changes []client.Operation, progress ...client.Operation) (cursor uint64, _ error) {
	transaction := client.Transaction{Operations: progress, Conditions: []client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}}}
	for _, change := range changes {
		if err := validateChange(change); err != nil {
			return 0, err
		}
		transaction.Operations = append(transaction.Operations, change)
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: change.Key, Version: m.copied.getVersion(change.Key)})
	}
	cursor, err := bulk.SaveWithRetry(ctx, m.Destination, transaction, m.getTimeout())
	if errors.Is(err, client.ErrConditionFailed) {
		return 0, fmt.Errorf("%w by a write in Tidemark", errInterrupted)
	}
	if err != nil {
		return 0, fmt.Errorf("write %d keys under %q and the progress in %q: %w", len(changes), m.Prefix, m.getStateKey(), err)
	}
	for _, change := range changes {
		m.copied.recordChange(change, cursor)
	}
	return cursor, nil
}
