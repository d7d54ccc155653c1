package agenthost

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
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

func TestRemovalByNameKeepsTheSilentAgentOfARunningNode(t *testing.T) {
	c := newTestCluster(t)
	const name = "edge"
	c.addHost().startAgent(name, "a/").Close()
	c.settle()
	c.clock.Advance(time.Minute)
	c.appendBatch()
	c.settle()
	c.appendBatch(clusterstate.Change{Table: clusterstate.Roster, Key: "node", Value: (&peerpb.RosterEntry{MemberId: 5, Name: name}).Encode()})
	planRemoval := func(silentFor time.Duration) (roster.RemovalPlan, error) {
		liveness := c.newConfirmation("")
		// A process that registers during the removal is running.
		entry := &peerpb.RosterEntry{MemberId: rand.Uint64() | 1, Name: name}
		c.appendBatch(clusterstate.Change{Table: clusterstate.Roster, Key: "node", Value: entry.Encode()})
		request := &peerpb.RemoveMembersRequest{Names: []string{name}, SilentForNanos: int64(silentFor)}
		return c.getTable().PlanRemoval(roster.Removal{RemoveMembersRequest: request, Liveness: liveness, MayRemovePlaceholders: true}, 0, nil)
	}
	_, err := planRemoval(0)
	require.ErrorContains(t, err, "--silent-for")

	plan, err := planRemoval(roster.SilenceTimeout)
	require.NoError(t, err)
	require.Equal(t, []string{name}, plan.RemovedNames)

	c.appendBatch(clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "earlier", Value: (&peerpb.RosterEntry{MemberId: 3, Name: name}).Encode()})
	plan, err = planRemoval(0)
	require.NoError(t, err)
	require.Equal(t, []clusterstate.Change{{Table: clusterstate.ExpiredMembers, Key: "earlier"}}, peerpb.DecodeStateRows(plan.Update.Changes))
}
