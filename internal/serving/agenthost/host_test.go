package agenthost

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestConfirmationWaitsForTheActivation(t *testing.T) {
	c := newTestCluster(t)
	agent := c.addHost().startAgent("opa", "a/")
	c.requireResult("a/1", "complete")
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation), "before the host's report")
	c.settle()
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation))

	position := c.getPosition()
	c.putKey("a/2")
	c.newConfirmation("a/2")
	agent.sendReport(&api.AgentReport{Activated: position})
	c.settle()
	require.Equal(t, "complete", c.describeResult(confirmation), "a later change must not starve it")
	c.requireResult("a/2", "waiting, opa lagging")
}

func TestDeadAgentDelaysNoWriteToOtherKeys(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	for number := range 500 { // More than any list of prefixes in a report.
		host.startAgent(fmt.Sprint("dead", number), fmt.Sprintf("a/%d/", number)).Close()
	}
	live := host.startAgent("live", "a/live/")
	for _, state := range []string{"waiting, dead7 silent", "complete, dead7 expired"} {
		c.putKey("a/7/key")
		c.putKey("a/live/key")
		live.activateHead()
		c.requireResult("a/live/key", "complete")
		c.requireResult("a/7/key", state)
		c.clock.Advance(roster.DefaultMemberTimeout)
		live.activateHead()
	}
}

func TestRejectionFailsOnlyUntilTheNextChange(t *testing.T) {
	c := newTestCluster(t)
	agent, activated := c.addHost().startAgent("opa", "a/"), c.getPosition()
	c.putKey("a/bad.rego")
	agent.sendReport(&api.AgentReport{Activated: activated, RejectedIndex: c.head.Index, Problem: "a/bad.rego: parse error"})
	c.requireResult("a/bad.rego", "complete, opa rejecting")
	require.Equal(t, "it rejects the latest change: a/bad.rego: parse error", c.table.ListAgents().Listed[0].Reason)

	for mayRead, expected := range map[bool]string{true: "it rejects the latest change: a/bad.rego: parse error", false: "it rejects the latest change"} {
		target := c.newTarget("")
		target.MayRead = func(kv.Range) bool { return mayRead }
		result := roster.NewConfirmation(target, c.getTable(), 0).GetResult(roster.Settings{}, 0)
		require.True(t, strings.HasSuffix(result.Err.Error(), "agent opa: "+expected), result.Err)
	}
	c.putKey("a/bad.rego")
	c.requireResult("a/bad.rego", "waiting, opa lagging")
}

// The consumer may have any earlier state, and the new stream has seen no change.
func TestRestartedAgentIsUnconfirmedUntilItActivatesItsRegistration(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	host.startAgent("opa", "a/").Close()
	enforced := c.getPosition()
	c.putKey("a/1")
	restarted := host.openStream(testOwner, newRegistration("opa", 2, 1), "a/")
	c.settle()
	require.Equal(t, c.head.Index, restarted.status.Index)
	require.Equal(t, 1, c.getRowCount())
	restarted.sendReport(&api.AgentReport{Activated: enforced})
	c.requireResult("a/1", "waiting, opa lagging")
	restarted.activateHead()
	c.requireResult("a/1", "complete")
}

func TestAgentMovesToAHostThatHasReported(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.addHost(), c.addHost()
	second.startAgent("other", "b/")
	first.startAgent("opa", "a/")
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")
	c.settle()

	moved := second.openStream(testOwner, newRegistration("opa", 1, 2), "a/")
	require.True(t, c.saveUpdate(second.identity, second.NewUpdate(c.head)))
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation), "the second host's report precedes the row")
	c.settle()
	moved.activateHead()
	c.settle()
	require.Equal(t, "complete", c.describeResult(confirmation))
}

// The host no longer lists an agent that has moved away, while a lagging waiter still has its row.
func TestReportCountsOnlyAtItsOwnBatch(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.addHost(), c.addHost()
	first.startAgent("other", "b/")
	first.startAgent("opa", "a/")
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")

	second.openStream(testOwner, newRegistration("opa", 1, 2), "a/")
	require.True(t, c.saveUpdate(second.identity, second.NewUpdate(c.head)))
	c.table.ObserveReport(first.takeReport(), first.getOwner(), c.clock.GetElapsed())
	require.False(t, confirmation.IsComplete(c.clock.GetElapsed()))
}

func TestRowOutlivesItsHost(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.addHost(), c.addHost()
	first.startAgent("opa", "a/")
	first.isDown = true
	c.putKey("a/1")
	c.passHeartbeats(9)
	c.requireResult("a/1", "waiting, opa lagging")
	c.requireResult("b/1", "complete")
	c.passHeartbeats(2)
	c.requireResult("a/1", "complete, opa expired")

	target := c.newTarget("")
	target.AcceptsExpired = true
	result := roster.NewConfirmation(target, c.getTable(), 0).GetResult(roster.Settings{}, 0)
	require.NoError(t, result.Err)
	require.Equal(t, []roster.RegionResult{{Region: "region1", ExpiredCount: 1}}, result.Regions)

	returned := second.openStream(testOwner, newRegistration("opa", 1, 2), "a/")
	c.settle()
	returned.activateHead()
	c.requireResult("a/1", "complete")
}

func TestTwoAgentsWithOneNameHaveTwoRows(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	first := host.startAgent("opa", "a/")
	host.openStream(testOwner, &api.AgentRegistration{Name: "opa", DirectoryId: 2, ProcessId: 2, Sequence: 1}, "a/")
	c.settle()
	first.requireState(api.AgentState_AGENT_STATE_REGISTERED)
	c.putKey("a/1")
	first.activateHead()
	c.requireResult("a/1", "waiting, opa lagging")
}

func TestRowIsContestedOnlyByAProcessThatHasLostIt(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	first := host.startAgent("opa", "a/")
	second := host.openStream(testOwner, newRegistration("opa", 2, 1), "a/")
	c.settle()
	first.requireState(api.AgentState_AGENT_STATE_LOST)
	require.False(t, first.status.IsContested)

	registration := newRegistration("opa", 1, 2)
	registration.RivalId = first.status.OtherProcessId
	first.sendReport(&api.AgentReport{Registration: registration})
	c.settle()
	require.True(t, second.status.IsContested)
}

func TestClientCannotActForTheAgentOfAnother(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	victim := host.startAgent("opa", "a/")
	c.putKey("a/1")
	other := host.openStream("client other", newRegistration("opa", 1, 2), "a/")
	c.settle()
	other.activateHead()
	c.requireResult("a/1", "waiting, opa lagging")
	other.sendReport(&api.AgentReport{Deregister: true})
	c.requireResult("a/1", "waiting, opa lagging")
	other.requireState(api.AgentState_AGENT_STATE_DEREGISTERED)
	victim.requireState(api.AgentState_AGENT_STATE_REGISTERED)
}

func TestReplicaCannotSpeakForTheAgentsOfAnotherName(t *testing.T) {
	c := newTestCluster(t)
	host, other := c.addHost(), c.addHost()
	host.startAgent("opa", "a/")
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")
	report := host.takeReport()
	report.HostPositions[0].Groups = nil
	c.table.ObserveReport(report, other.getOwner(), c.clock.GetElapsed())
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation))

	for _, value := range []string{"", (&peerpb.AgentEntry{HostOwner: other.getOwner()}).Encode(), (&peerpb.AgentEntry{HostId: 1, HostOwner: host.getOwner()}).Encode()} {
		update := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Agents, Key: peerpb.FormatAgentKey(testOwner, "opa", 1), Value: value})
		require.ErrorIs(t, ownership.AuthorizeUpdate(c.head.Cluster, other.identity, update), access.ErrDenied)
	}
}

func TestRenamedHostKeepsItsAgents(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	host.startAgent("opa", "a/")
	host.identity = identity.Client{Role: identity.RoleReplica, Name: "renamed"}
	c.requireResult("a/1", "complete")
}

func TestFormerPrefixesCountUntilTheFirstActivation(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	host.startAgent("opa", "a/").Close()
	restarted := host.openStream(testOwner, newRegistration("opa", 2, 1), "b/")
	c.settle()
	c.putKey("a/1")
	c.requireResult("a/1", "waiting, opa lagging")
	restarted.activateHead()
	c.settle()
	restarted.Close()
	c.requireResult("a/1", "complete")
	c.requireResult("b/1", "waiting, opa silent")
}

func TestLowerActivationWithdrawsTheConfirmedPosition(t *testing.T) {
	c := newTestCluster(t)
	agent, earlier := c.addHost().startAgent("opa", "a/"), c.getPosition()
	c.putKey("a/1")
	agent.activateHead()
	c.requireResult("a/1", "complete")
	agent.sendReport(&api.AgentReport{Activated: earlier})
	c.settle()
	require.Equal(t, "waiting, opa lagging", c.describeResult(roster.NewConfirmation(c.newTarget("a/1"), c.getTable(), 0)))
}

func TestLaterAgentDelaysNoConfirmation(t *testing.T) {
	c := newTestCluster(t)
	confirmation := c.newConfirmation("")
	c.addHost().openStream(testOwner, newRegistration("opa", 1, 1), "a/")
	c.settle()
	require.Equal(t, "complete", c.describeResult(confirmation))
}

// K1385. An agent with AllowStale has consumers before it registers.
func TestLaterAgentWithAnEarlierActivationDelaysTheConfirmation(t *testing.T) {
	c := newTestCluster(t)
	c.putKey("a/1")
	earlier := c.getPosition()
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")
	stream := c.addHost().openStream(testOwner, newRegistration("opa", 1, 1), "a/")
	c.settle()
	stream.sendReport(&api.AgentReport{Activated: earlier})
	c.settle()
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation))

	stream.sendReport(&api.AgentReport{}) // Another OPA has started.
	c.settle()
	require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation))
	stream.activateHead()
	c.settle()
	require.Equal(t, "complete", c.describeResult(confirmation))
}

// K1385. The OPA has received its first bundle, and has not reported it.
func TestLaterAgentWithAnUnreportedBundleDelaysTheConfirmation(t *testing.T) {
	c := newTestCluster(t)
	c.putKey("a/1")
	confirmation := c.newConfirmation("a/1")
	stream := c.addHost().openStream(testOwner, newRegistration("opa", 1, 1), "a/")
	c.settle()
	stream.sendReport(&api.AgentReport{ConsumerCount: new(uint32(1))})
	c.settle()
	var err error
	if c.describeResult(confirmation) == "complete" {
		err = errors.New("the confirmation omits the agent")
	}
	knownbug.ExpectFailure(t, "K1385", err, "omits the agent")
}

func TestDelayedUpdatesUndoNothing(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.addHost(), c.addHost()
	first.startAgent("opa", "a/").sendReport(&api.AgentReport{Deregister: true})
	removal := first.NewUpdate(c.head)
	require.NotNil(t, removal)
	latest := second.openStream(testOwner, newRegistration("opa", 1, 3), "a/")
	require.True(t, c.saveUpdate(second.identity, second.NewUpdate(c.head)))
	require.False(t, c.saveUpdate(first.identity, removal))

	first.openStream(testOwner, newRegistration("opa", 1, 2), "a/")
	require.Nil(t, first.NewUpdate(c.head))
	c.settle()
	latest.requireState(api.AgentState_AGENT_STATE_REGISTERED)
}

func TestRowKeepsTheConsumerCountForTheNextProcess(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	first := host.startAgent("opa", "a/")
	first.sendReport(&api.AgentReport{ConsumerCount: new(uint32(2))})
	c.settle()
	require.EqualValues(t, 2, first.status.ConsumerCount)
	second := host.openStream(testOwner, newRegistration("opa", 2, 1), "a/")
	c.settle()
	require.EqualValues(t, 2, second.status.ConsumerCount)
	first.requireState(api.AgentState_AGENT_STATE_LOST)
	require.EqualValues(t, 2, first.status.OtherProcessId)
}

func TestRemovalTakesOnlySilentAgents(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	host.startAgent("dead", "a/").Close()
	running := host.startAgent("running", "a/")
	c.settle()
	planRemoval := func(request *peerpb.RemoveMembersRequest) (roster.RemovalPlan, error) {
		return c.getTable().PlanRemoval(roster.Removal{RemoveMembersRequest: request, Liveness: c.newConfirmation("")}, 0, nil)
	}
	_, err := planRemoval(&peerpb.RemoveMembersRequest{Names: []string{"dead", "running"}})
	require.ErrorContains(t, err, `agent "running" is running`)
	plan, err := planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(time.Minute)})
	require.NoError(t, err)
	require.Empty(t, plan.RemovedNames)

	c.clock.Advance(time.Minute)
	running.activateHead()
	c.settle()
	plan, err = planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(time.Minute)})
	require.NoError(t, err)
	require.Equal(t, []string{"dead"}, plan.RemovedNames)
	require.True(t, c.saveUpdate(identity.Client{Role: identity.RoleVoter}, plan.Update))
	c.requireResult("", "complete")
}

func TestClientCannotExhaustTheTable(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.addHost(), c.addHost()
	var prefixes []string
	for number := range 60 {
		prefixes = append(prefixes, fmt.Sprintf("%01000d", number))
	}
	var last *testStream
	for number := range 300 {
		last = first.openStream("client greedy", newRegistration(fmt.Sprint("agent", number), 1, 1), prefixes...)
	}
	c.settle()
	last.requireState(api.AgentState_AGENT_STATE_REFUSED)
	require.InEpsilon(t, ownership.MaxAgentTableSize/2/60_000, c.getRowCount(), 0.02)
	first.startAgent("opa", prefixes...)

	moved := second.openStream("client greedy", newRegistration("agent0", 1, 2), prefixes...)
	c.settle()
	moved.requireState(api.AgentState_AGENT_STATE_REGISTERED)

	row := clusterstate.Change{Table: clusterstate.Agents, Key: peerpb.FormatAgentKey("client greedy", "more", 1), Value: strings.Repeat("x", 60_000)}
	require.Error(t, c.quota.CheckUpdate(c.head.Cluster, []clusterstate.Change{row}), "the writer has the same limit")
}

func TestRegistrationIsRefused(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	stream := host.openStream(testOwner, nil, "a/")
	for _, registration := range []*api.AgentRegistration{
		newRegistration("", 1, 1), newRegistration("a\x00b", 1, 1), newRegistration(strings.Repeat("a", 256), 1, 1), newRegistration("a", 0, 1), newRegistration("a", 1, 0),
	} {
		require.ErrorIs(t, stream.Receive(&api.AgentReport{Registration: registration}), mirroring.ErrInvalid)
	}
	stream.lacksCommit = true // The hub has not checked the caller's grants.
	stream.sendReport(&api.AgentReport{Registration: newRegistration("a", 1, 1)})
	c.settle()
	stream.requireState(api.AgentState_AGENT_STATE_REFUSED)

	large := host.openStream(testOwner, newRegistration("large", 1, 1), strings.Repeat("a", ownership.MaxAgentRowSize))
	c.settle()
	large.requireState(api.AgentState_AGENT_STATE_REFUSED)

	c.head.FormatVersion = batch.FormatVersion3
	early := host.openStream(testOwner, newRegistration("early", 1, 1), "a/")
	c.settle()
	require.Contains(t, early.status.GetReason(), "format version 4")
	require.Zero(t, c.getRowCount())
}

// startFleet registers 50 agents on each of 600 hosts. Each has three prefixes, of which all share one.
func startFleet(b *testing.B) *testCluster {
	c := newTestCluster(b)
	for hostIndex := range 600 {
		host := c.addHost()
		for index := range 50 {
			name := fmt.Sprintf("service-%d-%d", hostIndex, index)
			host.openStream("client "+name, newRegistration(name, 1, 1), "access/"+name+"/", "routes/"+name+"/", "shared/")
		}
		c.saveUpdate(host.identity, host.NewUpdate(c.head))
		host.quota = ownership.AgentQuota{}
	}
	for _, host := range c.hosts {
		host.takeReport()
	}
	for _, stream := range c.streams {
		stream.activateHead()
	}
	c.newConfirmation("")
	for _, host := range c.hosts {
		c.table.ObserveReport(host.takeReport(), host.getOwner(), 0)
	}
	return c
}

func BenchmarkThirtyThousandAgents(b *testing.B) {
	c := startFleet(b)
	for _, key := range []string{"access/service-7-7/rule", "shared/rule"} {
		b.Run("confirm "+key, func(b *testing.B) {
			for b.Loop() {
				confirmation := roster.NewConfirmation(c.newTarget(key), c.getTable(), 0)
				require.True(b, confirmation.IsComplete(0))
				require.Positive(b, confirmation.GetResult(roster.Settings{}, 0).ConfirmedAgentCount)
			}
		})
	}
	b.Run("plan expiries", func(b *testing.B) {
		for b.Loop() {
			require.Empty(b, c.table.PlanEvictions(0, nil))
		}
	})
	b.Run("order and follow one registration", func(b *testing.B) {
		host, key := c.hosts[0], peerpb.FormatAgentKey(testOwner, "moving", 1)
		entry := &peerpb.AgentEntry{Prefixes: [][]byte{[]byte("shared/")}, HostId: host.options.Entry.MemberId, HostOwner: host.getOwner()}
		for b.Loop() {
			entry.Sequence++
			c.saveUpdate(host.identity, peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Agents, Key: key, Value: entry.Encode()}))
			roster.NewConfirmation(roster.Target{}, c.getTable(), 0)
		}
	})
}

func TestOldestPendingIndexStaysWhileAnAgentIsStalled(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	stalled, advancing := host.startAgent("stalled", "a/"), host.startAgent("advancing", "a/")
	putKeyAndGetIndex := func() uint64 {
		advancing.activateHead()
		c.putKey("a/1")
		c.requireResult("a/1", "waiting, advancing lagging, stalled lagging")
		return c.getTable().ListAgents().OldestPendingIndex
	}
	firstIndex := putKeyAndGetIndex()
	require.NotZero(t, firstIndex)
	require.Equal(t, firstIndex, putKeyAndGetIndex())
	stalled.activateHead()
	require.Greater(t, putKeyAndGetIndex(), firstIndex)
	stalled.activateHead()
	advancing.activateHead()
	c.requireResult("a/1", "complete")
	require.Zero(t, c.getTable().ListAgents().OldestPendingIndex)
}

// K1394.
func TestOldestPendingIndexStaysWhileAnAgentRejectsEachChange(t *testing.T) {
	c := newTestCluster(t)
	stream, activated := c.addHost().startAgent("opa", "a/"), c.getPosition()
	c.putKey("a/1")
	c.requireResult("a/1", "waiting, opa lagging")
	laggingIndex := c.getTable().ListAgents().OldestPendingIndex
	stream.sendReport(&api.AgentReport{Activated: activated, RejectedIndex: c.head.Index, Problem: "syntax error"})
	c.requireResult("a/1", "complete, opa rejecting")
	require.Equal(t, laggingIndex, c.getTable().ListAgents().OldestPendingIndex)
}

// K1443. Between an OPA that has activated nothing and its successor, the agent has no consumer and acknowledges the head.
func TestOldestPendingIndexStaysAcrossTheRestartOfARejectingOPA(t *testing.T) {
	c := newTestCluster(t)
	stream := c.addHost().startAgent("opa", "a/")
	rejectNewChange := func() (pendingIndex uint64) {
		c.putKey("a/1")
		stream.sendReport(&api.AgentReport{RejectedIndex: c.head.Index, Problem: "syntax error", ConsumerCount: new(uint32(1))})
		c.requireResult("a/1", "complete, opa rejecting")
		return c.getTable().ListAgents().OldestPendingIndex
	}
	expectedIndex := rejectNewChange()
	require.NotZero(t, expectedIndex)
	require.Equal(t, expectedIndex, rejectNewChange())

	stream.sendReport(&api.AgentReport{Activated: c.getPosition(), ConsumerCount: new(uint32(0))})
	c.settle()
	var err error
	if actualIndex := rejectNewChange(); actualIndex != expectedIndex {
		err = fmt.Errorf("OldestPendingIndex has changed from %d to %d", expectedIndex, actualIndex)
	}
	knownbug.ExpectFailure(t, "K1443", err, "OldestPendingIndex has changed")
}

// K1390.
func TestStartingAgentIsPendingSinceItsRegistration(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	stalled := host.startAgent("stalled", "a/")
	c.putKey("a/1")
	c.requireResult("a/1", "waiting, stalled lagging")
	stalledIndex := c.getTable().ListAgents().OldestPendingIndex

	starting := host.openStream(testOwner, newRegistration("starting", 2, 1), "a/")
	c.settle()
	c.requireResult("a/1", "waiting, stalled lagging, starting lagging")
	require.Equal(t, stalledIndex, c.getTable().ListAgents().OldestPendingIndex)

	stalled.activateHead()
	c.requireResult("a/1", "waiting, starting lagging")
	startingIndex := c.getTable().ListAgents().OldestPendingIndex
	require.Greater(t, startingIndex, stalledIndex)
	c.putKey("a/1")
	stalled.activateHead()
	c.requireResult("a/1", "waiting, starting lagging")
	require.Equal(t, startingIndex, c.getTable().ListAgents().OldestPendingIndex)

	starting.sendReport(&api.AgentReport{ConsumerCount: new(uint32(2))}) // K1443: its OPA restarts, which changes its row.
	c.settle()
	c.requireResult("a/1", "waiting, starting lagging")
	require.Equal(t, startingIndex, c.getTable().ListAgents().OldestPendingIndex)

	starting.activateHead()
	stalled.activateHead()
	c.requireResult("a/1", "complete")
}
