package store

import (
	"bytes"
	"sync"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
)

const (
	// cacheGenerationSize is the number of bytes of later values that a cached value outlasts.
	cacheGenerationSize = 32 << 20
	// maxCachedSizePerCall keeps one read from evicting the values that concurrent reads have fetched.
	maxCachedSizePerCall = 256 << 10
	cacheEntryOverhead   = 128
)

type valueCacheKey struct {
	key     string
	version uint64
}

// valueCache holds decoded values that the disk could not store, in two generations (I10). The zero value is ready to use.
type valueCache struct {
	mutex             sync.Mutex
	current, previous map[valueCacheKey][]byte
	currentSize       int
}

func (c *valueCache) addValue(key []byte, version uint64, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentSize >= cacheGenerationSize {
		c.previous, c.current, c.currentSize = c.current, make(map[valueCacheKey][]byte), 0
	}
	c.current[valueCacheKey{string(key), version}] = value
	c.currentSize += len(key) + len(value) + cacheEntryOverhead
}

// findValue returns the verified value of key at revision, which the caller must not modify.
func (c *valueCache) findValue(key []byte, revision *index.Revision) (value []byte, found bool) {
	cacheKey := valueCacheKey{string(key), revision.Version}
	c.mutex.Lock()
	if value, found = c.current[cacheKey]; !found {
		value, found = c.previous[cacheKey]
	}
	c.mutex.Unlock()
	return value, found && verifyValue(value, revision) == nil
}

func (c *valueCache) removeValues() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.previous = nil, nil
}

// CacheValues makes the first of records readable from memory, for a read whose FillValues
// failed with ErrBacklogFull. The values still count as missing, and later calls evict them.
func (f *filler) CacheValues(records []kv.Record) error {
	moves, err := f.appendVerifiedMoves(nil, f.getIndex(), records)
	if err != nil {
		return err
	}
	for size := 0; len(moves) > 0 && size < maxCachedSizePerCall; moves = moves[1:] {
		value, err := f.GetHead().Dictionaries.DecodeValue(moves[0].value)
		if err != nil {
			return err
		}
		f.valueCache.addValue(moves[0].key, moves[0].id.Version, bytes.Clone(value))
		size += len(value)
	}
	return nil
}
