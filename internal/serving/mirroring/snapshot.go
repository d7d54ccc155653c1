package mirroring

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// snapshotSlotCount snapshots begin at a time, so that each ends soon and few hold buffers.
	snapshotSlotCount = 8
	// snapshotSlotTimeout passes on the slot of a large snapshot or a slow mirror. The snapshot continues without it.
	snapshotSlotTimeout = 250 * time.Millisecond
	// emptyMirrorCost is the number of turns that each client's resuming mirrors get before one of a mirror without records.
	emptyMirrorCost = 16
	// maxSearchedChangeCount bounds the changes in which an incremental snapshot looks for deletes. It is 3 s of the peak load.
	maxSearchedChangeCount = 64 << 10
)

// MissingValuesError lists the values that a snapshot needs next, and that the node must fetch from a peer.
type MissingValuesError struct{ References []store.ValueRef }

func (e *MissingValuesError) Error() string {
	return fmt.Sprintf("the node lacks %d values of a snapshot", len(e.References))
}

// snapshot is one in progress. The goroutine that takes the responses owns its scan.
type snapshot struct {
	subscription *Subscription
	step         *step
	// baseCursor is the cursor up to which the mirror has the values.
	baseCursor  uint64
	slotEndTime time.Duration
	scan        prefixScan
	hasBegun    bool
	// isIncremental omits the unchanged records. The first part decides it.
	isIncremental bool
}

// snapshotQueue orders the mirrors that need a snapshot. Clients take turns. Mirrors that
// have records get most of them: they cost less, and their leases are running out.
type snapshotQueue struct {
	waiting admission.Queue[snapshotFlow, *Subscription]
	slots   []*snapshot
}

type snapshotFlow struct {
	client     admission.Client
	isResuming bool
}

func (h *Hub) requestSnapshot(s *Subscription, now time.Duration) {
	if s.isQueued {
		return
	}
	s.isQueued = true
	flow, cost := snapshotFlow{s.caller.Client, s.baseCursor != 0}, emptyMirrorCost
	if flow.isResuming {
		cost = 1
	}
	h.snapshots.waiting.PushItem(flow, s, cost)
	h.admitSnapshots(now)
}

// admitSnapshots begins snapshots at the current step. Their backlogs collect the later changes.
func (h *Hub) admitSnapshots(now time.Duration) {
	queue := &h.snapshots
	queue.slots = slices.DeleteFunc(queue.slots, func(active *snapshot) bool {
		return active.subscription.snapshot != active || now >= active.slotEndTime
	})
	for len(queue.slots) < snapshotSlotCount && queue.waiting.GetLength() > 0 {
		s := queue.waiting.PopItem()
		if !s.isSending() {
			continue
		}
		s.snapshot = &snapshot{
			subscription: s, step: h.current, baseCursor: s.baseCursor, slotEndTime: now + snapshotSlotTimeout,
			scan: prefixScan{interests: s.interests, cursor: h.current.head.Cursor},
		}
		s.isQueued, s.needsSnapshot = false, false
		queue.slots = append(queue.slots, s.snapshot)
		h.stats.SnapshotCount++
		if s.committed != nil {
			h.stats.CatchUpCount++
		}
		s.wake()
	}
}

// continueSnapshot reads the next part without the hub's mutex.
func (s *Subscription) continueSnapshot(reading *snapshot) (*Response, error) {
	response, err := reading.readPart(s.hub.options.Store)

	now := s.hub.lock()
	defer s.hub.unlock()
	switch {
	case s.snapshot != reading:
		return &Response{IsEmpty: true}, nil
	case errors.Is(err, store.ErrTrimmed):
		s.snapshot = nil
		s.dropBacklog()
		return &Response{IsEmpty: true}, nil
	case err != nil:
		return nil, err
	}
	message, end := &response.Message, reading.step
	if !reading.hasBegun {
		clusterID := end.head.ClusterID.String()
		message.Snapshot = &api.SnapshotStart{ClusterId: clusterID, LineageId: lineage.GetID(clusterID, end.head.State), NodeName: s.hub.options.NodeName, IsIncremental: reading.isIncremental}
		reading.hasBegun = true
	}
	s.addNotices(message)
	if reading.scan.isDone() {
		if !s.needsSnapshot && len(s.backlog.runs) == 0 {
			end = s.hub.current // None of the mirror's keys has changed since.
		}
		message.Digest, s.snapshot = reading.scan.digest.encode(), nil
		s.addCommit(message, end, now)
		s.delayAudit(reading.scan.digest, now)
		s.hub.admitSnapshots(now)
	}
	return response, nil
}

// readPart advances the scan only if it succeeds.
func (p *snapshot) readPart(saved *store.Reader) (*Response, error) {
	scan, size := p.scan, 0
	var missing []store.ValueRef
	var readError error
	// A response that grew by appends would leave four times its size as garbage.
	buffer, dataBuffer := valueBuffers.Get().(*[]byte), valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	defer valueBuffers.Put(dataBuffer)
	data := (*dataBuffer)[:0]
	saved.RetainCursor(scan.cursor)
	deleteCost := 0
	if !p.hasBegun {
		data, deleteCost, p.isIncremental = p.appendDeletes(data, saved)
		size = len(data)
	}
	cost, err := scan.visitRecords(saved, func(record kv.Record, valueSize int) bool {
		isUnchanged := record.Version <= p.baseCursor
		if isUnchanged && p.isIncremental {
			return true
		}
		if isUnchanged {
			valueSize = 0
		}
		recordSize := len(record.Key) + valueSize + recordOverhead
		if size > 0 && size+recordSize > maxResponseSize {
			return false
		}
		size += recordSize
		if isUnchanged {
			data = appendRecord(data, &api.MirrorRecord{Key: record.Key, Version: record.Version, Unchanged: true})
			return true
		}
		whole, err := saved.Get(record.Key, scan.cursor, *buffer)
		switch {
		case errors.Is(err, store.ErrValueMissing):
			missing = append(missing, store.ValueRef{Key: slices.Clone(record.Key), Version: record.Version})
		case err != nil:
			readError = err
		default:
			*buffer, record.Value = whole.Value, whole.Value
			data = appendRecord(data, convertRecord(record))
		}
		return readError == nil
	})
	if err != nil || readError != nil {
		return nil, errors.Join(err, readError)
	}
	if len(missing) > 0 {
		return nil, &MissingValuesError{missing}
	}
	p.scan, *dataBuffer = scan, data
	return &Response{Records: []*admission.SharedBuffer{{Data: slices.Clone(data)}}, BulkCost: deleteCost + cost + size}, nil
}

// appendDeletes appends the deletes of the mirror's keys since baseCursor to data, which must be empty, if the snapshot can be incremental.
// The move of a large mirror then costs a scan of the index, and no message for each key (K976).
// The deletes must fit into one response, and finding them must cost less than a list of the keys.
func (p *snapshot) appendDeletes(data []byte, saved *store.Reader) (_ []byte, cost int, isIncremental bool) {
	if !p.subscription.acceptsIncremental || p.baseCursor == 0 {
		return data, 0, false
	}
	var recordCount int64
	for i := range p.scan.interests {
		count, _ := saved.Count(kv.NewPrefixRange([]byte(p.scan.interests[i].topic.prefix)), store.HeadCursor) // It only bounds the search.
		recordCount += count
	}
	readCount, isComplete := saved.VisitDeletes(p.baseCursor, p.scan.cursor, min(recordCount, maxSearchedChangeCount), func(key []byte, cursor uint64) bool {
		if p.scan.coversKey(key) {
			data = appendRecord(data, &api.MirrorRecord{Key: key, Version: cursor, Deleted: true})
		}
		return len(data) <= maxResponseSize
	})
	if !isComplete {
		data = data[:0]
	}
	return data, len(p.scan.interests)*prefixCost + int(readCount)*recordCost, isComplete
}
