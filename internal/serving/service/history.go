package service

import (
	"context"
	"sync"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	historyReadSize  = 1 << 20
	historyCacheSize = 16
	// maxCachedBatchSize covers a batch with one value of the largest size.
	maxCachedBatchSize = 2 << 20
)

// historyReader reads batches for watches. Those on disk are read many at
// once and one request at a time, so that thousands of lagging watches share a few
// buffers and one thread. A watch that keeps up reads from memory, and never waits for them.
type historyReader struct {
	store *store.Reader
	// readAheadIndexes holds the index of a batch that a watch will soon need.
	readAheadIndexes chan uint64
	// diskMutex is held during a read from disk.
	diskMutex sync.Mutex

	mutex sync.Mutex
	// cache is a ring of the latest reads from disk, each of consecutive batches.
	cache     [historyCacheSize][]batch.Batch
	readCount int
}

func newHistoryReader(reader *store.Reader) *historyReader {
	return &historyReader{store: reader, readAheadIndexes: make(chan uint64, 1)}
}

// readBatch returns the batch at index, which the store must have reached. A batch from disk keeps no other alive.
// If isSequential, the caller will need the next batches too.
func (h *historyReader) readBatch(index uint64, isSequential bool) (batch.Batch, error) {
	if h.store.IsInMemory(index - 1) {
		return h.readSingleBatch(index)
	}
	batches := h.findCachedBatches(index)
	if batches == nil && !isSequential {
		h.diskMutex.Lock()
		defer h.diskMutex.Unlock()
		return h.readSingleBatch(index)
	}
	if batches == nil {
		var err error
		h.diskMutex.Lock()
		batches, err = h.loadBatches(index)
		h.diskMutex.Unlock()
		if err != nil {
			return batch.Batch{}, err
		}
	}
	if batches[0].GetSize() > maxCachedBatchSize {
		return batches[0], nil
	}
	if isSequential {
		select {
		case h.readAheadIndexes <- index + uint64(len(batches)):
		default:
		}
	}
	return batches[0].Clone(), nil
}

func (h *historyReader) readSingleBatch(index uint64) (batch.Batch, error) {
	batches, err := h.store.ReadBatches(index-1, 0)
	if err != nil {
		return batch.Batch{}, err
	}
	return batches[0], nil
}

// runReadAhead reads the next batches while a watch sends the previous ones, unless another watch is using the disk.
func (h *historyReader) runReadAhead(ctx context.Context) {
	for {
		select {
		case index := <-h.readAheadIndexes:
			if !h.store.IsInMemory(index-1) && h.diskMutex.TryLock() {
				_, _ = h.loadBatches(index) // The watch's own read reports an error.
				h.diskMutex.Unlock()
			}
		case <-ctx.Done():
			return
		}
	}
}

// loadBatches returns the batches from index on, and caches them unless they are large. The caller holds diskMutex.
func (h *historyReader) loadBatches(index uint64) ([]batch.Batch, error) {
	if batches := h.findCachedBatches(index); batches != nil {
		return batches, nil
	}
	batches, err := h.store.ReadBatches(index-1, historyReadSize)
	if len(batches) > 0 && batches[0].GetSize() <= maxCachedBatchSize {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.cache[h.readCount%historyCacheSize] = batches
		h.readCount++
	}
	return batches, err
}

func (h *historyReader) findCachedBatches(index uint64) []batch.Batch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, cached := range h.cache {
		if len(cached) > 0 && cached[0].GetIndex() <= index && index <= cached[len(cached)-1].GetIndex() {
			return cached[index-cached[0].GetIndex():]
		}
	}
	return nil
}
