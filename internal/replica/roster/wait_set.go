package roster

import (
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// waitSet holds the confirmations in progress, grouped by the member that each waits for. A report
// or a batch then costs nothing for the waits that a silent member holds up (I12). Agent.mutex guards it.
type waitSet struct {
	groups map[*slot]*waitGroup
	added  syncutil.Wakeup
	// requestedCursor is the cursor of the latest batch that requested reports for this node.
	requestedCursor uint64
	repeatTime      time.Duration
}

type waitGroup struct {
	waits map[*wait]struct{}
	// record and its updateCount are those of the member at the group's last review.
	updateCount uint64
	record      *record
}

type wait struct {
	*Confirmation
	// completed is closed when the confirmation is complete.
	completed chan struct{}
	// blocker is the key of the wait's group.
	blocker *slot
}

func (s *waitSet) isEmpty() bool { return len(s.groups) == 0 }

// addWait requires a confirmation whose IsComplete has just returned false.
func (s *waitSet) addWait(confirmation *Confirmation) *wait {
	added := &wait{Confirmation: confirmation, completed: make(chan struct{})}
	s.addToGroup(added)
	return added
}

func (s *waitSet) addToGroup(w *wait) {
	w.blocker = w.getBlocker()
	if s.groups[w.blocker] == nil {
		s.groups[w.blocker] = &waitGroup{waits: map[*wait]struct{}{}, updateCount: w.blocker.record.updateCount, record: w.blocker.record}
	}
	s.groups[w.blocker].waits[w] = struct{}{}
}

// removeWait does nothing if w is complete.
func (s *waitSet) removeWait(w *wait) {
	group := s.groups[w.blocker]
	if group == nil {
		return
	}
	delete(group.waits, w)
	if len(group.waits) == 0 {
		delete(s.groups, w.blocker)
	}
}

// reviewChanged reviews the waits whose member has advanced or left the roster.
func (s *waitSet) reviewChanged(now time.Duration) {
	var changed []*slot
	for blocker, group := range s.groups {
		if blocker.record != group.record || blocker.record.updateCount != group.updateCount || blocker.departure != statusUnconfirmed {
			changed = append(changed, blocker)
		}
	}
	s.reviewGroups(changed, now)
}

// reviewAll also finds the waits whose member has become fenced.
func (s *waitSet) reviewAll(now time.Duration) {
	s.reviewGroups(slices.Collect(maps.Keys(s.groups)), now)
}

func (s *waitSet) reviewGroups(blockers []*slot, now time.Duration) {
	for _, blocker := range blockers {
		group := s.groups[blocker]
		group.record, group.updateCount = blocker.record, blocker.record.updateCount
		for w := range group.waits {
			switch {
			case w.IsComplete(now):
				s.removeWait(w)
				close(w.completed)
			case w.getBlocker() != blocker:
				s.removeWait(w)
				s.addToGroup(w)
			}
		}
	}
}

// takeRepeat reports whether some wait has gone without a new request for reports for repeatInterval.
func (s *waitSet) takeRepeat(now time.Duration) (isDue bool) {
	if now < s.repeatTime+repeatInterval {
		return false
	}
	for _, group := range s.groups {
		for w := range group.waits {
			if now >= w.startTime+repeatInterval {
				s.repeatTime = now
				return true
			}
		}
	}
	return false
}
