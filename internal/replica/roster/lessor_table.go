package roster

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// MaxLaggingPrefixCount and MaxLaggingPrefixSize bound peerpb.LessorPosition.Lagging.
const (
	MaxLaggingPrefixCount = 64
	MaxLaggingPrefixSize  = 256
)

// lessorTable follows clusterstate.Lessors, with the latest position that each lessor has reported. The zero value is empty.
type lessorTable struct {
	rows *clusterstate.Rows
	// slots is replaced, and never modified, so that a confirmation can keep it.
	slots   []*slot
	records map[lessorProcess]*record
}

type lessorProcess struct {
	owner string
	id    uint64
}

func (t *lessorTable) observeState(state *clusterstate.State, heartbeatCount int, now time.Duration) {
	rows := state.GetRows(clusterstate.Lessors)
	if rows == t.rows {
		return
	}
	previousSlots, previousRecords := make(map[Location]*slot, len(t.slots)), t.records
	for _, previous := range t.slots {
		previousSlots[previous.Location] = previous
	}
	t.rows, t.slots, t.records = rows, nil, map[lessorProcess]*record{}
	for key, value := range rows.ListFrom("") {
		current := cmp.Or(previousSlots[Location(key)], &slot{Entry: Entry{Location: Location(key)}})
		delete(previousSlots, current.Location)
		isChanged := current.value != value
		if isChanged {
			current.setValue(value, now)
		}
		process := lessorProcess{current.Owner, current.GetProcessID()}
		current.record = cmp.Or(t.records[process], previousRecords[process], new(record))
		if isChanged && current.EvictionId == 0 {
			current.record.activeHeartbeatCount = heartbeatCount
		}
		t.slots, t.records[process] = append(t.slots, current), current.record
	}
	for _, departed := range previousSlots {
		departed.departure = statusRemoved
	}
}

// recordPosition replaces an earlier report. Each one stays true, so their order matters only for progress.
func (t *lessorTable) recordPosition(owner string, position *peerpb.LessorPosition, head batch.Position) {
	reported, index := t.records[lessorProcess{owner, position.MemberId}], min(position.Index, head.Index)
	if reported != nil && index >= reported.index && len(position.Lagging) <= MaxLaggingPrefixCount {
		reported.index, reported.cursor, reported.lagging = index, min(position.Cursor, head.Cursor), position.Lagging
		reported.updateCount++
	}
}

// waitsForLessor reports whether a selected mirror of lessor may still answer from before the target.
func (c *Confirmation) waitsForLessor(lessor *slot, now time.Duration) bool {
	if !c.target.selectsMember(lessor.Entry) || lessor.departure == statusRemoved || now-c.startTime > LeaseTimeout {
		return false
	}
	return !c.hasConfirmed(lessor.record) || slices.ContainsFunc(lessor.record.lagging, func(lagging *peerpb.LaggingPrefix) bool {
		return !c.hasConfirmed(&record{index: lagging.Index, cursor: lagging.Cursor}) && c.target.selectsPrefix(lagging.Prefix)
	})
}

func (t Target) selectsPrefix(prefix []byte) bool {
	if t.Keys == nil {
		return true
	}
	var keys kv.RangeSet
	keys.AddRange(kv.NewPrefixRange(prefix))
	return t.Keys.OverlapsSet(&keys)
}

// addUnconfirmedLessors counts the mirrors of each process as one entry.
func (c *Confirmation) addUnconfirmedLessors(result *Result, now time.Duration) {
	var previous *record
	for _, lessor := range c.lessors {
		if lessor.record != previous && c.waitsForLessor(lessor, now) {
			result.addMember(Entry{RosterEntry: &peerpb.RosterEntry{Name: "mirrors of " + lessor.Name, Region: lessor.Region}}, statusUnconfirmed)
			previous = lessor.record
		}
	}
}

// planLessorEvictions marks the row of a process that is silent or has left the roster, and removes it once its leases have ended.
func (t *PositionTable) planLessorEvictions(now time.Duration, random *rand.Rand) []*peerpb.StateUpdate {
	var silent, ended []*slot
	for _, lessor := range t.lessors.slots {
		member := t.records[lessor.Owner][lessor.GetProcessID()]
		switch {
		case lessor.EvictionId != 0:
			if now-lessor.evictionTime > LeaseTimeout {
				ended = append(ended, lessor)
			}
		case member == nil || t.heartbeatCount-max(member.activeHeartbeatCount, lessor.record.activeHeartbeatCount) >= minMissedCount:
			silent = append(silent, lessor)
		}
	}
	return slices.Concat(
		buildUpdates(t.head.State, silent, func(change update, s *slot) {
			change.setEntry(clusterstate.Lessors, s.Location, newEvictedEntry(s.RosterEntry, random))
		}),
		buildUpdates(t.head.State, ended, func(change update, s *slot) { change.removeEntry(clusterstate.Lessors, s.Location) }),
	)
}
