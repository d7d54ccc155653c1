package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// newSettledCluster is newWideAreaCluster once every follower has qualified as successor.
func newSettledCluster(t *testing.T) *testCluster {
	c := newWideAreaCluster(t)
	c.advanceTime(2 * successorTrialDuration)
	return c
}

// measureOutage runs for duration, and returns the longest time in which no batch with an entry was saved.
func (c *testCluster) measureOutage(duration time.Duration) (longest time.Duration) {
	saveTime := c.now
	for end := c.now + duration; c.now < end; {
		savedCount := len(c.journal)
		c.runStep()
		if slices.ContainsFunc(c.journal[savedCount:], hasEntries) {
			saveTime = c.now
		}
		longest = max(longest, c.now-saveTime)
	}
	return longest
}

func hasEntries(b batch.Batch) bool {
	for range b.GetEntries() {
		return true
	}
	return false
}

// blockLinks drops every message on the directed links, which are written as "AC" for A to C and separated by spaces.
func (c *testCluster) blockLinks(links string) {
	c.dropUnless(func(p packet) bool { return !strings.Contains(links, p.from.Name+p.to.Name) })
}

// dropEntries loses the batches with entries that senders ship to recipients, as links that lose large packets do.
func (c *testCluster) dropEntries(senders, recipients string) {
	c.dropUnless(func(p packet) bool {
		return !p.isAppend() || !p.isFrom(senders) || !p.isTo(recipients) || !hasEntries(p.message.(*Append).Batch)
	})
}

func (c *testCluster) setDisksStalled(names string, isStalled bool) {
	for _, v := range c.getVoters(names) {
		v.isDiskStalled = isStalled
	}
}

// Each fault lasts, and leaves a majority of healthy voters that are connected in both directions. The durations are virtual.
func TestConnectedMajoritySavesUnderLastingFaults(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(*testCluster)
		maxOutage     time.Duration
		maxEpochCount uint64
	}{
		"the writer cannot send to its quorum": {func(c *testCluster) { c.stopVoters("E"); c.blockLinks("AC AD") }, 2 * time.Second, 2},
		"one voter hears the best candidate":   {func(c *testCluster) { c.blockLinks("AB AC AE CB") }, 2 * time.Second, 4},
		"the restarted writer cannot send to other regions": {func(c *testCluster) {
			c.blockLinks("AC AD AE")
			c.restartProcesses("A")
		}, 2 * time.Second, 2},
		"the best candidates do not hear each other": {func(c *testCluster) {
			c.blockLinks("AB AD AE BC CA CB EA")
			c.restartProcesses("A")
		}, 2500 * time.Millisecond, 4},
		"a preferred voter reaches only the writer": {func(c *testCluster) {
			c.stopVoters("A")
			c.blockLinks("BD DB BE EB")
		}, 2 * time.Second, 2},
		"the writer's large batches are lost":           {func(c *testCluster) { c.dropEntries("A", "CDE") }, 3500 * time.Millisecond, 2},
		"the preferred region's large batches are lost": {func(c *testCluster) { c.dropEntries("AB", "CDE") }, 7 * time.Second, 3},
		"both disks of the preferred region hang":       {func(c *testCluster) { c.setDisksStalled("AB", true) }, 1700 * time.Millisecond, 2},
		"the writer's disk hangs, and it reaches a bare quorum": {func(c *testCluster) {
			c.setDisksStalled("A", true)
			c.blockLinks("AD DA AE EA")
		}, 6 * time.Second, 2},
		"a voter whose disk hangs would support a shorter log": {func(c *testCluster) {
			c.stopVoters("D")
			c.setDisksStalled("C", true)
			c.advanceTime(2 * diskStallTimeout)
			c.dropUnless(func(p packet) bool { return !p.isAppend() })
			c.proposeBatch("A")
			c.advanceTime(2 * stepDuration)
			c.setPaused("A", true)
			c.advanceTime(2 * time.Second)
			c.setPaused("A", false)
			c.healNetwork()
		}, 2 * time.Second, 2},
		"the writer's quorum needs a disk that hangs": {func(c *testCluster) {
			c.setDisksStalled("C", true)
			c.blockLinks("AD DA AE EA")
		}, 6500 * time.Millisecond, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSettledCluster(t)
			test.injectFault(c)
			require.LessOrEqual(t, c.measureOutage(25*time.Second), test.maxOutage)
			require.LessOrEqual(t, c.journal[len(c.journal)-1].GetEpoch(), test.maxEpochCount)
		})
	}
}

func TestStallOfEveryDiskCausesNoElection(t *testing.T) {
	c := newSettledCluster(t)
	for _, duration := range []time.Duration{1100 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		c.setDisksStalled("ABCDE", true)
		c.advanceTime(duration)
		c.setDisksStalled("ABCDE", false)
		c.advanceTime(2 * successorTrialDuration)
		require.Len(t, c.writers, 1, "stall of %v", duration)
	}
}

// On an overloaded machine, each direction of a link delivers its messages in bursts. Here a round trip takes up to 1.5 s.
func TestDelaysInBothDirectionsCauseNoElection(t *testing.T) {
	c := newCluster(t, 3)
	c.stopVoters("C")
	for range 5 {
		for _, duration := range []time.Duration{450 * time.Millisecond, 750 * time.Millisecond} {
			for _, sender := range []string{"A", "B"} {
				c.route = func(p packet) routing {
					if p.isFrom(sender) {
						return hold
					}
					return deliver
				}
				c.advanceTime(duration)
				c.releaseHeld()
			}
			c.healNetwork()
			c.advanceTime(2 * ReportInterval)
		}
	}
	require.Len(t, c.writers, 1)
}

func TestStalledWriterThatEveryQuorumNeedsDoesNotHandOver(t *testing.T) {
	c := newSettledCluster(t)
	c.stopVoters("CD")
	c.delayWriterSync(3 * diskStallTimeout)
	pending := c.getMachine("A").log.getBatch(c.getMachine("A").log.getLastIndex())
	require.Equal(t, RoleWriter, c.getMachine("A").getRole())
	c.waitForPublication("ABE", pending)
}

func TestSecondProcessIsNotAdmittedWhileTheOthersHaveNoQuorum(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"a region is down": func(c *testCluster) {
			c.stopVoters("CD")
			c.advanceTime(5 * time.Second)
		},
		"a region's disks have just hung": func(c *testCluster) { c.setDisksStalled("CD", true) },
	} {
		c := newSettledCluster(t)
		c.startVoters(c.cloneVoter("E"))
		c.advanceTime(time.Second)
		injectFault(c)
		c.setPaused("E", true)
		c.advanceTime(time.Second)
		c.setPaused("E", false)
		require.Less(t, c.measureOutage(10*time.Second), 2*time.Second, name)
	}
}

func TestAdmissionNeedsAcknowledgementsFromAfterTheCatchUp(t *testing.T) {
	c := newSettledCluster(t)
	second := c.getVoter(c.cloneVoter("E"))
	second.isDiskStalled = true // It holds no new batch, so it is not ready for its admission.
	c.setPaused("E", true)
	c.startVoters(second.Name)
	c.advanceTime(3 * time.Second)
	c.setDisksStalled("CD", true)
	c.advanceTime(3 * heartbeatInterval)
	second.isDiskStalled = false
	c.advanceTime(time.Second)
	c.setPaused("E", false)
	require.Less(t, c.measureOutage(10*time.Second), 2*time.Second)
}

func TestSecondProcessStartsNoCatchUpWhileItWaits(t *testing.T) {
	c := newCluster(t, 3)
	c.startVoters(c.cloneVoter("C"))
	c.advanceTime(5 * time.Second)
	require.Zero(t, c.getVoter("c").catchUpCount)
}

// newClusterWithOutdatedVoter returns a cluster whose writer F has replaced B, and a stopped copy of D from before that.
// The copy has a new address, so that neither knows the other's.
func newClusterWithOutdatedVoter(t *testing.T) (*testCluster, *testVoter) {
	c := newCluster(t, 5)
	c.stopVoters("D")
	c.replaceVoter("B", "F")
	_, _, err := c.getMachine("A").HandOver("F")
	require.NoError(t, err)
	c.waitForWriter("F")
	return c, c.getVoter(c.cloneVoter("D"))
}

func TestMovedVoterLearnsTheWritersAddressFromItsPeers(t *testing.T) {
	c, moved := newClusterWithOutdatedVoter(t)
	c.startVoters(moved.Name)
	c.waitForAdmission(moved.Name)
}

func TestMovedVoterFindsAReplacementInItsConfiguration(t *testing.T) {
	c, moved := newClusterWithOutdatedVoter(t)
	moved.slots[1] = c.getVoter("F").Slot
	c.partitionNetwork("ACEF", "dF")
	c.startVoters(moved.Name)
	c.waitForAdmission(moved.Name)
}

func TestEveryVoterNamesTheDiskThatAnUnsavedAdmissionRetires(t *testing.T) {
	c := newCluster(t, 5)
	c.stopVoters("E")
	c.wipeDisks(c.cloneVoter("E"))
	c.startVoters("e")
	c.waitUntil("A appends the admission", func() bool { return len(c.getMachine("A").log.records) > 1 })
	c.partitionNetwork("A")
	c.advanceTime(ReportInterval)
	c.stopVoters("e")
	c.healNetwork()
	c.startVoters("ABCDE")
	c.requireNoNewEpoch()
	for _, v := range c.getVoters("ABCDE") {
		require.Contains(t, v.machine.GetStaleReason(), "voter E is on a disk that was replaced", v.Name)
	}
	c.wipeDisks("E")
	c.startVoters("E")
	c.waitForAdmission("ABCDE")
}

func TestVoterThatIsNotHeardDoesNotStandAndNamesTheLinks(t *testing.T) {
	c := newCluster(t, 3)
	c.blockLinks("AB AC")
	c.stopVoters("C")
	c.advanceTime(2 * time.Second)
	require.Equal(t, "no writer: missing voters C", c.getMachine("A").GetStaleReason())
	c.blockLinks("AB AC BC CB")
	c.restartProcesses("C")
	c.advanceTime(2 * time.Second)
	require.Equal(t, "no writer: this voter's reports do not reach B, C", c.getMachine("A").GetStaleReason())
	require.EqualValues(t, 1, c.getMachine("A").state.Epoch)
}

// newClusterWithLastingCatchUp returns a cluster whose voter C stays in a catch-up until the network heals.
func newClusterWithLastingCatchUp(t *testing.T, voterCount int) *testCluster {
	c := newStoppedCluster(t, voterCount)
	c.limits.RetainedSize = 4 * batchOverhead
	c.startAll()
	c.dropUnless(isNoBatchToC)
	c.waitUntil("C is catching up", func() bool { return c.getMachine("C").GetStatus().CatchingUp })
	return c
}

func isNoBatchToC(p packet) bool { return !p.isAppend() || !p.isTo("C") }

func TestWriterWhoseQuorumNeedsACatchUpYieldsToAHealthyMajority(t *testing.T) {
	c := newClusterWithLastingCatchUp(t, 5)
	c.dropUnless(func(p packet) bool { return isNoBatchToC(p) && !p.isWithin("AD") && !p.isWithin("AE") })
	require.Less(t, c.measureOutage(25*time.Second), 3500*time.Millisecond)
}

func TestWritesResumeAfterACatchUpThatEveryQuorumNeeds(t *testing.T) {
	c := newClusterWithLastingCatchUp(t, 3)
	c.stopVoters("B")
	c.advanceTime(time.Minute)
	c.healNetwork()
	require.Less(t, c.measureOutage(10*time.Second), 2*time.Second)
}

// The permission of force-quorum ends with the election, so its winner must not step down.
func TestColdStartWaitsForTheCatchUpOfANamedVoter(t *testing.T) {
	c := newClusterWithLastingCatchUp(t, 3)
	c.stopVoters("B")
	c.startVoters("C")
	c.requireNoNewEpoch()
	_, _, err := c.getMachine("A").ForceQuorum()
	require.NoError(t, err)
	c.waitForRole("A", RoleWriter)
	c.advanceTime(2 * forceQuorumDuration)
	require.True(t, c.getMachine("C").GetStatus().CatchingUp)
	c.healNetwork()
	c.saveBatch(c.waitForWriter("A").Name)
}

func TestVoterIsAdmittedWhileEverySyncIsOverdue(t *testing.T) {
	c := newCluster(t, 3)
	c.startVoters("C")
	c.waitUntil("C is admitted", func() bool {
		for _, v := range c.voters {
			v.isDiskStalled = v.machine.disk.getOutstandingLatency(v.machine.now) < 3*diskStallTimeout/2
		}
		return c.getMachine("C").GetStatus().Admitted
	})
}

func TestCatchUpPrefersSourcesThatHearTheVoter(t *testing.T) {
	c := newQuietCluster(t, 5)
	c.blockLinks("CA CD")
	c.advanceTime(2 * ElectionTimeout)
	require.Equal(t, []string{"B:1", "E:1", "D:1", "A:1"}, c.getMachine("C").ListCatchUpSources())
}

// The batches of A reach only one voter, which is isolated by an earlier failure. No other log can win an election (K812).
func TestFailedWriterStandsAfterAnotherIsolatedVoter(t *testing.T) {
	for _, name := range []string{"B", "C", "D"} {
		c := newCluster(t, 4)
		c.dropUnless(func(p packet) bool { return !p.isAppend() || !p.isFrom("A") || p.isTo(name) })
		c.getMachine(name).isolationEndTime = time.Hour
		c.waitUntil("a later epoch saves a batch", func() bool { return c.journal[len(c.journal)-1].GetEpoch() > 1 })
		require.LessOrEqual(t, c.journal[len(c.journal)-1].GetEpoch(), uint64(3), "A won again after an epoch that saved nothing, instead of %s", name)
	}
}

// K1420: each attempt lengthened the supporters' logs by a few batches, beyond that of the last candidate.
func TestExtensionThatArrivesOutOfOrderIsTakenWhole(t *testing.T) {
	c := newQuietCluster(t, 5)
	c.saveBatch("A")
	c.partitionNetwork("AB")
	var unsaved []batch.Batch
	for range 3 {
		unsaved = append(unsaved, c.proposeBatch("A"))
		c.advanceTime(5 * stepDuration)
	}
	c.advanceTime(2 * ElectionTimeout)

	m := c.getMachine("C")
	require.True(t, m.isSeekingWriter())
	for _, b := range slices.Backward(unsaved) {
		m.Receive(&Append{Epoch: NoWriterEpoch, Batch: b})
	}
	require.Equal(t, unsaved[2].GetPosition(), m.log.getLast())
}

func TestSplitVoteAfterFailedElectionsEndsWithinTwoSeconds(t *testing.T) {
	c := newSettledCluster(t)
	c.stopVoters("AB")
	// The first two elections fail at once, and double the timeout of the third, in which C and D split the vote.
	for range 3 {
		for _, v := range c.getVoters("CD") {
			v.machine.becomeCandidate(nil)
		}
	}
	var err error
	if outage := c.measureOutage(15 * time.Second); outage > 2*time.Second {
		require.Less(t, outage, 5*time.Second)
		err = fmt.Errorf("no write was saved for %v", outage)
	}
	knownbug.ExpectFailure(t, "K1421", err, "no write was saved")
}
