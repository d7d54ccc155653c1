package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// requestForcedQuorum gives the command to the named voter, once the voters have elected no writer by themselves.
func (c *testCluster) requestForcedQuorum(name string) error {
	c.t.Helper()
	c.requireNoNewEpoch()
	_, _, err := c.getMachine(name).ForceQuorum()
	return err
}

func TestVoterAcknowledgesOnlyOnceItsLostDataMarkIsDurablyCleared(t *testing.T) {
	for name, startBlankVoter := range map[string]func(*testCluster){
		"admission": func(c *testCluster) {
			c.wipeDisks("B")
			c.startVoters("B")
		},
		"forced cold start": func(c *testCluster) {
			c.continueWithoutC()
			c.wipeDisks("B")
			c.startVoters("B")
			require.NoError(c.t, c.requestForcedQuorum("A"))
		},
	} {
		c := newCluster(t, 3)
		startBlankVoter(c)
		c.waitUntil("B acknowledges", func() bool { return c.getMachine("B").self.report.Ack != 0 })
		c.startVoters("ABC")
		require.True(t, c.getMachine("B").GetStatus().Intact, "%s: a cold start would ignore the acknowledged batches", name)
	}
}

func TestVoterThatLosesItsRestoredStoreHasLostData(t *testing.T) {
	c := newRestoredCluster(t, 100, 100, 100)
	c.startAll()
	c.stopVoters("C")
	c.saveBatch("A")
	c.stopVoters("A")
	disk := &c.getVoter("B").disk
	disk.store, disk.restored = nil, batch.Position{}
	c.startVoters("BC")
	require.ErrorContains(t, c.requestForcedQuorum("C"), "only these are: [C]")
}

// newRestoredCluster returns stopped voters that hold one backup, each at its own cursor.
func newRestoredCluster(t *testing.T, cursors ...uint64) *testCluster {
	c := newStoppedCluster(t, len(cursors))
	for i, cursor := range cursors {
		c.voters[i].disk.restored = batch.Position{Cursor: cursor, Digest: 1}
	}
	return c
}

func TestResumeRecordProvesThatAcknowledgedBatchesAreLost(t *testing.T) {
	for name, runFirstProcess := range map[string]func(*testCluster, *testVoter){
		"working disk": func(*testCluster, *testVoter) {},
		"crash before the mark is durable": func(c *testCluster, v *testVoter) {
			v.isDiskStalled = true
			c.restartProcesses("B")
			c.advanceTime(time.Second)
			v.isDiskStalled = false
		},
		"full disk": func(c *testCluster, v *testVoter) {
			v.isDiskFull = true
			c.restartProcesses("B")
			c.advanceTime(time.Second)
			v.isDiskFull = false
		},
	} {
		c := newQuietCluster(t, 3)
		v := c.getVoter("B")
		shortened := v.disk.cloneDisk()
		c.stopVoters("C")
		c.saveBatch("A")
		c.stopVoters("AB")
		v.disk = shortened
		runFirstProcess(c, v)
		c.restartProcesses("BC")
		require.ErrorContains(t, c.requestForcedQuorum("C"), "only these are: [C]", name)
	}
}

func TestResumeRecordOfAnotherDiskProvesNoLoss(t *testing.T) {
	previous, c := newCluster(t, 3), newStoppedCluster(t, 3)
	c.idCount = previous.idCount
	for i, v := range c.voters {
		v.disk.Disk, v.resumeRecord = c.newDiskID(), previous.voters[i].resumeRecord
	}
	c.restartProcesses("ABC")
	c.waitForAdmission("ABC")
}

// Recovery cannot tell damage in the last frame from a torn write.
func TestFollowerAcknowledgesNoBatchOfItsLastFrame(t *testing.T) {
	c := newQuietCluster(t, 3)
	b, v := c.proposeBatch("A"), c.getVoter("B")
	c.waitUntil("B has synced the batch", func() bool { return v.machine.disk.synced == b.GetIndex() })
	v.isDiskStalled = true
	c.advanceTime(heartbeatInterval)
	require.Less(t, v.machine.self.report.Ack, b.GetIndex())
	v.isDiskStalled = false
	c.runStep()
	require.Equal(t, b.GetIndex(), v.machine.self.report.Ack)
	require.Nil(t, v.task)
}

// continueWithoutC forces a quorum of A and B.
func (c *testCluster) continueWithoutC() {
	c.stopVoters("C")
	c.startVoters("B")
	require.NoError(c.t, c.requestForcedQuorum("A"))
	c.waitForPublication("AB", c.saveBatch(c.waitForWriter("AB").Name))
}

func TestDiskThatAForcedQuorumRetiredHoldsNoColdStartWithTheAbsentVoter(t *testing.T) {
	c := newCluster(t, 3)
	c.continueWithoutC()
	retired := c.getVoter("B").disk.cloneDisk()
	c.wipeDisks("B")
	c.startVoters("B")
	require.NoError(t, c.requestForcedQuorum("A"))
	saved := c.saveBatch(c.waitForWriter("A").Name)
	current := c.getVoter("B").disk.cloneDisk()

	c.wipeDisks("A")
	c.restoreDisk("B", retired)
	c.startVoters("ABC")
	c.requireNoNewEpoch()
	require.Contains(t, c.getMachine("B").GetStaleReason(), "an earlier force-quorum left out C")

	c.restoreDisk("B", current)
	require.NoError(t, c.requestForcedQuorum("B"))
	c.waitForAdmission("ABC")
	c.waitForPublication("ABC", saved)
}

func TestVoterThatAnUnforcedColdStartOmitsCountsInTheNextOne(t *testing.T) {
	c := newCluster(t, 3)
	c.getVoter("C").isDiskFull = true
	c.startVoters("ABC")
	saved := c.saveBatch(c.waitForWriter("AB").Name)
	c.waitForPublication("AB", saved)
	c.stopVoters("C")
	c.wipeDisks("B")
	c.startVoters("B")
	require.ErrorContains(t, c.requestForcedQuorum("A"), "only these are: [A]")

	c.getVoter("C").isDiskFull = false
	c.startVoters("C")
	c.waitForAdmission("ABC")
	c.waitForPublication("ABC", saved)
}

func TestLogIsRedundantOnlyWhileTheOthersSaveWithoutIt(t *testing.T) {
	for failedNames, expected := range map[string]bool{"B": true, "BC": false} {
		c := newStoppedCluster(t, 3)
		c.limits = DefaultLimits
		c.startAll()
		for _, v := range c.getVoters(failedNames) {
			v.isDiskFull = true
		}
		c.advanceTime(c.limits.ReservationDuration)
		require.False(t, c.getMachine("B").IsLogRedundant(), "the error may still pass")
		c.advanceTime(time.Second)
		require.Equal(t, expected, c.getMachine("B").IsLogRedundant(), failedNames)
	}
}

func TestExtensionReplacesNoBatchOfALaterEpoch(t *testing.T) {
	c := newQuietCluster(t, 3)
	c.partitionNetwork("A", "BC")
	unsaved, m := c.proposeBatch("A"), c.getMachine("C")
	c.waitUntil("C has B's epoch-start batch", func() bool { return m.log.getLastIndex() == unsaved.GetIndex() })
	// C's acknowledgement saves the batch, but C does not learn that.
	c.dropUnless(func(p packet) bool { return p.isFrom("C") && p.isTo("B") })
	c.waitUntil("C seeks a writer", m.isSeekingWriter)
	require.Less(t, m.log.watermark.Index, unsaved.GetIndex())
	m.Receive(&Append{Epoch: NoWriterEpoch, Batch: unsaved})
	require.Equal(t, c.journal[unsaved.GetIndex()-1].GetPosition(), m.log.getLast())
}

func TestIntactVotersNeedNoOperatorAfterForcedQuorumsThatLeftOutDifferentOnes(t *testing.T) {
	for _, hasAdmissionProof := range []bool{false, true} {
		c := newCluster(t, 3)
		c.continueWithoutC()
		c.startVoters("C")
		c.waitForAdmission("ABC")
		c.stopVoters("B")
		c.startVoters("C")
		require.NoError(t, c.requestForcedQuorum("A"))
		c.waitForWriter("AC")
		require.NotZero(t, c.getVoter("C").disk.State.AdmissionProof)
		for _, v := range c.voters {
			// A power loss takes the knowledge that C's admission is saved, if C ran a release that records no proof.
			if v.disk.store = nil; !hasAdmissionProof {
				v.disk.State.AdmissionProof = batch.Position{}
			}
		}
		c.startVoters("ABC")
		c.inFlight = nil
		c.waitForAdmission("ABC")
	}
}
