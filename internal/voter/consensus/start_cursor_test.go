package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestRestoredClusterStartsAtTheMedianCursor(t *testing.T) {
	for _, cursors := range [][]uint64{{9000, 499, 500}, {500, 2, 501}, {9000, 9001, 2, 500, 499}, {2, 3, 9000, 501, 500}} {
		t.Run(fmt.Sprint(cursors), func(t *testing.T) {
			c, names := newRestoredCluster(t, cursors...), "ABCDE"[:len(cursors)]
			c.startVoters(names)
			c.waitForAdmission(names)
			for _, v := range c.voters {
				require.EqualValues(t, 500, v.disk.restored.Cursor, v.Name)
				require.LessOrEqual(t, v.catchUpCount, 1, v.Name)
			}
		})
	}
}

func TestNearestCursorWinsIfTheMedianVoterHasFailed(t *testing.T) {
	c := newRestoredCluster(t, 9000, 499, 500)
	c.getVoter("C").isDiskFull = true
	c.startVoters("ABC")
	c.saveBatch(c.waitForWriter("AB").Name)
	require.EqualValues(t, 499, c.getVoter("A").disk.restored.Cursor)
}

func TestCrashAfterAdoptingALowerStartCursorLosesNoData(t *testing.T) {
	c := newRestoredCluster(t, 500, 500, 500)
	c.getVoter("A").disk.Base = batch.Position{Cursor: 9000, Digest: 1}
	c.startVoters("A")
	c.advanceTime(ReportInterval)
	require.True(t, c.getMachine("A").GetStatus().Intact)
}

func TestOldVoterDoesNotBlockARestoredCluster(t *testing.T) {
	c := newCluster(t, 5)
	c.stopVoters("ABCDE")
	c.inFlight, c.mayDiverge = nil, true
	sourceID := c.getVoter("E").disk.getHead().ClusterID
	for _, v := range c.getVoters("ABCD") {
		v.disk = testDisk{Recovered: Recovered{Disk: c.newDiskID(), Base: batch.Genesis}, restored: batch.Position{Cursor: 500, Digest: 1}, sourceID: sourceID}
	}
	c.startVoters("ABCDE")
	c.advanceTime(3 * ElectionTimeout)
	require.Contains(t, c.getMachine("A").GetStatus().StaleReason, "voter E still has the data of cluster "+sourceID.String())
	require.NoError(t, c.requestForcedQuorum("A"))
	c.waitForAdmission("ABCD")
	require.NotEqual(t, sourceID, c.getVoter("A").disk.getHead().ClusterID)
}

func TestLateVoterWithAGreaterStartCursorJoinsTheRestoredCluster(t *testing.T) {
	c := newRestoredCluster(t, 500, 500, 9000)
	c.startVoters("AB")
	require.NoError(t, c.requestForcedQuorum("A"))
	c.waitForAdmission("AB")
	c.startVoters("C")
	c.waitForAdmission("ABC")
}
