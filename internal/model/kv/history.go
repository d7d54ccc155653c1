package kv

import (
	"errors"
	"sort"
)

// ErrTrimmed means that the requested history is no longer retained.
var ErrTrimmed = errors.New("history is trimmed")

// CutWholeTransactions removes the events through cursor from the front of pending, which
// is in cursor order, and returns them. A watch splits a large transaction over several
// updates, and reports its cursor with the last, so the rest waits for the next update.
func CutWholeTransactions[Event interface{ GetCursor() uint64 }](pending *[]Event, cursor uint64) []Event {
	events := *pending
	count := sort.Search(len(events), func(index int) bool { return events[index].GetCursor() > cursor })
	*pending = events[count:]
	return events[:count:count]
}

// StalledReplayReason is the stale reason of a watch on a live node that takes old changes from an archive.
// Clients match its exact text: they keep the stream, which the node ends if no voter answers.
const StalledReplayReason = "the watch is waiting for a voter's archive"

// LaggingWatchReason is the stale reason of a watch on a live node that takes old changes from the node's store.
const LaggingWatchReason = "the watch is behind its node"

// IsWatchLagReason reports whether a stale reason concerns only its watch, so that another node would not help.
func IsWatchLagReason(reason string) bool {
	return reason == StalledReplayReason || reason == LaggingWatchReason
}
