package mirroring

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// promptAcknowledgeDuration is how long after a confirmation's request each commit with changes asks for its
// acknowledgement. At other times that comes with the next heartbeat, which halves the messages of a change.
const promptAcknowledgeDuration = 2 * time.Second

// mirrorProgress is what a mirror that takes leases has not acknowledged.
type mirrorProgress struct {
	// lagging holds each interest that has a lastChangeIndex, and lastChangeIndex is the greatest of those.
	lagging         []*interest
	lastChangeIndex uint64
	// requestedIndex is the latest commit whose acknowledgement was requested.
	requestedIndex uint64
	// isListed is true while progressTracker.subscriptions has the mirror.
	isListed bool
}

// progressTracker computes what the node reports about its mirrors.
type progressTracker struct {
	// subscriptions holds every one that lags, and some that no longer do.
	subscriptions []*Subscription
	// awaited is the latest step that may have requested reports for a confirmation.
	awaited       position
	promptEndTime time.Duration
	reported      *peerpb.LessorPosition
}

// markChanged records that next, which follows the current step, changes the topic.
func (i *interest) markChanged(next *step) {
	s := i.subscription
	s.lastChangeIndex = max(next.head.Index, s.hub.current.head.Index+1)
	if !s.takesLease || s.isReleased {
		return
	}
	if i.lastChangeIndex == 0 {
		i.confirmed, s.progress.lagging = s.hub.current.getPosition(), append(s.progress.lagging, i)
	}
	// A grant can be lost in a batch after next. No acknowledgement is for a later index than the latest commit, which then is the last.
	i.lastChangeIndex = max(next.head.Index, s.hub.current.head.Index+1)
	s.progress.lastChangeIndex = i.lastChangeIndex
	if !s.progress.isListed {
		s.progress.isListed, s.hub.progress.subscriptions = true, append(s.hub.progress.subscriptions, s)
	}
}

func (s *Subscription) markAllChanged(next *step) {
	for i := range s.interests {
		s.interests[i].markChanged(next)
	}
}

// recordApplied records that no read under a lease of this stream will precede applied.
func (s *Subscription) recordApplied(applied position) {
	if len(s.progress.lagging) == 0 {
		return
	}
	s.progress.lagging = slices.DeleteFunc(s.progress.lagging, func(held *interest) bool {
		if held.lastChangeIndex <= applied.index {
			held.lastChangeIndex = 0
		} else if held.confirmed.index < applied.index {
			held.confirmed = applied
		}
		return held.lastChangeIndex == 0
	})
	s.hub.notifyProgress()
}

func (h *Hub) notifyProgress() {
	if len(h.progress.reported.GetLagging()) > 0 {
		h.options.Notify()
	}
}

func (s *Subscription) owesAcknowledgeRequest(now time.Duration) bool {
	return len(s.progress.lagging) > 0 && s.progress.lastChangeIndex > s.progress.requestedIndex && now < s.hub.progress.promptEndTime && s.hasLease(now)
}

func (t *progressTracker) observeRequest(next *step, now time.Duration) {
	wasPrompt := now < t.promptEndTime
	t.awaited, t.promptEndTime = next.getPosition(), now+promptAcknowledgeDuration
	if wasPrompt {
		return
	}
	for _, s := range t.subscriptions {
		if s.owesAcknowledgeRequest(now) {
			s.wake()
		}
	}
}

func (t *progressTracker) removeSettled() {
	t.subscriptions = slices.DeleteFunc(t.subscriptions, func(s *Subscription) bool {
		s.progress.isListed = len(s.progress.lagging) > 0
		return !s.progress.isListed
	})
}

// getPosition returns a statement about the awaited step. It stays true, because a mirror without a lease gets one only at the current step.
func (t *progressTracker) getPosition(now time.Duration) *peerpb.LessorPosition {
	if t.reported != nil && t.reported.Index == t.awaited.index && len(t.reported.Lagging) == 0 {
		return t.reported
	}
	t.removeSettled()
	confirmed := map[*topic]position{}
	for _, s := range t.subscriptions {
		if !s.hasLease(now) {
			continue
		}
		for _, held := range s.progress.lagging {
			if held.confirmed.index >= t.awaited.index {
				continue
			}
			least, isFound := confirmed[held.topic]
			if !isFound || held.confirmed.index < least.index {
				confirmed[held.topic] = held.confirmed
			}
		}
	}
	lagging := make([]*peerpb.LaggingPrefix, 0, len(confirmed))
	for lagged, least := range confirmed {
		lagging = append(lagging, &peerpb.LaggingPrefix{Prefix: []byte(lagged.prefix), Index: least.index, Cursor: least.cursor})
	}
	next := &peerpb.LessorPosition{Index: t.awaited.index, Cursor: t.awaited.cursor, Lagging: limitLagging(lagging)}
	if !proto.Equal(next, t.reported) {
		t.reported = next
	}
	return t.reported
}

// limitLagging keeps the prefixes that have lagged longest, as those of a dead mirror have. It merges
// the others into shorter ones, which also delay the confirmations of other keys, but only briefly.
func limitLagging(lagging []*peerpb.LaggingPrefix) []*peerpb.LaggingPrefix {
	lagging = truncatePrefixes(sortByPrefix(lagging), roster.MaxLaggingPrefixSize)
	if len(lagging) <= roster.MaxLaggingPrefixCount {
		return lagging
	}
	const keptCount = roster.MaxLaggingPrefixCount / 2
	slices.SortStableFunc(lagging, func(a, b *peerpb.LaggingPrefix) int { return cmp.Compare(a.Index, b.Index) })
	merged := sortByPrefix(lagging[keptCount:])
	size := sort.Search(roster.MaxLaggingPrefixSize, func(size int) bool {
		return countTruncated(merged, size+1) > roster.MaxLaggingPrefixCount-keptCount
	})
	return slices.Concat(lagging[:keptCount], truncatePrefixes(merged, size))
}

func sortByPrefix(lagging []*peerpb.LaggingPrefix) []*peerpb.LaggingPrefix {
	slices.SortFunc(lagging, func(a, b *peerpb.LaggingPrefix) int { return bytes.Compare(a.Prefix, b.Prefix) })
	return lagging
}

func truncatePrefix(prefix []byte, size int) []byte { return prefix[:min(len(prefix), size)] }

// countTruncated returns the length of the result of truncatePrefixes.
func countTruncated(sorted []*peerpb.LaggingPrefix, size int) (count int) {
	for i := range sorted {
		if i == 0 || !bytes.Equal(truncatePrefix(sorted[i-1].Prefix, size), truncatePrefix(sorted[i].Prefix, size)) {
			count++
		}
	}
	return count
}

// truncatePrefixes cuts each prefix to size bytes, and keeps the earliest position of those that become equal. It modifies its argument.
func truncatePrefixes(sorted []*peerpb.LaggingPrefix, size int) []*peerpb.LaggingPrefix {
	truncated := sorted[:0]
	for _, next := range sorted {
		next.Prefix = truncatePrefix(next.Prefix, size)
		last := len(truncated) - 1
		if last < 0 || !bytes.Equal(truncated[last].Prefix, next.Prefix) {
			truncated = append(truncated, next)
		} else if next.Index < truncated[last].Index {
			truncated[last] = next
		}
	}
	return truncated
}
