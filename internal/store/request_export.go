package store

import (
	"iter"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// TracksRequests reports whether the store keeps the request tables.
func (r *requestReader) TracksRequests() bool { return r.options.TrackRequests }

// ExportRetainedRequests iterates over the chunks of a snapshot that holds only the retained request IDs
// up to cursor. A later ID must stay out: a restore would report its write as saved without holding it.
func (r *requestReader) ExportRetainedRequests(cursor uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		retained, end, incompleteUntil := r.getRetainedRequests()
		output := chunk.NewEncoder(chunk.Header{Position: batch.Genesis, Cluster: batch.Cluster{FormatVersion: r.GetHead().FormatVersion}})
		encodeEntry := func(entry *requests.Entry, retention requests.Retention) {
			if entry.Cursor <= cursor {
				output.AppendRequest(entry, retained.GetNumbers(entry.ID), retention)
			}
		}
		for next := uint64(0); next < end; {
			lock := r.mutex.RLock()
			next = retained.VisitEntries(next, end, lockStepLength, encodeEntry)
			lock.Unlock()
			if output.GetSize() >= chunkSize && !yield(output.SealChunk()) {
				return
			}
		}
		output.AppendEnd(0, incompleteUntil)
		yield(output.SealChunk())
	}
}

func (r *requestReader) getRetainedRequests() (retained *requests.Retained, end uint64, incompleteUntil time.Duration) {
	defer r.mutex.RLock().Unlock()
	return r.retainedRequests, r.retainedRequests.GetEnd(), r.retainedRequests.IncompleteUntil
}
