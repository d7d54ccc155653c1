package sequencer

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
)

var (
	errTooLarge      = errors.New("transaction covers too many keys")
	errKeyNotFound   = errors.New("key is absent")
	errLeaseNotFound = errors.New("lease is not active")
	errScanMissing   = errors.New("transaction needs a scan")
	errScanOutdated  = errors.New("a scan must be repeated")
)

// executor computes the effects of one transaction at a time. It does not
// modify state, so a transaction that fails halfway leaves nothing to undo.
// From the store it reads only the metadata of single keys; all else comes from scans.
type executor struct {
	state *pendingState
	// builder supplies the leases.
	builder *batch.Builder
	schemas *schema.Cache

	// The remaining fields belong to the current transaction.
	encodings map[*txn.Operation]valueEncodings
	scans     *scanSet
	version   uint64
	ttlClock  lease.TTLTimestamp
	// expired has the deletes of the keys that were taken as absent because their TTL has passed. It may repeat a key.
	expired             []batch.Change
	droppedWitnessCount int
	// scannedCount and scannedSize sum over the scans that were used.
	scannedCount, scannedSize int
	operations                []*txn.Operation
	// changes has one element for each key written, in order of first write.
	changes []batch.Change
	// indexByKey has each key of a put, with its index in changes or -1.
	// It is nil for a single operation, which cannot write a key twice.
	indexByKey map[string]int
	// putIndexes are the changes that a later delete may have to undo.
	putIndexes []int
	deleted    kv.RangeSet
	// lockChanges has the changes of clusterstate.PrefixLocks.
	lockChanges []clusterstate.Change
	// numbers has the result of each increment.
	numbers batch.Numbers
	// copiedSize is the size of the values that come from the previous state, and not from the request.
	copiedSize int
}

// executeTransaction computes the changes of write at the cursor version, which are valid
// until the next call. If it returns errScanMissing, it has added requests to scans.
// If it leaves any expired, the caller must order those and call it again.
func (e *executor) executeTransaction(write *incomingWrite, scans *scanSet, version uint64, ttlClock lease.TTLTimestamp) (conditionsHold bool, err error) {
	*e = executor{
		state: e.state, builder: e.builder, schemas: e.schemas, encodings: write.encodings, scans: scans, version: version, ttlClock: ttlClock,
		operations: e.operations[:0], changes: e.changes[:0], putIndexes: e.putIndexes[:0],
	}
	if scans.changeBuffer != nil || cap(e.changes) > 2*maxTaskKeyCount {
		e.changes = scans.changeBuffer[:0]
	}
	if e.state.getValuesSize() > maxPendingSize {
		e.encodings = nil
	}
	e.operations, conditionsHold, err = txn.AppendSelectedOperations(e.operations, write.GetTransaction(), e.evaluateCondition)
	lockOperations := e.takeLockOperations()
	if err == nil {
		err = e.checkOperationScans()
	}
	if len(scans.requested) > 0 {
		return false, errScanMissing
	}
	if err == nil {
		err = e.executeOperations()
	}
	if err == nil {
		err = e.executeLocks(lockOperations)
	}
	if err == nil {
		err = e.checkSchemas(write.ForwardedWrite)
	}
	return conditionsHold, err
}

// evaluateCondition assumes that a condition without a scan holds, so that one pass requests the scans after it too.
func (e *executor) evaluateCondition(condition *txn.Condition) (bool, error) {
	keys, comparesValue := condition.GetRange(), condition.Field == txn.Field_FIELD_VALUE
	if keys.IsSingleKey() && !comparesValue {
		metadata, err := e.getMetadata(keys.Key)
		return condition.HoldsFor(kv.Record{Metadata: metadata}), cmp.Or(err, e.checkDecided(metadata.Lease))
	}
	found, err := e.useScan(condition, scan{keys: keys, withValues: comparesValue, condition: condition, witnessLimit: e.state.witnessLimit})
	if found == nil {
		return true, err
	}
	err = e.dropExpiredWitnesses(found)
	if err != nil {
		return false, err
	}
	return found.evaluateCondition(e.ttlClock)
}

// getMetadata takes an expired key as absent.
func (e *executor) getMetadata(key []byte) (kv.Metadata, error) {
	metadata, err := e.state.getMetadata(key)
	if !lease.HasExpired(metadata.Lease, e.ttlClock.Time) {
		return metadata, err
	}
	e.expired = append(e.expired, batch.Change{Record: kv.Record{Key: key}, Previous: metadata})
	return kv.Metadata{}, err
}

// dropExpiredWitnesses makes sure that no expired key decides a condition. It returns errScanOutdated if that is too much work for one step.
func (e *executor) dropExpiredWitnesses(found *scan) error {
	for _, witnesses := range [...]recordSet{found.failing, found.passing} {
		for witnesses.Len() > 0 {
			first, _ := witnesses.Min()
			if !lease.HasExpired(first.Lease, e.ttlClock.Time) {
				return e.checkDecided(first.Lease)
			}
			if e.droppedWitnessCount == expiryAllowance {
				return errScanOutdated
			}
			witnesses.PopMin()
			e.droppedWitnessCount++
			e.expired = append(e.expired, newDelete(first))
		}
	}
	return nil
}

// checkDecided returns an error if a key with leaseID may or may not have expired.
func (e *executor) checkDecided(leaseID int64) error {
	if e.ttlClock.IsUndecided(leaseID) {
		return errTTLsSuspended
	}
	return nil
}

func (e *executor) checkOperationScans() error {
	for _, operation := range e.operations {
		if keys, needsValue := operation.GetRange(), e.needsSavedValue(operation); needsValue || !keys.IsSingleKey() {
			if _, err := e.useScan(operation, scan{keys: keys, withValues: needsValue}); err != nil {
				return err
			}
		}
	}
	return nil
}

// needsSavedValue reports whether operation needs a scan of its value. An increment of a hot key finds that pending.
// A put that keeps its value needs one even then, so that the scanQueue paces it.
func (e *executor) needsSavedValue(operation *txn.Operation) bool {
	if !operation.KeepValue && (operation.Kind != txn.Kind_KIND_INCREMENT || e.state.findRecord(operation.Key) != nil) {
		return false
	}
	metadata, err := e.getMetadata(operation.Key)
	return err != nil || metadata.Exists()
}

// getPreviousValue returns the value that the key of operation, which exists, had before the transaction.
func (e *executor) getPreviousValue(operation *txn.Operation) []byte {
	if pending := e.state.findRecord(operation.Key); pending != nil {
		return pending.Value
	}
	saved, _ := e.scans.byElement[operation].passing.Min()
	return saved.Value
}

// useScan returns the scan of element. If there is none, it requests one like template and returns nil.
func (e *executor) useScan(element any, template scan) (*scan, error) {
	found := e.scans.byElement[element]
	if found == nil {
		e.scans.requested = append(e.scans.requested, scanRequest{element: element, scan: new(template)})
		return nil, nil
	}
	if found.err != nil {
		return nil, found.err
	}
	if e.scannedCount, e.scannedSize = e.scannedCount+found.keyCount, e.scannedSize+found.size; exceedsLimits(e.scannedCount, e.scannedSize) {
		return nil, errTooLarge
	}
	return found, nil
}

func (e *executor) executeOperations() error {
	if len(e.operations) > 1 {
		e.indexByKey = make(map[string]int, len(e.operations))
		for _, operation := range e.operations {
			if operation.Kind != txn.Kind_KIND_DELETE {
				e.indexByKey[string(operation.Key)] = -1
			}
		}
	}
	for _, operation := range e.operations {
		execute := e.executeDelete
		if operation.Kind != txn.Kind_KIND_DELETE {
			execute = e.executePut
		}
		if err := execute(operation); err != nil {
			return err
		}
	}
	// A key that was created and deleted again has not changed.
	if len(e.putIndexes) > 0 {
		e.changes = slices.DeleteFunc(e.changes, func(change batch.Change) bool { return !change.Exists() && !change.Previous.Exists() })
	}
	size := 0
	for i := range e.changes {
		size += len(e.changes[i].Key) + len(e.changes[i].Value)
	}
	// The ranges may have grown since they were scanned.
	if exceedsLimits(len(e.changes)-len(e.operations), size) {
		return errTooLarge
	}
	return nil
}

// executePut executes a put or an increment.
func (e *executor) executePut(put *txn.Operation) error {
	index, isListed := e.indexByKey[string(put.Key)]
	isWritten := isListed && index >= 0
	if !isWritten {
		metadata, err := e.getMetadata(put.Key)
		if err != nil {
			return err
		}
		index = len(e.changes)
		e.addFirstChange(batch.Change{Record: kv.Record{Key: put.Key, Metadata: metadata}, Previous: metadata})
	}
	e.putIndexes = append(e.putIndexes, index)
	change := &e.changes[index]
	leaseID, err := e.selectLease(put, change.Lease)
	if err != nil {
		return err
	}
	if (put.KeepValue || put.KeepLease) && !change.Exists() {
		return errKeyNotFound
	}
	isIncrement := put.Kind == txn.Kind_KIND_INCREMENT
	if !put.KeepValue && !isIncrement {
		encodings := e.encodings[put]
		change.Value, change.CompressedValue, change.Delta = put.Value, encodings.compressed, encodings.delta
	} else if !isWritten && change.Exists() {
		change.Value = e.getPreviousValue(put)
	}
	if isIncrement {
		err = e.incrementValue(change, put.Delta)
	} else if put.KeepValue {
		e.copiedSize += len(change.Value)
	}
	change.Metadata = change.ApplyPut(e.version, change.Value)
	change.Lease = leaseID
	return err
}

// selectLease returns the lease that a key with currentID has after put.
func (e *executor) selectLease(put *txn.Operation, currentID int64) (int64, error) {
	switch {
	case put.KeepLease || put.Kind == txn.Kind_KIND_INCREMENT:
		return currentID, e.checkDecided(currentID)
	case put.KeepValue && e.ttlClock.IsUndecided(currentID), put.TtlMs != 0 && e.ttlClock.IsLowerBound:
		return 0, errTTLsSuspended // Filling the gap would shorten a new TTL.
	case put.TtlMs != 0:
		return lease.EncodeTTLDeadline(e.ttlClock.Time + lease.Milliseconds(put.TtlMs)), nil
	case put.Lease != 0:
		if granted, _ := lease.FindGranted(e.builder.GetCluster().State, put.Lease); !granted.IsActive() {
			return 0, errLeaseNotFound
		}
	}
	return put.Lease, nil
}

func (e *executor) executeDelete(operation *txn.Operation) error {
	keys := operation.GetRange()
	for _, index := range e.findPuts(keys) {
		if change := &e.changes[index]; keys.ContainsKey(change.Key) {
			change.Record = kv.Record{Key: change.Key}
		}
	}
	deleteRecord := func(record kv.Record) bool {
		if record.Exists() && !e.deleted.ContainsKey(record.Key) {
			e.addFirstChange(newDelete(record))
		}
		return true
	}
	if keys.IsSingleKey() {
		metadata, err := e.getMetadata(keys.Key)
		if err != nil {
			return err
		}
		deleteRecord(kv.Record{Key: keys.Key, Metadata: metadata})
	} else {
		records := e.scans.byElement[operation].passing
		e.changes = slices.Grow(e.changes, records.Len())
		records.Scan(deleteRecord)
	}
	e.deleted.AddRange(keys)
	return nil
}

// findPuts returns the indexes of some changes, among them those of all earlier puts to keys.
func (e *executor) findPuts(keys kv.Range) []int {
	if !keys.IsSingleKey() {
		return e.putIndexes
	}
	if index, isListed := e.indexByKey[string(keys.Key)]; isListed && index >= 0 {
		return []int{index}
	}
	return nil
}

// addFirstChange appends change, unless a put has written its key.
func (e *executor) addFirstChange(change batch.Change) {
	if index, isListed := e.indexByKey[string(change.Key)]; isListed && index >= 0 {
		return
	} else if isListed {
		e.indexByKey[string(change.Key)] = len(e.changes)
	}
	e.changes = append(e.changes, change)
}
