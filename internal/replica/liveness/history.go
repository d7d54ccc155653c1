package liveness

import "time"

// maxHistoryLength covers more than a second at peak load.
const maxHistoryLength = 4096

// applyHistory remembers when the most recent batches were applied.
type applyHistory struct {
	// times belongs to consecutive batches, the last of which is at lastIndex.
	times     []time.Duration
	lastIndex uint64
}

func (h *applyHistory) isEmpty() bool { return h.lastIndex == 0 }

func (h *applyHistory) recordIndex(index uint64, now time.Duration) {
	if index != h.lastIndex+1 {
		h.times = nil // A snapshot was installed.
	}
	h.times, h.lastIndex = append(h.times[max(0, len(h.times)+1-maxHistoryLength):], now), index
}

func (h *applyHistory) getTime(index uint64) (time.Duration, bool) {
	if index > h.lastIndex || h.lastIndex-index >= uint64(len(h.times)) {
		return 0, false
	}
	return h.times[len(h.times)-1-int(h.lastIndex-index)], true
}
