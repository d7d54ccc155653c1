package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriterSealsNothingAfterItAnnouncesAHandover(t *testing.T) {
	c := newCluster(t, 3)
	c.dropUnless(func(p packet) bool { return !p.isTo("A") })
	_, _, err := c.getMachine("A").HandOver("B")
	require.NoError(t, err)
	c.waitForRole("B", RoleWriter)
	last := c.getMachine("A").log.getLast()
	c.advanceTime(3 * handoverTimeout)
	require.True(t, c.getLastCause().Planned)
	require.Equal(t, last, c.getMachine("A").log.getLast(), "the sync of a later batch could fail, and its writes would be resent")
}

func TestPlannedHandoverExplainsOnlyTheEndOfItsOwnEpoch(t *testing.T) {
	c := newCluster(t, 5)
	// B receives the batches of C's epoch, but none of C's reports.
	c.dropUnless(func(p packet) bool { return p.isAppend() || !p.isFrom("C") || !p.isTo("B") })
	_, _, err := c.getMachine("A").HandOver("C")
	require.NoError(t, err)
	c.waitForWriter("C")
	c.stopVoters("A")
	c.waitForPublication("BDE", c.saveBatch("C"))

	c.partitionNetwork("BDE")
	c.getVoter("C").nextSyncError = errInjected
	require.Equal(t, "B", c.waitForWriter("BDE").Name)
	require.False(t, c.getLastCause().Planned)
}

func TestHandoverStaysPlannedIfStalledVotesOutlastTheElection(t *testing.T) {
	c := newQuietCluster(t, 3)
	_, epoch, err := c.getMachine("A").HandOver("C")
	require.NoError(t, err)
	for _, v := range c.voters {
		v.isDiskStalled = true
	}
	c.waitForRole("C", RoleCandidate)
	c.advanceTime(ElectionTimeout + 2*ReportInterval)
	for _, v := range c.voters {
		v.isDiskStalled = false
	}
	require.Equal(t, epoch+1, c.waitForWriter("ABC").machine.state.Epoch)
	require.NotContains(t, c.writers, epoch)
	require.True(t, c.getLastCause().Planned)
}

func TestStarvedWriterHandsOverAtItsThirdLateCycle(t *testing.T) {
	c := newWideAreaCluster(t)
	c.advanceTime(2 * successorTrialDuration)
	c.isQuiet = true
	for range starvedTickCount {
		require.True(t, c.getMachine("A").GetWriter().CanPropose())
		c.setPaused("A", true)
		c.advanceTime(lateTickGap)
		c.setPaused("A", false)
		c.runStep()
	}
	require.Equal(t, "B", c.getMachine("A").writer.handover.Successor)
}

func TestMembershipNamesTheEpochSinceWhichAllWerePlanned(t *testing.T) {
	c := newCluster(t, 5)
	firstEpoch := c.getMachine("A").state.Epoch
	for _, names := range [][2]string{{"A", "B"}, {"B", "C"}} {
		_, _, err := c.getMachine(names[0]).HandOver(names[1])
		require.NoError(t, err)
		c.waitForWriter(names[1])
		c.waitForPublication("ABCDE", c.saveBatch(names[1]))
		require.Equal(t, firstEpoch, c.getMachine("E").log.getLatestRecord().PlannedSinceEpoch)
	}
	c.stopVoters("C")
	require.Zero(t, c.getMachine(c.waitForWriter("ABDE").Name).log.getLatestRecord().PlannedSinceEpoch)
}
