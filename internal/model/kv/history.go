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
