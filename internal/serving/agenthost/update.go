package agenthost

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// An update takes no further row once it has either of these.
const (
	maxUpdateRowCount = 256
	maxUpdateSize     = 256 << 10
)

type rowAction uint8

const (
	keepRow rowAction = iota
	rewriteRow
	expireRow
	removeRow
)

func (h *Host) selectAction(row *hostedRow, owner string, now time.Duration) rowAction {
	s := row.session
	switch {
	case row.HostOwner != owner: // The node's certificate has a new name, which may not yet expire or remove the row.
		return rewriteRow
	case s != nil && s.isDeregistering:
		return removeRow
	case h.memberTimeout != 0 && now-row.reportTime >= h.memberTimeout:
		return expireRow
	case s.hasReplacedFormerPrefixes() || s.hasOtherConsumerCount() && h.shares.mayWrite(s.owner, now):
		return rewriteRow
	}
	return keepRow
}

// hasReplacedFormerPrefixes reports whether the row has prefixes of an earlier process that no consumer enforces any longer. s may be nil.
func (s *Session) hasReplacedFormerPrefixes() bool {
	return s != nil && s.activated.index >= s.registrationIndex && s.hasFormerPrefixes
}

// hasOtherConsumerCount reports whether the agent asks for another count than its row has. s may be nil.
func (s *Session) hasOtherConsumerCount() bool {
	return s != nil && s.consumerCount != nil && *s.consumerCount != s.row.ConsumerCount
}

// updateBuilder collects changes, each on the condition that its row is as in one state. So a delayed update undoes no later one.
type updateBuilder struct {
	*peerpb.StateUpdate
	rows   *clusterstate.Rows
	budget *ownership.AgentBudget
	keys   map[string]bool
	size   int
	// keysByName has the keys of rows without their owner. It is nil until findRenamedRow needs it.
	keysByName map[string][]string
}

func (u *updateBuilder) isFull() bool {
	return len(u.Changes) >= maxUpdateRowCount || u.size >= maxUpdateSize
}

// setRow removes the row if value is empty.
func (u *updateBuilder) setRow(key, value string) error {
	if err := u.budget.AddRow(key, value); err != nil {
		return err
	}
	previous := u.rows.GetValue(key)
	u.Expected = append(u.Expected, peerpb.EncodeStateRows(clusterstate.Change{Table: clusterstate.Agents, Key: key, Value: previous})...)
	u.Changes = append(u.Changes, peerpb.EncodeStateRows(clusterstate.Change{Table: clusterstate.Agents, Key: key, Value: value})...)
	u.keys[key], u.size = true, u.size+2*len(key)+len(previous)+len(value)
	return nil
}

// NewUpdate returns one update for the rows that need a change at head, or nil. Call it again after the update has a result, whichever that is.
func (h *Host) NewUpdate(head *store.Head) *peerpb.StateUpdate {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, owner := h.options.Clock.GetElapsed(), h.options.GetOwner()
	update := updateBuilder{
		StateUpdate: new(peerpb.StateUpdate), rows: head.State.GetRows(clusterstate.Agents), budget: h.quota.NewBudget(head.Cluster), keys: map[string]bool{},
	}
	h.removePending(func(s *Session) bool {
		if !h.shares.mayWrite(s.owner, now) {
			return false
		}
		err := s.addRegistration(&update, owner)
		if err != nil {
			s.refuseRegistration(err.Error())
		}
		return err != nil
	})
	h.hosted.Scan(func(key string, row *hostedRow) bool {
		action := h.selectAction(row, owner, now)
		if action != keepRow && !update.keys[key] && update.rows.GetValue(key) == row.value {
			_ = update.setRow(key, row.encodeAction(action, owner, head.Uptime-(now-row.reportTime))) // The quota allows each action.
		}
		return !update.isFull()
	})
	if len(update.Changes) == 0 {
		return nil
	}
	return update.StateUpdate
}

// findRenamedRow returns the key of a row that the process of s has registered under another certificate name, or "".
func (s *Session) findRenamedRow(update *updateBuilder) string {
	if update.keysByName == nil {
		update.keysByName = map[string][]string{}
		for key := range update.rows.ListFrom("") {
			name := peerpb.TrimAgentOwner(key)
			update.keysByName[name] = append(update.keysByName[name], key)
		}
	}
	for _, key := range update.keysByName[peerpb.TrimAgentOwner(s.key)] {
		if key != s.key && peerpb.DecodeAgentEntry(update.rows.GetValue(key)).GetProcessId() == s.entry.ProcessId {
			return key
		}
	}
	return ""
}

// takeRenamedRow makes this node the host of a row, because only a host's name may remove it. The registration follows in a later update.
func (s *Session) takeRenamedRow(update *updateBuilder, key string, entry *peerpb.AgentEntry, owner string) error {
	if entry.HostId == s.entry.HostId {
		return nil // selectAction rewrites it.
	}
	s.host.lastSerial++
	entry.HostId, entry.HostOwner, entry.HostName, entry.Region = s.entry.HostId, owner, s.entry.HostName, s.entry.Region
	entry.Serial, entry.ReportUptimeNanos = s.host.lastSerial, 0
	return update.setRow(key, entry.Encode())
}

// addRegistration keeps the prefixes of the row that it replaces, since the consumers may still enforce those.
func (s *Session) addRegistration(update *updateBuilder, owner string) (err error) {
	if update.isFull() || update.keys[s.key] {
		return nil
	}
	current := peerpb.DecodeAgentEntry(update.rows.GetValue(s.key))
	if current.GetProcessId() == s.entry.ProcessId && current.Sequence >= s.entry.Sequence {
		return nil // The next step has the registration, or the agent has since registered on another stream.
	}
	var renamedKey string
	if s.hasProcessSecret && s.entry.Sequence > 1 && current.GetProcessId() != s.entry.ProcessId {
		renamedKey = s.findRenamedRow(update)
	}
	renamed := peerpb.DecodeAgentEntry(update.rows.GetValue(renamedKey))
	switch {
	case renamed == nil:
	case update.keys[renamedKey] || renamed.Sequence >= s.entry.Sequence:
		return nil
	case renamed.HostOwner != owner:
		return s.takeRenamedRow(update, renamedKey, renamed, owner)
	}
	entry := proto.CloneOf(s.entry)
	entry.HostOwner, entry.ConsumerCount = owner, max(current.GetConsumerCount(), renamed.GetConsumerCount())
	if former := slices.Concat(current.GetPrefixes(), renamed.GetPrefixes()); len(former) > 0 && !slices.EqualFunc(former, s.entry.Prefixes, bytes.Equal) {
		entry.Prefixes, err = mirroring.NormalizePrefixes(slices.Concat(s.entry.Prefixes, former))
		if err != nil {
			return err
		}
	}
	if err := update.setRow(s.key, entry.Encode()); err != nil || renamed == nil {
		return err
	}
	return update.setRow(renamedKey, "")
}

func (r *hostedRow) encodeAction(action rowAction, owner string, reportUptime time.Duration) string {
	entry := peerpb.DecodeAgentEntry(r.value)
	switch {
	case action == removeRow:
		return ""
	case action == expireRow:
		entry.HostId, entry.ReportUptimeNanos = 0, int64(reportUptime)
	case r.session.hasReplacedFormerPrefixes():
		entry.Prefixes = r.session.entry.Prefixes
	}
	if r.session.hasOtherConsumerCount() {
		entry.ConsumerCount = *r.session.consumerCount
	}
	entry.HostOwner = owner
	return entry.Encode()
}
