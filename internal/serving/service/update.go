package service

import (
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// An Update ends at its watch's share of totalUpdateSize, within these bounds. A
	// client that never reads holds two updates: one in gRPC's buffer, one in Send.
	totalUpdateSize = 24 << 20
	minUpdateSize   = 12 << 10
	maxUpdateSize   = 240 << 10
	// maxUpdateStepCount ends an update whose changes are far apart.
	maxUpdateStepCount = 256
	// maxEmptyStepCount consecutive steps without an event start a search of the index. Scanning the changes of
	// all other keys would make a watch that is behind more expensive than a current one, so thousands would never catch up.
	maxEmptyStepCount = 2
	// scanCostPerSearchCost keeps the searches of a watch within half of the cost of its scans.
	scanCostPerSearchCost = 2
	// stepCost, matchCost and searchCost are the bulk work of finding a run, of each change that is passed on the way, and of each key of a search.
	stepCost   = 1 << 10
	matchCost  = 16
	searchCost = 32
	// maxSlotDelay ends an update that waits for a slot of bulk work, so that the watch sends its heartbeats.
	maxSlotDelay = HeartbeatInterval / 2
)

// Update is the next part of a watch.
type Update struct {
	// Header.Cursor is the cursor through which every change has been delivered.
	Header
	// Encoded holds the events of a watch with a format, and Events those of any other.
	Encoded []EncodedEvents
	Events  []Event
	// IsPartial is true if the next update continues the transaction after Header.Cursor. It ends no later than that transaction.
	IsPartial bool
	// LiveDuration, unless it is 0, is the time after which the node becomes stale without news.
	LiveDuration time.Duration
	// SilenceTimeout, unless it is 0, is the result of liveness.Tracker.GetNoticeTimeout. RunWatch sends its next update within half of it.
	SilenceTimeout time.Duration
}

// readEvents advances the watch toward lastCursor by one update. It takes time in
// proportion to that update, however large the transaction that it is a part of.
func (w *Watch) readEvents(update *Update, lastCursor uint64) error {
	if w.isPartial {
		lastCursor = w.cursor + 1
	}
	work, deadline := admission.StartBulkWork(w.ctx), time.Now().Add(maxSlotDelay)
	defer work.Finish()
	remainingSize := min(max(totalUpdateSize/int(w.service.dispatcher.watchCount.Load()), minUpdateSize), maxUpdateSize)
	var block *changeBlock
	// A full update must not wait, since its memory counts only once it is sent.
	for stepCount, cost := 0, 0; w.cursor < lastCursor && remainingSize > 0 && stepCount < maxUpdateStepCount && work.TryAddCost(cost, deadline); stepCount++ {
		if w.updateSearch(lastCursor); w.search != nil && !w.search.IsFinished() {
			keyCount, err := w.search.RunStep()
			if err != nil {
				return err
			}
			cost = stepCost + searchCost*keyCount
			continue
		}
		stepLastCursor := w.skipUnchanged(lastCursor)
		if cost = stepCost; w.cursor == stepLastCursor {
			continue
		}
		if block == nil || w.cursor >= block.lastCursor {
			var err error
			if block, err = w.service.events.getBlockAfter(w.cursor, w.search == nil); err != nil {
				return err
			}
			w.fetchPreviousValues(block)
			if w.IsFetching() {
				return nil
			}
		}
		if !w.isPartial {
			w.position = block.findPosition(w.cursor)
		}
		chunk := &block.chunks[w.position.chunkIndex]
		start, end := chunk.findRun(w.keys, w.position.changeIndex, chunk.countThrough(stepLastCursor))
		changeCount, size, err := w.appendRun(update, block, start, end)
		if err != nil {
			return err
		}
		if w.emptyStepCount++; changeCount > 0 {
			w.emptyStepCount = 0
		}
		if cost += matchCost * (start - w.position.changeIndex); w.search == nil {
			w.scanCost += cost
		}
		remainingSize, cost = remainingSize-size, cost+size
		w.moveTo(block, start+changeCount)
	}
	return nil
}

// updateSearch ends a search that the watch has passed, and starts one if the watch finds its changes far apart.
func (w *Watch) updateSearch(lastCursor uint64) {
	if w.search != nil && w.cursor >= w.search.GetLastCursor() {
		w.search = nil
	}
	if w.search == nil && !w.isPartial && w.emptyStepCount >= maxEmptyStepCount {
		// A search may cover only a short span, so it must cost less than the scan since the last one.
		w.search, w.emptyStepCount = w.service.options.Store.StartChangeSearch(w.keys, w.cursor, lastCursor, w.scanCost/(scanCostPerSearchCost*searchCost)), 0
		if w.search != nil {
			w.scanCost = 0
		}
	}
}

// skipUnchanged advances the watch toward lastCursor, up to the next change that its search has found. It returns the last cursor to read next.
func (w *Watch) skipUnchanged(lastCursor uint64) uint64 {
	if w.search == nil {
		return lastCursor
	}
	lastCursor = min(lastCursor, w.search.GetLastCursor())
	if !w.isPartial {
		w.cursor = min(w.search.FindChangeAfter(w.cursor)-1, lastCursor)
	}
	return min(w.cursor+1, lastCursor)
}

// appendRun appends a prefix of the changes from start to end in the current chunk, and returns its length and size.
func (w *Watch) appendRun(update *Update, block *changeBlock, start, end int) (changeCount, size int, err error) {
	changes := block.chunks[w.position.chunkIndex].changes[start:end]
	if w.format == nil || len(changes) == 0 {
		for i := range changes {
			event, err := w.service.decodeChange(block, &changes[i], new([]byte))
			if err != nil {
				return 0, 0, err
			}
			update.Events, size = append(update.Events, event), size+len(event.Key)+len(event.Value)+eventOverhead
		}
		return len(changes), size, nil
	}
	source := EventSource{w, eventRun{format: w.format, batchIndex: block.batchIndex, start: changePosition{w.position.chunkIndex, start}, endIndex: end}}
	if trimCursor := getTrimCursor(w.service.options.Store.GetHead()); w.format.WithPrevious && trimCursor >= changes[0].Cursor {
		source.run.trimCursor = trimCursor
	}
	encoded, err := source.getEncodedRun()
	if err != nil {
		return 0, 0, err
	}
	if len(encoded.buffer.Data) > 0 {
		update.Encoded = append(update.Encoded, EncodedEvents{&encoded.buffer, source})
	}
	return encoded.changeCount, len(encoded.buffer.Data), nil
}

// moveTo records that the changes before changeIndex in the current chunk are delivered.
func (w *Watch) moveTo(block *changeBlock, changeIndex int) {
	changes := block.chunks[w.position.chunkIndex].changes
	w.position.changeIndex = changeIndex
	if changeIndex == len(changes) {
		w.position = changePosition{chunkIndex: w.position.chunkIndex + 1}
	}
	w.cursor = block.lastCursor
	if w.position.chunkIndex < len(block.chunks) {
		w.cursor = block.chunks[w.position.chunkIndex].changes[w.position.changeIndex].Cursor - 1
	}
	w.isPartial = changes[changeIndex-1].Cursor > w.cursor
}
