package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResumedVoterRecordsItsNewAddress(t *testing.T) {
	for slotIndex, name := range []string{"A", "B"} {
		c := newCluster(t, 3)
		v := c.getVoter(name)
		incarnation := v.machine.state.Incarnation
		v.slots = slices.Clone(v.slots)
		v.slots[slotIndex].Address = name + ":2"
		c.restartProcesses(name)
		c.advanceTime(5 * time.Second)
		recorded := c.getMachine("C").log.getSavedRecord().Voters[slotIndex]
		require.Equal(t, name+":2", recorded.Address)
		require.Equal(t, incarnation, recorded.Incarnation)
	}
}

func TestWriterOfABareMajorityRecordsItsNewAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.stopVoters("C")
	slots := c.getVoter("A").slots
	slots[0].Address, slots[1].Address = "A:2", "B:2"
	c.restartProcesses("AB")
	writer := c.waitForWriter("AB")
	require.Equal(t, writer.Name+":2", writer.machine.log.getSavedRecord().GetWriter().Address)
}

func TestVotersThatPreferDifferentRegionsElectAWriter(t *testing.T) {
	c := newQuietCluster(t, 3)
	c.getDelay = func(packet) time.Duration { return 70 * time.Millisecond }
	c.getMachine("B").preferredRegion, c.getMachine("C").preferredRegion = "east", "europe"
	c.advanceTime(time.Second)
	c.stopVoters("A")
	c.advanceTime(4 * time.Second)
	require.Greater(t, len(c.writers), 1)
}

func TestVoterThatMissedEpochsDelaysNoElection(t *testing.T) {
	c := newCluster(t, 3)
	c.stopVoters("C")
	for _, name := range []string{"B", "A", "B", "A", "B", "A"} {
		c.advanceTime(time.Second)
		_, _, err := c.waitForWriter("AB").machine.HandOver(name)
		require.NoError(t, err)
		c.waitForWriter(name)
	}
	c.stopVoters("A")
	c.restartProcesses("C")
	c.advanceTime(2 * time.Second)
	require.NotNil(t, c.findWriter("BC"))
}

func TestFollowerWithHungDiskIsReportedAsFailed(t *testing.T) {
	c := newCluster(t, 3)
	v := c.getVoter("C")
	incarnation := v.machine.state.Incarnation
	v.isDiskStalled = true
	c.advanceTime(hungDiskTimeout + time.Second)
	status := c.getMachine("A").GetStatus()
	require.Equal(t, StateFailed, status.Voters[2].State)
	require.Equal(t, []string{"C"}, status.MissingVoters)
	require.Contains(t, v.machine.GetStaleReason(), "storage failure on voter C")

	v.isDiskStalled = false
	c.waitForAdmission("ABC")
	require.Equal(t, incarnation, v.machine.state.Incarnation)
}

func TestHungDiskBlocksNoColdStart(t *testing.T) {
	for _, name := range []string{"A", "C"} {
		c := newCluster(t, 3)
		saved := c.saveBatch("A")
		c.getVoter(name).isDiskStalled = true
		c.advanceTime(3 * time.Second)
		others := map[string]string{"A": "BC", "C": "AB"}[name]
		c.startVoters(others)
		c.saveBatch(c.waitForWriter(others).Name)
		c.getVoter(name).isDiskStalled = false
		c.waitForAdmission("ABC")
		c.waitForPublication("ABC", saved)
	}
}

func TestRestoredVoterWithTheHighestCursorMayFail(t *testing.T) {
	t.Run("full disk", func(t *testing.T) {
		c := newRestoredCluster(t, 100, 100, 101)
		c.getVoter("C").isDiskFull = true
		c.startVoters("ABC")
		c.saveBatch(c.waitForWriter("AB").Name)
	})
	t.Run("crash", func(t *testing.T) {
		c := newRestoredCluster(t, 100, 100, 101)
		c.partitionNetwork("AC")
		c.startVoters("AC")
		c.advanceTime(time.Second)
		c.partitionNetwork("BC")
		c.advanceTime(time.Second)
		c.startVoters("B")
		c.advanceTime(time.Second)
		c.stopVoters("C")
		c.healNetwork()
		require.NoError(t, c.requestForcedQuorum("A"))
		c.saveBatch(c.waitForWriter("AB").Name)
	})
}

func TestWitnessWithAConflictingLogBlocksNoColdStart(t *testing.T) {
	c := newQuietCluster(t, 3)
	c.partitionNetwork("A", "BC")
	unsaved := c.proposeBatch("A")
	c.dropUnless(func(p packet) bool { return p.isWithin("BC") && !p.isAppend() })
	c.waitUntil("B has confirmed its epoch-start batch", func() bool { return c.getMachine("B").disk.confirmed == unsaved.GetIndex() })
	c.stopVoters("B")
	// A wins the next epoch, and ships its earlier batch before it has synced another.
	c.partitionNetwork("AC")
	c.waitUntil("A is the writer again", func() bool { return len(c.writers) == 3 })
	c.getVoter("A").isDiskStalled = true
	c.waitUntil("C has the batch", func() bool { return c.getVoter("C").disk.hasDurably(unsaved) })

	c.getVoter("A").isDiskStalled, c.getVoter("B").isDiskFull = false, true
	c.startVoters("ABC")
	c.healNetwork()
	c.saveBatch(c.waitForWriter("AC").Name)
}

// Two histories within the fault model give A, B and C the same disks. In the second, other machines
// go on saving batches, so a cold start would fork the journal. The voters must therefore wait in both.
func TestUnsavedAdmissionCannotBeDistinguishedFromAMovedCluster(t *testing.T) {
	runHistory := func(isMoved bool) (disks []testDisk) {
		c := newCluster(t, 3)
		previous := c.getVoter("C").disk.cloneDisk()
		c.stopVoters("C")
		c.wipeDisks(c.cloneVoter("C"))
		c.startVoters("c")
		c.waitUntil("A appends the admission", func() bool { return len(c.getMachine("A").log.records) > 1 })
		admissionIndex, backup := c.getMachine("A").log.getLatestRecord().index, c.getVoter("B").disk.cloneDisk()
		c.route = func(packet) routing { return hold }
		c.waitUntil("A confirms the admission", func() bool { return c.getMachine("A").disk.confirmed >= admissionIndex })
		c.advanceTime(ReportInterval)
		c.stopVoters("A")
		if isMoved {
			c.healNetwork()
			c.releaseHeld()
			c.waitForWriter("Bc")
			c.moveVoters("A", false)
		} else {
			c.stopVoters("c")
		}
		c.partitionNetwork("ABC", "ac")
		c.getVoter("B").disk, c.getVoter("B").hasLostDisk = backup, true
		require.Equal(t, previous, c.getVoter("C").disk)
		for _, v := range c.getVoters("ABC") {
			disks = append(disks, v.disk.cloneDisk())
		}
		c.startVoters("ABC")
		if isMoved {
			c.saveBatch(c.waitForWriter("ac").Name)
		}
		require.Equal(t, isMoved, uint64(len(c.journal)) >= admissionIndex, "whether the admission is saved")
		c.requireNoNewEpoch()
		return disks
	}
	require.Equal(t, runHistory(false), runHistory(true))
}

// TestUnsavedAdmissionCannotBeDistinguishedFromAMovedCluster shows why this fails.
func TestColdStartWaitsWhenAnOldDiskReturnsDuringAnUnsavedAdmission(t *testing.T) {
	c := newCluster(t, 3)
	previous := c.getVoter("C").disk.cloneDisk()
	c.wipeDisks("C")
	c.startVoters("C")
	c.waitUntil("A appends the admission", func() bool { return len(c.getMachine("A").log.records) > 1 })
	c.partitionNetwork()
	c.advanceTime(heartbeatInterval)
	c.restoreDisk("C", previous)
	c.startVoters("ABC")
	c.healNetwork()
	c.advanceTime(time.Minute)
	require.Nil(t, c.findWriter("ABC"))
	require.Contains(t, c.getMachine("B").GetStaleReason(), "voter C is on a disk that was replaced")

	c.wipeDisks("C")
	c.startVoters("C")
	c.waitForWriter("ABC")
}

func TestVoterWithoutDataNamesTheCurrentAddressesOfTheIntactOnes(t *testing.T) {
	c := newCluster(t, 3)
	c.stopVoters("C")
	c.getVoter("B").disk.State.LostData = true
	c.getVoter("A").slots[0].Address = "A:2"
	c.startVoters("AB")
	var lostData *LostDataError
	require.ErrorAs(t, c.requestForcedQuorum("B"), &lostData)
	require.Equal(t, []string{"A:2"}, lostData.IntactAddresses)
}
