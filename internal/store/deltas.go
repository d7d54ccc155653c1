package store

import (
	"fmt"
	"sort"
	"sync"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
)

// maxDeltaCacheSize holds about 4 s of the peak load. A subscriber that is further behind receives whole values.
const maxDeltaCacheSize = 32 << 20

// ReadBase implements batch.BaseReader. Unlike Get, it finds a version from before
// the trim point for as long as the key had that version at a retained cursor.
func (r *keyReader) ReadBase(base *compression.Base, key []byte, version uint64) (err error) {
	readLock := r.mutex.RLock()
	head := r.GetHead()
	source, recentCursor := r.newSource(r.index.Get(key, version)), r.journal.patches.recentCursor
	readLock.Unlock()
	switch {
	case version > head.Cursor:
		return fmt.Errorf("%w: cursor %d is after %d", ErrFutureCursor, version, head.Cursor)
	case !source.IsLive() || source.Version != version:
		return fmt.Errorf("the store does not retain version %d of the key", version)
	}
	base.Size, base.Version, base.MinOriginVersion = int(source.ValueSize), version, max(recentCursor, head.TrimCursor, head.GetPurgeCursor())
	if source.segment != nil && !source.IsUnreadable && len(head.Dictionaries) == 0 {
		base.Data, err = source.segment.AppendRange(base.Data[:0], source.Location.Offset, source.GetStoredSize())
		if err == nil {
			return nil
		}
	}
	base.Data, err = r.values.appendValue(base.Data[:0], key, source, formDecoded)
	return err
}

// GetPackedDeltas returns the batch at batchIndex as this node received or sent it, if it is recent and had deltas. Otherwise it returns nil.
func (r *journalReader) GetPackedDeltas(batchIndex uint64) []byte {
	if head := r.GetHead(); batchIndex <= head.TrimIndex || batchIndex > head.Index {
		return nil
	}
	return r.deltaCache.findBatch(batchIndex)
}

// deltaCache holds batch.Batch.Pack of the latest batches with deltas, so that a relay encodes nothing. The zero value is empty.
type deltaCache struct {
	mutex sync.Mutex
	// batches is in index order.
	batches [][]byte
	size    int
}

func (c *deltaCache) addBatch(b batch.Batch) {
	if !b.HasDeltas() {
		return
	}
	packed := b.Pack()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches, c.size = append(c.batches, packed), c.size+cap(packed)
	for c.size > maxDeltaCacheSize {
		c.size -= cap(c.batches[0])
		c.batches[0], c.batches = nil, c.batches[1:]
	}
}

func (c *deltaCache) findBatch(batchIndex uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	i := sort.Search(len(c.batches), func(i int) bool { return batch.ReadIndex(c.batches[i]) >= batchIndex })
	if i == len(c.batches) || batch.ReadIndex(c.batches[i]) != batchIndex {
		return nil
	}
	return c.batches[i]
}

func (c *deltaCache) removeBatches() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches, c.size = nil, 0
}
