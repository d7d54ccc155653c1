package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// chunkSize is the usual size of a chunk. Small chunks let the
// receiver's decoding overlap the sender's encoding.
const chunkSize = 256 << 10

// Export is a snapshot of the index that is being read. It is encoded from the
// live index while batches are applied, by reading each key at the cut.
//
// Until Close it pins the history after the cut, so that the receiver can
// continue with the tail. The pin yields at twice the retention limits and four times MinAge (I10),
// and ReadChunk then fails with ErrTrimmed.
type Export struct {
	// Head is the cut.
	Head    *Head
	encoder *cutEncoder
}

// ExportSnapshot starts a snapshot at the head. The caller must close it. With Cluster.HasSecureHashes,
// it returns ErrValuesUnhashed until every value has a hash.
func (r *journalReader) ExportSnapshot(withRequests bool) (*Export, error) {
	if withRequests && !r.options.TrackRequests {
		return nil, errors.New("this node does not keep the request table")
	}
	r.mutex.Lock()
	head := r.GetHead()
	if head.UnhashedValueCount > 0 {
		r.mutex.Unlock()
		return nil, r.newUnhashedError(head)
	}
	defer r.mutex.Unlock()
	export := r.openExport(head, *r.journal.getNewest())
	export.encoder.withRequests = withRequests
	return export, nil
}

// openExport needs the mutex. head has the position of cut.
func (r *journalReader) openExport(head *Head, cut batchRecord) *Export {
	if cut.cluster.FormatVersion >= batch.FormatVersion2 {
		cut.dictionaries = new(compression.Dictionaries) // They are retired.
	}
	export := &Export{Head: head, encoder: r.newCutEncoder(&cut)}
	export.encoder.workerCount = r.options.WorkerCount
	r.pins[export] = struct{}{}
	return export
}

// ReadChunk returns the next chunk, which the caller owns, or io.EOF after the last.
func (e *Export) ReadChunk() ([]byte, error) { return e.encoder.encodeChunk() }

// Close releases the pin. It may be called more than once.
func (e *Export) Close() {
	s := e.encoder.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.pins, e)
}

// cutEncoder encodes the state after one batch, for a snapshot or a checkpoint.
type cutEncoder struct {
	state         *state
	index         *index.Index
	cut           batchRecord
	header        chunk.Header
	withRequests  bool
	withLocations bool
	workerCount   int

	output *chunk.Encoder
	// pending is the chunks that are encoded and not yet returned.
	pending      [][]byte
	nextKey      []byte
	nextRequest  uint64
	nextRetained uint64
	keysDone     bool
	done         bool
}

// newCutEncoder needs the mutex.
func (s *state) newCutEncoder(cut *batchRecord) *cutEncoder {
	header := chunk.Header{
		ClusterID: s.GetHead().ClusterID, Position: cut.position, Cluster: cut.cluster,
		Membership: cut.membership, CompactCursor: cut.compactCursor, Dictionaries: *cut.dictionaries,
	}
	return &cutEncoder{state: s, index: s.index, cut: *cut, header: header, workerCount: 1}
}

func (e *cutEncoder) encodeChunk() (data []byte, err error) {
	if e.output == nil { // Encoding a large cluster state must not hold the mutex.
		e.output = chunk.NewEncoder(e.header)
		e.pending = append(e.pending, e.output.SealChunk())
	}
	if e.done && len(e.pending) == 0 {
		return nil, io.EOF
	}
	err = e.runSteps(func() bool { return true }) // After a failure, pending may lack keys.
	for err == nil && len(e.pending) == 0 {
		if e.keysDone {
			err = e.encodeRequestChunk()
		} else {
			err = e.encodeKeys()
		}
	}
	if err != nil {
		return nil, err
	}
	data, e.pending = e.pending[0], e.pending[1:]
	return data, nil
}

func (e *cutEncoder) getChunkSize() int { return min(chunkSize, int(e.state.options.SegmentSize)) }

// runSteps calls step under the read lock until it is done, or the state at the cut is lost.
func (e *cutEncoder) runSteps(step func() (done bool)) (err error) {
	s := e.state
	runSteps(s.mutex.GetReader(), func() bool {
		if head := s.GetHead(); head.TrimIndex > e.cut.position.Index || s.index != e.index {
			err = head.newTrimmedError()
		}
		return err != nil || step()
	})
	return err
}

// encodeKeys encodes the next intervals of keys in parallel, each of about one chunk.
func (e *cutEncoder) encodeKeys() error {
	var intervals []index.Interval
	err := e.runSteps(func() bool {
		end := e.index.FindKeyAfter(e.nextKey, max(1, e.getChunkSize()/estimatedItemSize))
		intervals = append(intervals, index.Interval{Start: e.nextKey, End: end})
		e.nextKey, e.keysDone = end, end == nil
		return e.keysDone || len(intervals) == e.workerCount
	})
	if err != nil {
		return err
	}
	encoded, failures := make([][]chunk.Items, len(intervals)), make([]error, len(intervals))
	syncutil.RunTasks(e.workerCount, len(intervals), func(_, i int) { encoded[i], failures[i] = e.encodeInterval(intervals[i]) })
	for _, items := range slices.Concat(encoded...) {
		e.pending = append(e.pending, e.output.SealItems(items))
	}
	return cmp.Or(failures...)
}

// encodeInterval returns several chunks only if the keys are long.
func (e *cutEncoder) encodeInterval(interval index.Interval) (chunks []chunk.Items, err error) {
	encodeKey := func(key []byte, revision *index.Revision) {
		if len(chunks) == 0 || chunks[len(chunks)-1].GetSize() >= 2*e.getChunkSize() {
			chunks = append(chunks, e.output.NewItems(e.getChunkSize()))
		}
		encoded := *revision
		if !e.withLocations {
			encoded.Location = index.Location{}
		}
		chunks[len(chunks)-1].AppendKey(key, encoded, e.index.GetLease(key, revision))
	}
	err = e.runSteps(func() bool {
		return e.index.Scan(&interval, e.cut.position.Cursor, false, index.GroupLength, encodeKey)
	})
	return chunks, err
}

func (e *cutEncoder) encodeRequestChunk() error {
	err := e.runSteps(func() bool {
		e.encodeRequests()
		return e.done || e.output.GetSize() >= e.getChunkSize()
	})
	e.pending = append(e.pending, e.output.SealChunk())
	return err
}

// encodeRequests skips the requests that were evicted after the cut. The evicted
// cursor, which it reads last, covers them.
func (e *cutEncoder) encodeRequests() {
	recent, retained := e.state.requests, e.state.retainedRequests
	evictedCursor, incompleteUntil := e.cut.position.Cursor, e.cut.cluster.Uptime+requests.RetentionDuration
	if e.withRequests {
		e.nextRequest = recent.VisitEntries(e.nextRequest, e.cut.requestsEnd, 2*lockStepLength, func(entry *requests.Entry) {
			e.output.AppendRequest(entry, recent.GetNumbers(entry.ID), requests.Retention{})
		})
		e.nextRetained = retained.VisitEntries(e.nextRetained, e.cut.retainedEnd, 2*lockStepLength, func(entry *requests.Entry, retention requests.Retention) {
			e.output.AppendRequest(entry, retained.GetNumbers(entry.ID), retention)
		})
		if e.nextRequest < e.cut.requestsEnd || e.nextRetained < e.cut.retainedEnd {
			return
		}
		evictedCursor, incompleteUntil = min(evictedCursor, recent.GetEvictedCursor()), retained.IncompleteUntil
	}
	e.output.AppendEnd(evictedCursor, incompleteUntil)
	e.done = true
}
