package sequencer

import (
	"bytes"
	"errors"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

var (
	errTooLarge    = errors.New("transaction covers too many keys")
	errKeyNotFound = errors.New("key is absent")
)

// executor computes the effects of one transaction at a time. It does not
// modify state, so a transaction that fails halfway leaves nothing to undo.
type executor struct {
	state *pendingState
	// compressedValues belongs to the current request.
	compressedValues map[*txn.Operation][]byte

	// The remaining fields belong to the current transaction.
	version      uint64
	scannedCount int
	operations   []*txn.Operation
	// changes has one element for each key written, in order of first write.
	changes []batch.Change
	// indexByKey indexes changes. It is nil for a single operation, which cannot write a key twice.
	indexByKey map[string]int
	// putIndexes are the changes that a later delete may have to undo.
	putIndexes []int
}

// executeTransaction returns the outcome of transaction and its changes at the
// cursor version. The changes are valid until the next call.
func (e *executor) executeTransaction(transaction *txn.Transaction, version uint64) (batch.Outcome, []batch.Change) {
	*e = executor{
		state: e.state, compressedValues: e.compressedValues, version: version,
		operations: e.operations[:0], changes: e.changes[:0], putIndexes: e.putIndexes[:0],
	}
	var conditionsHold bool
	var err error
	if e.operations, conditionsHold, err = txn.AppendSelectedOperations(e.operations, e, transaction); err == nil {
		err = e.executeOperations()
	}
	switch {
	case errors.Is(err, errTooLarge):
		return batch.OutcomeTooLarge, nil
	case errors.Is(err, errKeyNotFound):
		return batch.OutcomeKeyNotFound, nil
	case err != nil:
		return batch.OutcomeUnreadable, nil
	case conditionsHold:
		return batch.OutcomeApplied, e.changes
	default:
		return batch.OutcomeConditionFailed, e.changes
	}
}

// ScanRecords implements txn.State: it reads the state before the transaction, within kv.MaxScannedKeyCount.
func (e *executor) ScanRecords(keys kv.Range, withValues bool, visit func(kv.Record) bool) error {
	err := e.state.scanRecords(keys, withValues, func(record kv.Record) bool {
		e.scannedCount++
		return e.scannedCount <= kv.MaxScannedKeyCount && visit(record)
	})
	if e.scannedCount > kv.MaxScannedKeyCount {
		return errTooLarge
	}
	return err
}

func (e *executor) executeOperations() error {
	if len(e.operations) > 1 {
		e.indexByKey = make(map[string]int, len(e.operations))
	}
	for _, operation := range e.operations {
		var err error
		if operation.Kind == txn.Kind_KIND_PUT {
			err = e.executePut(operation)
		} else {
			err = e.executeDelete(operation.GetRange())
		}
		if err != nil {
			return err
		}
	}
	// A key that was created and deleted again has not changed.
	e.changes = slices.DeleteFunc(e.changes, func(change batch.Change) bool { return !change.Exists() && !change.Previous.Exists() })
	size := 0
	for i := range e.changes {
		size += len(e.changes[i].Key) + len(e.changes[i].Value) + batch.MaxMutationOverhead
	}
	if size > kv.MaxEffectSize {
		return errTooLarge
	}
	return nil
}

func (e *executor) executePut(put *txn.Operation) error {
	index, isWritten := e.indexByKey[string(put.Key)]
	if !isWritten {
		current, err := e.state.getRecord(put.Key, put.KeepValue)
		if err != nil {
			return err
		}
		current.Key = put.Key
		index = e.addChange(batch.Change{Record: current, Previous: current.Metadata})
	}
	e.putIndexes = append(e.putIndexes, index)
	change := &e.changes[index]
	if !put.KeepValue {
		change.Value, change.CompressedValue = put.Value, e.compressedValues[put]
	} else if !change.Exists() {
		return errKeyNotFound
	}
	change.Metadata = change.ApplyPut(e.version, change.Value)
	return nil
}

func (e *executor) executeDelete(keys kv.Range) error {
	for _, index := range e.putIndexes {
		if change := &e.changes[index]; keys.ContainsKey(change.Key) {
			change.Record = kv.Record{Key: change.Key}
		}
	}
	var deletes []batch.Change
	err := e.ScanRecords(keys, false, func(record kv.Record) bool {
		if _, isWritten := e.indexByKey[string(record.Key)]; !isWritten {
			deletes = append(deletes, batch.Change{Record: kv.Record{Key: bytes.Clone(record.Key)}, Previous: record.Metadata})
		}
		return true
	})
	slices.SortFunc(deletes, func(a, b batch.Change) int { return bytes.Compare(a.Key, b.Key) })
	for _, change := range deletes {
		e.addChange(change)
	}
	return err
}

// addChange appends the first change of a key, and returns its index.
func (e *executor) addChange(change batch.Change) int {
	if e.indexByKey != nil {
		e.indexByKey[string(change.Key)] = len(e.changes)
	}
	e.changes = append(e.changes, change)
	return len(e.changes) - 1
}
