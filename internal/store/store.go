// Package store holds a node's copy of the saved journal and serves reads from
// it. It is given saved batches only, so nothing that it returns is unsaved (I2).
//
// Batches are kept as they arrived, in log segments that double as the value
// store. An in-memory index maps each key and cursor to a value's location.
// Batches after the trim point stay whole; before it, compaction keeps only the
// values that the index still refers to. On disk, the store is the newest index
// checkpoint, which is cut at a trim point, plus the segments written since.
//
// Apply works in memory. All disk writes happen in Run, Maintain, Sync and FillValues,
// and none under a lock that Apply or a read needs. No goroutine of the package
// outlives a call, so the simulator can drive it one call at a time.
//
// Reader and Store are composed of roles that share one state. Each role that writes has a
// mutex of its own. Locks are taken in this order: maintenanceMutex, logFlushMutex, applyMutex, fillMutex, appendMutex, mutex.
package store

import (
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/rwlock"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// Store is the write side of a store. It is safe for concurrent use.
type Store struct {
	*Reader
	*applier
	*filler
	*maintainer
	*state
	buffers *writeBuffers
	// recoveredHead is the result of the latest recovery. maintenanceMutex guards it.
	recoveredHead *Head
}

// Open opens or creates the store in options.Directory. It recovers a prefix of
// what was applied, which includes all that Sync covered unless files are corrupt.
func Open(options Options) (*Store, error) {
	options = options.applyDefaults()
	directory, names, err := segment.OpenDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	if !options.MayHoldLastCopy {
		directory.AllowParallelRequests()
	}
	return recoverStore(options, directory, names)
}

func recoverStore(options Options, directory *segment.Directory, names []segment.Name) (*Store, error) {
	s := newStore(&state{
		options:   options,
		directory: directory,
		mutex:     rwlock.New(),
		segments:  map[uint32]*segment.Segment{},
		pins:      map[*Export]struct{}{},
	})
	if err := s.recoverState(names); err != nil {
		return nil, err
	}
	s.recoveredHead = s.GetHead()
	s.planner.schedulePurge()
	return s, nil
}

func newStore(shared *state) *Store {
	s := &Store{Reader: newReader(shared), state: shared, buffers: &writeBuffers{state: shared, flushNeeded: syncutil.NewWakeup(), logSealed: syncutil.NewWakeup()}}
	s.applier = &applier{state: shared, buffers: s.buffers}
	s.filler = &filler{state: shared, buffers: s.buffers, values: s.valueReader}
	s.maintainer = &maintainer{
		state: shared, buffers: s.buffers, trimmer: trimmer{state: shared}, planner: planner{state: shared, buffers: s.buffers, filler: s.filler},
		backfill: backfill{state: shared, values: s.valueReader},
	}
	return s
}

// GetWorkerCount returns Options.WorkerCount.
func (s *Store) GetWorkerCount() int { return s.options.WorkerCount }

// Close syncs the store and ends all changes to its directory. Reads keep working.
func (s *Store) Close() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.logFlushMutex.Lock()
	defer s.logFlushMutex.Unlock()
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
