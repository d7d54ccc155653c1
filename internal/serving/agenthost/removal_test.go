package agenthost

import (
	"errors"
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
	if len(plan.RemovedNames) == 0 {
		err = errors.New("the removal keeps an agent that has been silent for 1m")
	}
	knownbug.ExpectFailure(t, "K879", err, "keeps an agent")
}

func TestRunningAgentDoesNotBlockTheRemovalOfANodeWithItsName(t *testing.T) {
	c := newTestCluster(t)
	c.addHost().startAgent("edge", "a/")
	c.appendBatch(clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "edge", Value: (&peerpb.RosterEntry{MemberId: 3, Name: "edge"}).Encode()})
	c.settle()
	_, err := c.planRemoval(&peerpb.RemoveMembersRequest{Names: []string{"edge"}})
	knownbug.ExpectFailure(t, "K881", err, `agent "edge" is running`)
}
