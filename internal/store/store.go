// Package store holds a node's copy of the saved journal and serves reads from
// it. It is given saved batches only, so nothing that it returns is unsaved (I2).
//
// Batches are kept as they arrived, in log segments that double as the value
// store. An in-memory index maps each key and cursor to a value's location.
// Batches after the trim point stay whole; before it, compaction keeps only the
// values that the index still refers to. On disk, the store is the newest index
// checkpoint, which is cut at a trim point, plus the segments written since.
//
// Apply works in memory. All disk writes happen in Maintain, Sync and FillValues,
// and none under a lock that Apply or a read needs. No goroutine of the package
// outlives a call, so the simulator can drive it one call at a time.
//
// Locks are taken in this order: maintenanceMutex, applyMutex, fillMutex, mutex.
package store

import (
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/rwlock"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// Store is the write side of a store. It is safe for concurrent use.
type Store struct {
	*Reader

	// applyMutex serializes what moves the head: Apply and the commit of a snapshot.
	applyMutex sync.Mutex
	scratch    applyScratch // guarded by applyMutex
	// fillMutex lets only one of many FillValues calls compete with Apply for mutex.
	fillMutex sync.Mutex
	buffers   writeBuffers // guarded by mutex

	maintenanceMutex sync.Mutex
	maintenance      maintenance
	// flushNeeded wakes Run when a segment is sealed.
	flushNeeded syncutil.Wakeup
	closed      atomic.Bool
}

// Open opens or creates the store in options.Directory. It recovers a prefix of
// what was applied, which includes all that Sync covered unless files are corrupt.
func Open(options Options) (*Store, error) {
	options = options.applyDefaults()
	directory, names, err := segment.OpenDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	s := &Store{
		Reader: &Reader{
			options:   options,
			directory: directory,
			mutex:     rwlock.New(),
			segments:  map[uint32]*segment.Segment{},
			pins:      map[*Export]struct{}{},
		},
		flushNeeded: syncutil.NewWakeup(),
	}
	if err := s.recoverState(names); err != nil {
		return nil, err
	}
	s.schedulePurge()
	return s, nil
}

// Sync makes everything that was applied, installed or filled before the call
// durable, and returns a position that recovery will reach.
func (s *Store) Sync() (batch.Position, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.closed.Load() {
		return batch.Position{}, ErrClosed
	}
	return s.syncState()
}

func (s *Store) syncState() (batch.Position, error) {
	position := s.GetHead().Position
	for s.maintenance.checkpointRequired {
		if _, err := s.advanceTask(); err != nil {
			return batch.Position{}, err
		}
	}
	if err := s.syncSegments(); err != nil {
		return batch.Position{}, err
	}
	return position, nil
}

// Close syncs the store and ends all changes to its directory. Reads keep working.
func (s *Store) Close() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.fillMutex.Lock()
	defer s.fillMutex.Unlock()
	if s.closed.Swap(true) {
		return nil
	}
	_, err := s.syncState()
	s.abortTask()
	return err
}
