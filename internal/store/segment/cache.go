package segment

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Files are written past the page cache, so a node that serves few reads spends
// neither memory nor time on it. A segment is loaded into the page cache, in the
// background, once its reads have cost about as much as loading it would.
// One that has had those reads before its flush, or is likely to have them, is written through the page cache instead.
// If the files exceed the page cache, loads would only evict each other, so the kernel caches single pages instead.
const (
	// warmThreshold is that cost, in bytes of sequential reading.
	warmThreshold = 8 << 20
	// singleReadCost is the cost of one small read from the device.
	singleReadCost = 32 << 10
	// expectedReadCostFactor is the cost for each byte that is likely to be read: the base of a later
	// edit, or a value that compaction takes from the page cache. A third of a full segment then reaches warmThreshold.
	expectedReadCostFactor = 3

	// At heavyColdReadRate reads per second from segments that are not loaded,
	// readers spend much of their time waiting for the device. Each read then
	// counts as heavyReadCost, so a few are enough to have a segment loaded.
	heavyColdReadRate = 2000
	heavyReadCost     = warmThreshold / 4
	rateWindow        = 100 * time.Millisecond
	// lightColdReadRate ends that state. It is far lower, because the loading itself slows cold reads.
	lightColdReadRate = 100
	// heavyLoadCount is the number of segments that are then loaded at once.
	heavyLoadCount = 16
	// From minEditRate edits per second on, cold reads are never heavy. Each edit waits for the read
	// of its base, which those loads would delay, and reads no value twice.
	minEditRate = 200
)

// warmer decides which segments of a directory to load into the page cache.
type warmer struct {
	coldReadCount atomic.Int64 // since windowStart
	editCount     atomic.Int64 // transactions in batches with deltas, since windowStart
	isHeavy       atomic.Bool
	hasEdits      atomic.Bool
	exceedsCache  atomic.Bool

	mutex       sync.Mutex
	windowStart time.Duration
	queue       []*Segment // holds each segment at most once
}

// SetExceedsCache reports whether the directory's files are larger than the page cache.
func (d *Directory) SetExceedsCache(exceedsCache bool) { d.warmer.exceedsCache.Store(exceedsCache) }

// ShouldCacheBases reports whether values from a peer belong in the page cache: edits will read them, and they displace no others.
func (d *Directory) ShouldCacheBases() bool {
	return d.warmer.hasEdits.Load() && !d.warmer.exceedsCache.Load()
}

// IsWarm reports whether the whole segment is in the page cache, as far as the directory knows.
func (s *Segment) IsWarm() bool { return s.isLoaded.Load() && !s.directory.warmer.exceedsCache.Load() }

// isRangeCached reports whether a read of a flushed segment's mapping would take no page fault that waits for the device.
func (s *Segment) isRangeCached(offset, size int) bool {
	if !s.directory.warmer.exceedsCache.Load() {
		return s.isLoaded.Load()
	}
	mapping := *s.mapping.Load()
	return offset+size <= len(mapping) && vfs.IsCached(mapping, offset, size)
}

// countSingleRead accounts for the read of one value.
func (s *Segment) countSingleRead(isMapped bool) {
	w, cost := &s.directory.warmer, int64(singleReadCost)
	if s.isLoaded.Load() || isMapped && w.exceedsCache.Load() {
		return
	}
	if isMapped {
		w.coldReadCount.Add(1)
	}
	if w.isHeavy.Load() {
		cost = heavyReadCost
	}
	s.addReadCost(cost)
}

func (s *Segment) isReadOften() bool { return s.readCost.Load() >= warmThreshold }

// addReadCost queues the segment for WarmSegments when it reaches warmThreshold.
// From then on it writes nothing, so that readers do not contend for the counter.
func (s *Segment) addReadCost(cost int64) {
	if s.isReadOften() {
		return
	}
	if total := s.readCost.Add(cost); total >= warmThreshold && total-cost < warmThreshold {
		w := &s.directory.warmer
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.queue = append(w.queue, s)
	}
}

// WarmSegments loads frequently read segments into the page cache, and reports
// whether there were any. From then on they are read through their mappings.
//
// It normally loads one, in turn with other bulk reads. While cold reads are
// heavy the readers occupy the device anyway, so it loads several at once.
func (d *Directory) WarmSegments(now time.Duration) bool {
	segments := d.warmer.takeSegments(now)
	if len(segments) == 1 {
		d.loadSegment(segments[0], d.deviceQueue)
		return true
	}
	var loads sync.WaitGroup
	for _, s := range segments {
		loads.Go(func() { d.loadSegment(s, newDeviceQueue()) })
	}
	loads.Wait()
	return len(segments) > 0
}

func (d *Directory) loadSegment(s *Segment, queue *deviceQueue) {
	file, err := d.fs.OpenFile(d.getPath(s.Name), 0)
	if err != nil {
		return // Compaction has removed it, or the next read will report the error.
	}
	defer file.Close()
	buffer, mapping := ioBuffers.Get(), *s.mapping.Load()
	defer ioBuffers.Put(buffer)
	for offset := 0; offset < len(mapping) && err == nil; offset += readSize {
		if size := min(readSize, len(mapping)-offset); !file.IsCached(mapping, offset, size) {
			_, err = bulkReader{file, queue}.ReadAt(buffer[:size], int64(offset))
		}
	}
	s.isLoaded.Store(err == nil)
}

func (w *warmer) takeSegments(now time.Duration) (taken []*Segment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if elapsed := now - w.windowStart; elapsed >= rateWindow {
		rate := float64(w.coldReadCount.Swap(0)) / elapsed.Seconds()
		editRate := float64(w.editCount.Swap(0)) / elapsed.Seconds()
		w.hasEdits.Store(editRate >= minEditRate)
		w.isHeavy.Store(editRate < minEditRate && (rate >= heavyColdReadRate || w.isHeavy.Load() && rate >= lightColdReadRate))
		w.windowStart = now
	}
	limit := 1
	if w.isHeavy.Load() {
		limit = heavyLoadCount
	}
	w.queue = slices.DeleteFunc(w.queue, func(s *Segment) bool {
		switch {
		case !s.IsFlushed():
			return false
		case s.isLoaded.Load():
		case w.exceedsCache.Load(): // The queue would keep removed segments mapped.
			s.readCost.Store(0)
		case len(taken) == limit:
			return false
		default:
			taken = append(taken, s)
		}
		return true
	})
	return taken
}

// Range is a part of a segment.
type Range struct {
	Segment      *Segment // nil for an empty range
	Offset, Size uint32
}

// PrefetchRanges loads the start of each range into the processor's cache, in parallel. For a segment
// that is not known to be in the page cache, it has the device read the ranges in parallel instead.
func PrefetchRanges(ranges []Range) {
	const lineSize, maxSize = 64, 1024
	values := make([][]byte, 0, 64)
	for _, r := range ranges {
		if r.Segment == nil || r.Segment.IsInMemory() {
			continue
		}
		switch mapping := *r.Segment.mapping.Load(); {
		case int(r.Offset)+int(r.Size) > len(mapping):
		case r.Segment.IsWarm():
			values = append(values, mapping[r.Offset:][:min(r.Size, maxSize)])
		default:
			vfs.StartLoad(mapping, int(r.Offset), int(r.Size))
		}
	}
	_ = catchPageFault(func() { // The read that follows reports it.
		var sum byte
		for _, value := range values {
			for i := 0; i < len(value); i += lineSize {
				sum += value[i]
			}
		}
		runtime.KeepAlive(sum)
	})
	runtime.KeepAlive(ranges)
}
