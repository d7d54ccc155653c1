package mirroring

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
)

const (
	// runOverhead estimates the memory of a run and of its step, and referenceSize that of its entry in a backlog.
	runOverhead   = 512
	referenceSize = 16
)

// run is the changes of one topic in one step.
type run struct {
	step    *step
	changes []*change
	// size is the memory of the run, and responseSize about the size of its records.
	size, responseSize int
	// holderCount is the number of backlogs that have the run.
	holderCount int
}

// backlog is the runs that a mirror has not been sent, in the order of their steps.
type backlog struct {
	runs []*run
	size int
	// unsent is the rest of the first step's changes, once a response has taken a part of them.
	unsent []*change
}

// dispatchBatches gives each mirror the runs of its topics. Its time does not depend on the mirrors that have none.
func (h *Hub) dispatchBatches(batches []batch.Batch, next *step, now time.Duration) {
	var changed, matches []*topic
	sequence := 0
	for _, b := range batches {
		changes := b.GetChangeSet().Changes
		for i := range changes {
			matches = h.topics.appendMatches(matches[:0], changes[i].Key)
			if len(matches) == 0 {
				continue
			}
			shared := newChange(&changes[i], sequence)
			sequence++
			for _, matched := range matches {
				if matched.open == nil {
					matched.open, changed = &run{step: next, size: runOverhead}, append(changed, matched)
				}
				matched.open.addChange(shared)
			}
		}
	}
	for _, matched := range changed {
		for _, held := range matched.interests {
			held.markChanged(next)
			held.subscription.addRun(matched.open)
		}
		matched.open = nil
	}
	if slices.ContainsFunc(batches, requestsConfirmation) {
		h.progress.observeRequest(next, now)
	}
	h.limitBacklogs()
}

func requestsConfirmation(b batch.Batch) bool {
	return slices.ContainsFunc(b.GetStateChanges(), func(change clusterstate.Change) bool {
		return change.Table == clusterstate.ReportRequests && roster.Location(change.Key) != roster.AllVoters
	})
}

func (r *run) addChange(added *change) {
	r.changes = append(r.changes, added)
	r.size, r.responseSize = r.size+added.getMemorySize(), r.responseSize+added.getResponseSize()
}

func (s *Subscription) addRun(added *run) {
	if s.needsSnapshot {
		return
	}
	if added.holderCount == 0 {
		s.hub.backlogSize += added.size
	}
	added.holderCount++
	s.hub.backlogSize += referenceSize
	s.backlog.runs, s.backlog.size = append(s.backlog.runs, added), s.backlog.size+added.size
	s.wake()
}

// removeRuns removes the first count runs of the backlog.
func (s *Subscription) removeRuns(count int) {
	for _, removed := range s.backlog.runs[:count] {
		removed.holderCount--
		if removed.holderCount == 0 {
			s.hub.backlogSize -= removed.size
		}
		s.hub.backlogSize -= referenceSize
		s.backlog.size -= removed.size
	}
	const maxKeptCapacity = 16
	clear(s.backlog.runs[:count])
	switch {
	case count < len(s.backlog.runs):
		s.backlog.runs = s.backlog.runs[count:]
	case cap(s.backlog.runs) > maxKeptCapacity:
		s.backlog.runs = nil
	default:
		s.backlog.runs = s.backlog.runs[:0]
	}
	s.backlog.unsent = nil
}

// dropBacklog makes the mirror's next commit, after a snapshot in progress, that of a new snapshot.
func (s *Subscription) dropBacklog() {
	s.removeRuns(len(s.backlog.runs))
	if !s.needsSnapshot {
		s.needsSnapshot = true
		s.wake()
	}
}

// limitBacklogs frees a quarter of the limit at once, so that the sort is rare.
func (h *Hub) limitBacklogs() {
	if h.backlogSize <= h.options.MaxBacklogSize {
		return
	}
	for _, s := range slices.SortedFunc(slices.Values(h.subscriptions), func(a, b *Subscription) int { return cmp.Compare(b.backlog.size, a.backlog.size) }) {
		if h.backlogSize <= h.options.MaxBacklogSize/4*3 {
			return
		}
		s.dropBacklog()
	}
}

// takeChanges removes the changes of one response from the backlog. They end at the step that it returns, or within a step if that is nil.
func (s *Subscription) takeChanges() (changes []*change, end *step) {
	for size := 0; len(s.backlog.runs) > 0; {
		runs, stepSize := s.backlog.getFirstStep()
		if end != nil && size+stepSize > maxResponseSize {
			return changes, end
		}
		if s.backlog.unsent == nil {
			s.backlog.unsent = mergeRuns(runs)
		}
		for index, next := range s.backlog.unsent {
			if len(changes) > 0 && size+next.getResponseSize() > maxResponseSize {
				s.backlog.unsent = s.backlog.unsent[index:]
				return changes, nil
			}
			changes, size = append(changes, next), size+next.getResponseSize()
		}
		end = runs[0].step
		s.removeRuns(len(runs))
	}
	return changes, s.hub.current
}

func (b *backlog) getFirstStep() (runs []*run, responseSize int) {
	count := 0
	for ; count < len(b.runs) && b.runs[count].step == b.runs[0].step; count++ {
		responseSize += b.runs[count].responseSize
	}
	return b.runs[:count], responseSize
}

// mergeRuns returns the changes of one step's runs in the order of the journal. The caller must not modify them.
func mergeRuns(runs []*run) (changes []*change) {
	if len(runs) == 1 {
		return runs[0].changes
	}
	for _, merged := range runs {
		changes = append(changes, merged.changes...)
	}
	slices.SortFunc(changes, func(a, b *change) int { return cmp.Compare(a.sequence, b.sequence) })
	return changes
}
