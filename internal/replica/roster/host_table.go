package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// An agent is a mirror whose consumers cannot check a lease (I19). It has a row in clusterstate.Agents, which names its keys and the process that is its host.
//
// The proof that no consumer enforces a key from before a batch B looks at one head after B, and has three cases for each agent:
//
//   - It has no row, or one that was added after the confirmation began. It delivers nothing from before that registration, unless it allows stale data (K1385).
//   - Its row has none of the keys.
//   - The host in its row has reported B, at a batch that has this version of the row, and has not listed it as lagging.
//
// Time proves nothing. An expired row has no host, and fails every confirmation of its keys.

// maxHostGroupsSize exceeds the peerpb.HostPosition.Groups of a host with the most agents.
const maxHostGroupsSize = 1 << 20

// hostTable follows clusterstate.Agents, with the latest position that each host has reported. The zero value is empty.
type hostTable struct {
	rows   *clusterstate.Rows
	agents map[string]*agentRow
	// hosts is in the order of addition. The expired agents have the host with the zero key.
	hosts       []*host
	hostsByKeys map[processKey]*host
}

// agentRow is one version of a row.
type agentRow struct {
	*peerpb.AgentEntry
	key string
	// keys replaces AgentEntry.Prefixes, which take several times the bytes that the quota counts.
	keys kv.PrefixSet
	host *host
	// addedVersion is the version of the cluster state in which this node first saw a row with the key, or the row that it has replaced under another owner.
	version, addedVersion uint64
	// seenIndex is that of the head at which this node first saw this version of the row, or an earlier one since which the agent has activated nothing.
	seenIndex uint64
}

// host holds the rows that name one process.
type host struct {
	// slot stands for the host in a waitSet. Its record has the position of the latest report, and counts every change.
	slot
	key    processKey
	agents btree.Map[string, *agentRow]
	// keys is the union of the agents' keys, or nil until it is needed.
	keys *kv.PrefixSet
	// maxVersion is at least the version of each row.
	maxVersion uint64
	// These are from the latest report. groups is keyed by serial.
	rowVersion    uint64
	encodedGroups string
	groups        map[uint32]*peerpb.AgentGroup
}

// getHosts brings the table of hosts to the head. Only a node that needs it pays for it.
func (t *PositionTable) getHosts() *hostTable {
	table, state := &t.hostTable, t.head.State
	rows := state.GetRows(clusterstate.Agents)
	if rows == table.rows {
		return table
	}
	if table.agents == nil {
		table.agents, table.hostsByKeys = map[string]*agentRow{}, map[processKey]*host{}
	}
	changedKeys := rows.ListChangedKeys(table.rows)
	removedVersions := table.collectRemovedVersions(rows, changedKeys)
	for _, key := range changedKeys {
		row := &agentRow{AgentEntry: peerpb.DecodeAgentEntry(rows.GetValue(key)), key: key, version: rows.GetVersion(key), addedVersion: state.GetVersion(), seenIndex: t.head.Index}
		previous := table.agents[key]
		if previous != nil {
			row.addedVersion = previous.addedVersion
			if group, isCovered := previous.getGroup(); !previous.IsExpired() && (!isCovered || group.GetIsLagging() && group.Index == 0) {
				row.seenIndex = previous.seenIndex
			}
			table.removeAgent(previous)
		}
		if addedVersion, isRenamed := removedVersions[peerpb.TrimAgentOwner(key)]; isRenamed {
			row.addedVersion = min(row.addedVersion, addedVersion)
		}
		if row.AgentEntry != nil {
			table.addAgent(row, t.heartbeatCount)
		}
	}
	table.rows = rows
	table.hosts = slices.DeleteFunc(table.hosts, func(h *host) bool {
		if h.agents.Len() == 0 {
			h.departure = statusRemoved
			delete(table.hostsByKeys, h.key)
		}
		return h.agents.Len() == 0
	})
	return table
}

// collectRemovedVersions returns the least addedVersion of the rows that rows no longer has, by their key without its owner.
// One update moves the row of an agent whose certificate has another name, and that agent's consumers keep what they have.
func (t *hostTable) collectRemovedVersions(rows *clusterstate.Rows, changedKeys []string) map[string]uint64 {
	versions := map[string]uint64{}
	for _, key := range changedKeys {
		if removed := t.agents[key]; removed != nil && rows.GetValue(key) == "" {
			name := peerpb.TrimAgentOwner(key)
			if version, exists := versions[name]; !exists || removed.addedVersion < version {
				versions[name] = removed.addedVersion
			}
		}
	}
	return versions
}

func (t *hostTable) addAgent(row *agentRow, heartbeatCount int) {
	var key processKey
	if !row.IsExpired() {
		key = processKey{row.HostOwner, row.HostId}
	}
	h := t.hostsByKeys[key]
	if h == nil {
		h = &host{slot: slot{record: new(record)}, key: key}
		t.hosts, t.hostsByKeys[key] = append(t.hosts, h), h
	}
	row.keys, row.Prefixes, h.keys = kv.NewPrefixSet(row.Prefixes), nil, nil
	row.host, t.agents[row.key] = h, row
	h.agents.Set(row.key, row)
	h.maxVersion, h.record.activeHeartbeatCount = max(h.maxVersion, row.version), heartbeatCount
	h.record.updateCount++
}

func (t *hostTable) removeAgent(row *agentRow) {
	delete(t.agents, row.key)
	row.host.agents.Delete(row.key)
	row.host.keys = nil
	row.host.record.updateCount++
}

func (h *host) isExpired() bool { return h.key == processKey{} }

// holdsAnyKey reports whether some agent of h holds one of keys. nil stands for all keys.
func (h *host) holdsAnyKey(keys *kv.RangeSet) bool {
	if keys == nil {
		return true
	}
	if h.keys == nil {
		var prefixes [][]byte
		for _, row := range h.agents.Values() {
			prefixes = slices.AppendSeq(prefixes, row.keys.ListPrefixes())
		}
		h.keys = new(kv.NewPrefixSet(prefixes))
	}
	return h.keys.OverlapsSet(keys)
}

// recordHost ignores a report until this node has its batch. Before that, the table may have a row that the host no longer lists.
func (t *PositionTable) recordHost(owner string, position *peerpb.HostPosition) {
	h := t.getHosts().hostsByKeys[processKey{owner, position.MemberId}]
	if h == nil || h.isExpired() || position.Index > t.head.Index || position.Index < h.record.index || len(position.Groups) > maxHostGroupsSize {
		return
	}
	if h.encodedGroups != string(position.Groups) {
		var listed peerpb.AgentGroups
		if listed.UnmarshalVT(position.Groups) != nil {
			return
		}
		h.encodedGroups, h.groups = string(position.Groups), map[uint32]*peerpb.AgentGroup{}
		for _, group := range listed.Groups {
			for _, serial := range group.Serials {
				h.groups[serial] = selectEarlierGroup(h.groups[serial], group)
			}
		}
	}
	h.record.index, h.record.cursor = position.Index, min(position.Cursor, t.head.Cursor)
	h.rowVersion = min(position.RowVersion, t.head.State.GetVersion())
	h.record.updateCount++
}

// selectEarlierGroup is for two rows with one serial, as a host has after the restore of a memory snapshot. a may be nil.
func selectEarlierGroup(a, b *peerpb.AgentGroup) *peerpb.AgentGroup {
	if a == nil || !a.IsLagging || b.IsLagging && b.Index < a.Index {
		return b
	}
	return a
}

// countMissedHeartbeats returns the silence of a host. One that has left the roster is silent since this node last saw it there.
func (t *PositionTable) countMissedHeartbeats(h *host) int {
	member := t.records[h.key.owner][h.key.processID]
	if member != nil {
		h.record.activeHeartbeatCount = max(h.record.activeHeartbeatCount, member.activeHeartbeatCount)
	}
	return t.heartbeatCount - h.record.activeHeartbeatCount
}

// planAgentExpiries expires the agents that have found no other host within memberTimeout. A running host expires its own.
func (t *PositionTable) planAgentExpiries(memberTimeout time.Duration) (updates []*peerpb.StateUpdate) {
	const maxUpdateSize = 1 << 20
	for _, h := range t.getHosts().hosts {
		silence := time.Duration(t.countMissedHeartbeats(h)) * heartbeatInterval
		if h.isExpired() || memberTimeout == 0 || silence < memberTimeout {
			continue
		}
		change, size := newUpdate(t.head.State), 0
		h.agents.Scan(func(key string, _ *agentRow) bool {
			expired := peerpb.DecodeAgentEntry(t.hostTable.rows.GetValue(key))
			expired.HostId, expired.ReportUptimeNanos = 0, int64(t.head.Uptime-silence)
			change.setRow(clusterstate.Agents, key, expired.Encode())
			size += len(key) + expired.SizeVT()
			return size < maxUpdateSize && len(change.Changes) < maxUpdateEntryCount
		})
		updates = append(updates, change.StateUpdate)
	}
	return updates
}

// getGroup returns what the row's host has reported about it. The result is nil for a row that is not listed, or not covered.
func (r *agentRow) getGroup() (_ *peerpb.AgentGroup, isCovered bool) {
	if r.version > r.host.rowVersion {
		return nil, false
	}
	return r.host.groups[r.Serial], true
}

func (r *agentRow) getName() string {
	_, name := peerpb.ParseAgentKey(r.key)
	return cmp.Or(name, "malformed-agent")
}
