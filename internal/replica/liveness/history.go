package liveness

import "time"

// applyHistory remembers when the most recent batches were applied.
type applyHistory struct {
	// entries is a ring that is addressed by batch index. It covers at least a second at peak load.
	entries   [4096]applyEntry
	lastIndex uint64
}

type applyEntry struct {
	index     uint64
	appliedAt time.Duration
}

func (h *applyHistory) isEmpty() bool { return h.lastIndex == 0 }

func (h *applyHistory) recordIndex(index uint64, now time.Duration) {
	h.entries[index%uint64(len(h.entries))] = applyEntry{index: index, appliedAt: now}
	h.lastIndex = index
}

func (h *applyHistory) getTime(index uint64) (time.Duration, bool) {
	entry := h.entries[index%uint64(len(h.entries))]
	return entry.appliedAt, index != 0 && entry.index == index
}
