package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVoterHasLateAcksOnlyWhileAQuorumWorksWithoutIt(t *testing.T) {
	c := newCluster(t, 3)
	c.waitForAdmission("ABC")
	writer := c.waitForWriter("ABC")
	followers := map[string]string{"A": "BC", "B": "AC", "C": "AB"}[writer.Name]
	near, far := followers[:1], followers[1:]
	c.getDelay = func(p packet) time.Duration {
		if p.isFrom(far) {
			return 2 * lateAckMargin * stepDuration
		}
		return 0
	}
	listLateVoters := func() (names string) {
		for range 10 * lateAckMargin {
			c.proposeBatch(writer.Name)
			c.advanceTime(stepDuration)
		}
		for _, follower := range c.getVoters(followers) {
			if follower.machine != nil && follower.machine.peers.findPeer(writer.Name).report.HasLateAcks {
				names += follower.Name
			}
		}
		return names
	}
	require.Equal(t, far, listLateVoters())
	c.stopVoters(near)
	require.Empty(t, listLateVoters())
}
