package service

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
)

// maxDispatchChunkCount bounds the changes that are matched before their watches are notified.
const maxDispatchChunkCount = 64

// dispatcher reads the journal once for all watches, and tells each watch the
// span of cursors in which its keys changed. A watch whose keys do not change is
// not woken, and never falls behind the trim point.
type dispatcher struct {
	store    *store.Reader
	events   *eventCache
	liveness *liveness.Tracker
	hasWork  syncutil.Wakeup
	// cursor is the cursor through which all watches are marked. It is written under mutex.
	cursor     atomic.Uint64
	watchCount atomic.Int64

	mutex  sync.Mutex
	groups *rangeIndex
}

func (d *dispatcher) addWatch(watch *Watch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.groups.isEmpty() {
		d.cursor.Store(d.store.GetHead().Cursor)
		d.hasWork.Notify()
	}
	d.groups.addWatch(watch)
	d.watchCount.Add(1)
	if cursor := d.cursor.Load(); watch.cursor < cursor {
		watch.markPending(cursorSpan{watch.cursor + 1, cursor})
		watch.onReady()
	}
}

func (d *dispatcher) removeWatch(watch *Watch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.groups.removeWatch(watch)
	d.watchCount.Add(-1)
}

func (d *dispatcher) notifyAll() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.notifyAllLocked()
}

func (d *dispatcher) notifyAllLocked() {
	visitWatches(d.groups.listWatches(), func(watch *Watch) { watch.onReady() })
}

// dispatchChanges runs until ctx ends. It follows the store only while there are watches.
func (d *dispatcher) dispatchChanges(ctx context.Context) {
	cacheExpiry := time.NewTicker(HeartbeatInterval)
	defer cacheExpiry.Stop()
	livenessChanged := d.liveness.GetChangeChannel()
	for {
		storeChanged := d.store.GetChangeChannel()
		if hasWatches := d.dispatchBatches(); !hasWatches {
			storeChanged = nil
		}
		select {
		case <-storeChanged:
		case <-d.hasWork:
		case <-cacheExpiry.C:
			d.events.expireEntries()
		case <-livenessChanged:
			livenessChanged = d.liveness.GetChangeChannel()
			d.notifyAll()
		case <-ctx.Done():
			return
		}
	}
}

// dispatchBatches marks the watches that the next batches concern.
func (d *dispatcher) dispatchBatches() (hasWatches bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	cursor, headCursor := d.cursor.Load(), d.store.GetHead().Cursor
	if d.groups.isEmpty() || cursor == headCursor {
		return !d.groups.isEmpty()
	}
	var blocks []*changeBlock
	var err error
	for chunkCount := 0; cursor < headCursor && chunkCount < maxDispatchChunkCount; {
		var block *changeBlock
		const isSequential = true
		if block, err = d.events.getBlockAfter(cursor, isSequential); err != nil {
			break
		}
		d.events.newest.Store(block)
		blocks, cursor, chunkCount = append(blocks, block), block.lastCursor, chunkCount+len(block.chunks)
	}
	d.publishMatches(d.groups.matchBlocks(blocks), cursor)
	if err != nil {
		d.skipChanges(cursorSpan{cursor + 1, headCursor})
	} else if cursor < headCursor {
		d.hasWork.Notify()
	}
	return true
}

// publishMatches advances the dispatcher to cursor. It marks every watch before, and notifies them after.
func (d *dispatcher) publishMatches(matched []*watchGroup, cursor uint64) {
	var watches []*Watch
	for _, group := range matched {
		group.sortWatches()
		watches = append(watches, group.watches...)
	}
	visitWatches(watches, func(watch *Watch) { watch.markPending(watch.group.matched) })
	for _, group := range matched {
		group.matched = cursorSpan{}
	}
	d.cursor.Store(cursor)
	visitWatches(watches, func(watch *Watch) { watch.onReady() })
}

// visitWatches uses several CPUs for many watches, each of which costs a few cache misses.
func visitWatches(watches []*Watch, visit func(*Watch)) {
	const maxSerialCount = 2048
	if len(watches) <= maxSerialCount {
		for _, watch := range watches {
			visit(watch)
		}
		return
	}
	var visitors sync.WaitGroup
	for part := range slices.Chunk(watches, maxSerialCount) {
		visitors.Go(func() { visitWatches(part, visit) })
	}
	visitors.Wait()
}

// skipChanges passes changes that the store skipped by installing a snapshot, or
// cannot read. Each watch that needs them gets the error from its own read.
func (d *dispatcher) skipChanges(skipped cursorSpan) {
	visitWatches(d.groups.listWatches(), func(watch *Watch) { watch.markPending(skipped) })
	d.cursor.Store(skipped.last)
	d.notifyAllLocked()
}
