package store

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/index"
)

// A staged index is that of a snapshot whose values are copied before it is committed. No read
// sees it. It refers to segments, so while it exists nothing is compacted and no segment is removed.

// CopyTarget describes the index whose missing values a copy should fetch: the staged one, or else the head's.
type CopyTarget struct {
	// StagedCursor is 0 if no index is staged.
	StagedCursor uint64
	// MissingCount and MissingBytes are as in Head.
	MissingCount, MissingBytes int64
}

// getCopyTarget needs the mutex.
func (s *state) getCopyTarget() *index.Index { return cmp.Or(s.staged, s.index) }

// listIndexes returns the indexes that refer to segments, the copy target first.
func (s *state) listIndexes() []*index.Index {
	defer s.mutex.RLock().Unlock()
	if s.staged == nil {
		return []*index.Index{s.index}
	}
	return []*index.Index{s.staged, s.index}
}

// Stage verifies the snapshot, and lets FillValues supply its values before Commit. It replaces an earlier
// staged index, and keeps its values. The caller must end the staging with Commit or DiscardStagedIndex.
func (i *Install) Stage() (cut batch.Position, err error) {
	snapshot, err := i.decoder.GetSnapshot()
	if err != nil {
		return batch.Position{}, err
	}
	s := i.store
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.checkSnapshot(snapshot.Header); err != nil {
		return batch.Position{}, err
	}
	s.abortTask()
	s.copyLocations(snapshot.Index)
	s.setStagedIndex(snapshot.Index, snapshot.Position.Cursor)
	i.isStaged = true
	return snapshot.Position, nil
}

// DiscardStagedIndex makes garbage of the values that only a staged index refers to.
func (s *Store) DiscardStagedIndex() {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.setStagedIndex(nil, 0)
}

// setStagedIndex needs maintenanceMutex.
func (s *Store) setStagedIndex(staged *index.Index, cursor uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staged, s.stagedCursor = staged, cursor
	s.refreshHead()
}

// HasSpaceForCopy reports whether the disk can take the missing values of the CopyTarget without freeing anything.
func (s *Store) HasSpaceForCopy() bool {
	return s.getSpareDiskSize()+s.deltaLog.GetDiskSize() >= s.GetHead().CopyTarget.MissingBytes
}

// findStoredValue looks in the staged index too, so that the nodes of a region can share what they are staging. It needs the mutex.
func (s *state) findStoredValue(ref ValueRef) (value index.Value, found bool) {
	value, found = s.index.FindValue(ref.Key, ref.Version)
	if !found && s.staged != nil {
		return s.staged.FindValue(ref.Key, ref.Version)
	}
	return value, found
}
