package agenthost

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testOwner = "client payments"

// testCluster is a journal without records, some hosts, and the table of a waiting node. Its roster is empty.
type testCluster struct {
	t       testing.TB
	clock   clock.Manual
	head    *store.Head
	quota   ownership.AgentQuota
	table   roster.PositionTable
	hosts   []*testHost
	streams []*testStream
	// requestIndex is the latest batch that has requested reports.
	requestIndex uint64
}

type testHost struct {
	*Host
	cluster  *testCluster
	identity identity.Client
	// A host that is down neither steps nor reports.
	isDown bool
}

type testStream struct {
	*Session
	cluster         *testCluster
	prefixes        []string
	lacksCommit     bool
	lastChangeIndex uint64
	status          *api.AgentStatus
}

func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, head: new(store.Head)}
	c.head.FormatVersion = batch.FormatVersion4
	c.clock.Advance(time.Minute)
	c.appendBatch()
	return c
}

func (c *testCluster) addHost() *testHost {
	number := len(c.hosts) + 1
	h := &testHost{cluster: c, identity: identity.Client{Role: identity.RoleReplica, Name: fmt.Sprint("r", number)}}
	h.Host = NewHost(Options{
		Entry:    &peerpb.RosterEntry{MemberId: rand.Uint64() | 1, Name: h.identity.Name, Region: fmt.Sprint("region", number)},
		GetOwner: h.getOwner, Clock: &c.clock, NotifyAdvance: func() {}, NotifyUpdate: func() {},
	})
	c.hosts = append(c.hosts, h)
	return h
}

func (h *testHost) getOwner() string { return peerpb.FormatOwner(h.identity) }

func (c *testCluster) appendBatch(changes ...clusterstate.Change) {
	next := *c.head
	next.Index, next.Uptime = next.Index+1, c.clock.GetElapsed()
	next.State = next.State.ApplyChanges(next.State.AssignVersion(changes...)...)
	c.head = &next
}

// saveUpdate applies the writer's rules to an update, which may be nil.
func (c *testCluster) saveUpdate(sender identity.Client, update *peerpb.StateUpdate) (isSaved bool) {
	if update == nil || !update.HoldsIn(c.head.State) {
		return false
	}
	changes := peerpb.DecodeStateRows(update.Changes)
	require.NoError(c.t, update.Validate())
	require.NoError(c.t, ownership.AuthorizeUpdate(c.head.Cluster, sender, update))
	require.NoError(c.t, c.quota.CheckUpdate(c.head.Cluster, changes))
	c.appendBatch(changes...)
	return true
}

func (h *testHost) takeReport() *peerpb.FleetReport {
	h.hasNews = true
	position, _ := h.Advance(h.cluster.head, h.cluster.requestIndex)
	if position == nil {
		return new(peerpb.FleetReport)
	}
	return &peerpb.FleetReport{HostPositions: []*peerpb.HostPosition{position}}
}

func (c *testCluster) getTable() *roster.PositionTable {
	c.table.ObserveHead(c.head, c.clock.GetElapsed())
	return &c.table
}

// settle saves the updates of the running hosts, and delivers their reports.
func (c *testCluster) settle() {
	for hasUpdate := true; hasUpdate; {
		hasUpdate = false
		for _, h := range c.hosts {
			if !h.isDown {
				c.getTable().ObserveReport(h.takeReport(), h.getOwner(), c.clock.GetElapsed())
				hasUpdate = c.saveUpdate(h.identity, h.NewUpdate(c.head)) || hasUpdate
			}
		}
	}
}

// passHeartbeats lets the writer's time pass. No host is in the roster, so it counts each as silent.
func (c *testCluster) passHeartbeats(count int) {
	for range count {
		c.clock.Advance(time.Second)
		c.appendBatch()
		c.getTable().ObserveHeartbeat(c.clock.GetElapsed())
		for _, update := range c.table.PlanEvictions(c.clock.GetElapsed(), rand.New(rand.NewPCG(0, 0))) {
			c.saveUpdate(identity.Client{Role: identity.RoleVoter}, update)
		}
	}
}

func (c *testCluster) putKey(key string) {
	c.appendBatch()
	c.head.Cursor++
	for _, s := range c.streams {
		for _, prefix := range s.prefixes {
			if strings.HasPrefix(key, prefix) {
				s.lastChangeIndex = c.head.Index
			}
		}
	}
}

// newConfirmation requests reports, and delivers none. An empty key stands for all keys.
func (c *testCluster) newConfirmation(key string) *roster.Confirmation {
	c.appendBatch()
	c.requestIndex = c.head.Index
	return roster.NewConfirmation(c.newTarget(key), c.getTable(), c.clock.GetElapsed())
}

func (c *testCluster) newTarget(key string) roster.Target {
	target := roster.Target{Index: c.head.Index, Cursor: c.head.Cursor}
	if key != "" {
		target.Keys = new(kv.RangeSet)
		target.Keys.AddRange(kv.Range{Key: []byte(key)})
	}
	return target
}

// describeResult returns "complete" or "waiting", and then each agent that has not confirmed.
func (c *testCluster) describeResult(confirmation *roster.Confirmation) string {
	c.getTable()
	description := "waiting"
	if confirmation.IsComplete(c.clock.GetElapsed()) {
		description = "complete"
	}
	result := confirmation.GetResult(roster.Settings{}, c.clock.GetElapsed())
	require.Equal(c.t, len(result.Agents) > 0, result.Err != nil)
	require.Len(c.t, result.Agents, len(result.Unconfirmed)+len(result.Expired))
	for _, agent := range result.Agents {
		description += fmt.Sprintf(", %s %v", agent.Name, agent.State)
	}
	return description
}

func (c *testCluster) requireResult(key, expected string) {
	c.t.Helper()
	confirmation := c.newConfirmation(key)
	c.settle()
	require.Equal(c.t, expected, c.describeResult(confirmation))
}

func (c *testCluster) getRowCount() int { return c.head.State.GetRows(clusterstate.Agents).GetCount() }

func newRegistration(name string, processID, sequence uint64) *api.AgentRegistration {
	return &api.AgentRegistration{Name: name, DirectoryId: 1, ProcessId: processID, Sequence: sequence}
}

// openStream sends registration, which is not saved until the cluster settles.
func (h *testHost) openStream(owner string, registration *api.AgentRegistration, prefixes ...string) *testStream {
	s := &testStream{cluster: h.cluster, prefixes: prefixes}
	s.Session, h.cluster.streams = h.NewSession(s, owner), append(h.cluster.streams, s)
	s.sendReport(&api.AgentReport{Registration: registration})
	return s
}

// startAgent returns a registered agent whose consumers are current.
func (h *testHost) startAgent(name string, prefixes ...string) *testStream {
	s := h.openStream(testOwner, newRegistration(name, 1, 1), prefixes...)
	h.cluster.settle()
	s.requireState(api.AgentState_AGENT_STATE_REGISTERED)
	s.activateHead()
	return s
}

func (s *testStream) HasCommit() bool            { return !s.lacksCommit }
func (s *testStream) GetLastChangeIndex() uint64 { return s.lastChangeIndex }
func (s *testStream) RequestResponse()           { s.status = s.TakeStatus() }

func (s *testStream) ListPrefixes() (prefixes [][]byte) {
	for _, prefix := range s.prefixes {
		prefixes = append(prefixes, []byte(prefix))
	}
	return prefixes
}

func (s *testStream) sendReport(report *api.AgentReport) {
	require.NoError(s.cluster.t, s.Receive(report))
}

func (c *testCluster) getPosition() *api.MirrorPosition {
	return &api.MirrorPosition{Index: c.head.Index, Cursor: c.head.Cursor}
}

func (s *testStream) activateHead() {
	s.sendReport(&api.AgentReport{Activated: s.cluster.getPosition()})
}

func (s *testStream) requireState(expected api.AgentState) {
	s.cluster.t.Helper()
	require.Equal(s.cluster.t, expected, s.status.GetState(), s.status.GetReason())
}
