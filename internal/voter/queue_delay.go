package voter

import (
	"math"
	"time"
)

const (
	// shipTimeCount covers several seconds of batches.
	shipTimeCount = 4096
	// baseDelayDrift lets a base delay follow a longer route. A sample that meets no queue undoes it.
	baseDelayDrift = 100 * time.Microsecond
	// minSampleCount samples rarely all arrive behind a single large batch, so their minimum shows a standing queue.
	minSampleCount = 8
	noDelay        = time.Duration(math.MaxInt64)
)

// shipTimes records when the writer shipped its latest batches.
type shipTimes struct {
	lastIndex uint64
	times     [shipTimeCount]time.Duration
}

func (s *shipTimes) recordThrough(index uint64, now time.Duration) {
	for i := max(s.lastIndex+1, max(index, shipTimeCount)-shipTimeCount); i <= index; i++ {
		s.times[i%shipTimeCount] = now
	}
	s.lastIndex = index
}

// getAge returns the time since the batch at index was shipped, or a lower bound if it is too old.
func (s *shipTimes) getAge(index uint64, now time.Duration) time.Duration {
	if index > s.lastIndex {
		return 0
	}
	return now - s.times[(s.lastIndex-min(s.lastIndex-index, shipTimeCount-1))%shipTimeCount]
}

// loopDelay measures how long the journal takes to one forwarder, and its next request back. Each
// request names the last batch that its node has applied, so that time lies between the ages of two batches.
type loopDelay struct {
	// base is the least upper bound so far, and recent the least lower bound among sampleCount samples.
	base, recent time.Duration
	sampleCount  int
}

func newLoopDelay() loopDelay { return loopDelay{base: noDelay, recent: noDelay} }

func (d *loopDelay) addSample(shipped *shipTimes, appliedIndex uint64, now time.Duration) {
	d.sampleCount++
	d.recent = min(d.recent, shipped.getAge(appliedIndex+1, now))
	d.base = min(d.base, shipped.getAge(appliedIndex, now))
}

// takeQueueDelay ends an interval, if that has enough samples.
func (d *loopDelay) takeQueueDelay() (delay time.Duration, hasSample bool) {
	if d.sampleCount < minSampleCount {
		return 0, false
	}
	delay, d.recent, d.base = max(d.recent-d.base, 0), noDelay, d.base+baseDelayDrift
	d.sampleCount = 0
	return delay, true
}
