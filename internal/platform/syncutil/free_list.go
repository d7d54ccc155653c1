package syncutil

import "sync"

// maxFreeCount covers the goroutines that use one kind of value at a time under normal load.
const maxFreeCount = 4

// FreeList is a pool for large values that are costly to create. A sync.Pool alone keeps one for each
// processor and drops them in garbage collections, so a single caller keeps getting cold or new ones.
type FreeList[T any] struct {
	mutex sync.Mutex
	// values ends with the most recently used.
	values   []*T
	overflow sync.Pool
}

// NewFreeList returns an empty list, which calls create when it has no value.
func NewFreeList[T any](create func() *T) *FreeList[T] {
	return &FreeList[T]{overflow: sync.Pool{New: func() any { return create() }}}
}

// Get removes a value from the list.
func (l *FreeList[T]) Get() (value *T) {
	l.mutex.Lock()
	if last := len(l.values) - 1; last >= 0 {
		value, l.values = l.values[last], l.values[:last]
	}
	l.mutex.Unlock()
	if value == nil {
		return l.overflow.Get().(*T)
	}
	return value
}

// Put adds value, which the caller no longer uses.
func (l *FreeList[T]) Put(value *T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.values) < maxFreeCount {
		l.values = append(l.values, value)
	} else {
		l.overflow.Put(value)
	}
}
