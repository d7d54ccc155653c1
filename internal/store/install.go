package store

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
)

// Install builds a new index from the chunks of an Export. It has no effect
// before it is committed, so it can be abandoned at any time.
type Install struct {
	store    *Store
	decoder  *chunk.Decoder
	isStaged bool
}

// BeginInstall starts to receive a snapshot.
func (s *Store) BeginInstall() *Install {
	decoder := chunk.NewDecoder(s.options.RequestWindow, s.options.WorkerCount, func(uint32) bool { return false })
	decoder.DiscardsRequests = !s.options.TrackRequests // The snapshot's hash does not cover them.
	return &Install{store: s, decoder: decoder}
}

// AddChunk decodes the next chunk. It does not retain data.
func (i *Install) AddChunk(data []byte) error { return i.decoder.AddChunk(data) }

// AddChunks is AddChunk for each of chunks, on up to Options.WorkerCount goroutines.
func (i *Install) AddChunks(chunks [][]byte) error { return i.decoder.AddChunks(chunks) }

// Commit verifies the snapshot and makes it the store's state, atomically. Values
// that the store already holds are kept; the others are missing. The history
// restarts at the cut. After an error nothing has changed.
func (i *Install) Commit() error {
	snapshot, err := i.decoder.GetSnapshot()
	if err != nil {
		return err
	}
	return i.store.installSnapshot(snapshot, i.isStaged)
}

func (s *Store) installSnapshot(snapshot chunk.Snapshot, isStaged bool) error {
	// Without maintenance, no value moves and no segment is removed while the
	// locations are carried over.
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if err := s.checkSnapshot(snapshot.Header); err != nil {
		return err
	}
	if isStaged && snapshot.Index != s.staged {
		return errors.New("the index is no longer staged, so the files of its values may be removed")
	}
	s.abortTask()
	if !isStaged {
		s.copyLocations(snapshot.Index)
	}
	if len(snapshot.Dictionaries) == 0 {
		snapshot.Dictionaries = s.GetHead().Dictionaries // The values that are kept may need retired ones.
	}

	s.mutex.Lock()
	s.buffers.sealSegment(&s.buffers.log)
	s.resetState(snapshot, s.buffers.lastID+1)
	s.mutex.Unlock()
	s.broadcastReset()

	// Until the checkpoint exists, recovery yields the state before the snapshot.
	s.planner.checkpointRequired = true
	s.buffers.flushNeeded.Notify()
	return nil
}

// broadcastReset wakes all waiters, after the head has passed any number of batches.
func (s *Store) broadcastReset() {
	s.changed.Broadcast()
	for i := range s.batchSignals {
		s.batchSignals[i].Broadcast()
	}
}

func (s *Store) checkSnapshot(header chunk.Header) error {
	head, cut := s.GetHead(), header.Position
	if s.closed.Load() {
		return ErrClosed
	}
	if err := head.checkCluster(header.ClusterID); err != nil {
		return err
	}
	if head.isAfter(cut) {
		return fmt.Errorf("%w: %v is before %v", ErrSnapshotBehind, cut, head.Position)
	}
	if cut.Index == head.Index && cut.Hash != head.Hash {
		return fmt.Errorf("%w: the snapshot is at %v and the store at %v", batch.ErrChainMismatch, cut, head.Position)
	}
	return nil
}

// copyLocations gives target, which is not shared yet, the locations of the
// values that it has in common with the staged index, or else with the current one.
func (s *Store) copyLocations(target *index.Index) {
	var sweep index.Sweep
	source := s.getCopyTarget() // The caller holds maintenanceMutex.
	runSteps(s.mutex.GetReader(), func() bool {
		return source.SweepValues(&sweep, lockStepLength, func(id index.ValueID, held *index.Revision) {
			value, _ := source.GetValue(id)
			if expected, found := target.FindValue(value.Key, id.Version); found && isSameValue(&expected.Revision, held) {
				target.SetLocation(expected.ID, held.Location, held.GetStoredSize())
				if held.IsUnreadable {
					target.SetUnreadable(expected.ID, true)
				}
			}
		})
	})
}

// isSameValue compares the secure hashes too if both are known.
func isSameValue(a, b *index.Revision) bool {
	return a.GetMetadata(0) == b.GetMetadata(0) && a.ValueSize == b.ValueSize &&
		(a.SecureHash == b.SecureHash || a.SecureHash.IsZero() || b.SecureHash.IsZero())
}
