package continuous

import (
	"bytes"
	"net/url"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// writerSettings are the rows of clusterstate.Settings with which the writer interprets the entries of their own batch.
var writerSettings = []string{txn.FingerprintKeySetting, lease.EncodeStalledTime(0).Key, lease.Downtime{}.EncodeRow().Key, requests.NewUnretainedExpiryRow(0).Key}

// partialBatch is a batch whose changes of keys after cursor are omitted. It does not record which entry has caused
// a change of the cluster state, so a change counts only if no omitted entry can have caused it.
type partialBatch struct {
	batch.Batch
	cursor uint64
	// omitsUpdates is set if an omitted entry can be an update of the cluster state.
	omitsUpdates bool
}

// mayUpdateState reports whether entry can be an update of the cluster state, which changes no key.
func mayUpdateState(entry batch.Entry) bool {
	return entry.Outcome == batch.OutcomeApplied && !entry.HasMutations()
}

func newPartialBatch(whole batch.Batch, cursor uint64) partialBatch {
	partial, isOmitted := partialBatch{Batch: whole, cursor: cursor}, false
	for entry := range whole.GetEntries() {
		isOmitted = isOmitted || entry.Cursor > cursor
		partial.omitsUpdates = partial.omitsUpdates || isOmitted && mayUpdateState(entry)
	}
	return partial
}

// hasEntry reports whether the restored cluster may report the outcome of entry.
func (p partialBatch) hasEntry(entry batch.Entry) bool {
	return entry.Cursor <= p.cursor && (!p.omitsUpdates || !mayUpdateState(entry))
}

// listStateChanges returns the changes of the cluster state that belong to the state at p.cursor.
func (p partialBatch) listStateChanges() []clusterstate.Change {
	return slices.DeleteFunc(p.GetStateChanges(), func(change clusterstate.Change) bool {
		switch change.Table {
		case clusterstate.Leases: // The omitted entries may delete the keys of a lease, which must then end again.
			return lease.IsEnd(change)
		case clusterstate.PrefixLocks:
			return p.omitsLockChange(change)
		case clusterstate.Agents: // A confirmation must wait for an agent that may have registered.
			return p.omitsUpdates && change.Value == ""
		case clusterstate.Settings:
			return p.omitsUpdates && !slices.Contains(writerSettings, change.Key)
		default:
			return p.omitsUpdates
		}
	})
}

// omitsLockChange finds the transaction of change by the progress of its migration, whose key ends with the escaped prefix.
// A migration has one transaction in a batch. Without that evidence the prefix ends up unlocked, since only a migration can be aborted.
func (p partialBatch) omitsLockChange(change clusterstate.Change) bool {
	suffix := []byte(url.PathEscape(change.Key))
	var isKept, isOmitted bool
	for entry := range p.GetEntries() {
		for mutation := range entry.GetMutations() {
			if bytes.HasSuffix(mutation.Key, suffix) && !bytes.HasPrefix(mutation.Key, []byte(change.Key)) {
				isKept, isOmitted = isKept || entry.Cursor <= p.cursor, isOmitted || entry.Cursor > p.cursor
			}
		}
	}
	if isKept == isOmitted {
		return change.Value != ""
	}
	return isOmitted
}
