package segment

import (
	"io"
	"sync/atomic"
)

// A sync of the write-ahead log waits for every request in the device's queue, and
// for the written bytes to become durable. So a directory keeps at most one bulk
// write and one bulk read in that queue, however many flushes and copies run.
// journal/disk-queue.md has the sizes that were tried.
const (
	minWriteSize = 128 << 10
	maxWriteSize = 512 << 10
	readSize     = 1 << 20
)

// parallelQueueDepth replaces that limit on a device without a write-ahead log.
const parallelQueueDepth = 4

// deviceQueue is what the directories on one device share.
type deviceQueue struct {
	// A permit is held during each bulk request.
	writePermits, readPermits permits
	writeSize                 atomic.Int64
}

// permits is a counting semaphore.
type permits chan struct{}

func (p permits) acquirePermit() { p <- struct{}{} }
func (p permits) releasePermit() { <-p }

func (q *deviceQueue) setQueueDepth(depth int) {
	q.writePermits, q.readPermits = make(permits, depth), make(permits, depth)
}

// AllowParallelRequests is for a directory whose device has no write-ahead log. It must precede any other use.
func (d *Directory) AllowParallelRequests() { d.setQueueDepth(parallelQueueDepth) }

// SetBacklog reports the number of segments that wait for their flush. On a busy device
// the size of a write bounds the delay of a sync, but also the throughput. So it is
// small until the writes fall behind, and doubles with every two segments that wait.
func (d *Directory) SetBacklog(segmentCount int) {
	d.writeSize.Store(min(int64(minWriteSize)<<min(segmentCount/2, 8), maxWriteSize))
}

// writeBulk writes data as a series of requests.
func (d *Directory) writeBulk(file io.WriterAt, data []byte, offset int64) (err error) {
	for len(data) > 0 && err == nil {
		size := min(d.writeSize.Load(), int64(len(data)))
		d.writePermits.acquirePermit()
		_, err = file.WriteAt(data[:size], offset)
		d.writePermits.releasePermit()
		data, offset = data[size:], offset+size
	}
	return err
}

// bulkReader reads a file while it holds one of readPermits.
type bulkReader struct {
	file        io.ReaderAt
	readPermits permits
}

func (r bulkReader) ReadAt(data []byte, offset int64) (int, error) {
	r.readPermits.acquirePermit()
	defer r.readPermits.releasePermit()
	return r.file.ReadAt(data, offset)
}
