package agenthost

import (
	"bytes"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxProblemCount bounds the different texts in one report.
const maxProblemCount = 8

// condition is peerpb.AgentGroup without its agents. The zero value is that of an agent which is not listed.
type condition struct {
	confirmed                        position
	isLagging, isRejecting, isSilent bool
	silenceSeconds                   uint32
	problem                          string
}

// reviewRows computes the report, and finds the rows that need an update. It takes time linear in the host's own rows.
func (h *Host) reviewRows(now time.Duration) {
	if len(h.pending) > 0 {
		h.options.NotifyUpdate()
	}
	if h.hosted.Len() == 0 {
		h.reported = nil
		return
	}
	var listed groupList
	var others []*hostedRow
	var otherConditions []condition
	owner := h.options.GetOwner()
	h.hosted.Scan(func(_ string, row *hostedRow) bool {
		current := h.reviewRow(row, now)
		row.isListed = current != condition{}
		if current.isRejecting { // These get the first texts.
			listed.addAgent(row.Serial, current)
		} else if row.isListed {
			others, otherConditions = append(others, row), append(otherConditions, current)
		}
		if h.selectAction(row, owner, now) != keepRow {
			h.options.NotifyUpdate()
		}
		return true
	})
	for index, row := range others {
		listed.addAgent(row.Serial, otherConditions[index])
	}
	groups, _ := listed.message.MarshalVT() // No field can fail to encode.
	if h.reported.GetIndex() != h.awaited.index || h.reported.GetRowVersion() != h.rowVersion || !bytes.Equal(h.reported.GetGroups(), groups) {
		h.reported = &peerpb.HostPosition{MemberId: h.options.Entry.MemberId, Index: h.awaited.index, Cursor: h.awaited.cursor, RowVersion: h.rowVersion, Groups: groups}
	}
}

// reviewRow advances row.confirmed. The stream's changes are known only from its start, so an activation must also reach the registration.
func (h *Host) reviewRow(row *hostedRow, now time.Duration) (current condition) {
	s := row.session
	current.isSilent = s == nil || now-row.reportTime > roster.SilenceTimeout
	if current.isSilent {
		current.silenceSeconds = uint32((now - row.reportTime) / time.Second)
	}
	if s != nil {
		requiredIndex := max(s.registrationIndex, s.stream.GetLastChangeIndex())
		if s.activated.index >= requiredIndex {
			row.confirmed = position{h.head.Index, h.head.Cursor}
		} else {
			row.confirmed, current.isRejecting = selectLater(row.confirmed, s.activated), s.rejectedIndex >= requiredIndex
		}
		current.problem = s.problem
	}
	if row.confirmed.index < h.awaited.index {
		current.isLagging, current.confirmed = true, row.confirmed
	}
	return current
}

type groupList struct {
	message  peerpb.AgentGroups
	groups   map[condition]*peerpb.AgentGroup
	problems []string
}

func (l *groupList) addAgent(serial uint32, current condition) {
	switch {
	case current.problem == "" || slices.Contains(l.problems, current.problem):
	case len(l.problems) < maxProblemCount:
		l.problems = append(l.problems, current.problem)
	default:
		current.problem = "see the agent's log"
	}
	group := l.groups[current]
	if group == nil {
		group = &peerpb.AgentGroup{
			IsLagging: current.isLagging, Index: current.confirmed.index, Cursor: current.confirmed.cursor,
			IsRejecting: current.isRejecting, IsSilent: current.isSilent, SilenceSeconds: current.silenceSeconds, Problem: current.problem,
		}
		if l.groups == nil {
			l.groups = map[condition]*peerpb.AgentGroup{}
		}
		l.groups[current], l.message.Groups = group, append(l.message.Groups, group)
	}
	group.Serials = append(group.Serials, serial)
}
