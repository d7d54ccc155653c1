package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// checkLostCopyDoesNotVote saves a batch on A and B only, has B lose it, and cuts A off.
func checkLostCopyDoesNotVote(t *testing.T, loseData func(c *testCluster, backup testDisk)) {
	c := newCluster(t, 3)
	c.partitionNetwork("AB")
	backup := c.getVoter("B").disk.cloneDisk()
	saved := c.saveBatch("A")
	c.partitionNetwork("BC")
	loseData(c, backup)
	c.requireNoNewEpoch()
	require.Equal(t, "no writer: missing voters A", c.getMachine("C").GetStatus().StaleReason)

	c.healNetwork()
	c.waitForAdmission("ABC")
	c.waitForPublication("ABC", saved)
}

func TestEmptyDiskDoesNotVote(t *testing.T) {
	checkLostCopyDoesNotVote(t, func(c *testCluster, _ testDisk) {
		c.wipeDisks("B")
		c.startVoters("B")
	})
}

func TestOldDiskDoesNotVote(t *testing.T) {
	checkLostCopyDoesNotVote(t, func(c *testCluster, backup testDisk) { c.restoreDisk("B", backup) })
}

func TestIncarnationCountsOnlyAfterItsAdmissionIsSaved(t *testing.T) {
	c := newCluster(t, 5)
	backup := c.getVoter("C").disk.cloneDisk()
	c.waitForPublication("ABCDE", c.saveBatch("A"))
	c.setPaused("AD", true)
	c.partitionNetwork("BCE")
	c.saveBatch(c.waitForWriter("BCE").Name)

	// C has forgotten its vote, and A still takes itself for the writer.
	c.partitionNetwork("ACD")
	c.restoreDisk("C", backup)
	c.getMachine("A").Disconnect("C")
	c.setPaused("AD", false)
	restored, writer := c.getMachine("C"), c.getMachine("A").GetWriter()
	// Delayed acknowledgements could make A append the admission. Here it does without them.
	voters := slices.Clone(writer.peers.getVoters())
	c.waitUntil("C has caught up with A", func() (isChanged bool) {
		voters[2], isChanged = writer.planSlot(voters[2])
		return isChanged
	})
	admission := buildMembership(writer.log.getLatestRecord().Membership, voters, 0)
	writer.Propose(batch.NewBuilder(writer.log.clusterID, writer.log.getLast(), writer.GetEpoch()).Seal(admission))
	c.waitUntil("the admission has reached C", func() bool { return restored.log.getLatestRecord().namesIncarnation(restored.state.Incarnation) })
	c.requireNoNewEpoch()
	require.False(t, restored.GetStatus().Admitted)

	c.healNetwork()
	c.waitForAdmission("ABCDE")
}

func TestWriterAppendsOneAdmissionAtATime(t *testing.T) {
	c := newCluster(t, 5)
	c.dropUnless(func(p packet) bool { return !p.isAppend() || p.message.(*Append).Batch.GetMembership() == nil })
	c.startVoters("DE")
	c.advanceTime(time.Second)
	require.Len(t, c.getMachine("A").log.records, 2, "expected the saved record and one unsaved record")
	c.healNetwork()
	c.waitForAdmission("ABCDE")
}

func TestColdStartRejectsVoteOfVoterThatRestartedDuringIt(t *testing.T) {
	c := newQuietCluster(t, 3)
	backup := c.getVoter("C").disk.cloneDisk()
	c.startVoters("A")
	c.partitionNetwork("AB", "AC")
	c.waitForRole("A", RoleColdCandidate)
	c.partitionNetwork("AB")
	c.waitUntil("A has B's vote", func() bool {
		return c.getMachine("A").candidate.hasVoteOf(c.getMachine("A").peers.findPeer("B"))
	})

	// B stands for the next epoch, and C's vote for it is delayed.
	c.setPaused("A", true)
	c.partitionNetwork("BC")
	c.waitForRole("B", RoleCandidate)
	c.route = func(p packet) routing {
		if p.isFrom("C") && p.isTo("B") {
			return hold
		}
		return map[bool]routing{true: deliver, false: drop}[p.isWithin("BC")]
	}
	c.advanceTime(heartbeatInterval)

	c.setPaused("B", true)
	c.partitionNetwork("AC")
	c.restoreDisk("C", backup)
	c.startVoters("C")
	c.getMachine("A").Disconnect("C")
	c.setPaused("A", false)
	c.waitUntil("A has the restored C's vote", func() bool {
		return c.getMachine("A").candidate.hasVoteOf(c.getMachine("A").peers.findPeer("C"))
	})
	require.Equal(t, RoleColdCandidate, c.getMachine("A").getRole())
	c.requireNoNewEpoch()

	c.setPaused("B", false)
	c.releaseHeld()
	c.waitForRole("B", RoleWriter)
	c.healNetwork()
	c.isQuiet = false
	c.waitForAdmission("ABC")
}

func TestColdStartAdoptsMostAdvancedLogDespiteLostMinority(t *testing.T) {
	c := newCluster(t, 5)
	c.partitionNetwork("ACE")
	saved := c.saveBatch("A")
	c.wipeDisks("AC")
	c.startVoters("ABCDE")
	c.healNetwork()
	require.Equal(t, "E", c.waitForWriter("ABCDE").Name)
	require.True(t, c.getLastCause().ColdStart)
	c.waitForAdmission("ABCDE")
	c.waitForPublication("ABCDE", saved)
}

func TestColdStartRefusesIfMajorityHasLostData(t *testing.T) {
	// A damaged disk keeps its ID, so only its own mark shows the loss.
	for _, keepsDiskID := range []bool{false, true} {
		c := newCluster(t, 3)
		c.partitionNetwork("AB")
		c.saveBatch("A")
		for _, v := range c.getVoters("AB") {
			id := v.disk.Disk
			c.wipeDisks(v.Name)
			if keepsDiskID {
				v.disk.Disk = id
			}
		}
		c.healNetwork()
		c.startVoters("ABC")
		c.requireNoNewEpoch()
		require.Contains(t, c.getMachine("C").GetStatus().StaleReason, "a majority of voters have lost their data")
		_, _, err := c.getMachine("C").ForceQuorum()
		require.ErrorContains(t, err, "2 of 3 voters must be running with intact data, but only these are: [C]")
	}
}

func TestBlankVotersFormNoCluster(t *testing.T) {
	c := newStoppedCluster(t, 3)
	c.wipeDisks("ABC")
	c.startVoters("ABC")
	c.requireNoNewEpoch()
}

func TestStoreBehindTrimmedLogCountsAsLostData(t *testing.T) {
	c := newCluster(t, 3)
	v := c.getVoter("B")
	v.machine.AllowTrim(uint64(len(v.disk.store)))
	saved := c.saveBatch("A")
	v.disk.store, v.hasLostDisk = nil, true
	c.startVoters("B")
	require.False(t, v.machine.GetStatus().Intact)
	c.waitForAdmission("B")
	c.waitForPublication("B", saved)
	require.True(t, v.machine.GetStatus().Intact)
}

func TestForceQuorumElectsMostAdvancedOfBareMajority(t *testing.T) {
	c := newCluster(t, 5)
	c.partitionNetwork("ABE")
	saved := c.saveBatch("A")
	c.stopVoters("AB")
	c.healNetwork()
	c.startVoters("C")
	c.requireNoNewEpoch()

	absentNames, _, err := c.getMachine("C").ForceQuorum()
	require.NoError(t, err)
	require.Equal(t, []string{"A", "B"}, absentNames)
	c.waitForPublication("CDE", saved)
	c.startVoters("AB")
	c.waitForAdmission("ABCDE")
}

func TestReplaceVoterRejectsBadInputAndChangesNothing(t *testing.T) {
	c := newCluster(t, 5)
	c.stopVoters("DE")
	c.advanceTime(time.Second)
	for expected, request := range map[string]struct {
		oldName string
		slot    config.Slot
	}{
		`"X" is not a voter`:         {"X", newSlot("F", "asia")},
		"needs another name":         {"E", newSlot("E", "asia")},
		"share a name or an address": {"E", newSlot("B", "asia")},
		"would not survive its loss": {"E", newSlot("F", "east")},
		"no quorum without C":        {"C", newSlot("F", "asia")},
	} {
		require.ErrorContains(t, c.getMachine("A").ReplaceVoter(request.oldName, request.slot), expected)
	}
	require.ErrorIs(t, c.getMachine("B").ReplaceVoter("E", newSlot("F", "asia")), ErrNotWriter)
	require.Nil(t, c.getMachine("A").GetWriter().GetMembershipChange())
}

func TestPendingReplacementEndsWithItsQuorum(t *testing.T) {
	for expectedNames, restoreThirdSlot := range map[string]func(*testCluster){
		"ABC": func(c *testCluster) { c.restartProcesses("C") },
		"ABE": func(c *testCluster) { c.replaceVoter("C", "E") },
	} {
		c := newCluster(t, 3)
		writer, replacement := c.getMachine("A"), newSlot("D", "west")
		c.voters = append(c.voters, &testVoter{Slot: replacement})
		c.stopVoters("C")
		require.NoError(t, writer.ReplaceVoter("B", replacement), "C still counts as responsive")
		require.NoError(t, writer.ReplaceVoter("B", replacement), "a repeat must not be refused while the first request can take effect")
		require.ErrorContains(t, writer.ReplaceVoter("C", newSlot("E", "europe")), "the replacement of B is still in progress")
		c.advanceTime(time.Second)
		require.ErrorContains(t, writer.ReplaceVoter("B", replacement), "no quorum without B")

		restoreThirdSlot(c)
		c.advanceTime(time.Second)
		require.Len(t, c.writers, 1)
		require.Equal(t, strings.Split(expectedNames, ""), listNames(writer.peers.getVoters(), func(batch.Voter) bool { return true }))
		c.waitForPublication(expectedNames, c.saveBatch("A"))
	}
}

func TestReplacedVoterStopsCountingAndHalts(t *testing.T) {
	c := newCluster(t, 3)
	c.dropUnless(func(p packet) bool { return !p.isTo("C") })
	c.replaceVoter("C", "D")
	c.partitionNetwork("AC")
	b := c.proposeBatch("A")
	c.requireNoNewEpoch()
	require.False(t, c.isPublished(b))
	require.ErrorIs(t, c.getVoter("C").halt, ErrRetired)
}

// returnReplacedVoters replaces B and C by D and E, then starts A, B and C on disks from before that.
func returnReplacedVoters(t *testing.T) (c *testCluster, saved batch.Batch) {
	c = newCluster(t, 3)
	backupOfA, backupOfC := c.getVoter("A").disk.cloneDisk(), c.getVoter("C").disk.cloneDisk()
	c.stopVoters("B")
	c.replaceVoter("B", "D")
	c.stopVoters("C")
	c.replaceVoter("C", "E")
	saved = c.saveBatch("A")
	c.waitForPublication("DE", saved)
	c.restoreDisk("A", backupOfA)
	c.startVoters("B")
	c.restoreDisk("C", backupOfC)
	c.startVoters("ABC") // Without a reboot, the resume records would prove the restores.
	return c, saved
}

func TestReplacedVotersFormNoSecondClusterWithinReachOfTheFirst(t *testing.T) {
	c, saved := returnReplacedVoters(t)
	c.partitionNetwork("ABC", "AD")
	c.requireNoNewEpoch()
	c.healNetwork()
	c.waitForAdmission("ADE")
	c.waitForPublication("A", saved)
}

func TestSecondClusterOfReplacedVotersHaltsOnContact(t *testing.T) {
	c, saved := returnReplacedVoters(t)
	c.mayDiverge = true
	c.setPaused("DE", true)
	c.partitionNetwork("ABC")
	c.waitForWriter("ABC")
	c.healNetwork()
	c.setPaused("DE", false)
	c.advanceTime(time.Second)
	require.ErrorIs(t, c.getVoter("A").halt, ErrDiverged)
	c.waitForPublication("DE", c.saveBatch(c.waitForWriter("DE").Name))
	require.True(t, containsBatch(c.getVoter("D").disk.store, saved))
}

func TestVoterOfAnotherClusterIsIgnored(t *testing.T) {
	c, other := newCluster(t, 3), newStoppedCluster(t, 3)
	other.idCount = 1 << 32
	other.startAll()
	c.restoreDisk("C", other.getVoter("C").disk)
	c.requireNoNewEpoch()
	require.Equal(t, StateRejected, c.getMachine("A").GetStatus().Voters[2].State)
	require.Contains(t, c.getMachine("C").GetStatus().StaleReason, "has cluster ID")
}
