package service

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// maxChangedKeysSize is the memory at which a backup whose receiver has stalled fails (I10).
	maxChangedKeysSize = 256 << 20
	// changedKeyOverhead is about the memory that a key needs besides its bytes.
	changedKeyOverhead = 48
)

// changedKeys follows the journal, and holds the keys that a backup's tail has yet to send. It needs no retained
// history, however slow the receiver is, and a key that changes often is sent once.
type changedKeys struct {
	reader  *store.Reader
	maxSize int

	mutex sync.Mutex
	// batchIndex is that of the last batch that was read.
	batchIndex uint64
	// cursors maps a key to the cursor of its latest change. size estimates their memory.
	cursors map[string]uint64
	size    int
	// err is permanent.
	err error
}

func newChangedKeys(reader *store.Reader, maxSize int) *changedKeys {
	maxSize = cmp.Or(maxSize, admission.ScaleLimit(maxChangedKeysSize))
	return &changedKeys{reader: reader, maxSize: maxSize, batchIndex: reader.GetHead().Index, cursors: map[string]uint64{}}
}

func (c *changedKeys) followJournal(ctx context.Context) {
	for ctx.Err() == nil {
		changed := c.reader.GetChangeChannel()
		if c.readJournal() != nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// readJournal adds the keys of all batches up to the head at the time of the call.
func (c *changedKeys) readJournal() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for headIndex := c.reader.GetHead().Index; c.err == nil && c.batchIndex < headIndex; {
		batches, err := c.reader.ReadBatches(c.batchIndex, backupPageSize)
		for _, saved := range batches {
			c.addBatch(saved)
		}
		switch {
		case err != nil: // No retry on this node helps, so the error must not match store.ErrTrimmed.
			c.err = fmt.Errorf("%w: it cannot read the batches after index %d for the backup: %s", ErrUnavailable, c.batchIndex, err.Error())
		case c.size > c.maxSize:
			c.err = fmt.Errorf("%w: %d keys have changed that the receiver of the backup has yet to read", ErrOverloaded, len(c.cursors))
			c.cursors = nil
		}
	}
	return c.err
}

func (c *changedKeys) addBatch(saved batch.Batch) {
	for _, change := range saved.GetChangeSet().Changes {
		if c.cursors[string(change.Key)] == 0 {
			c.size += changedKeyOverhead + len(change.Key)
		}
		c.cursors[string(change.Key)] = change.Cursor
	}
	c.batchIndex = saved.GetIndex()
}

// isLarge reports whether the keys should be sent before the snapshot continues.
func (c *changedKeys) isLarge() bool {
	err := c.readJournal()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size > c.maxSize/4 || err != nil // listKeys reports err.
}

// listKeys returns the keys in order, with all that have changed up to the head at the time of the call.
func (c *changedKeys) listKeys() ([]string, error) {
	if err := c.readJournal(); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	keys, err := slices.Collect(maps.Keys(c.cursors)), c.err
	c.mutex.Unlock()
	slices.Sort(keys)
	return keys, err
}

// removeSent removes the key of each of records, which were read at cursor, unless it has changed since.
func (c *changedKeys) removeSent(records []StoredRecord, cursor uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range records {
		changeCursor, exists := c.cursors[string(record.Key)]
		if exists && changeCursor <= cursor {
			delete(c.cursors, string(record.Key))
			c.size -= changedKeyOverhead + len(record.Key)
		}
	}
}
