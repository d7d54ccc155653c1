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
)

// historyReader reads batches for watches. Those on disk are read one request at
// a time and cached, so that thousands of lagging watches share a few buffers
// and one thread. A watch that keeps up reads from memory, and never waits for them.
type historyReader struct {
	store *store.Reader
	// readAheadIndexes holds the index after which a watch will soon need batches.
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

// readBatchesAfter returns consecutive batches from the one that holds cursor + 1.
func (h *historyReader) readBatchesAfter(cursor uint64) (batches []batch.Batch, isFromDisk bool, err error) {
	index, err := h.store.FindIndex(cursor)
	if err != nil {
		return nil, false, err
	}
	if h.store.IsInMemory(index) {
		batches, err = h.store.ReadBatches(index, historyReadSize)
		return batches, false, err
	}
	if batches = h.findCachedBatches(index); batches == nil {
		h.diskMutex.Lock()
		batches, err = h.loadBatches(index)
		h.diskMutex.Unlock()
	}
	if len(batches) > 0 {
		select {
		case h.readAheadIndexes <- batches[len(batches)-1].GetIndex():
		default:
		}
	}
	return batches, true, err
}

// runReadAhead reads the next batches while a watch sends the previous ones, unless another watch is using the disk.
func (h *historyReader) runReadAhead(ctx context.Context) {
	for {
		select {
		case index := <-h.readAheadIndexes:
			if !h.store.IsInMemory(index) && h.diskMutex.TryLock() {
				_, _ = h.loadBatches(index) // The watch's own read reports an error.
				h.diskMutex.Unlock()
			}
		case <-ctx.Done():
			return
		}
	}
}

// loadBatches returns the batches after index, and caches them. The caller holds diskMutex.
func (h *historyReader) loadBatches(index uint64) ([]batch.Batch, error) {
	if batches := h.findCachedBatches(index); batches != nil {
		return batches, nil
	}
	batches, err := h.store.ReadBatches(index, historyReadSize)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cache[h.readCount%historyCacheSize] = batches
	h.readCount++
	return batches, err
}

func (h *historyReader) findCachedBatches(index uint64) []batch.Batch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, cached := range h.cache {
		if len(cached) > 0 && cached[0].GetIndex() <= index+1 && index < cached[len(cached)-1].GetIndex() {
			return cached[index+1-cached[0].GetIndex():]
		}
	}
	return nil
}
