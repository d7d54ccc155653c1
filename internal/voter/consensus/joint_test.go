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

// addBlankVoter adds a machine that is off, and whose configuration lists all machines so far.
func (c *testCluster) addBlankVoter(name, region string) {
	v := &testVoter{Slot: newSlot(name, region)}
	c.voters = append(c.voters, v)
	for _, other := range c.voters {
		v.slots = append(v.slots, other.Slot)
	}
	c.wipeDisks(name)
	v.hasLostDisk = false
}

// stopIfOutgoing does what a node does once it has left the roster.
func (v *testVoter) stopIfOutgoing() {
	if saved := v.machine.log.getSavedRecord(); saved.Membership != nil && !v.isStoreStalled {
		if own, _ := findVoter(saved.Voters, v.Name); own.Transition == batch.TransitionOutgoing && own.Incarnation == v.machine.state.Incarnation {
			v.machine.Stop()
		}
	}
}

// newGrowingCluster returns the voters A, B and C, beside the blank machines D, E and F in the same three regions.
func newGrowingCluster(t *testing.T, startedNames string) *testCluster {
	c := newCluster(t, 3)
	for index, name := range []string{"D", "E", "F"} {
		c.addBlankVoter(name, c.voters[index].Region)
	}
	c.startVoters(startedNames)
	return c
}

func (c *testCluster) newVoterChange(writer *testVoter, names string) VoterChange {
	change := VoterChange{RemovesOthers: true, ExpectedChangeCount: writer.machine.log.getSavedRecord().ChangeCount}
	for _, v := range c.getVoters(names) {
		change.Slots = append(change.Slots, v.Slot)
	}
	return change
}

func (c *testCluster) setVoters(names string) error {
	writer := c.waitForWriter("ABCDEF")
	_, err := writer.machine.ChangeVoters(c.newVoterChange(writer, names))
	return err
}

func (c *testCluster) getSavedMembership() *batch.Membership {
	return recordCache{}.findLastRecord(c.journal)
}

func (c *testCluster) waitForVoters(names string) {
	c.t.Helper()
	c.waitUntil("the voters are "+names, func() bool {
		saved := c.getSavedMembership()
		return !saved.IsChanging() && strings.Join(listNames(saved.Voters, func(batch.Voter) bool { return true }), "") == names
	})
}

// waitForJointRecord returns when the named writer has sealed the joint record, and has not shipped it.
func (c *testCluster) waitForJointRecord(name string) {
	c.t.Helper()
	c.waitUntil(name+" has a joint record", func() bool { return isJoint(c.getMachine(name).peers.getVoters()) })
}

// waitForLastRecord is waitForJointRecord for the record that ends the change.
func (c *testCluster) waitForLastRecord(name string) {
	c.t.Helper()
	c.waitForJointRecord(name)
	c.waitUntil(name+" has the last record", func() bool { return !isJoint(c.getMachine(name).peers.getVoters()) })
}

// shipOnlyTo lets the batches of the next 50 ms reach only the named voters.
func (c *testCluster) shipOnlyTo(names string) {
	c.dropUnless(func(p packet) bool { return !p.isAppend() || p.isTo(names) })
	c.advanceTime(ReportInterval)
}

func TestThreeVotersBecomeSix(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	require.NoError(t, c.setVoters("ABCDEF"))
	c.waitForVoters("ABCDEF")
	require.NoError(t, c.setVoters("ABCDEF"))
	c.stopVoters("AB")
	c.saveBatch(c.waitForWriter("CDEF").Name)
	require.EqualValues(t, 1, c.getSavedMembership().ChangeCount, "the repeat has written a record")
}

func TestRemovedWriterHandsOverAndRemovedVotersHalt(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	require.NoError(t, c.setVoters("DEF"))
	c.waitForVoters("DEF")
	require.Equal(t, batch.EpochCause{Planned: true, Reason: "writer A is being removed from the voters"}, c.getLastCause())
	c.advanceTime(time.Second)
	for _, v := range c.getVoters("ABC") {
		require.ErrorIs(t, v.halt, ErrRetired)
	}
}

func TestOutgoingVoterKeepsItsSlotForALimitedTime(t *testing.T) {
	c := newGrowingCluster(t, "F")
	c.getVoter("C").isStoreStalled = true
	require.NoError(t, c.setVoters("ABF"))
	c.waitForJointRecord("A")
	c.advanceTime(departureTimeout - time.Second)
	require.True(t, c.getSavedMembership().HasVoter("C"))
	c.advanceTime(2 * time.Second)
	require.False(t, c.getSavedMembership().HasVoter("C"))
}

func TestMissingLearnerBlocksNothingAndCanBeAbandoned(t *testing.T) {
	c := newGrowingCluster(t, "DE")
	require.NoError(t, c.setVoters("ABCDEF"))
	c.advanceTime(5 * time.Second)
	require.Len(t, listOldSlots(c.getSavedMembership().Voters), 3)
	require.False(t, isJoint(c.getSavedMembership().Voters))
	require.ErrorContains(t, c.getMachine("A").ReplaceVoter("C", newSlot("G", "europe")), "in progress")
	_, _, err := c.getMachine("A").HandOver("D")
	require.ErrorContains(t, err, "is a learner")

	c.startVoters("ABC")
	c.waitForAdmission("ABC")
	require.True(t, c.getLastCause().ColdStart)
	require.NoError(t, c.setVoters("ABC"))
	c.waitForVoters("ABC")
}

func TestLearnersAreNoQuorum(t *testing.T) {
	c := newGrowingCluster(t, "DE")
	require.NoError(t, c.setVoters("ABDEF"))
	c.waitForAdmission("DE")
	c.partitionNetwork("ADE", "BC")
	unsaved := c.proposeBatch("A")
	c.saveBatch(c.waitForWriter("BC").Name)
	c.advanceTime(5 * time.Second)
	require.False(t, c.isPublished(unsaved))
	require.Nil(t, c.findWriter("ADE"))
}

func TestJointRecordNeedsBothMajorities(t *testing.T) {
	for _, side := range []string{"ABC", "AEF"} {
		t.Run(side, func(t *testing.T) {
			c := newGrowingCluster(t, "EF")
			require.NoError(t, c.setVoters("AEF"))
			c.waitForJointRecord("A")
			c.partitionNetwork(side)
			c.requireNoNewEpoch()
			require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLearner))
			c.healNetwork()
			c.waitForVoters("AEF")
		})
	}
}

func TestJointRecordWaitsForAcknowledgementsAfterItBecameDue(t *testing.T) {
	c := newCluster(t, 5)
	c.stopVoters("CE")
	require.NoError(t, c.setVoters("ACE"), "C and E still look healthy")
	c.advanceTime(5 * time.Second)
	c.saveBatch("A")
}

func TestChangeSurvivesFaultAtEveryStep(t *testing.T) {
	faults := map[string]func(c *testCluster){
		"KilledWriter": func(c *testCluster) { c.stopVoters("A") },
		"PowerLoss": func(c *testCluster) {
			for _, v := range c.voters {
				v.disk.store = v.disk.store[:v.disk.Base.Index]
			}
			c.startVoters("ABCDEF")
		},
	}
	for name, inject := range faults {
		for _, names := range []string{"ABCDEF", "AEF", "DEF"} {
			t.Run(name+"/"+names, func(t *testing.T) {
				for delay, isComplete := time.Duration(0), false; !isComplete; delay += stepDuration {
					c := newGrowingCluster(t, "DEF")
					require.NoError(t, c.setVoters(names))
					c.waitUntil("the change has begun", func() bool { return c.getSavedMembership().IsChanging() })
					c.advanceTime(delay)
					isComplete = !c.getSavedMembership().IsChanging()
					inject(c)
					c.waitForVoters(names)
					c.saveBatch(c.waitForWriter(names).Name)
				}
			})
		}
	}
}

// B needs the vote of C under its joint record, and C cannot stand under its later one.
func TestRemovedVoterPassesOnTheLastRecord(t *testing.T) {
	c := newGrowingCluster(t, "F")
	require.NoError(t, c.setVoters("ABF"))
	c.waitForLastRecord("A")
	c.shipOnlyTo("C")
	c.stopVoters("A")
	c.healNetwork()
	c.waitForVoters("ABF")
}

// The latest log has only the joint record, under which a cold start needs B or C. Both receive the last record of an earlier epoch (K469).
func TestColdStartCountsVotersWhoseRemovalIsLost(t *testing.T) {
	c := newGrowingCluster(t, "EF")
	require.NoError(t, c.setVoters("AEF"))
	c.waitForLastRecord("A")
	c.dropUnless(func(p packet) bool { return p.isWithin("BCEF") && !p.isAppend() })
	c.waitUntil("a new voter has an unsaved epoch", func() bool {
		return slices.ContainsFunc(c.getVoters("EF"), func(v *testVoter) bool {
			return v.machine.writer != nil && v.machine.disk.confirmed == v.machine.log.getLastIndex()
		})
	})
	c.stopVoters("ABCEF")
	c.startVoters("ABC")
	c.getMachine("A").Stop()
	c.healNetwork()
	c.waitUntil("B and C have the last record", func() bool {
		return !isJoint(c.getMachine("B").peers.getVoters()) && !isJoint(c.getMachine("C").peers.getVoters())
	})
	c.startVoters("AEF")
	c.waitForVoters("AEF")
}

// C needs the vote of A, A needs those of the learners under its joint record, and only they hold a batch of the last epoch.
func TestLearnersPassOnALaterEpoch(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	require.NoError(t, c.setVoters("ABCDEF"))
	c.waitForJointRecord("A")
	c.partitionNetwork("A", "BCDEF")
	c.waitForRole("B", RoleWriter)
	c.shipOnlyTo("DEF")
	c.stopVoters("B")
	c.healNetwork()
	c.waitForVoters("ABCDEF")
}

func TestForceQuorumUnderJointRecordNeedsBothMajorities(t *testing.T) {
	c := newGrowingCluster(t, "EF")
	require.NoError(t, c.setVoters("AEF"))
	c.waitForLastRecord("A")
	c.partitionNetwork("AEF", "BC")
	c.waitForVoters("AEF")
	saved := c.saveBatch("A")
	c.stopVoters("AEF")
	c.healNetwork()
	c.startVoters("BC")
	c.requireNoNewEpoch()
	_, _, err := c.getMachine("B").ForceQuorum()
	require.ErrorContains(t, err, "2 of the 3 old voters and 2 of the 3 new voters")

	c.startVoters("EF")
	c.requireNoNewEpoch()
	_, _, err = c.getMachine("E").ForceQuorum()
	require.NoError(t, err)
	c.saveBatch(c.waitForWriter("EF").Name)
	c.waitForPublication("EF", saved)
}

// After a forced start without C, every majority of the old voters includes B. The new voters can still save batches without it.
func TestNoMinorityOfOldVotersSufficesUnderJointRecord(t *testing.T) {
	voters := []batch.Voter{
		{Name: "A", Region: "east", Incarnation: batch.Incarnation{1}},
		{Name: "B", Region: "west", Incarnation: batch.Incarnation{2}, Transition: batch.TransitionOutgoing},
		{Name: "C", Region: "europe", Transition: batch.TransitionOutgoing},
		{Name: "E", Region: "west", Incarnation: batch.Incarnation{3}, Transition: batch.TransitionIncoming},
		{Name: "F", Region: "europe", Incarnation: batch.Incarnation{4}, Transition: batch.TransitionIncoming},
	}
	record := membershipRecord{Membership: &batch.Membership{Voters: voters}}
	for names, expected := range map[string]bool{"B": false, "AB": false, "AE": true} {
		require.Equal(t, expected, record.needsOneOf(func(voter batch.Voter) bool { return strings.Contains(names, voter.Name) }), names)
	}
}

func TestChangeCannotBeAmendedUnderJointRecord(t *testing.T) {
	c := newGrowingCluster(t, "EF")
	require.NoError(t, c.setVoters("AEF"))
	c.waitForJointRecord("A")
	require.ErrorIs(t, c.setVoters("ABC"), ErrChangeInProgress)
	require.NoError(t, c.setVoters("AEF"))
}

func TestDelayedChangeDoesNotUndoALaterOne(t *testing.T) {
	c := newGrowingCluster(t, "")
	delayed := c.newVoterChange(c.getVoter("A"), "ABCDEF")
	for _, names := range []string{"ABCDEF", "ABC"} {
		require.NoError(t, c.setVoters(names))
		c.advanceTime(time.Second)
	}
	_, err := c.getMachine("A").ChangeVoters(delayed)
	require.ErrorContains(t, err, "another administrator has changed the voters")
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	c := newCluster(t, 6)
	c.stopVoters("EF")
	c.advanceTime(3 * time.Second)
	slots := c.getVoter("A").slots
	for expected, change := range map[string]VoterChange{
		`"G" is not a voter`:         {RemovedName: "G"},
		"--rollback-tolerance 0":     {RemovedName: "F"},
		"not 7":                      {Slots: []config.Slot{newSlot("G", "asia")}},
		"not 0":                      {RemovesOthers: true},
		"needs another name":         {Slots: []config.Slot{newSlot("F", "asia")}},
		"would not survive its loss": {Slots: slots[1:5], RemovesOthers: true},
		"keeps the address F:1":      {Slots: append(slices.Clone(slots[:5]), config.Slot{Name: "G", Region: "asia", Address: "F:1"}), RemovesOthers: true},
		"share a name":               {Slots: append(slices.Clone(slots), newSlot("A", "asia")), RemovesOthers: true},
	} {
		_, err := c.getMachine("A").ChangeVoters(change)
		require.ErrorContains(t, err, expected)
	}
	for range 2 {
		changeCount, err := c.getMachine("A").ChangeVoters(VoterChange{RemovedName: "F", WaivesRollbackTolerance: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, changeCount)
		c.waitForVoters("ABCDE")
	}
	c.stopVoters("C")
	c.advanceTime(3 * time.Second)
	require.ErrorContains(t, c.setVoters("ACE"), "would have no quorum, because these are not admitted and running: C, E")
}
