package store

import (
	"math"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	// readPinInterval is the least time for which RetainCursor holds.
	readPinInterval = 30 * time.Second
	// subscriberPinInterval is the same for ReadSubscribedBatches.
	subscriberPinInterval = 5 * time.Second
	// readPinFactor is how far a read may stretch MaxChanges and MaxAge. With the
	// defaults it gives a list 200 s at 20,000 writes/s, as pinRetentionFactor does for MaxBytes.
	readPinFactor = 4
)

// readPin holds the oldest cursor that a long read has used in each of the last two intervals.
type readPin struct {
	mutex     sync.Mutex
	intervals [2]struct {
		endTime time.Duration
		cursor  uint64
	}
}

// RetainCursor keeps the state at cursor for the next step of a long read. It yields at a multiple of the retention limits (I10).
func (s *state) RetainCursor(cursor uint64) {
	s.readPin.addCursor(cursor, s.options.Clock.GetElapsed(), readPinInterval)
}

// ReadSubscribedBatches is ReadBatches for another node. While that keeps reading a backlog, as during an
// import, the backlog is retained within the same limits as for RetainCursor.
func (r *journalReader) ReadSubscribedBatches(afterIndex uint64, maxBytes int) ([]batch.Batch, error) {
	batches, err := r.ReadBatches(afterIndex, maxBytes)
	if len(batches) > 0 && afterIndex+uint64(len(batches)) < r.GetHead().Index {
		r.subscriberPin.addCursor(batches[0].GetPreviousCursor(), r.options.Clock.GetElapsed(), subscriberPinInterval)
	}
	return batches, err
}

// RetainBacklog is the pin of ReadSubscribedBatches for a subscriber at afterIndex that reads GetPackedDeltas.
// It needs none if the delta log has and will keep its whole backlog, which would cost ten times as much to retain whole.
func (r *journalReader) RetainBacklog(afterIndex uint64) {
	if head := r.GetHead(); afterIndex < head.Index && !r.hasReplayableDeltas(afterIndex, head) {
		position, _ := r.GetPosition(afterIndex) // The cursor is 0 if afterIndex is trimmed.
		r.subscriberPin.addCursor(position.Cursor, r.options.Clock.GetElapsed(), subscriberPinInterval)
	}
}

// hasReplayableDeltas reports whether the delta log has the batches from afterIndex to head, in fewer bytes than a snapshot costs.
func (r *journalReader) hasReplayableDeltas(afterIndex uint64, head *Head) bool {
	return afterIndex < head.Index && r.deltaLog.HasRange(afterIndex+1, head.Index, r.getMaxReplaySize(head))
}

// RetainJoinerBacklog pins the batches after afterIndex for a subscriber that lacks values. It needs them whole, and lags by up
// to the time of a full copy (K1026). So this pin also exceeds the limit on bytes, by up to half of the spare disk space.
// Any other backlog than one of replayable deltas has only the pin of RetainBacklog, because a snapshot is cheaper (K1266).
func (r *journalReader) RetainJoinerBacklog(afterIndex uint64) {
	if position, err := r.GetPosition(afterIndex); err == nil && r.hasReplayableDeltas(afterIndex, r.GetHead()) {
		r.joinerPin.addCursor(position.Cursor, r.options.Clock.GetElapsed(), subscriberPinInterval)
	}
}

// measureJoinerAllowance returns the bytes by which RetainJoinerBacklog may exceed the other pins. They are as many as then remain spare.
func (s *state) measureJoinerAllowance(now time.Duration) int64 {
	if s.options.GetSpareDiskSize == nil || s.joinerPin.getCursor(now) == math.MaxUint64 {
		return 0
	}
	return max(s.options.GetSpareDiskSize(), 0)
}

func (p *readPin) addCursor(cursor uint64, now, duration time.Duration) {
	number := now / duration
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if interval, endTime := &p.intervals[number%2], (number+2)*duration; interval.endTime != endTime || cursor < interval.cursor {
		interval.endTime, interval.cursor = endTime, cursor
	}
}

func (p *readPin) getCursor(now time.Duration) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cursor := uint64(math.MaxUint64)
	for _, interval := range p.intervals {
		if now < interval.endTime {
			cursor = min(cursor, interval.cursor)
		}
	}
	return cursor
}
