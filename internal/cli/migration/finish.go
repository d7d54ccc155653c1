package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
)

// Finish is like Abort, but the copy that it unlocks is etcd's state at a revision that compare found equal, or at a later one.
// compare returns etcd's revision, or an error if the sides differ.
func (m *Migration) Finish(ctx context.Context, compare func() (revision int64, err error)) error {
	var comparedRevision int64
	return m.endMigration(ctx, func() (err error) {
		if m.state.IsOverwriting || m.state.PendingRevision != 0 {
			// Chunks do not change the state's version, so no condition would detect one that follows the comparison.
			return fmt.Errorf("the copy of prefix %q is incomplete; let the migration reach a lag of 0, or end it as it is with --abort", m.Prefix)
		}
		// A running migration records each revision of etcd, so a state at or after comparedRevision must not repeat a long comparison.
		if comparedRevision == 0 || m.state.Revision < comparedRevision {
			comparedRevision, err = compare()
		}
		return err
	})
}

// Abort unlocks Prefix and deletes the progress, which ends a concurrent Run. It does not use Source.
func (m *Migration) Abort(ctx context.Context) error {
	return m.endMigration(ctx, func() error { return nil })
}

// endMigration unlocks Prefix and deletes a version of the state that checkState has accepted.
func (m *Migration) endMigration(ctx context.Context, checkState func() error) error {
	var deadline time.Time
	for deadline.IsZero() || time.Now().Before(deadline) {
		if err := m.loadState(ctx); err != nil {
			return err
		}
		if m.stateVersion == 0 {
			return fmt.Errorf("prefix %q has no unfinished migration, since key %q does not exist; check the prefix and --state-prefix", m.Prefix, m.getStateKey())
		}
		if err := checkState(); err != nil {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(m.getTimeout())
		}
		transaction := client.Transaction{
			Conditions: []client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}},
			Operations: []client.Operation{{Type: api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX, Key: m.Prefix}, client.NewDelete(m.getStateKey())},
		}
		_, err := bulk.SaveWithRetry(ctx, m.Destination, transaction, m.getTimeout())
		if !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
	return fmt.Errorf("a running migrate-etcd changed key %q during every attempt for %v; stop it and run again", m.getStateKey(), m.getTimeout())
}
