package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// machineSnapshot is a voter with its memory, its disk and its resume record.
type machineSnapshot struct {
	voter *testVoter
	time  time.Duration
}

func (c *testCluster) takeSnapshot(name string) machineSnapshot {
	return machineSnapshot{deepCopy(c.getVoter(name)), c.now}
}

// revertMachine leaves the machine's clock running.
func (c *testCluster) revertMachine(snapshot machineSnapshot) *testVoter {
	v := c.getVoter(snapshot.voter.Name)
	forgotten := v.forgottenBatches
	for _, b := range v.disk.Batches[:v.disk.confirmedCount] {
		forgotten = append(forgotten, b.GetPosition())
	}
	*v = *deepCopy(snapshot.voter)
	v.forgottenBatches = forgotten
	c.aborted = nil // The sync of an aborted batch can now succeed. No forwarder has refused its writes yet.
	return v
}

func (c *testCluster) revertMachineAndClock(snapshot machineSnapshot) {
	c.revertMachine(snapshot).clockOrigin += c.now - snapshot.time
}

// revertUnnoticed also keeps the voter from finding a gap in its timestamps.
func (c *testCluster) revertUnnoticed(snapshot machineSnapshot) {
	m := c.revertMachine(snapshot).machine
	if m != nil {
		m.reporter.sentTimestamps = nil
		m.self.report.Timestamp += c.now - snapshot.time + ReportInterval
	}
}

// shipBranch makes writer A send a batch to the voters in names only.
func (c *testCluster) shipBranch(names string) batch.Batch {
	c.partitionNetwork("A" + names)
	proposed := c.proposeBatch("A")
	c.advanceTime(ReportInterval)
	return proposed
}

func TestRevertedFollowerLosesNoBatch(t *testing.T) {
	for _, test := range []struct{ all, holders, others string }{{"ABCD", "ABC", "CD"}, {"ABCDEF", "ABCD", "DEF"}} {
		c := newQuietCluster(t, len(test.all))
		c.partitionNetwork(test.holders)
		snapshot := c.takeSnapshot(test.others[:1])
		saved := c.saveBatch("A")

		c.partitionNetwork(test.others)
		c.revertUnnoticed(snapshot)
		c.requireNoNewEpoch()
		c.partitionNetwork("B" + test.others)
		c.waitForPublication(test.others, saved)
	}
}

func TestAcknowledgementOfAnotherBranchSavesNothing(t *testing.T) {
	c := newQuietCluster(t, 6)
	snapshot := c.takeSnapshot("A")
	first := c.shipBranch("CD")
	c.revertMachine(snapshot)
	second := c.shipBranch("EF")
	c.partitionNetwork("CDEF")
	c.advanceTime(4 * ReportInterval)
	require.False(t, c.isPublished(first) || c.isPublished(second))
}

func TestWatermarkOfAnotherBranchSavesNothing(t *testing.T) {
	c := newQuietCluster(t, 6)
	snapshot := c.takeSnapshot("A")
	unsaved := c.shipBranch("B")
	c.revertMachine(snapshot)
	require.True(t, c.isPublished(c.shipBranch("DEF")))
	c.getMachine("B").peers.findPeer("A").report.Echo = Echo{}
	c.dropUnless(func(p packet) bool { return p.isFrom("A") && !p.isAppend() })
	c.advanceTime(4 * ReportInterval)
	require.False(t, containsBatch(c.getVoter("B").disk.store, unsaved))
}

func TestFollowerStaysOnItsBranchUntilTheNextEpoch(t *testing.T) {
	c := newQuietCluster(t, 6)
	snapshot := c.takeSnapshot("A")
	first := c.shipBranch("B")
	c.revertMachine(snapshot)
	second := c.shipBranch("C")
	m := c.getMachine("B")
	m.Receive(&Append{Epoch: second.GetEpoch(), Batch: second})
	require.Equal(t, first.GetPosition(), m.log.getLast())
}

// newForkedCluster returns six voters of which only A knows whether a branch is saved. A is stopped.
func newForkedCluster(t *testing.T, branches ...string) (c *testCluster, lastBatches []batch.Batch) {
	c = newQuietCluster(t, 6)
	snapshot := c.takeSnapshot("A")
	for index, names := range branches {
		c.revertMachine(snapshot)
		c.dropUnless(func(p packet) bool { return p.isWithin("A"+names) && (p.isAppend() || p.isTo("A")) })
		for range index {
			c.proposeBatch("A")
		}
		lastBatches = append(lastBatches, c.proposeBatch("A"))
		c.advanceTime(ReportInterval)
	}
	c.stopVoters("A")
	c.healNetwork()
	return c, lastBatches
}

func TestShorterBranchWinsIfItMayBeSaved(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		c, lastBatches := newForkedCluster(t, "DEF", "BC")
		require.True(t, c.isPublished(lastBatches[0]))
		if isColdStart {
			c.startVoters("ABCDEF")
		}
		c.waitForPublication("BCDEF", lastBatches[0])
	}
}

func TestThreeBranchesNeedNoOperator(t *testing.T) {
	c, _ := newForkedCluster(t, "BC", "DE", "F")
	c.waitForPublication("BCDEF", c.saveBatch(c.waitForWriter("BCDEF").Name))
}

// C and D have one branch, and E and F the other. Only B knows which is saved.
func TestElectionAfterAForkWaitsForTheVoterThatDecidesIt(t *testing.T) {
	for savedIndex, branches := range [][]string{{"BCD", "EF"}, {"CD", "BEF"}} {
		c, lastBatches := newForkedCluster(t, branches...)
		c.setPaused("B", true)
		c.requireNoNewEpoch()
		require.Contains(t, c.getMachine("C").GetStaleReason(), "writer A was restored from a snapshot")
		_, _, err := c.getMachine("C").ForceQuorum()
		require.ErrorIs(t, err, errForked)

		c.setPaused("B", false)
		c.waitForPublication("BCDEF", lastBatches[savedIndex])
	}
}

func TestOperatorChoosesALogAfterAFork(t *testing.T) {
	for index, chosenName := range []string{"D", "F"} {
		c, lastBatches := newForkedCluster(t, "CD", "EF")
		c.stopVoters("B")
		c.requireNoNewEpoch()
		for name, expected := range map[string]string{"B": "not running", "Z": "not a voter"} {
			_, _, err := c.getMachine("C").ForceQuorumWithLogOf(name)
			require.ErrorContains(t, err, expected)
		}
		_, _, err := c.getMachine("C").ForceQuorumWithLogOf(chosenName)
		require.NoError(t, err)
		require.Equal(t, chosenName, c.waitForWriter("CDEF").Name)

		c.isQuiet = false
		c.startVoters("AB")
		c.waitForPublication("ABCDEF", lastBatches[index])
	}
}

func TestOperatorCannotChooseAgainstTheSavedBranch(t *testing.T) {
	c, _ := newForkedCluster(t, "DEF", "BC")
	for _, v := range c.getVoters("DEF") {
		v.machine.Stop()
	}
	c.requireNoNewEpoch()
	_, _, err := c.getMachine("C").ForceQuorumWithLogOf("C")
	require.ErrorContains(t, err, "need no choice")
}

func TestVotesDoNotCountForTheShorterLogOfARevertedCandidate(t *testing.T) {
	c := newQuietCluster(t, 4)
	snapshot := c.takeSnapshot("B")
	c.dropUnless(func(p packet) bool { return p.isAppend() || p.isTo("A") })
	c.saveBatch("A")
	c.stopVoters("A")
	// The votes are for B with the saved batch. No voter knows that it is saved.
	epoch := c.getMachine("B").state.Epoch + 1
	for _, v := range c.getVoters("CD") {
		v.machine.observeEpoch(epoch)
		v.machine.state.Vote = c.getMachine("B").state.Incarnation
	}
	c.advanceTime(ReportInterval)

	c.revertUnnoticed(snapshot)
	c.getMachine("B").becomeCandidate(nil)
	c.healNetwork()
	require.Greater(t, c.waitForWriter("BCD").machine.state.Epoch, epoch)
}

func TestForceQuorumNeedsTwoVotersOfEveryQuorum(t *testing.T) {
	c := newQuietCluster(t, 6)
	_, _, err := c.getMachine("A").HandOver("E")
	require.NoError(t, err)
	c.waitForPublication("ABCDEF", c.saveBatch(c.waitForWriter("E").Name))
	c.partitionNetwork("CDEF")
	snapshot := c.takeSnapshot("C")
	saved := c.saveBatch("E")

	c.stopVoters("EF")
	c.wipeDisks("D")
	c.partitionNetwork("AB")
	c.revertMachine(snapshot)
	c.startVoters("D")
	c.healNetwork()
	c.requireNoNewEpoch()
	_, _, err = c.getMachine("A").ForceQuorum()
	require.ErrorContains(t, err, "only these are: [A, B, C]")

	c.startVoters("E")
	c.advanceTime(time.Second)
	_, _, err = c.getMachine("A").ForceQuorum()
	require.NoError(t, err)
	c.waitForPublication("ABCE", saved)
}

func TestRevertedWriterMakesNoFollowerLive(t *testing.T) {
	c := newCluster(t, 6)
	c.partitionNetwork("ABCDE")
	c.advanceTime(3 * time.Second)
	snapshot := c.takeSnapshot("A")
	c.advanceTime(3 * time.Second)

	c.partitionNetwork("AF")
	c.revertMachineAndClock(snapshot)
	for range 2 * time.Second / stepDuration {
		c.runStep()
		require.Less(t, c.getMachine("F").GetSafeTime(), snapshot.time)
	}
}

// The saved branch has other batches at the epoch and indexes of those that A seals after its revert (K671).
func TestForgottenBranchProvesNoFreshnessOfARevertedWriter(t *testing.T) {
	c := newCluster(t, 6)
	snapshot := c.takeSnapshot("A")
	for range 5 {
		c.saveBatch("A")
	}
	c.advanceTime(3 * time.Second)
	c.partitionNetwork("A", "BCDEF")
	c.revertUnnoticed(snapshot)
	reverted, revertTime := c.getMachine("A"), c.now
	c.advanceTime(ReportInterval)
	forkIndex := c.proposeBatch("A").GetIndex()
	c.waitForRole("B", RoleWriter)
	c.partitionNetwork("AB")
	c.waitUntil("A has applied the saved branch", func() bool { return reverted.apply.index >= forkIndex })
	c.runStep()
	require.Less(t, reverted.GetSafeTime(), revertTime)
}

func TestRevertedVoterHaltsAlthoughItsClockHasAdvanced(t *testing.T) {
	c := newCluster(t, 4)
	snapshot := c.takeSnapshot("B")
	c.advanceTime(time.Second)
	// Its new reports arrive before it has received any.
	c.dropUnless(func(p packet) bool { return !p.isTo("B") })
	reverted := c.revertMachine(snapshot)
	c.advanceTime(4 * ReportInterval)
	c.healNetwork()
	c.advanceTime(2 * ReportInterval)
	require.ErrorIs(t, reverted.halt, ErrReverted)
}

func TestRevertedWriterHaltsAtABatchThatItHasForgotten(t *testing.T) {
	c := newQuietCluster(t, 4)
	snapshot := c.takeSnapshot("A")
	c.shipBranch("B")
	c.revertUnnoticed(snapshot)
	c.advanceTime(2 * ReportInterval)
	require.ErrorContains(t, c.getVoter("A").halt, "does not remember sealing")
}

func TestVotersOfFormatVersion3StayInTheQuorumAndLive(t *testing.T) {
	c := newCluster(t, 3)
	c.route = func(p packet) routing {
		if report, isReport := p.message.(*Report); isReport && p.isFrom("AB") {
			report.LacksHashes, report.AckHash, report.Echo.ProvenTimestamp = true, batch.Hash{}, 0
		}
		return deliver
	}
	for _, writerName := range []string{"A", "C"} {
		_, _, err := c.getMachine("A").HandOver(writerName)
		require.NoError(t, err)
		c.advanceTime(5 * time.Second)
		require.NotNil(t, c.findWriter(writerName))
		require.Empty(t, c.getMachine("C").GetStaleReason())
	}

	// Without the followers' watermarks, only their acknowledgements can tell C that a batch is saved.
	routeWithoutHashes, watermark := c.route, c.getMachine("A").log.watermark
	c.route = func(p packet) routing {
		if report, isReport := p.message.(*Report); isReport && p.isFrom("AB") {
			report.Watermark, report.Base = watermark, watermark
		}
		return routeWithoutHashes(p)
	}
	proposed := c.proposeBatch("C")
	c.advanceTime(4 * ReportInterval)
	require.GreaterOrEqual(t, c.getMachine("C").log.watermark.Index, proposed.GetIndex())
}

func TestRevertedWriterDoesNotDecideItsFork(t *testing.T) {
	c, _ := newForkedCluster(t, "BCD", "EF")
	c.setPaused("B", true)
	c.restartProcesses("A")
	c.requireNoNewEpoch()
	require.True(t, c.getMachine("A").GetStatus().Admitted)
}

// B holds the longer branch, and its catch-up has stored the shorter one, which is saved (K811).
func TestCatchUpToTheShorterBranchIsNoLossOfData(t *testing.T) {
	for name, runUntilCrash := range map[string]func(*testCluster, *testVoter){
		"before the reset of the log": func(*testCluster, *testVoter) {},
		"during the reset of the log": func(c *testCluster, v *testVoter) {
			v.machine.CompleteCatchUp(v.disk.getHead())
			c.runCycle(v)
			v.disk.executeTask(v.task)
		},
		"during the reset after a restart": func(c *testCluster, v *testVoter) {
			c.restartProcesses("B")
			c.runCycle(v)
			v.disk.executeTask(v.task)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, lastBatches := newForkedCluster(t, "DEF", "BC")
			v := c.getVoter("B")
			require.Equal(t, lastBatches[1].GetPosition(), v.resumeRecord.Confirmed)
			require.True(t, c.isPublished(lastBatches[0]))
			v.disk.store = slices.Clone(c.journal)
			runUntilCrash(c, v)
			c.restartProcesses("B")
			require.Equal(t, lastBatches[0].GetPosition(), v.machine.log.getLast())
			require.False(t, v.machine.state.LostData)
		})
	}
}

// newChangingCluster returns a cluster whose writer A has been asked to replace the voters C and D by E and F.
func newChangingCluster(t *testing.T) *testCluster {
	c := newCluster(t, 4)
	c.addBlankVoter("E", "europe")
	c.addBlankVoter("F", "asia")
	c.startVoters("EF")
	require.NoError(t, c.setVoters("ABEF"))
	return c
}

// shipPrivateBranch is shipBranch, except that only A receives the acknowledgements.
func (c *testCluster) shipPrivateBranch(names string) batch.Batch {
	c.dropUnless(func(p packet) bool { return p.isWithin("A"+names) && (p.isAppend() || p.isTo("A")) })
	proposed := c.proposeBatch("A")
	c.advanceTime(ReportInterval)
	return proposed
}

// After the joint record, one branch has a majority of the old voters, and the other a majority of the new voters (K813).
func TestForkAfterAJointRecordNeedsNoOperator(t *testing.T) {
	c := newChangingCluster(t)
	c.waitForJointRecord("A")
	c.isQuiet = true
	snapshot := c.takeSnapshot("A")
	c.shipPrivateBranch("BC")
	c.revertMachine(snapshot)
	expected := c.shipPrivateBranch("DEF")
	c.stopVoters("A")
	c.healNetwork()
	c.waitForPublication("BEF", expected)
}

// The old voters have saved a branch without the joint record, which only the other branch has.
func TestForkBeforeAJointRecordKeepsTheBranchOfTheOldVoters(t *testing.T) {
	c := newChangingCluster(t)
	var snapshot machineSnapshot
	c.waitUntil("A has a joint record", func() bool {
		if c.isQuiet = isJoint(c.getMachine("A").peers.getVoters()); !c.isQuiet {
			snapshot = c.takeSnapshot("A")
		}
		return c.isQuiet
	})
	c.shipPrivateBranch("DEF")
	c.revertMachine(snapshot).machine.GetWriter().DeferMembershipChange()
	saved := c.shipPrivateBranch("BC")
	require.Nil(t, saved.GetMembership())
	require.True(t, c.isPublished(saved))
	c.stopVoters("A")
	c.healNetwork()
	c.waitForPublication("BCD", saved)
}

func TestVoterWithARevertedClockIsStaleWithinTwoSeconds(t *testing.T) {
	c := newQuietCluster(t, 4)
	snapshot := c.takeSnapshot("D")
	c.partitionNetwork("ABC")
	saved := c.saveBatch("A")
	c.advanceTime(3 * time.Second)
	require.NotEmpty(t, c.getMachine("D").GetStaleReason())

	c.revertMachineAndClock(snapshot)
	c.advanceTime(ReportInterval)
	require.False(t, containsBatch(c.getVoter("D").disk.store, saved))
	var err error
	if c.getMachine("D").GetStaleReason() == "" {
		err = errors.New("D is live without a batch that was saved 3 s ago")
	}
	knownbug.ExpectFailure(t, "K472", err, "is live without")
}

// No other voter receives a message between the snapshot and the revert.
func TestRevertedWriterSavesNoBatchWhoseSyncFailed(t *testing.T) {
	c := newQuietCluster(t, 4)
	c.partitionNetwork("BCD")
	proposed := c.proposeBatch("A")
	snapshot := c.takeSnapshot("A")
	c.getVoter("A").nextSyncError = errInjected
	c.waitUntil("the sync fails", func() bool { return c.getMachine("A").GetStatus().Failed })

	c.revertMachine(snapshot)
	c.healNetwork()
	c.advanceTime(time.Second)
	var err error
	if c.isPublished(proposed) {
		err = errors.New("a batch whose sync failed is saved")
	}
	knownbug.ExpectFailure(t, "K1236", err, "whose sync failed is saved")
}
