package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/dosmark/tidemark/client"
)

// replayPlan describes the revisions that etcd saved before both sides were last compared.
type replayPlan struct {
	// endRevision is the revision of that comparison.
	endRevision int64
	// endDigest is at endRevision. It is set if there are revisions to replay.
	endDigest sourceDigest
	// deletedKeys is the result of listDeletedKeys, or nil until that is needed.
	deletedKeys map[keyHash]bool
	// skippedKeys were changed in Tidemark, and need no change at endRevision. An older change would undo that.
	skippedKeys map[keyHash]bool
	// resolvedKeys are the skippedKeys that were copies, that both sides have changed, and that are equal at endRevision.
	resolvedKeys []keyHash
	// unverifiedRecords are equal at endRevision, have changes to replay, and may not be copies. They have no Value.
	unverifiedRecords []client.Record
	progressHistory   progressHistory
	// hasUnsavedConflicts means that logSkippedKey has added to the conflict log since it was last saved.
	hasUnsavedConflicts bool
}

// skipsChange also skips a value beyond Tidemark's limits, but only to finish a revision that is already split.
// The comparison has shown that etcd replaced that value later.
func (p *replayPlan) skipsChange(change client.Operation, revision int64, isSplit bool) bool {
	return revision <= p.endRevision && (p.skippedKeys[hashKey(change.Key)] || isSplit && validateChange(change) != nil)
}

// resumeCopy continues a copy that readers may already use, so it must split none of etcd's transactions.
// It saves changes in one transaction if they fit. Otherwise it leaves them to followSource, which replays etcd's history.
func (m *Migration) resumeCopy(ctx context.Context, changes iter.Seq2[client.Operation, error], earlier *earlierCopy) error {
	for key := range m.conflicts {
		if _, isCopied := earlier.versions[key]; isCopied {
			earlier.versions[key] = lostVersion // Its value can equal etcd's at the state's revision without being a copy.
		} else {
			earlier.versions[key] = 0 // The entry remains if neither side has the key.
		}
	}
	pending := &changeSet{changes: map[string]client.Operation{}, lastRevision: m.replay.endRevision}
	var firstConflict error
	missingKey := ""
	for change, err := range changes {
		if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
			m.conflicts.addKey(conflict.key)
			firstConflict = cmp.Or(firstConflict, err)
			continue
		}
		if err == nil {
			err = validateChange(change)
		}
		if err != nil {
			return err
		}
		if earlier.digest == nil && isDelete(change) {
			missingKey = change.Key
		}
		if pending.hasRoomFor(nil) {
			pending.changes[change.Key] = change
			pending.size += measureChange(len(change.Key), len(change.Value))
		}
	}
	switch {
	case firstConflict != nil:
		return errors.Join(firstConflict, m.saveComparisonResult(ctx))
	case pending.hasRoomFor(nil) && !m.hasChunkLogs:
		if missingKey != "" {
			return fmt.Errorf("etcd lacks key %.256q, and has compacted revision %d, which would show whether it deleted the key or was restored from an older copy; %s",
				missingKey, m.state.Revision, overwriteAdvice)
		}
		return m.saveChangeSet(ctx, pending)
	case earlier.digest == nil:
		return fmt.Errorf("etcd has compacted revision %d, so the changes since then cannot be copied without splitting its transactions; %s", m.state.Revision, overwriteAdvice)
	}
	if err := m.skipRewrittenKeys(ctx); err != nil {
		return err
	}
	for key := range earlier.versions { // Both sides have deleted these.
		m.replay.skippedKeys[key] = true
	}
	for _, key := range m.replay.resolvedKeys { // Once the progress is saved, their versions no longer show the change.
		if err := m.logSkippedKey(key); err != nil {
			return err
		}
	}
	m.replay.endDigest, m.digest = *m.digest, earlier.digest
	return m.saveSkippedKeys(ctx) // m.copied now has their versions, so another attempt of this run would take them for copies.
}
