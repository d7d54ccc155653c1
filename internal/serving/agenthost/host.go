// Package agenthost is a node's side of agents (I19): it writes the rows of the agents that have a stream to the node, and
// computes what the node reports about them. It has no goroutine, socket or real clock, so the simulator runs it.
//
// The journal decides which agents a host answers for. A row that names the process is lagging unless a stream proves otherwise,
// so a lost stream, a delayed update and a restored memory snapshot cost only time.
package agenthost

import (
	"encoding/binary"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// reviewInterval is the precision of an agent's silence.
	reviewInterval = 250 * time.Millisecond
	// checkpointInterval is the least time for which an agent lacks a change before it is listed, while no confirmation waits.
	checkpointInterval = 2 * time.Second
)

// Options describes the process of a Host.
type Options struct {
	// Entry is the process's entry in the roster.
	Entry *peerpb.RosterEntry
	// GetOwner returns the peerpb.FormatOwner of the node's current certificate.
	GetOwner func() string
	Clock    servingstate.Clock
	// NotifyAdvance says that Advance is due, and NotifyUpdate that NewUpdate may have an update. Neither may block.
	NotifyAdvance, NotifyUpdate func()
}

// Host serves the agents of one process. It is safe for concurrent use.
type Host struct {
	options Options
	// encodedID is a part of the value of every row that names the process.
	encodedID string

	mutex sync.Mutex
	// head is the argument of the latest Advance, and rows its table of agents.
	head          *store.Head
	rows          *clusterstate.Rows
	memberTimeout time.Duration
	hosted        btree.Map[string, *hostedRow]
	// pending holds the sessions whose registration no step has had yet.
	pending    []*Session
	lastSerial uint32
	quota      ownership.AgentQuota
	shares     ownerShares

	// rowVersion is the version of the cluster state at the latest step that has changed hosted.
	rowVersion uint64
	// awaited is the step that the reports describe. It is never before that of rowVersion.
	awaited, checkpoint        position
	requestIndex               uint64
	reviewTime, checkpointTime time.Duration
	hasNews                    bool
	reported                   *peerpb.HostPosition
}

type position struct{ index, cursor uint64 }

// hostedRow is a row that names the process.
type hostedRow struct {
	// AgentEntry lacks its prefixes, which take several times their bytes in value.
	*peerpb.AgentEntry
	key, value string
	// session is nil unless the row's registration has an open stream.
	session *Session
	// The consumers have every change of the row's keys through confirmed.
	confirmed position
	// reportTime is the time of the agent's latest report, or else of the first step with the row.
	reportTime time.Duration
	// isListed is true if the latest HostPosition lists the row.
	isListed bool
}

// NewHost returns a host without agents.
func NewHost(options Options) *Host {
	return &Host{options: options, head: new(store.Head), encodedID: string(binary.LittleEndian.AppendUint64(nil, options.Entry.MemberId))}
}

// Advance takes a step of the mirroring.Hub, before the hub makes another. requestIndex changes with each step that may have requested reports.
// It returns the argument for roster.Aggregator.SetHostPosition, which is the same pointer while it is unchanged, and nil without agents.
//
// While isActive, call it after each change of the store, and every 100 ms.
func (h *Host) Advance(head *store.Head, requestIndex uint64) (_ *peerpb.HostPosition, isActive bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, current := h.options.Clock.GetElapsed(), position{head.Index, head.Cursor}
	if h.head.State.GetRows(clusterstate.Settings) != head.State.GetRows(clusterstate.Settings) || h.head.Index == 0 {
		h.memberTimeout = roster.GetSettings(head.State).MemberTimeout
	}
	h.head = head
	if h.observeRows(now) {
		h.rowVersion, h.awaited, h.hasNews = head.State.GetVersion(), current, true
	}
	if requestIndex != h.requestIndex {
		h.requestIndex, h.awaited, h.hasNews = requestIndex, current, true
	}
	if now >= h.checkpointTime {
		h.awaited = selectLater(h.awaited, h.checkpoint)
		h.checkpoint, h.checkpointTime = current, now+checkpointInterval
		h.shares.forgetPaidWrites(now)
	}
	if h.hasNews || now >= h.reviewTime {
		h.hasNews, h.reviewTime = false, now+reviewInterval
		h.reviewRows(now)
	}
	return h.reported, h.hosted.Len()+len(h.pending) > 0
}

func selectLater(a, b position) position {
	if b.index > a.index {
		return b
	}
	return a
}

// observeRows brings hosted to the table of head.
func (h *Host) observeRows(now time.Duration) (isChanged bool) {
	rows := h.head.State.GetRows(clusterstate.Agents)
	for _, key := range rows.ListChangedKeys(h.rows) {
		value := rows.GetValue(key)
		previous, wasHosted := h.hosted.Get(key)
		if !wasHosted && !strings.Contains(value, h.encodedID) {
			continue
		}
		entry := peerpb.DecodeAgentEntry(value)
		isHosted := entry.GetHostId() == h.options.Entry.MemberId
		isChanged = isChanged || wasHosted || isHosted
		if isHosted {
			entry.Prefixes = nil
			h.shares.recordWrite(key, value, now)
		}
		if wasHosted && isHosted && isSameRegistration(previous.AgentEntry, entry) {
			previous.AgentEntry, previous.value = entry, value
			if previous.session != nil {
				previous.session.observeRow()
			}
			continue
		}
		if wasHosted {
			h.hosted.Delete(key)
			h.shares.addRowCount(key, -1)
			previous.session.loseRow(entry)
		}
		if isHosted {
			h.hosted.Set(key, &hostedRow{AgentEntry: entry, key: key, value: value, reportTime: now})
			h.shares.addRowCount(key, 1)
		}
	}
	h.rows = rows
	if isChanged {
		h.completeRegistrations()
	}
	return isChanged
}

func isSameRegistration(a, b *peerpb.AgentEntry) bool {
	return a.ProcessId == b.ProcessId && a.Sequence == b.Sequence
}

func (h *Host) completeRegistrations() {
	h.removePending(func(s *Session) bool {
		row, isHosted := h.hosted.Get(s.key)
		if !isHosted || row.session != nil || !isSameRegistration(row.AgentEntry, s.entry) {
			return false
		}
		row.session, s.row, s.registrationIndex = s, row, h.head.Index
		s.observeRow()
		return true
	})
}

// GetAgentCount returns the number of rows that name the process.
func (h *Host) GetAgentCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hosted.Len()
}
