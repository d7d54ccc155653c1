package syncutil

import (
	"runtime"
	"slices"
	"sync"
)

// FreeList is a pool for large values. Like a sync.Pool, it drops those that go unused between two
// garbage collections. But a sync.Pool hides one value on each processor from the others, and replaces
// those after every collection, which with large values brings on the next. See journal/write-path.md.
type FreeList[T any] struct {
	create func() *T

	mutex sync.Mutex
	// values ends with the most recently used. Its first idleCount were not used since the last collection.
	values    []*T
	idleCount int
}

// NewFreeList returns a list that calls create when it is empty. The list itself is never freed.
func NewFreeList[T any](create func() *T) *FreeList[T] {
	list := &FreeList[T]{create: create}
	list.dropIdleValues()
	return list
}

// Get removes a value from the list.
func (l *FreeList[T]) Get() (value *T) {
	l.mutex.Lock()
	if last := len(l.values) - 1; last >= 0 {
		value = l.values[last]
		l.values, l.idleCount = slices.Delete(l.values, last, last+1), min(l.idleCount, last)
	}
	l.mutex.Unlock()
	if value == nil {
		return l.create()
	}
	return value
}

// Put adds value, which the caller no longer uses.
func (l *FreeList[T]) Put(value *T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, value)
}

func (l *FreeList[T]) dropIdleValues() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = slices.Delete(l.values, 0, l.idleCount)
	l.idleCount = len(l.values)
	runtime.AddCleanup(new(*byte), (*FreeList[T]).dropIdleValues, l) // The next collection frees this object.
}
