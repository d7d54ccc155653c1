package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// startAbandonedRestore returns a running cluster, of which the voters in names have then been restored to another state.
func startAbandonedRestore(t *testing.T, names string) *testCluster {
	c := newRestoredCluster(t, 500, 500, 500, 500, 500)
	for _, v := range c.voters {
		v.disk.restoreID = 1
	}
	c.startVoters("ABCDE")
	c.waitForAdmission("ABCDE")
	c.stopVoters(names)
	c.inFlight, c.mayDiverge = nil, true
	for _, v := range c.getVoters(names) {
		v.disk = testDisk{Recovered: Recovered{Disk: c.newDiskID(), Base: batch.Genesis}, restored: batch.Position{Cursor: 900, Digest: 2}, restoreID: 2}
	}
	c.startVoters(names)
	c.advanceTime(10 * ElectionTimeout)
	return c
}

func TestVoterOfAnAbandonedRestoreDoesNotBlockTheNewOne(t *testing.T) {
	c := startAbandonedRestore(t, "ABCD")
	require.Contains(t, c.getMachine("A").GetStatus().StaleReason, "voters A and E hold different restores")
	require.NoError(t, c.requestForcedQuorum("A"))
	c.waitForAdmission("ABCD")
	require.NotEqual(t, c.getVoter("E").disk.getHead().ClusterID, c.getVoter("A").disk.getHead().ClusterID)
}

func TestRestoredVoterDoesNotJoinTheClusterOfAnotherRestore(t *testing.T) {
	c := startAbandonedRestore(t, "A")
	require.Zero(t, c.getVoter("A").disk.getHead().ClusterID)
	require.Contains(t, c.getMachine("A").GetStatus().StaleReason, "hold different restores")
}
