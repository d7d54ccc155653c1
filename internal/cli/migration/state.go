package migration

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"strings"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// maxChangeCount leaves two operations of a transaction for the lock and the progress.
const maxChangeCount = kv.MaxOperationCount - 2

// state is the value of the key StatePrefix + the escaped Prefix. Unless IsOverwriting
// is set, each key under Prefix is as etcd had it at Revision or at PendingRevision.
type state struct {
	EtcdClusterID uint64 `json:"etcd_cluster_id,string"`
	// Revision is the last one that was copied whole. Revision 0 has no keys.
	Revision int64 `json:"revision"`
	// PendingRevision, if not 0, is a later one that needs several transactions, of which some may be saved.
	PendingRevision int64 `json:"pending_revision,omitempty"`
	// IsOverwriting is set from the start of a run with Overwrites until its copy is whole.
	IsOverwriting bool `json:"overwriting,omitempty"`
}

func (s state) getLatestRevision() int64 { return max(s.Revision, s.PendingRevision) }

func (m *Migration) getStateKey() string { return m.StatePrefix + url.PathEscape(m.Prefix) }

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

// loadState reads the state, which is zero if there is none. It refuses the state of an overlapping prefix, which has a lock of its own.
func (m *Migration) loadState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	m.state, m.stateVersion = state{}, 0
	for page, err := range m.Destination.List(ctx, m.StatePrefix, client.WithLinearizability()) {
		if err != nil {
			return fmt.Errorf("read the progress under --state-prefix %q: %w", m.StatePrefix, err)
		}
		for _, record := range page.Records {
			var saved state
			prefix, err := url.PathUnescape(strings.TrimPrefix(record.Key, m.StatePrefix))
			isState := err == nil && json.Unmarshal(record.Value, &saved) == nil && saved.EtcdClusterID != 0
			switch {
			case record.Key == m.getStateKey() && !isState:
				return fmt.Errorf("key %q does not hold the progress of a migration; choose a --state-prefix that has no other keys", record.Key)
			case record.Key == m.getStateKey():
				m.state, m.stateVersion = saved, record.Version
			case isState && (strings.HasPrefix(prefix, m.Prefix) || strings.HasPrefix(m.Prefix, prefix)):
				return fmt.Errorf("prefix %q overlaps %q, whose migration is not finished; pass that prefix to continue it or to --finish it", m.Prefix, prefix)
			}
		}
	}
	return nil
}

// acquireState reads the state and writes it back, after which no other client and no earlier run can write under Prefix.
func (m *Migration) acquireState(ctx context.Context, overwrites bool) error {
	header, err := m.readHeader(ctx)
	if err != nil {
		return err
	}
	ownVersion := m.stateVersion
	err = m.loadState(ctx)
	switch {
	case err != nil:
	case m.hasAcquiredState && m.stateVersion == 0:
		err = m.explainAbsentState(ctx)
	case m.hasAcquiredState && m.stateVersion != ownVersion:
		err = fmt.Errorf("key %q was changed: another migrate-etcd has taken over", m.getStateKey())
	case overwrites:
		m.state = state{EtcdClusterID: header.ClusterId, IsOverwriting: true}
	case m.stateVersion == 0:
		m.state.EtcdClusterID, err = header.ClusterId, m.checkPrefixIsEmpty(ctx)
	case m.state.IsOverwriting:
		err = fmt.Errorf("an --overwrite of prefix %q was interrupted; repeat that flag", m.Prefix)
	case m.state.EtcdClusterID != header.ClusterId:
		err = fmt.Errorf("prefix %q was copied from etcd cluster %x, not %x; %s", m.Prefix, m.state.EtcdClusterID, header.ClusterId, overwriteAdvice)
	}
	if err != nil {
		return err
	}
	if err := m.saveState(ctx, nil, m.state); err != nil {
		return err
	}
	m.hasAcquiredState = true
	return nil
}

// explainAbsentState returns ErrFinished if the lock has ended with the state. An unlock of a narrower prefix changes nothing, and is refused under a lock.
func (m *Migration) explainAbsentState(ctx context.Context) error {
	probe := client.Transaction{Operations: []client.Operation{{Type: api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX, Key: m.Prefix + rand.Text()}}}
	if _, err := bulk.SaveWithRetry(ctx, m.Destination, probe, m.getTimeout()); err != nil {
		return fmt.Errorf("key %q was deleted, but prefix %q is not writable; begin again with --overwrite, or run tidemark admin unlock: %w", m.getStateKey(), m.Prefix, err)
	}
	return ErrFinished
}

// checkStateVersion lets a run without changes to copy notice Finish or a takeover.
func (m *Migration) checkStateVersion(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	result, err := m.Destination.Get(ctx, m.getStateKey())
	if err == nil && result.Version != m.stateVersion { // The next write reports a failure of Tidemark.
		return fmt.Errorf("%w by a change of key %q", errInterrupted, m.getStateKey())
	}
	return nil
}

// checkPrefixIsEmpty keeps a run from locking or replacing keys that are in use, as they are after Finish.
func (m *Migration) checkPrefixIsEmpty(ctx context.Context) error {
	key, err := m.findFirstKey(ctx)
	if key == "" {
		return err
	}
	return fmt.Errorf("prefix %q must be empty in Tidemark when its migration begins, but has key %.256q; pass a narrower prefix; otherwise %s", m.Prefix, key, overwriteAdvice)
}

// findFirstKey returns the first key under Prefix in Tidemark, or "".
func (m *Migration) findFirstKey(ctx context.Context) (string, error) {
	for record, err := range m.flattenPages(m.listDestination(ctx)) {
		return record.Key, err
	}
	return "", nil
}

// saveAtomically saves changes, which must fit in one transaction and bring the copy to revision.
func (m *Migration) saveAtomically(ctx context.Context, changes []client.Operation, revision int64) error {
	next := state{EtcdClusterID: m.state.EtcdClusterID, Revision: revision}
	if revision < m.state.PendingRevision {
		next.PendingRevision = m.state.PendingRevision
	}
	return m.saveState(ctx, changes, next)
}

// saveInChunks saves changes, which bring the copy to revision, in concurrent transactions.
func (m *Migration) saveInChunks(ctx context.Context, changes iter.Seq2[client.Operation, error], revision int64) error {
	next := m.state
	next.PendingRevision = revision
	if err := m.saveState(ctx, nil, next); err != nil {
		return err
	}
	if err := m.saveChunks(ctx, changes); err != nil {
		return err
	}
	return m.saveAtomically(ctx, nil, revision)
}

func (m *Migration) saveChunks(ctx context.Context, changes iter.Seq2[client.Operation, error]) error {
	return bulk.SaveChunks(changes, maxChangeCount, m.getTimeout(), func(chunk []client.Operation) error {
		_, err := m.saveChanges(ctx, chunk)
		return err
	})
}

func (m *Migration) saveState(ctx context.Context, changes []client.Operation, next state) error {
	value, err := json.Marshal(next)
	if err != nil {
		return err
	}
	cursor, err := m.saveChanges(ctx, append(changes, client.NewPut(m.getStateKey(), value)))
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

// saveChanges locks Prefix and saves changes in one transaction, unless another run has changed the state.
func (m *Migration) saveChanges(ctx context.Context, changes []client.Operation) (cursor uint64, _ error) {
	for _, change := range changes {
		if err := validateChange(change); err != nil {
			return 0, err
		}
	}
	transaction := client.Transaction{
		Conditions: []client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}},
		Operations: append([]client.Operation{{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX, Key: m.Prefix}}, changes...),
	}
	cursor, err := bulk.SaveWithRetry(ctx, m.Destination, transaction, m.getTimeout())
	if errors.Is(err, client.ErrConditionFailed) {
		return 0, fmt.Errorf("%w by a change of key %q", errInterrupted, m.getStateKey())
	}
	if err != nil {
		return 0, fmt.Errorf("write the keys under %q and the progress in %q: %w", m.Prefix, m.getStateKey(), err)
	}
	if m.foreignWrites != nil {
		m.foreignWrites.recordOwnWrite(cursor, changes)
	}
	return cursor, nil
}
