package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rebootWithUnsyncedStores restarts the named voters as after a power loss that leaves only batch 1 in each store.
func (c *testCluster) rebootWithUnsyncedStores(names string) {
	for _, v := range c.getVoters(names) {
		disk := &v.disk
		if base := disk.Base.Index; base > 1 {
			disk.Batches = append(c.journal[1:base:base], disk.Batches...)
			disk.Base, disk.confirmedCount = c.journal[0].GetPosition(), disk.confirmedCount+int(base-1)
		}
		disk.store = disk.store[:min(1, len(disk.store))]
		v.disk = disk.cloneDisk()
	}
	c.inFlight = nil
	c.startVoters(names)
}

func TestExcludedVoterCountsInAColdStartOnceItIsAdmitted(t *testing.T) {
	for name, failDisk := range map[string]func(*testCluster){
		"blank disk": func(c *testCluster) { c.wipeDisks("B") },
		"full disk":  func(c *testCluster) { c.getVoter("B").isDiskFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.continueWithoutC()
			saved := c.saveBatch(c.waitForWriter("AB").Name)
			c.startVoters("C")
			c.waitUntil("C reports its admission", func() bool { return c.getMachine("C").self.report.Admitted })
			failDisk(c)
			c.rebootWithUnsyncedStores("ABC")
			c.waitForPublication("AC", c.saveBatch(c.waitForWriter("AC").Name))
			require.True(t, containsBatch(c.getVoter("C").disk.store, saved))
		})
	}
}

// A log that has lost its end can receive another, unsaved batch at the index of the proof.
func TestAdmissionProofSavesNoOtherBatchAtItsIndex(t *testing.T) {
	c := newQuietCluster(t, 3)
	c.partitionNetwork("A", "BC")
	unsaved := c.proposeBatch("A")
	c.waitForWriter("BC")
	v := c.getVoter("A")
	require.True(t, v.disk.hasDurably(unsaved))
	v.disk.State.AdmissionProof = c.journal[unsaved.GetIndex()-1].GetPosition()
	c.startVoters("A")
	require.Less(t, v.machine.log.watermark.Index, unsaved.GetIndex())
}

func TestQuorumCanBeForcedAgainAfterAPowerLoss(t *testing.T) {
	for survivorName, wipedName := range map[string]string{"A": "B", "B": "A"} {
		c := newCluster(t, 3)
		c.continueWithoutC()
		saved := c.journal[len(c.journal)-1]
		c.wipeDisks(wipedName)
		c.rebootWithUnsyncedStores("AB")
		require.NoError(t, c.requestForcedQuorum(survivorName))
		c.waitForWriter("AB")
		c.waitForPublication("AB", saved)
	}
}

func TestRecoveryTakesOnlyAnEpochsSecondBatchAsProofOfItsFirst(t *testing.T) {
	for name, appendUnsavedRecord := range map[string]func(*testCluster){
		"first batches of two epochs": func(c *testCluster) {
			c.dropUnless(func(p packet) bool { return p.isWithin("AB") && !p.isAppend() })
			for epochCount := 2; epochCount <= 3; epochCount++ {
				c.restartProcesses("A")
				c.waitUntil("A wins another epoch", func() bool { return len(c.writers) == epochCount })
				c.advanceTime(heartbeatInterval)
			}
		},
		"replacement and a later batch": func(c *testCluster) {
			replacement := &testVoter{Slot: newSlot("D", "europe")}
			c.voters = append(c.voters, replacement)
			require.NoError(c.t, c.getMachine("A").ReplaceVoter("C", replacement.Slot))
			c.saveBatch("A")
			c.partitionNetwork()
			require.NotNil(c.t, c.proposeBatch("A").GetMembership())
			c.proposeBatch("A")
			c.advanceTime(heartbeatInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newQuietCluster(t, 3)
			appendUnsavedRecord(c)
			c.startVoters("A")
			log := &c.getMachine("A").log
			require.Equal(t, uint64(len(c.journal)), log.watermark.Index)
			require.Equal(t, log.watermark.Index+2, log.getLastIndex())
		})
	}
}

func TestExcludedVoterThatAColdStartAdmitsCountsOnceAWriteIsSaved(t *testing.T) {
	c := newCluster(t, 3)
	c.continueWithoutC()
	c.startVoters("ABC")
	saved := c.saveBatch(c.waitForWriter("ABC").Name)
	c.wipeDisks("B")
	c.rebootWithUnsyncedStores("ABC")
	c.waitForAdmission("ABC")
	c.waitForPublication("ABC", saved)
}

// A cold start needs the voter's acknowledgement to save its record, so that voter is admitted before any proof exists.
func TestColdStartNeedsForceWhileAnAdmissionHasNoProof(t *testing.T) {
	c := newCluster(t, 3)
	c.continueWithoutC()
	c.startVoters("ABC")
	c.waitUntil("a voter lists C as admitted", func() bool {
		return c.getMachine("A").GetStatus().Voters[2].State == StateAdmitted
	})
	c.wipeDisks("B")
	c.rebootWithUnsyncedStores("ABC")
	c.advanceTime(time.Minute)
	require.Nil(t, c.findWriter("ABC"))
	require.Contains(t, c.getMachine("A").GetStaleReason(), "an earlier force-quorum left out C")

	_, _, err := c.getMachine("A").ForceQuorum()
	require.NoError(t, err)
	c.waitForWriter("ABC")
}
