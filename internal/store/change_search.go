package store

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
)

// maxSearchResultCount bounds the memory of a ChangeSearch.
const maxSearchResultCount = 256

// ChangeSearch finds the cursors at which the keys of a range changed. It reads the index, so its
// cost follows the number of those keys, and not that of the changes to all others.
type ChangeSearch struct {
	state      *state
	interval   index.Interval
	list       index.ChangeList
	isFinished bool
}

// StartChangeSearch returns a search of the cursors after afterCursor, through at most lastCursor, which the store
// must have reached. It returns nil if those are trimmed, or if the range has more keys than maxKeyCount or than the journal has changes there.
func (r *Reader) StartChangeSearch(keys kv.Range, afterCursor, lastCursor uint64, maxKeyCount int) *ChangeSearch {
	afterIndex, afterErr := r.FindIndex(afterCursor)
	lastIndex, lastErr := r.FindIndex(lastCursor)
	interval := newInterval(keys)
	defer r.mutex.RLock().Unlock()
	if afterErr != nil || lastErr != nil || afterIndex < r.GetHead().TrimIndex {
		return nil
	}
	changeCount := r.journal.getRecord(lastIndex).totalChanges - r.journal.getRecord(afterIndex).totalChanges
	if r.index.EstimateItemCount(&interval) > min(maxKeyCount, int(changeCount)) {
		return nil
	}
	return &ChangeSearch{state: r.state, interval: interval, list: index.ChangeList{AfterCursor: afterCursor, LastCursor: lastCursor, MaxCount: maxSearchResultCount}}
}

// IsFinished reports whether the search needs no further step.
func (s *ChangeSearch) IsFinished() bool { return s.isFinished }

// RunStep reads the next few keys of an unfinished search, and returns their number. It fails once afterCursor is trimmed.
func (s *ChangeSearch) RunStep() (keyCount int, err error) {
	defer s.state.mutex.RLock().Unlock()
	if head := s.state.GetHead(); s.list.AfterCursor < head.TrimCursor {
		return 0, head.newTrimmedError()
	}
	if keyCount, s.isFinished = s.state.index.ListChanges(&s.interval, &s.list); s.isFinished {
		slices.Sort(s.list.Cursors)
	}
	return keyCount, nil
}

// GetLastCursor returns the last cursor that a finished search covers. It exceeds afterCursor if lastCursor does.
func (s *ChangeSearch) GetLastCursor() uint64 { return s.list.LastCursor }

// FindChangeAfter returns the first change after cursor that a finished search has found, or GetLastCursor plus 1.
func (s *ChangeSearch) FindChangeAfter(cursor uint64) uint64 {
	if position, _ := slices.BinarySearch(s.list.Cursors, cursor+1); position < len(s.list.Cursors) {
		return s.list.Cursors[position]
	}
	return s.list.LastCursor + 1
}
