package roster

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// minMissedCount is the number of unanswered heartbeats from which a member has been silent for SilenceTimeout.
	minMissedCount = 4
	// clockRateTolerance is the inverse of the share by which a member's clock may run slower than this node's.
	clockRateTolerance = 100
	// maxUpdateEntryCount keeps an update of entries with the most prefixes within the size limit.
	maxUpdateEntryCount = 128
)

// getFencingTimeout returns the time after a member's last proof from which it refuses every
// key that has one of these bounds, and marks any other read stale.
func getFencingTimeout(bound time.Duration, prefixBounds []*peerpb.PrefixBound) time.Duration {
	if bound == 0 {
		bound = servingstate.EvictionTimeout
		for _, prefix := range prefixBounds {
			bound = max(bound, time.Duration(prefix.MaxStalenessNanos))
		}
	}
	return bound + bound/clockRateTolerance
}

func (e Entry) getFencingTimeout() time.Duration {
	return getFencingTimeout(time.Duration(e.MaxStalenessNanos), e.PrefixBounds)
}

// PlanEvictions returns the updates that begin and complete evictions. Any voter may submit them, at any later time.
func (t *PositionTable) PlanEvictions(now time.Duration, random *rand.Rand) (updates []*peerpb.StateUpdate) {
	memberTimeout := GetSettings(t.head.State).MemberTimeout
	var silent, fenced []*slot
	for _, m := range t.members {
		switch {
		case m.EvictionId != 0 && now-m.evictionTime > m.getFencingTimeout():
			fenced = append(fenced, m.slot)
		case m.EvictionId == 0 && t.isEvictionDue(m.slot, memberTimeout):
			silent = append(silent, m.slot)
		}
	}
	return slices.Concat(
		buildUpdates(t.head.State, silent, func(change update, s *slot) {
			change.setEntry(clusterstate.Roster, s.Location, newEvictedEntry(s.RosterEntry, random))
		}),
		buildUpdates(t.head.State, fenced, func(change update, s *slot) { t.completeEviction(change, s, now) }),
		t.planMerge(),
		t.planOutdatedRemovals(),
		t.planLessorEvictions(now, random),
		t.planAgentExpiries(memberTimeout),
	)
}

// buildUpdates calls addChanges for each element, with as few updates as the size limit allows.
func buildUpdates[Element any](state *clusterstate.State, elements []Element, addChanges func(update, Element)) (updates []*peerpb.StateUpdate) {
	for chunk := range slices.Chunk(elements, maxUpdateEntryCount) {
		change := newUpdate(state)
		for _, element := range chunk {
			addChanges(change, element)
		}
		updates = append(updates, change.StateUpdate)
	}
	return updates
}

// isEvictionDue delays the mark of a member without a bound, so that the eviction ends just within memberTimeout.
func (t *PositionTable) isEvictionDue(s *slot, memberTimeout time.Duration) bool {
	missedCount := t.heartbeatCount - s.record.activeHeartbeatCount
	switch {
	case s.IsPlaceholder() || missedCount < minMissedCount:
		return false
	case s.MaxStalenessNanos != 0:
		return true
	}
	return memberTimeout != 0 && missedCount >= int((memberTimeout-s.getFencingTimeout())/heartbeatInterval)
}

// newEvictedEntry marks entry. The ID is random so that a delayed completion of
// this eviction fails after the member has registered and been marked again.
func newEvictedEntry(entry *peerpb.RosterEntry, random *rand.Rand) *peerpb.RosterEntry {
	evicted := proto.CloneOf(entry)
	if evicted.EvictionId == 0 {
		evicted.MemberId, evicted.EvictionId = entry.MemberId&^1, random.Uint64()|1
	}
	return evicted
}

// completeEviction keeps a row for a member that may still answer some reads.
func (t *PositionTable) completeEviction(change update, s *slot, now time.Duration) {
	change.removeEntry(clusterstate.Roster, s.Location)
	if s.MaxStalenessNanos == 0 && !s.IsRemoved {
		expired := proto.CloneOf(s.RosterEntry)
		expired.ReportUptimeNanos = int64(t.head.Uptime - (now - s.record.activeTime))
		change.setEntry(clusterstate.ExpiredMembers, s.Location, expired)
	} else if !s.IsRemoved {
		t.recordIfOutdated(change, s.Entry)
	}
}
