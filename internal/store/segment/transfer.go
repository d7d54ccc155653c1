package segment

import (
	"context"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// A sync of the write-ahead log waits for every request in the device's queue, and for the written
// bytes to become durable. So a directory keeps only as many bulk bytes in that queue as its load needs,
// however many flushes and copies run. journal/disk-queue.md has the sizes that were tried.
const (
	minWriteSize = 128 << 10
	maxWriteSize = 512 << 10
	readSize     = 1 << 20
	// maxQueueDepth bounds the bulk writes in flight, and also the bulk reads.
	maxQueueDepth = 4

	// The bytes in flight start at one write of minWriteSize. They double for every segmentsPerDoubling
	// that wait for their flush, or every ratePerDoubling bytes per second of the journal.
	segmentsPerDoubling = 2
	ratePerDoubling     = 24 << 20
	maxDoublingCount    = 4
)

// deviceQueue is what the directories on one device share.
type deviceQueue struct {
	// A permit is held during each bulk request.
	writePermits, readPermits *semaphore.Weighted
	minQueueDepth             int64
	backlogLength             atomic.Int64
	journalRate               atomic.Int64
	siblingBacklogLength      atomic.Int64
}

func newDeviceQueue() *deviceQueue {
	return &deviceQueue{writePermits: semaphore.NewWeighted(maxQueueDepth), readPermits: semaphore.NewWeighted(maxQueueDepth), minQueueDepth: 1}
}

// AllowParallelRequests is for a directory whose device has no write-ahead log. It must precede any other use.
func (d *Directory) AllowParallelRequests() { d.minQueueDepth = maxQueueDepth }

// SetBacklog reports the number of segments that wait for their flush.
func (d *Directory) SetBacklog(segmentCount int) { d.backlogLength.Store(int64(segmentCount)) }

// SetSiblingBacklog is SetBacklog for the archive. Its backlog lowers the journal's rate, which must not slow it further.
func (d *Directory) SetSiblingBacklog(segmentCount int) {
	d.siblingBacklogLength.Store(int64(segmentCount))
}

// SetJournalRate reports the bytes per second that the store applies. Compaction, checkpoints
// and the archive write in proportion to them, and have no part in the backlog.
func (d *Directory) SetJournalRate(bytesPerSecond int64) { d.journalRate.Store(bytesPerSecond) }

// getQueueSize returns the bytes of bulk writes that the load needs in flight.
func (q *deviceQueue) getQueueSize() int64 {
	backlogLength := max(q.backlogLength.Load(), q.siblingBacklogLength.Load())
	return minWriteSize << min(max(backlogLength/segmentsPerDoubling, q.journalRate.Load()/ratePerDoubling), maxDoublingCount)
}

// GetRequiredDepth returns the number of concurrent bulk requests that the load needs.
func (q *deviceQueue) GetRequiredDepth() int { return int(max(q.getQueueSize()/maxWriteSize, 1)) }

// acquirePermit returns the weight that the caller must release.
func (q *deviceQueue) acquirePermit(permits *semaphore.Weighted) (weight int64) {
	weight = maxQueueDepth / max(int64(q.GetRequiredDepth()), q.minQueueDepth)
	_ = permits.Acquire(context.Background(), weight) // It fails only if the context ends.
	return weight
}

// writeBulk writes data as a series of requests.
func (d *Directory) writeBulk(file io.WriterAt, data []byte, offset int64) (err error) {
	for len(data) > 0 && err == nil {
		size := min(d.getQueueSize(), maxWriteSize, int64(len(data)))
		weight := d.acquirePermit(d.writePermits)
		_, err = file.WriteAt(data[:size], offset)
		d.writePermits.Release(weight)
		data, offset = data[size:], offset+size
	}
	return err
}

// bulkReader reads a file while it holds a permit of queue.
type bulkReader struct {
	file  io.ReaderAt
	queue *deviceQueue
}

func (r bulkReader) ReadAt(data []byte, offset int64) (int, error) {
	defer r.queue.readPermits.Release(r.queue.acquirePermit(r.queue.readPermits))
	return r.file.ReadAt(data, offset)
}
