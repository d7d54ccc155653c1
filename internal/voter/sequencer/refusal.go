package sequencer

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
)

// refusalGenerationLength bounds each map of a refusalCache, to about 2.5 MB.
const refusalGenerationLength = 1 << 16

// refusalCache holds the keyed fingerprints of this epoch's latest refused writes. The journal may not (P2), so a failover loses them.
type refusalCache struct {
	// These are separate so that a client's generated IDs do not evict those that people choose.
	retained, evictable refusalGenerations
}

type refusalGenerations struct{ newer, older map[batch.RequestID]uint32 }

func (c *refusalCache) listMaps() [4]map[batch.RequestID]uint32 {
	return [...]map[batch.RequestID]uint32{c.retained.newer, c.retained.older, c.evictable.newer, c.evictable.older}
}

// addRefusal replaces any earlier use of entry's request ID, which the request table has evicted.
func (c *refusalCache) addRefusal(entry *batch.Entry, fingerprint uint32) {
	for _, fingerprints := range c.listMaps() {
		delete(fingerprints, entry.RequestID)
	}
	generations := &c.evictable
	if entry.IsRetained {
		generations = &c.retained
	}
	if generations.newer == nil || len(generations.newer) == refusalGenerationLength {
		generations.newer, generations.older = map[batch.RequestID]uint32{}, generations.newer
	}
	generations.newer[entry.RequestID] = fingerprint
}

func (c *refusalCache) findFingerprint(id batch.RequestID) (fingerprint uint32, isFound bool) {
	for _, fingerprints := range c.listMaps() {
		if fingerprint, isFound = fingerprints[id]; isFound {
			break
		}
	}
	return fingerprint, isFound
}

// canCauseResult returns false if the saved state at the cursor of first proves that transaction would
// not have had that refusal. The fingerprint of a refused write covers no key, so it cannot show that.
func canCauseResult(saved *store.Reader, transaction *txn.Transaction, first store.RequestResult) bool {
	readRecord := func(key []byte) (_ kv.Record, isKnown bool) {
		metadata, err := saved.GetMetadata(key, first.Cursor)
		return kv.Record{Key: key, Metadata: metadata}, err == nil
	}
	switch first.Outcome {
	case batch.OutcomeConditionFailed:
		return len(transaction.GetElse()) > 0 || slices.ContainsFunc(transaction.GetConditions(), func(condition *txn.Condition) bool {
			record, isKnown := readRecord(condition.Key)
			needsScan := len(condition.End) > 0 || condition.KeyCount != nil || condition.Field == txn.Field_FIELD_VALUE
			return needsScan || !isKnown || !condition.HoldsFor(record)
		})
	case batch.OutcomeKeyNotFound:
		mayLackKey, hasDelete := false, false
		txn.VisitOperations(transaction, func(operation *txn.Operation) {
			hasDelete = hasDelete || operation.Kind == txn.Kind_KIND_DELETE
			if operation.KeepValue || operation.KeepLease {
				record, isKnown := readRecord(operation.Key)
				mayLackKey = mayLackKey || hasDelete || !isKnown || !record.Exists()
			}
		})
		return mayLackKey
	default:
		return true
	}
}
