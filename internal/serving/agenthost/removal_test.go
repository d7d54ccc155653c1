package agenthost

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func (c *testCluster) planRemoval(request *peerpb.RemoveMembersRequest) (roster.RemovalPlan, error) {
	return c.getTable().PlanRemoval(roster.Removal{RemoveMembersRequest: request, Liveness: c.newConfirmation("")}, 0, nil)
}

func TestRemovalBySilenceTakesAnAgentThatHasNotExpired(t *testing.T) {
	c := newTestCluster(t)
	c.appendBatch(peerpb.DecodeStateRows(roster.NewMemberTimeoutUpdate(0, 1).Changes)...)
	c.addHost().startAgent("dead", "a/").Close()
	c.settle()
	c.clock.Advance(time.Minute)
	c.appendBatch()
	c.settle()
	plan, err := c.planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(10 * time.Second)})
	require.NoError(t, err)
	require.Equal(t, []string{"dead"}, plan.RemovedNames)
	plan, err = c.planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(2 * time.Minute)})
	require.NoError(t, err)
	require.Empty(t, plan.RemovedNames)
}

func TestRemovalBySilenceTakesTheAgentOfASilentHost(t *testing.T) {
	c := newTestCluster(t)
	c.appendBatch(peerpb.DecodeStateRows(roster.NewMemberTimeoutUpdate(0, 1).Changes)...)
	c.addHost().startAgent("dead", "a/")
	c.passHeartbeats(20)
	for silentFor, expected := range map[time.Duration][]string{10 * time.Second: {"dead"}, 30 * time.Second: nil} {
		plan, err := c.planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(silentFor)})
		require.NoError(t, err)
		require.Equal(t, expected, plan.RemovedNames)
	}
}

func TestRunningAgentDoesNotBlockTheRemovalOfANodeWithItsName(t *testing.T) {
	c := newTestCluster(t)
	c.addHost().startAgent("edge", "a/")
	c.appendBatch(clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "edge", Value: (&peerpb.RosterEntry{MemberId: 3, Name: "edge"}).Encode()})
	c.settle()
	plan, err := c.planRemoval(&peerpb.RemoveMembersRequest{Names: []string{"edge"}})
	require.NoError(t, err)
	require.Equal(t, []clusterstate.Change{{Table: clusterstate.ExpiredMembers, Key: "edge"}}, peerpb.DecodeStateRows(plan.Update.Changes))
}

const sharedName = "edge"

// newClusterWithASilentAgent returns a cluster in which a node and a silent agent have sharedName.
func newClusterWithASilentAgent(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.addHost().startAgent(sharedName, "a/").Close()
	c.settle()
	c.clock.Advance(time.Minute)
	c.appendBatch()
	c.settle()
	c.appendBatch(clusterstate.Change{Table: clusterstate.Roster, Key: "node", Value: (&peerpb.RosterEntry{MemberId: 5, Name: sharedName}).Encode()})
	return c
}

// planRemovalOfRunningNode registers a process with sharedName during the removal, which proves that it is running.
func (c *testCluster) planRemovalOfRunningNode(silentFor time.Duration, isAdministrator bool) (roster.RemovalPlan, error) {
	liveness := c.newConfirmation("")
	entry := &peerpb.RosterEntry{MemberId: rand.Uint64() | 1, Name: sharedName}
	c.appendBatch(clusterstate.Change{Table: clusterstate.Roster, Key: "node", Value: entry.Encode()})
	request := &peerpb.RemoveMembersRequest{Names: []string{sharedName}, SilentForNanos: int64(silentFor)}
	return c.getTable().PlanRemoval(roster.Removal{RemoveMembersRequest: request, Liveness: liveness, MayRemovePlaceholders: isAdministrator}, 0, nil)
}

func TestRemovalByNameKeepsTheSilentAgentOfARunningNode(t *testing.T) {
	c := newClusterWithASilentAgent(t)
	planRemoval := func(silentFor time.Duration) (roster.RemovalPlan, error) {
		return c.planRemovalOfRunningNode(silentFor, true)
	}
	_, err := planRemoval(0)
	require.ErrorContains(t, err, "--silent-for")

	plan, err := planRemoval(roster.SilenceTimeout)
	require.NoError(t, err)
	require.Equal(t, []string{sharedName}, plan.RemovedNames)

	c.appendBatch(clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "earlier", Value: (&peerpb.RosterEntry{MemberId: 3, Name: sharedName}).Encode()})
	plan, err = planRemoval(0)
	require.NoError(t, err)
	require.Equal(t, []clusterstate.Change{{Table: clusterstate.ExpiredMembers, Key: "earlier"}}, peerpb.DecodeStateRows(plan.Update.Changes))
}

// K1245.
func TestRemoverTakesOnlyTheEarlierEntryOfARunningNode(t *testing.T) {
	c := newClusterWithASilentAgent(t)
	c.appendBatch(clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "earlier", Value: (&peerpb.RosterEntry{MemberId: 3, Name: sharedName}).Encode()})
	plan, err := c.planRemovalOfRunningNode(0, false)
	require.NoError(t, err)
	require.Equal(t, []clusterstate.Change{{Table: clusterstate.ExpiredMembers, Key: "earlier"}}, peerpb.DecodeStateRows(plan.Update.Changes))

	plan, err = c.planRemovalOfRunningNode(roster.SilenceTimeout, false)
	require.NoError(t, err)
	require.Len(t, plan.Update.Changes, 2)
}

// K1245. The request equals that of a hook for the agent's machine, which must succeed (K881).
func TestRemoverKeepsTheSilentAgentOfARunningNodeWithoutAnEarlierEntry(t *testing.T) {
	plan, err := newClusterWithASilentAgent(t).planRemovalOfRunningNode(0, false)
	if err == nil && slices.Contains(plan.RemovedNames, sharedName) {
		err = errors.New("the agent is removed")
	}
	knownbug.ExpectFailure(t, "K1245", err, "the agent is removed")
}
