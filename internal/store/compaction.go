package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// trimmedSegment is a flushed segment that holds no retained batch.
type trimmedSegment struct {
	*segment.Segment
	// liveBytes is the space that its referenced values would need in a values segment.
	liveBytes int64
	// cost is its size, but at least an eighth of a full segment, so that small files
	// are merged and their number stays bounded.
	cost int64
	// hasUnreadable is set if a value cannot be copied. Compacting would then free nothing.
	hasUnreadable bool
	// hasDeadData is set if it may hold a key or value that the index does not refer to.
	hasDeadData bool
}

func (t trimmedSegment) getGarbageBytes() int64 { return max(0, t.cost-t.liveBytes) }

// listTrimmedSegments returns the trimmed segments in order of ID.
func (p *planner) listTrimmedSegments() []trimmedSegment {
	readLock := p.mutex.RLock()
	all, firstLogID := slices.Collect(maps.Values(p.segments)), p.journal.getHistoryStart().Segment
	readLock.Unlock()
	slices.SortFunc(all, func(a, b *segment.Segment) int { return cmp.Compare(a.ID, b.ID) })

	var trimmed []trimmedSegment
	for _, candidate := range all {
		if candidate.IsFlushed() && (candidate.Kind == segment.KindValues || candidate.ID < firstLogID) {
			cost := max(candidate.GetSize()-segment.MaxFileOverhead, p.options.SegmentSize/8)
			trimmed = append(trimmed, trimmedSegment{Segment: candidate, cost: cost})
		}
	}
	runGroups(p.mutex.GetReader(), trimmed, func(_ int, group []trimmedSegment) {
		for i := range group {
			usage := p.index.GetSegmentUsage(group[i].ID)
			group[i].liveBytes = usage.Bytes + usage.Count*segment.ValueEntryOverhead
			group[i].hasUnreadable = usage.UnreadableCount > 0
			group[i].hasDeadData = group[i].HasDeadData(usage.Count)
		}
	})
	return trimmed
}

// compaction copies the referenced values of its victims to new segments. The
// victims stay on disk until a checkpoint no longer needs them, so a crash at
// any point loses only the work done.
//
// It finds the values by a sweep of the index instead of parsing the victims,
// which costs less than a lookup for each dead value and tolerates corruption.
type compaction struct {
	filler *filler
	// victims is in order of ID, which keeps the copies close to version order.
	victims []uint32
	values  map[uint32][]index.ValueID // by victim; nil before the sweep
	// workers has the memory of each goroutine, which each step reuses.
	workers []compactionWorker
}

type compactionWorker struct {
	selected   RefBuffer
	readBuffer ReadBuffer
	moves      []valueMove
}

func newCompaction(f *filler, victims []uint32) *compaction {
	slices.Sort(victims)
	return &compaction{filler: f, victims: victims, workers: make([]compactionWorker, f.options.WorkerCount)}
}

func (c *compaction) discardWork() {}

// runStep sweeps the index in the first step, and copies one victim in each of the others,
// or several in parallel while the load needs as many requests in flight.
func (c *compaction) runStep() (done bool, err error) {
	if c.values == nil {
		c.findValues()
		return false, nil
	}
	errs := make([]error, min(len(c.victims), c.filler.getBulkWorkerCount()))
	syncutil.RunTasks(len(errs), len(errs), func(workerIndex, i int) {
		errs[i] = c.workers[workerIndex].copyValues(c.filler, c.victims[i], c.values[c.victims[i]])
	})
	c.victims = c.victims[len(errs):]
	return len(c.victims) == 0, errors.Join(errs...)
}

func (c *compaction) findValues() {
	c.values = map[uint32][]index.ValueID{}
	f, sweep := c.filler, index.Sweep{IncludeHistory: true}
	runSteps(f.mutex.GetReader(), func() bool {
		return f.index.SweepValues(&sweep, lockStepLength, func(id index.ValueID, revision *index.Revision) {
			if _, isVictim := slices.BinarySearch(c.victims, revision.Location.Segment); isVictim {
				c.values[revision.Location.Segment] = append(c.values[revision.Location.Segment], id)
			}
		})
	})
}

// copyValues skips a corrupt value: reading it has marked it unreadable, and it keeps the victim alive.
func (c *compactionWorker) copyValues(f *filler, victim uint32, ids []index.ValueID) error {
	index.SortValueIDs(ids)
	f.resolveValueIDs(&c.selected, f.index, ids, func(value *index.Value) bool { return value.Location.Segment == victim })
	var copiedBytes int64
	c.moves = c.moves[:0]
	readLock := f.mutex.RLock()
	source := f.segments[victim]
	readLock.Unlock()
	isWarm := source != nil && source.IsWarm()
	for i, value := range f.values.readStoredValues(&c.readBuffer, c.selected.refs) {
		if value.Data != nil {
			c.moves = append(c.moves, valueMove{key: c.selected.refs[i].Key, id: c.selected.ids[i], value: value, isFromWarmSegment: isWarm})
			copiedBytes += int64(len(value.Data))
		}
	}
	sealed, err := f.moveValues(f.index, c.moves)
	if err != nil {
		return err
	}
	f.updateCounters(func(counters *Counters) { counters.CompactedBytes += copiedBytes })
	return f.buffers.flushSegments(sealed)
}
