package store

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// maxUnflushedAge bounds the changes that a killed replica must fetch again.
const maxUnflushedAge = 10 * time.Second

// writeBuffers is the segments that are still in memory. The state's mutex guards it.
type writeBuffers struct {
	*state
	// flushNeeded wakes Run when a segment is sealed.
	flushNeeded syncutil.Wakeup
	// logSealed wakes runLogFlushes when a log segment is sealed.
	logSealed syncutil.Wakeup
	// hasLogFlusher is set while runLogFlushes runs and its last flush has not failed.
	hasLogFlusher atomic.Bool
	lastID        uint32
	log, values   openSegment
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
	// flushUptime is flushAt of a log segment in the writers' uptime, which a restart does not reset.
	flushUptime time.Duration
	// fullSize is the size in bytes at which the segment is sealed.
	fullSize int64
}

func (w *writeBuffers) allocateName(kind segment.Kind) segment.Name {
	w.lastID++
	return segment.Name{ID: w.lastID, Kind: kind}
}

// bufferBatch appends b to the open log segment.
func (w *writeBuffers) bufferBatch(b batch.Batch) index.Location {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	target := w.prepareAppend(&w.log, segment.KindLog, b.GetPosition().Cursor > b.GetPreviousCursor() || len(b.GetEncodedStateChanges()) > 0 || b.GetMembership() != nil)
	if w.log.flushAt != 0 && w.log.flushUptime == 0 {
		w.log.flushUptime = b.GetUptime() + maxUnflushedAge
	}
	defer w.sealIfFull(&w.log)
	return index.Location{Segment: target.ID, Offset: target.AppendBatch(b)}
}

// bufferValues appends group to the open values segment. The caller holds the mutex.
func (w *writeBuffers) bufferValues(group *segment.ValueGroup) index.Location {
	target := w.prepareAppend(&w.values, segment.KindValues, true)
	defer w.sealIfFull(&w.values)
	return index.Location{Segment: target.ID, Offset: target.AppendValues(group)}
}

func (w *writeBuffers) prepareAppend(open *openSegment, kind segment.Kind, hasChanges bool) *segment.Segment {
	if open.segment == nil {
		open.segment = w.directory.NewSegment(w.allocateName(kind))
		open.fullSize = w.chooseFullSize(open.segment.Name)
		w.segments[open.segment.ID] = open.segment
	}
	if hasChanges && open.flushAt == 0 {
		open.flushAt = w.options.Clock.GetElapsed() + maxUnflushedAge
	}
	return open.segment
}

// chooseFullSize returns between half of SegmentSize and all of it for a log segment.
func (w *writeBuffers) chooseFullSize(name segment.Name) int64 {
	if name.Kind != segment.KindLog {
		return w.options.SegmentSize
	}
	return w.options.SegmentSize - w.drawJitter(w.options.SegmentSize/2, uint64(name.ID))
}

func (w *writeBuffers) sealIfFull(open *openSegment) {
	if open.segment.GetSize() >= open.fullSize {
		w.sealSegment(open)
		w.flushNeeded.Notify()
	}
}

// sealSegment queues the open segment, if any, for its flush. The caller holds the mutex.
func (w *writeBuffers) sealSegment(open *openSegment) {
	if open.segment != nil {
		w.sealed = append(w.sealed, open.segment)
		w.directory.SetBacklog(len(w.sealed))
		*open = openSegment{}
		if open == &w.log {
			w.logSealed.Notify()
		}
	}
}

// sealSegments seals the open segments that isDue selects, and returns all sealed ones.
func (w *writeBuffers) sealSegments(isDue func(*openSegment) bool) []*segment.Segment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, open := range []*openSegment{&w.log, &w.values} {
		if isDue(open) {
			w.sealSegment(open)
		}
	}
	return slices.Clone(w.sealed)
}

// flushDueSegments writes the segments that are full or have waited long enough.
func (w *writeBuffers) flushDueSegments() error {
	now, uptime := w.options.Clock.GetElapsed(), w.GetHead().Uptime
	sealed := w.sealSegments(func(open *openSegment) bool {
		return open.flushAt != 0 && open.flushAt <= now || open.flushUptime != 0 && open.flushUptime <= uptime
	})
	if w.hasLogFlusher.Load() { // Waiting for it would starve the tasks whenever the disk is the bottleneck (I10).
		sealed = slices.DeleteFunc(sealed, func(s *segment.Segment) bool { return s.Kind == segment.KindLog })
	}
	return w.flushSegments(sealed)
}

// flushSealedLog writes the log segments that wait for their flush.
func (w *writeBuffers) flushSealedLog() error {
	readLock := w.mutex.RLock()
	sealed := slices.Clone(w.sealed)
	readLock.Unlock()
	return w.flushSegments(slices.DeleteFunc(sealed, func(s *segment.Segment) bool { return s.Kind != segment.KindLog }))
}

// syncSegments makes all segments durable.
func (w *writeBuffers) syncSegments() error {
	if err := w.flushSegments(w.sealSegments(func(*openSegment) bool { return true })); err != nil {
		return err
	}
	return w.directory.Sync()
}

// limitBacklog makes its caller wait for the disk while the backlog is full.
func (w *writeBuffers) limitBacklog() error {
	readLock := w.mutex.RLock()
	excess := slices.Clone(w.sealed[:max(0, len(w.sealed)-w.options.MaxBacklogLength)])
	readLock.Unlock()
	return w.flushSegments(excess)
}

// flushSegments writes sealed segments, several at once if the load needs that. Concurrent calls may name the same ones.
// A crash can thus leave a gap in the log, as it can before the directory's sync. Recovery ends at the gap.
func (w *writeBuffers) flushSegments(sealed []*segment.Segment) error {
	return syncutil.RunUntilError(w.getBulkWorkerCount(), len(sealed), func(i int) error {
		if err := sealed[i].Flush(); err != nil {
			return fmt.Errorf("write segment %v: %w", sealed[i].Name, err)
		}
		if evicted := w.recordFlush(sealed[i]); evicted != nil {
			evicted.Evict()
		}
		return nil
	})
}

// getBulkWorkerCount returns the number of goroutines that flush or compact segments at the present load.
func (s *state) getBulkWorkerCount() int {
	return min(s.options.WorkerCount, s.directory.GetRequiredDepth())
}

// recordFlush returns the segment whose memory is no longer needed, if any.
func (w *writeBuffers) recordFlush(flushed *segment.Segment) *segment.Segment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	i := slices.Index(w.sealed, flushed)
	if i < 0 {
		return nil
	}
	w.sealed = slices.Delete(w.sealed, i, i+1)
	w.directory.SetBacklog(len(w.sealed))
	if flushed.Kind == segment.KindLog && (w.cached == nil || w.cached.ID < flushed.ID) {
		flushed, w.cached = w.cached, flushed
	}
	return flushed
}
