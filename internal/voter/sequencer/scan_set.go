package sequencer

import (
	"errors"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

// scanSet holds the scans of one transaction. The zero value has none.
type scanSet struct {
	// byElement has the scan of a *txn.Condition or a *txn.Operation, and completed lists the same scans.
	byElement map[any]*scan
	completed []*scan
	// keys is the union of their keys.
	keys kv.RangeSet
	// requested lists the scans that the executor lacked, in the order in which it needs them.
	requested []scanRequest
	// leasedKeys is the only scan of a revocation, and nil for a transaction.
	leasedKeys *leaseScan
	// changeBuffer has room for the changes of a large delete. Its page faults are half the cost of ordering one.
	changeBuffer []batch.Change
	// No scan was read before startIndex, and all have observed the batches through index.
	startIndex, index uint64
}

type scanRequest struct {
	element any
	scan    *scan
}

// readSaved reads the requested scans, and brings all up to the store's head. If they
// exceed budget, it returns false, and keeps only the requests.
func (s *scanSet) readSaved(saved *store.Reader, budget scanBudget) (isComplete bool) {
	if s.leasedKeys != nil {
		return s.leasedKeys.readSaved(saved, budget)
	}
	keyCount := 0
	for _, completed := range s.completed {
		keyCount += completed.keyCount
	}
	// A transaction whose branches keep changing would otherwise collect the scans of them all.
	if len(s.completed) == 0 || keyCount > 2*kv.MaxScannedKeyCount {
		index := saved.GetHead().Index
		*s = scanSet{byElement: map[any]*scan{}, requested: s.requested, startIndex: index, index: index}
	}
	newKeyCount, newSize := 0, 0
	for _, request := range s.requested {
		added := request.scan
		added.readSaved(saved, &budget)
		if budget < 0 {
			s.discardScans()
			return false
		}
		s.byElement[request.element], s.completed = added, append(s.completed, added)
		s.keys.AddRange(added.keys)
		newKeyCount, newSize = newKeyCount+added.keyCount, newSize+added.size
		// The later requests assume that the transaction gets past this one.
		if added.err != nil || added.failing.Len() > 0 || exceedsLimits(newKeyCount, newSize) {
			break
		}
	}
	s.requested = nil
	if err := s.observeSaved(saved); errors.Is(err, store.ErrTrimmed) {
		*s = scanSet{}
	} else if err != nil {
		for _, completed := range s.completed {
			completed.err = errors.Join(completed.err, err)
		}
		s.index = saved.GetHead().Index
	}
	s.allocateChangeBuffer()
	return true
}

func (s *scanSet) lacksLeasedKeys() bool { return s.leasedKeys != nil && !s.leasedKeys.isComplete }

func (s *scanSet) discardScans() {
	for _, request := range s.requested {
		request.scan.discardRecords()
	}
	*s = scanSet{requested: s.requested}
}

func (s *scanSet) allocateChangeBuffer() {
	count := 0
	for _, completed := range s.completed {
		if completed.condition == nil {
			count += completed.passing.Len()
		}
	}
	if count > max(maxTaskKeyCount, len(s.changeBuffer)) {
		s.changeBuffer = make([]batch.Change, count+maxTaskKeyCount)
		// This touches the pages. One clear cannot be preempted, so a garbage collection would stop the writer until its end.
		for part := range slices.Chunk(s.changeBuffer, maxTaskKeyCount) {
			clear(part)
		}
	}
}

func (s *scanSet) observeSaved(saved *store.Reader) error {
	for {
		batches, err := saved.ReadBatches(s.index, targetBatchSize)
		if len(batches) == 0 {
			return err
		}
		for _, b := range batches {
			if err := s.observeBatch(b); err != nil {
				return err
			}
		}
	}
}

func (s *scanSet) observeBatch(b batch.Batch) error {
	for _, mutation := range b.GetChangeSet().Changes {
		if !s.keys.ContainsKey(mutation.Key) {
			continue
		}
		value, err := compression.Dictionaries(nil).DecodeValue(mutation.Value) // This writer uses no dictionary.
		if err != nil {
			return err
		}
		s.observeRecord(kv.Record{Key: mutation.Key, Value: value, Metadata: mutation.Metadata})
	}
	s.index = b.GetIndex()
	return nil
}

// observePending brings the scans up to the state after every ordered write. It
// returns false if they must first observe the saved batches through minIndex.
//
// A change may be observed more than once, and before an earlier one. That is
// harmless, because the latest record of each key is observed last.
func (s *scanSet) observePending(state *pendingState) (isCurrent bool, minIndex uint64) {
	if s.lacksLeasedKeys() {
		return false, s.leasedKeys.minIndex
	}
	if len(s.completed) == 0 {
		return true, 0
	}
	minIndex = state.getUnlistedIndex(&s.keys)
	if isLargeDelete := s.changeBuffer != nil; isLargeDelete {
		minIndex = max(minIndex, state.getLargeDeleteIndex())
	}
	if s.index < minIndex {
		return false, minIndex
	}
	if only := s.completed[0]; len(s.completed) == 1 && only.keys.IsSingleKey() {
		if record := state.findRecord(only.keys.Key); record != nil {
			only.observeRecord(*record)
		}
	} else {
		state.visitRecords(&s.keys, s.observeRecord)
	}
	return true, 0
}

func (s *scanSet) observeRecord(record kv.Record) {
	for _, completed := range s.completed {
		if completed.keys.ContainsKey(record.Key) {
			completed.observeRecord(record)
		}
	}
}
