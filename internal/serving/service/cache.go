package service

import "sync"

// cache computes each value once for all concurrent callers. It keeps two generations
// of entries, which approximates LRU without a write for each hit.
type cache[Key comparable, Value any] struct {
	capacity int

	mutex             sync.RWMutex
	current, previous map[Key]*cacheEntry[Value]
	currentSize       int
}

// cacheEntryOverhead estimates the memory of an entry without its value.
const cacheEntryOverhead = 256

type cacheEntry[Value any] struct {
	once  sync.Once
	value Value
	err   error
	size  int // It is guarded by the cache's mutex, and 0 until the value is loaded.
}

// getValue returns the value of key. On a miss it calls load, which also returns the value's size.
func (c *cache[Key, Value]) getValue(key Key, load func() (Value, int, error)) (Value, error) {
	entry := c.getEntry(key)
	entry.once.Do(func() {
		var size int
		entry.value, size, entry.err = load()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if entry.err != nil {
			delete(c.current, key)
			delete(c.previous, key)
			return
		}
		entry.size = size + cacheEntryOverhead
		c.addEntry(key, entry)
	})
	return entry.value, entry.err
}

func (c *cache[Key, Value]) getEntry(key Key) *cacheEntry[Value] {
	c.mutex.RLock()
	entry := c.current[key]
	c.mutex.RUnlock()
	if entry != nil {
		return entry
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry = c.current[key]; entry == nil {
		if entry = c.previous[key]; entry == nil {
			entry = new(cacheEntry[Value])
		}
		c.addEntry(key, entry)
	}
	return entry
}

func (c *cache[Key, Value]) addEntry(key Key, entry *cacheEntry[Value]) {
	if c.current == nil || c.currentSize+entry.size > c.capacity/2 {
		c.startGeneration()
	}
	c.current[key], c.currentSize = entry, c.currentSize+entry.size
}

func (c *cache[Key, Value]) startGeneration() {
	c.previous, c.current, c.currentSize = c.current, map[Key]*cacheEntry[Value]{}, 0
}

// expireEntries removes the entries that were not used since its last call.
func (c *cache[Key, Value]) expireEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startGeneration()
}
