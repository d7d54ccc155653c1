package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayDiskTasks makes the disk tasks of the named voters take taskDuration. It must be called before each step.
func (c *testCluster) delayDiskTasks(names string, taskDuration time.Duration) {
	for _, v := range c.getVoters(names) {
		v.isDiskStalled = v.task == nil || v.machine.now < v.machine.disk.startTime+taskDuration
	}
}

func TestHandoverToARemoteVoterIsNotRepeatedWhileTheOtherDisksAreSlow(t *testing.T) {
	for taskDuration := 300 * time.Millisecond; taskDuration <= 1300*time.Millisecond; taskDuration += 200 * time.Millisecond {
		t.Run(taskDuration.String(), func(t *testing.T) {
			c := newWideAreaCluster(t)
			for range time.Minute / stepDuration {
				c.delayDiskTasks("ABCD", taskDuration)
				c.runStep()
			}
			require.EqualValues(t, 2, c.getMachine("E").state.Epoch)
			require.NotNil(t, c.findWriter("E"))
		})
	}
}

func TestElectionAfterAHandoverExpectsNoVoteOfAVoterThatReceivesNothing(t *testing.T) {
	c := newQuietCluster(t, 3)
	c.isQuiet = false
	c.blockLinks("AB CB")
	c.advanceTime(2 * ElectionTimeout)
	for range time.Minute / stepDuration {
		c.delayDiskTasks("A", 900*time.Millisecond)
		c.runStep()
	}
	require.EqualValues(t, 2, c.getMachine("C").state.Epoch)
	require.NotNil(t, c.findWriter("C"))
}

func TestSuccessorThatStopsIsReplacedWhileDisksAreSlow(t *testing.T) {
	for slowNames, maxOutage := range map[string]time.Duration{"A": 2 * time.Second, "ABCD": 10 * time.Second} {
		t.Run(slowNames, func(t *testing.T) {
			const taskDuration = 700 * time.Millisecond
			c := newSettledCluster(t)
			var successor string
			c.waitUntil("the successor is a candidate", func() bool {
				c.delayDiskTasks(slowNames, taskDuration)
				successor = c.getMachine("A").self.report.Handover.Successor
				return successor != "" && c.getMachine(successor).getRole() == RoleCandidate
			})
			c.stopVoters(successor)
			stopTime := c.now
			c.waitUntil("another voter is the writer", func() bool {
				c.delayDiskTasks(slowNames, taskDuration)
				return c.findWriter("ABCDE") != nil
			})
			require.LessOrEqual(t, c.now-stopTime, maxOutage)
		})
	}
}

func TestSlowVoterThatAloneConnectsTheOthersDoesNotStopWritesForGood(t *testing.T) {
	for _, taskDuration := range []time.Duration{1100 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		t.Run(taskDuration.String(), func(t *testing.T) {
			c := newQuietCluster(t, 3)
			c.isQuiet = false
			c.blockLinks("BC CB")
			getSavedIndexAfter := func(duration time.Duration) uint64 {
				for range duration / stepDuration {
					c.delayDiskTasks("A", taskDuration)
					c.runStep()
				}
				return c.getMachine("A").log.watermark.Index
			}
			for range 5 {
				previousIndex := getSavedIndexAfter(time.Second)
				require.Greater(t, getSavedIndexAfter(8*time.Second), previousIndex)
			}
		})
	}
}

func TestWriterThatEveryQuorumNeedsDoesNotHandOverDuringItsFirstSlowSync(t *testing.T) {
	c := newCluster(t, 3)
	c.blockLinks("BC CB")
	c.advanceTime(2 * successorTrialDuration)
	c.isQuiet = true
	c.proposeBatch("A")
	writer := c.getVoter("A")
	c.waitUntil("A confirms its last batch", func() bool { return writer.task != nil && len(writer.task.Batches) == 0 })
	writer.isDiskStalled = true
	c.advanceTime(3 * time.Second)
	require.EqualValues(t, 1, writer.machine.state.Epoch)
}

func TestSlowWriterKeepsItsRoleWhileNoOtherVoterReachesAQuorumWithoutIt(t *testing.T) {
	c := newCluster(t, 3)
	c.blockLinks("BC CB")
	c.advanceTime(2 * successorTrialDuration)
	for range 5 {
		savedCount := len(c.journal)
		for range 10 * time.Second / stepDuration {
			c.delayDiskTasks("A", 3*time.Second)
			c.runStep()
		}
		require.Greater(t, len(c.journal), savedCount)
	}
	require.Len(t, c.writers, 1)
}
