package agenthost

import (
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
