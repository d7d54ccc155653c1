package store

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
)

const (
	// backfillWorkerCount lets hashing overlap reads, and leaves the other processors to Apply and to clients.
	backfillWorkerCount = 2
	// A worker hashes at most this many bytes of values in a step, or one value. That takes about 10 ms.
	backfillStepSize = 8 << 20
	// backfillValueCost is the number of bytes whose hashing takes as long as the index's work for one value.
	backfillValueCost = 512
	// backfillRetryInterval separates the sweeps while values without a hash are missing or unreadable.
	backfillRetryInterval = 5 * time.Second
)

// backfill computes the kv.SecureHash of the current values from before format version 5. It is no task, because
// compactions and checkpoints must go on meanwhile. The maintainer's mutex guards it.
type backfill struct {
	*state
	values *valueReader
	// source is the index of the last sweep, and groups is what remains of its values. Each group is in one segment.
	source  *index.Index
	groups  [][]index.ValueID
	sweepAt time.Duration
	workers []backfillWorker
}

type backfillWorker struct {
	selected   RefBuffer
	readBuffer ReadBuffer
	hashes     []valueHash
}

// valueHash is the hash of a verified value.
type valueHash struct {
	id   index.ValueID
	hash kv.SecureHash
}

// runStep reports whether there was work to do.
func (b *backfill) runStep() (hasRun bool) {
	head, now := b.GetHead(), b.options.Clock.GetElapsed()
	switch {
	case head.UnhashedValueCount == 0:
		b.source, b.groups, b.workers = nil, nil, nil
		return false
	case b.source != b.getIndex() || len(b.groups) == 0 && now >= b.sweepAt:
		b.findValues()
		b.sweepAt = now + backfillRetryInterval
		return len(b.groups) > 0
	case len(b.groups) == 0:
		b.workers = nil
		return false
	}
	if b.workers == nil {
		b.workers = make([]backfillWorker, min(b.options.WorkerCount, backfillWorkerCount))
	}
	count := min(len(b.groups), len(b.workers))
	syncutil.RunTasks(count, count, func(workerIndex, i int) { b.hashValues(&b.workers[workerIndex], b.groups[i]) })
	b.groups = b.groups[count:]
	return true
}

// findValues lists the values in the order of their locations, so that the disk reads each segment once.
func (b *backfill) findValues() {
	type locatedValue struct {
		id           index.ValueID
		offset, size uint32
	}
	b.source, b.groups = b.getIndex(), nil
	segments := map[uint32][]locatedValue{}
	var sweep index.Sweep
	runSteps(b.mutex.GetReader(), func() bool {
		return b.source.SweepValues(&sweep, lockStepLength, func(id index.ValueID, revision *index.Revision) {
			if location := revision.Location; revision.IsValueUnhashed() && !revision.IsValueMissing() {
				segments[location.Segment] = append(segments[location.Segment], locatedValue{id, location.Offset, revision.ValueSize})
			}
		})
	})
	for _, segmentID := range slices.Sorted(maps.Keys(segments)) {
		values, groupSize := segments[segmentID], backfillStepSize
		slices.SortFunc(values, func(a, b locatedValue) int { return int(a.offset) - int(b.offset) })
		for _, value := range values {
			if groupSize >= backfillStepSize {
				b.groups, groupSize = append(b.groups, nil), 0
			}
			last := &b.groups[len(b.groups)-1]
			*last, groupSize = append(*last, value.id), groupSize+int(value.size)+backfillValueCost
		}
	}
}

// hashValues skips a corrupt value: reading it has marked it unreadable, and its repair records the hash.
func (b *backfill) hashValues(worker *backfillWorker, ids []index.ValueID) {
	b.resolveValueIDs(&worker.selected, b.source, ids, func(value *index.Value) bool { return value.IsValueUnhashed() })
	worker.hashes = worker.hashes[:0]
	dictionaries := b.GetHead().Dictionaries
	for i, value := range b.values.readStoredValues(&worker.readBuffer, worker.selected.refs) {
		if value.Data != nil {
			worker.hashes = append(worker.hashes, valueHash{worker.selected.ids[i], dictionaries.ComputeSecureHash(value)})
		}
	}
	b.recordValueHashes(b.source, worker.hashes)
}

// recordValueHashes gives hashes to those of their values that target still retains, and that have none.
func (s *state) recordValueHashes(target *index.Index, hashes []valueHash) {
	runGroups(s.mutex, hashes, func(start int, group []valueHash) {
		target.PrefetchValues(len(group), func(i int) index.ValueID { return group[i].id })
		for _, hashed := range group {
			if value, found := target.GetValue(hashed.id); found && value.IsValueUnhashed() {
				target.SetSecureHash(hashed.id, hashed.hash)
				s.hasUnsavedHashes = true
			}
		}
		if start+len(group) == len(hashes) {
			s.refreshHead()
		}
	})
}

// newUnhashedError names a key once only missing values can remain. If no node has that value, only a write of the key ends the error.
func (s *state) newUnhashedError(head *Head) error {
	err := fmt.Errorf("%w: %d remain", ErrValuesUnhashed, head.UnhashedValueCount)
	if head.UnhashedValueCount > head.MissingCount {
		return err
	}
	var sweep index.Sweep
	source, isNamed := s.getIndex(), false
	runSteps(s.mutex.GetReader(), func() bool {
		return isNamed || source.SweepValues(&sweep, lockStepLength, func(id index.ValueID, revision *index.Revision) {
			if !isNamed && revision.IsValueUnhashed() && revision.IsValueMissing() {
				value, _ := source.GetValue(id)
				err, isNamed = fmt.Errorf("%w, and this node lacks the value of key %q", err, value.Key), true
			}
		})
	})
	return err
}

// takeUnsavedHashes reports, once, that the backfill has ended and a checkpoint would now save its result.
// A checkpoint has the format of the trim point, so that must have passed the upgrade.
func (s *state) takeUnsavedHashes() bool {
	readLock := s.mutex.RLock()
	isDue := s.hasUnsavedHashes && s.GetHead().UnhashedValueCount == 0 && s.journal.getBase().cluster.HasSecureHashes()
	readLock.Unlock()
	if isDue {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasUnsavedHashes = false
	}
	return isDue
}

// HasUnhashedValue reports whether the cluster has secure hashes, and that of one of references is unknown. The backfill covers only current values.
func (r *valueReader) HasUnhashedValue(references []ValueRef) bool {
	if len(references) == 0 || !r.GetHead().HasSecureHashes() {
		return false
	}
	defer r.mutex.RLock().Unlock()
	return slices.ContainsFunc(references, func(reference ValueRef) bool {
		value, found := r.index.FindValue(reference.Key, reference.Version)
		return found && value.IsValueUnhashed()
	})
}
