package snapshot

import "time"

const (
	// With minStreamCount streams, the source's read, the transfer and the joiner's receive overlap.
	minStreamCount = 3
	// A window grows by adding streams with requests of typicalRequestSize, and then by larger requests.
	minRequestSize     = 128 << 10
	typicalRequestSize = 1 << 20
	maxRequestSize     = 4 << 20

	minWindowSize = minStreamCount * minRequestSize
	maxWindowSize = copyWorkerCount * maxRequestSize
	// queueingTarget is the delay that a copy may add to the round trip to its source.
	// The journal shares the link and the processors of both nodes, and would see the same delay.
	queueingTarget = time.Millisecond
)

// window is the congestion control of a copy from one source. It bounds the bytes in
// flight by the delay that they cause. Each stream has one request in flight.
type window struct {
	size int64
	// minDelay, that of the fastest response, estimates the round trip without queueing.
	minDelay time.Duration
}

func newWindow() window { return window{size: minStreamCount * typicalRequestSize / 2} }

func (w *window) getStreamCount() int {
	return int(min(max(w.size/typicalRequestSize, minStreamCount), copyWorkerCount))
}

func (w *window) getRequestSize() int64 { return w.size / int64(w.getStreamCount()) }

// observeDelay takes the time from a request to its response, without the source's read.
func (w *window) observeDelay(delay time.Duration) {
	if w.minDelay == 0 || delay < w.minDelay {
		w.minDelay = delay
	}
	if delay > 2*w.minDelay+queueingTarget {
		w.size = max(w.size*3/4, minWindowSize)
	} else {
		w.size = min(w.size*9/8, maxWindowSize)
	}
}
