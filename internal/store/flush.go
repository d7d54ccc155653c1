package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	// maxBacklogSegments bounds the memory that waits for a slow or failed disk (I10).
	maxBacklogSegments = 32
	// maxUnflushedAge bounds the changes that a killed replica must fetch again.
	maxUnflushedAge = 10 * time.Second
)

// writeBuffers is the segments that are still in memory.
type writeBuffers struct {
	lastID      uint32
	log, values openSegment
	// sealed segments take no more appends and wait for their flush, oldest first.
	sealed []*segment.Segment
	// cached is the newest flushed log segment. It stays in memory, so that a
	// subscriber near the head never reads the disk.
	cached *segment.Segment
}

// openSegment is the segment that takes the appends of one kind.
type openSegment struct {
	segment *segment.Segment // nil until the first append
	// flushAt is set by the first change. Heartbeats alone are not worth a file.
	flushAt time.Duration
	// fullSize is the size in bytes at which the segment is sealed.
	fullSize int64
}

func (b *writeBuffers) allocateName(kind segment.Kind) segment.Name {
	b.lastID++
	return segment.Name{ID: b.lastID, Kind: kind}
}

// bufferBatch appends b to the open log segment.
func (s *Store) bufferBatch(b batch.Batch) index.Location {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.prepareAppend(&s.buffers.log, segment.KindLog, b.GetPosition().Cursor > b.GetPreviousCursor())
	defer s.sealIfFull(&s.buffers.log)
	return index.Location{Segment: target.ID, Offset: target.AppendBatch(b)}
}

// bufferValue appends value to the open values segment. The caller holds the mutex.
func (s *Store) bufferValue(key []byte, version uint64, value []byte) index.Location {
	target := s.prepareAppend(&s.buffers.values, segment.KindValues, true)
	defer s.sealIfFull(&s.buffers.values)
	return index.Location{Segment: target.ID, Offset: target.AppendValue(key, version, value)}
}

func (s *Store) prepareAppend(open *openSegment, kind segment.Kind, hasChanges bool) *segment.Segment {
	if open.segment == nil {
		open.segment = s.directory.NewSegment(s.buffers.allocateName(kind))
		open.fullSize = s.chooseFullSize(open.segment.Name)
		s.segments[open.segment.ID] = open.segment
	}
	if hasChanges && open.flushAt == 0 {
		open.flushAt = s.options.Clock.GetElapsed() + maxUnflushedAge
	}
	return open.segment
}

// chooseFullSize returns between half of SegmentSize and all of it for a log segment.
func (s *Store) chooseFullSize(name segment.Name) int64 {
	if name.Kind != segment.KindLog {
		return s.options.SegmentSize
	}
	return s.options.SegmentSize - s.drawJitter(s.options.SegmentSize/2, uint64(name.ID))
}

// drawJitter returns a number from 0 to limit that is fixed for each sequence, and
// differs between nodes. All nodes apply the same batches, so equal thresholds
// would make them all write at the same moment, and a quorum hides a slow disk only
// while the others are fast.
func (s *Store) drawJitter(limit int64, sequence uint64) int64 {
	return int64(xxh3.HashStringSeed(s.options.NodeName, sequence) % uint64(limit+1))
}

func (s *Store) sealIfFull(open *openSegment) {
	if open.segment.GetSize() >= open.fullSize {
		s.sealSegment(open)
		s.flushNeeded.Notify()
	}
}

// sealSegment queues the open segment, if any, for its flush. The caller holds the mutex.
func (s *Store) sealSegment(open *openSegment) {
	if open.segment != nil {
		s.buffers.sealed = append(s.buffers.sealed, open.segment)
		s.directory.SetBacklog(len(s.buffers.sealed))
		*open = openSegment{}
	}
}

// sealSegments seals the open segments that isDue selects, and returns all sealed ones.
func (s *Store) sealSegments(isDue func(*openSegment) bool) []*segment.Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range []*openSegment{&s.buffers.log, &s.buffers.values} {
		if isDue(open) {
			s.sealSegment(open)
		}
	}
	return slices.Clone(s.buffers.sealed)
}

// flushDueSegments writes the segments that are full or have waited long enough.
func (s *Store) flushDueSegments() error {
	now := s.options.Clock.GetElapsed()
	return s.flushSegments(s.sealSegments(func(open *openSegment) bool { return open.flushAt != 0 && open.flushAt <= now }))
}

// syncSegments makes all segments durable.
func (s *Store) syncSegments() error {
	if err := s.flushSegments(s.sealSegments(func(*openSegment) bool { return true })); err != nil {
		return err
	}
	return s.directory.Sync()
}

// limitBacklog makes its caller wait for the disk while the backlog is full.
func (s *Store) limitBacklog() error {
	readLock := s.mutex.RLock()
	excess := slices.Clone(s.buffers.sealed[:max(0, len(s.buffers.sealed)-maxBacklogSegments)])
	readLock.Unlock()
	return s.flushSegments(excess)
}

// flushSegments writes sealed segments. Concurrent calls may name the same ones.
func (s *Store) flushSegments(sealed []*segment.Segment) error {
	for _, target := range sealed {
		if err := target.Flush(); err != nil {
			return fmt.Errorf("write segment %v: %w", target.Name, err)
		}
		if evicted := s.recordFlush(target); evicted != nil {
			evicted.Evict()
		}
	}
	return nil
}

// recordFlush returns the segment whose memory is no longer needed, if any.
func (s *Store) recordFlush(flushed *segment.Segment) *segment.Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := slices.Index(s.buffers.sealed, flushed)
	if i < 0 {
		return nil
	}
	s.buffers.sealed = slices.Delete(s.buffers.sealed, i, i+1)
	s.directory.SetBacklog(len(s.buffers.sealed))
	if flushed.Kind == segment.KindLog {
		flushed, s.buffers.cached = s.buffers.cached, flushed
	}
	return flushed
}
