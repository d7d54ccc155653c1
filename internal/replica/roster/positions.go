package roster

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// heartbeatInterval is how often the writer requests reports for the voters.
	heartbeatInterval = time.Second
	// SilenceTimeout is how long a member may go without a report before it counts as silent.
	SilenceTimeout = 3 * heartbeatInterval
	memberIDSize   = 8
	// earlyReportTimeout is how long a report that is ahead of this node's head counts for the batches that arrive.
	// It bounds the effect of a false report. maxEarlyReportSize bounds the memory of those reports, in bytes.
	earlyReportTimeout = time.Second
	maxEarlyReportSize = 1 << 20
)

// PositionTable follows the roster on one node, with the latest position that each member has reported to that node.
// The zero value is ready to use. It is not safe for concurrent use.
type PositionTable struct {
	// head is the argument of the latest ObserveHead.
	head *store.Head
	// members is sorted by region and name. It is replaced, and never modified, so that a confirmation can keep it.
	members []member
	slots   map[Location]*slot
	// records is keyed by owner, then by process ID.
	records map[string]map[uint64]*record
	expired *expiredTable
	lessors lessorTable
	// hostTable may be behind head. getHosts updates it.
	hostTable hostTable

	earlyReports    []earlyReport
	earlyReportSize int

	// heartbeatCount measures silence for evictions. Unlike a clock, it stands still while the cluster has no writer.
	heartbeatCount int
	heartbeatTime  time.Duration
}

// slot follows one location until its row leaves the roster.
type slot struct {
	Entry
	// value is the encoding of Entry.
	value  string
	record *record
	// evictionTime is when this node first saw the entry's EvictionId, which was saved before that.
	evictionTime time.Duration
	// departure is statusUnconfirmed while the roster has the row.
	departure memberStatus
}

// record holds what one process has reported.
type record struct {
	index, cursor uint64
	// lagging is that of a lessor's report. updateCount counts the reports that may have changed it or index.
	lagging     []*peerpb.LaggingPrefix
	updateCount uint64
	// servesStale is that field of an earlier release's entry. Such a member advances only when a confirmation makes it sync.
	servesStale bool
	// These date the last advance. A report is no evidence, since a parent repeats that of a child which is paused.
	activeTime           time.Duration
	activeHeartbeatCount int
}

// member is a slot with the process that it held at one time.
type member struct {
	*slot
	initial *record
}

type earlyReport struct {
	owner    string
	position reportedPosition
	deadline time.Duration
}

// reportedPosition is a *peerpb.ConfirmedPosition, a *peerpb.LessorPosition or a *peerpb.HostPosition.
type reportedPosition interface {
	GetIndex() uint64
	SizeVT() int
}

// MayMergeReports reports whether a parent may merge the reports of a child into its own, given their owners.
// If it merged those of another certificate, that one could report for the parent's members.
func MayMergeReports(parentOwner, childOwner string) bool { return parentOwner == childOwner }

// ObserveHead must be called with heads in order, and with a time that was read after head.
func (t *PositionTable) ObserveHead(head *store.Head, now time.Duration) {
	previous := t.head
	if head == previous {
		return
	}
	t.head = head
	if previous == nil || previous.State.GetRows(clusterstate.Roster) != head.State.GetRows(clusterstate.Roster) {
		t.updateSlots(previous, now)
	}
	t.lessors.observeState(head.State, t.heartbeatCount, now)
	t.earlyReports = slices.DeleteFunc(t.earlyReports, func(early earlyReport) bool {
		if now < early.deadline {
			t.recordPosition(early.owner, early.position, now)
		}
		isDone := now >= early.deadline || early.position.GetIndex() <= head.Index
		if isDone {
			t.earlyReportSize -= early.position.SizeVT()
		}
		return isDone
	})
}

func (t *PositionTable) updateSlots(previous *store.Head, now time.Duration) {
	rows := t.head.State.GetRows(clusterstate.Roster)
	previousSlots, previousRecords := t.slots, t.records
	t.members, t.slots, t.records = make([]member, 0, rows.GetCount()), make(map[Location]*slot, rows.GetCount()), map[string]map[uint64]*record{}
	for key, value := range rows.ListFrom("") {
		current := previousSlots[Location(key)]
		if current == nil {
			current = &slot{Entry: Entry{Location: Location(key)}}
		}
		previousRecord, isChanged := current.record, current.value != value
		if isChanged {
			current.setValue(value, now)
		}
		t.attachRecord(current, previousRecords)
		if current.record != previousRecord || isChanged && current.EvictionId == 0 {
			t.markActive(current.record, now) // A registration is a sign of life.
		}
		t.slots[current.Location] = current
		t.members = append(t.members, member{current, current.record})
	}
	slices.SortFunc(t.members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name))
	})
	for location, departed := range previousSlots {
		if t.slots[location] == nil {
			departed.departure = getDeparture(departed.Entry, previous.State, t.head.State)
		}
	}
}

func (s *slot) setValue(value string, now time.Duration) {
	entry := peerpb.DecodeRosterEntry(value)
	if entry.EvictionId != s.GetEvictionId() {
		s.evictionTime = now
	}
	s.RosterEntry, s.value = entry, value
}

// attachRecord gives current the record of its process. A placeholder gets one that no report reaches.
func (t *PositionTable) attachRecord(current *slot, previousRecords map[string]map[uint64]*record) {
	owner, processID := current.Owner, current.GetProcessID()
	if current.IsPlaceholder() {
		current.record = cmp.Or(current.record, new(record))
		return
	}
	if t.records[owner] == nil {
		t.records[owner] = map[uint64]*record{}
	}
	current.record = cmp.Or(t.records[owner][processID], previousRecords[owner][processID])
	if current.record == nil {
		current.record = &record{servesStale: current.ServesStale}
	}
	t.records[owner][processID] = current.record
}

// getDeparture returns the status of a member that the roster has in previous, but not in state.
func getDeparture(entry Entry, previous, state *clusterstate.State) memberStatus {
	before, after := previous.GetRows(clusterstate.ExpiredMembers), state.GetRows(clusterstate.ExpiredMembers)
	mergedKey := string(getMergedLocation(entry.Region))
	switch {
	case after.GetValue(string(entry.Location)) != "":
		return statusExpired
	case entry.MaxStalenessNanos != 0 && entry.EvictionId != 0:
		return statusFenced
	case after.GetValue(mergedKey) != before.GetValue(mergedKey): // Its row may have been merged since.
		return statusExpired
	}
	return statusRemoved
}

// ObserveReport records the positions of the members that owner has registered. ObserveHead must precede it.
func (t *PositionTable) ObserveReport(report *peerpb.FleetReport, owner string, now time.Duration) {
	for _, position := range report.Positions {
		t.observePosition(owner, position, now)
	}
	for _, position := range report.HostPositions {
		t.observePosition(owner, position, now)
	}
	for _, position := range report.LessorPositions {
		t.observePosition(owner, position, now)
	}
}

func (t *PositionTable) observePosition(owner string, position reportedPosition, now time.Duration) {
	t.recordPosition(owner, position, now)
	size := position.SizeVT()
	if position.GetIndex() > t.head.Index && t.earlyReportSize+size <= maxEarlyReportSize {
		t.earlyReports = append(t.earlyReports, earlyReport{owner, position, now + earlyReportTimeout})
		t.earlyReportSize += size
	}
}

// recordPosition credits no process with a batch that this node does not have, which may not exist yet.
func (t *PositionTable) recordPosition(owner string, position reportedPosition, now time.Duration) {
	switch position := position.(type) {
	case *peerpb.ConfirmedPosition:
		t.recordMembers(owner, position, now)
	case *peerpb.LessorPosition:
		t.lessors.recordPosition(owner, position, t.head.Position)
	case *peerpb.HostPosition:
		t.recordHost(owner, position)
	}
}

func (t *PositionTable) recordMembers(owner string, position *peerpb.ConfirmedPosition, now time.Duration) {
	index, cursor := min(position.Index, t.head.Index), min(position.Cursor, t.head.Cursor)
	records := t.records[owner]
	for ids := position.MemberIds; len(ids) >= memberIDSize; ids = ids[memberIDSize:] {
		switch reported := records[binary.LittleEndian.Uint64(ids)]; {
		case reported == nil:
		case index > reported.index:
			reported.index, reported.cursor = index, cursor
			reported.updateCount++
			t.markActive(reported, now)
		case reported.servesStale:
			t.markActive(reported, now)
		}
	}
}

func (t *PositionTable) markActive(reported *record, now time.Duration) {
	reported.activeTime, reported.activeHeartbeatCount = now, t.heartbeatCount
}

// ObserveHeartbeat records that a batch has requested reports for AllVoters.
// Those of a backlog count as one, since the members have had no time to answer each.
func (t *PositionTable) ObserveHeartbeat(now time.Duration) {
	if now-t.heartbeatTime >= heartbeatInterval/2 {
		t.heartbeatCount++
		t.heartbeatTime = now
	}
}

// hasRegion reports whether region has a member, which may have expired.
func (t *PositionTable) hasRegion(region string) bool {
	_, hasMember := slices.BinarySearchFunc(t.members, region, func(m member, name string) int { return cmp.Compare(m.Region, name) })
	return hasMember || t.getExpired().byRegion[region] != nil
}

// ListMembers describes each member of the roster.
func (t *PositionTable) ListMembers(now time.Duration) (members []*peerpb.FleetMember) {
	for _, m := range t.members {
		members = append(members, &peerpb.FleetMember{Entry: m.RosterEntry, ConfirmedCursor: m.record.cursor, SilenceNanos: int64(now - m.record.activeTime)})
	}
	return members
}
