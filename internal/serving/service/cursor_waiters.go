package service

import (
	"context"
	"sync"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
)

// cursorWaiters wakes each read once, when the store reaches its cursor.
// Waiting on the store itself would wake every such read for every batch.
type cursorWaiters struct {
	store *store.Reader
	added syncutil.Wakeup

	mutex    sync.Mutex
	byCursor btree.Map[uint64, *cursorWait]
}

type cursorWait struct {
	reached     chan struct{}
	waiterCount int
}

// addWaiter returns a wait whose channel is closed at cursor. Each call needs a call of removeWaiter.
func (w *cursorWaiters) addWaiter(cursor uint64) *cursorWait {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wait, exists := w.byCursor.Get(cursor)
	if !exists {
		wait = &cursorWait{reached: make(chan struct{})}
		w.byCursor.Set(cursor, wait)
		w.added.Notify()
	}
	wait.waiterCount++
	return wait
}

func (w *cursorWaiters) removeWaiter(cursor uint64, wait *cursorWait) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wait.waiterCount--
	if current, _ := w.byCursor.Get(cursor); current == wait && wait.waiterCount == 0 {
		w.byCursor.Delete(cursor)
	}
}

// releaseWaiters runs until ctx ends. It follows the store only while somebody waits.
func (w *cursorWaiters) releaseWaiters(ctx context.Context) {
	for {
		changed := w.store.GetChangeChannel()
		if remainingCount := w.releaseThrough(w.store.GetHead().Cursor); remainingCount == 0 {
			changed = nil
		}
		select {
		case <-changed:
		case <-w.added:
		case <-ctx.Done():
			return
		}
	}
}

func (w *cursorWaiters) releaseThrough(reachedCursor uint64) (remainingCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for {
		cursor, wait, exists := w.byCursor.Min()
		if !exists || cursor > reachedCursor {
			return w.byCursor.Len()
		}
		close(wait.reached)
		w.byCursor.Delete(cursor)
	}
}
