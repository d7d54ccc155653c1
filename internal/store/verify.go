package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// verifyWorkerCount lets the decoding and hashing of values overlap the one read that is in flight.
const verifyWorkerCount = 4

// VerifyFiles reads from the device every current value and every file that recovery needs. It returns the number of
// values that are missing, which includes the corrupt ones. Without an error, recovery needs no damaged file any more.
func (s *Store) VerifyFiles(ctx context.Context) (missingCount uint64, err error) {
	failedCount := s.verifyValues(ctx, func(segment.Name) bool { return true })
	s.verifyRecoveryFiles(ctx, rate.NewLimiter(rate.Inf, kv.MaxValueSize))
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if (s.isDamagePending() || s.planner.checkpointRequired) && !s.closed.Load() {
		_, err = s.syncState()
	}
	return uint64(max(failedCount, s.GetHead().MissingCount)), cmp.Or(ctx.Err(), err)
}

// verifyValues verifies the current values in the segments that isSelected accepts, and returns the number that failed.
func (r *valueReader) verifyValues(ctx context.Context, isSelected func(segment.Name) bool) int64 {
	source, ids := r.getIndex(), map[uint32][]index.ValueID{}
	var sweep index.Sweep
	runSteps(r.mutex.GetReader(), func() bool {
		return source.SweepValues(&sweep, lockStepLength, func(id index.ValueID, revision *index.Revision) {
			ids[revision.Location.Segment] = append(ids[revision.Location.Segment], id)
		})
	})
	names := r.listSegmentNames()
	var failedCount atomic.Int64
	var workers sync.WaitGroup
	for workerIndex := range verifyWorkerCount {
		workers.Go(func() {
			var buffer segment.Buffer
			for i := workerIndex; i < len(names) && ctx.Err() == nil; i += verifyWorkerCount {
				if isSelected(names[i]) {
					failedCount.Add(r.verifyReads(r.listReads(source, ids[names[i].ID]), &buffer))
				}
			}
		})
	}
	workers.Wait()
	return failedCount.Load()
}

// listReads returns those of ids that source still retains and that are in a file, in order of location.
func (r *valueReader) listReads(source *index.Index, ids []index.ValueID) []*valueRead {
	reads := make([]*valueRead, 0, len(ids))
	var selected RefBuffer
	r.resolveValueIDs(&selected, source, ids, func(value *index.Value) bool {
		read := &valueRead{source: r.newSource(value.Revision)}
		isInFile := read.source.isInFile()
		if isInFile {
			reads = append(reads, read)
		}
		return isInFile
	})
	for i, read := range reads {
		read.key = selected.refs[i].Key
	}
	sortReads(reads)
	return reads
}

func (s *valueSource) isInFile() bool { return s.segment != nil && s.segment.IsFlushed() }

// verifyReads reads a value by itself only if the read that it shares with its neighbors does not prove it intact.
func (r *valueReader) verifyReads(reads []*valueRead, buffer *segment.Buffer) (failedCount int64) {
	var valueBuffer segment.Buffer
	for len(reads) > 0 {
		length, size := measureRun(reads)
		first := &reads[0].source
		data, err := first.segment.ReadFromDevice(first.Location.Offset, size, buffer)
		for _, read := range reads[:length] {
			isIntact := err == nil && r.isIntact(extractValue(data, first, &read.source), &read.source)
			if !isIntact && !r.verifyOnDevice(read.key, &read.source, &valueBuffer) {
				failedCount++
			}
		}
		reads = reads[length:]
	}
	return failedCount
}

// verifyOnDevice reads one value past the page cache, and records whether it needs a repair.
func (r *valueReader) verifyOnDevice(key []byte, source *valueSource, buffer *segment.Buffer) (isIntact bool) {
	stored, err := source.segment.ReadFromDevice(source.Location.Offset, source.GetStoredSize(), buffer)
	if err == nil {
		err = r.verifyStored(stored, &source.Revision)
	}
	hasMoved := source.IsUnreadable != (err != nil) && !r.recordReadResult(key, source.Revision, err)
	return err == nil || hasMoved
}

// verifyRecoveryFiles finds the damage that no read of a current value meets: in
// the checkpoint, in the footers of later values files, and in the log's headers, keys, trailers and overwritten values.
func (s *state) verifyRecoveryFiles(ctx context.Context, limiter *rate.Limiter) {
	names := s.listSegmentNames()
	readLock := s.mutex.RLock()
	names = slices.DeleteFunc(names, func(name segment.Name) bool { return !s.isNeededForRecovery(name) })
	if s.checkpointID != 0 {
		names = append(names, segment.Name{ID: s.checkpointID, Kind: segment.KindCheckpoint})
	}
	readLock.Unlock()
	var buffer segment.Buffer
	for _, name := range names {
		size, err := s.verifyFile(name, &buffer)
		if isDamage(err) {
			s.mutex.Lock()
			s.recordReadFailure(name, err) // It ignores a file that a checkpoint has removed meanwhile.
			s.mutex.Unlock()
		}
		for ; size > 0; size -= limiter.Burst() {
			if limiter.WaitN(ctx, min(size, limiter.Burst())) != nil {
				return
			}
		}
	}
}

func (s *state) verifyFile(name segment.Name, buffer *segment.Buffer) (size int, err error) {
	var body []byte
	switch name.Kind {
	case segment.KindLog:
		if body, _, err = s.directory.ReadLog(name, buffer); err == nil {
			_, err = batch.ParseAll(body)
		}
	case segment.KindValues:
		body, err = s.directory.ReadFooter(name)
	default:
		if body, _, err = s.directory.ReadFile(name, buffer); err == nil {
			err = chunk.VisitChunks(body, chunk.VerifyChecksum)
		}
	}
	return len(body), err
}

// listSegmentNames returns the names of the segments that have a file, in order of ID.
func (s *state) listSegmentNames() (names []segment.Name) {
	readLock := s.mutex.RLock()
	for _, held := range s.segments {
		if held.IsFlushed() {
			names = append(names, held.Name)
		}
	}
	readLock.Unlock()
	slices.SortFunc(names, compareNames)
	return names
}

func compareNames(a, b segment.Name) int { return cmp.Compare(a.ID, b.ID) }
