package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartsAndSyncErrorsWithRegionDownNeedNoOperator(t *testing.T) {
	c := newCluster(t, 5)
	c.stopVoters("CD")
	for _, names := range []string{"E", "A", "B", "ABE"} {
		for _, v := range c.getVoters(names) {
			v.disk.store = nil // A killed process loses what the store had not synced.
		}
		c.restartProcesses(names)
		c.waitForPublication("ABE", c.saveBatch(c.waitForWriter("ABE").Name))

		for _, v := range c.getVoters(names) {
			v.nextSyncError = errInjected
		}
		c.advanceTime(5 * restartDelay)
		c.waitForPublication("ABE", c.saveBatch(c.waitForWriter("ABE").Name))
	}
}

// The log proves only an epoch's first batch saved, so a later admission needs the watermark of the resume record.
func TestResumedVoterKnowsAnAdmissionThatItsStoreHasLost(t *testing.T) {
	c := newCluster(t, 3)
	c.startVoters("B")
	c.waitForAdmission("ABC")
	c.getVoter("B").disk.store = nil
	c.restartProcesses("B")
	require.True(t, c.getMachine("B").GetStatus().Admitted)
}

func TestResumedWriterNeverWritesInItsOldEpoch(t *testing.T) {
	c := newQuietCluster(t, 3)
	// B wins with the votes of A and C while its own disk still has the previous epoch.
	c.getVoter("B").isDiskStalled = true
	c.startRogueElection("B")
	require.Equal(t, RoleWriter, c.getMachine("B").getRole())
	epoch := c.getMachine("B").state.Epoch

	c.getVoter("B").isDiskStalled = false
	c.restartProcesses("B")
	require.True(t, c.getMachine("B").GetStatus().Admitted)
	c.getMachine("B").becomeCandidate(nil)
	require.Greater(t, c.getMachine("B").state.Epoch, epoch, "the votes for its previous process would count again")
	c.saveBatch(c.waitForWriter("ABC").Name)
}

func TestResumedVoterKeepsTheVoteThatItsDiskHasLost(t *testing.T) {
	c := newQuietCluster(t, 3)
	backup := c.getVoter("C").disk.cloneDisk()
	c.dropUnless(func(p packet) bool { return p.isWithin("AC") && !p.isAppend() })
	c.startRogueElection("A")
	require.Equal(t, RoleWriter, c.getMachine("A").getRole())
	c.partitionNetwork("BC")
	c.restoreDisk("C", backup)
	require.True(t, c.getMachine("C").GetStatus().Admitted)
	c.startRogueElection("B")
	require.NotEqual(t, RoleWriter, c.getMachine("B").getRole())
}

func TestAnyDoubtStartsANewIncarnation(t *testing.T) {
	for name, causeDoubt := range map[string]func(*testCluster, *testVoter){
		"damage": func(_ *testCluster, v *testVoter) { v.disk.State.LostData = true },
		"a run without the record": func(c *testCluster, v *testVoter) {
			record := v.resumeRecord
			c.startVoters(v.Name)
			c.advanceTime(heartbeatInterval)
			v.resumeRecord = record
		},
		"another batch at the acknowledged index": func(c *testCluster, v *testVoter) {
			deposeWriter(c)
			backup := v.disk.cloneDisk()
			c.healNetwork()
			c.waitForPublication(v.Name, c.journal[len(c.journal)-1])
			c.waitForAdmission(v.Name)
			v.disk, v.resumeRecord.Disk = backup, 0 // A record that names the disk would prove a loss.
		},
	} {
		c := newQuietCluster(t, 3)
		causeDoubt(c, c.getVoter("A"))
		previous := c.getVoter("A").disk.State.Incarnation
		c.restartProcesses("A")
		require.NotEqual(t, previous, c.getMachine("A").GetStatus().Incarnation, name)
	}
}

func TestResumedVoterTakesNoEchoOfItsPreviousProcessAsProof(t *testing.T) {
	c := newCluster(t, 3)
	c.route = func(p packet) routing {
		return map[bool]routing{true: hold, false: deliver}[p.isTo("C")]
	}
	c.advanceTime(2 * heartbeatInterval)
	delayed := slices.Clone(c.held)
	c.stopVoters("C")
	c.advanceTime(10 * time.Second)

	// The recovery takes a while, and then only the old reports arrive.
	v := c.getVoter("C")
	v.recoveryDuration = time.Second
	c.restartProcesses("C")
	c.inFlight = append(c.inFlight, delayed...)
	for range time.Second / stepDuration {
		c.runStep()
		require.NotEmpty(t, v.machine.GetStaleReason())
	}
	c.healNetwork()
	c.waitUntil("C is live", func() bool { return v.machine.GetStaleReason() == "" })
}

// A snapshot of a virtual machine with its memory restores the disk, the resume record and the boot ID together.
func TestRevertedMachineHaltsWhenAPeerRemembersMore(t *testing.T) {
	c := newQuietCluster(t, 3)
	reverted := c.getVoter("B")
	disk, record := reverted.disk.cloneDisk(), reverted.resumeRecord
	c.dropUnless(func(p packet) bool { return p.isWithin("AB") || p.isWithin("BC") })
	saved := c.saveBatch("A")
	c.advanceTime(5 * time.Second)

	c.setPaused("A", true)
	reverted.resumeRecord = record
	c.partitionNetwork("BC")
	c.restoreDisk("B", disk)
	c.requireNoNewEpoch()
	require.ErrorIs(t, reverted.halt, ErrReverted)
	c.restartProcesses("B")
	require.False(t, reverted.machine.GetStatus().Admitted)

	c.setPaused("A", false)
	c.healNetwork()
	c.isQuiet = false
	c.waitForAdmission("ABC")
	c.waitForPublication("ABC", saved)
}
