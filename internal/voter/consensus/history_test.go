package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// handOverInSequence makes each of successorNames the writer in turn.
func (c *testCluster) handOverInSequence(successorNames string) {
	for _, name := range successorNames {
		c.advanceTime(time.Second)
		_, _, err := c.waitForWriter("ABC").machine.HandOver(string(name))
		require.NoError(c.t, err)
		c.waitForWriter(string(name))
	}
}

func TestDivergedVoterHaltsOnContactWithTheWriter(t *testing.T) {
	for name, test := range map[string]struct {
		successorNames     string
		newHistoryDuration time.Duration
	}{
		"shorter journal":                  {"", 10 * time.Second},
		"shorter journal and higher epoch": {"BABA", 20 * time.Second},
		"longer journal":                   {"", 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			backupOfA, backupOfB := c.getVoter("A").disk.cloneDisk(), c.getVoter("B").disk.cloneDisk()
			c.handOverInSequence(test.successorNames)
			c.advanceTime(6 * time.Second)
			c.stopVoters("C")
			c.mayDiverge = true
			c.getVoter("A").disk, c.getVoter("B").disk = backupOfA, backupOfB
			c.startVoters("AB")
			require.NoError(t, c.requestForcedQuorum("A"))
			writer := c.waitForWriter("AB")
			c.advanceTime(test.newHistoryDuration)

			c.startVoters("C")
			c.advanceTime(3 * time.Second)
			require.ErrorIs(t, c.getVoter("C").halt, ErrDiverged)
			c.waitForPublication("AB", c.saveBatch(writer.Name))
		})
	}
}

func TestWriterOutlastsADivergedVoterWithBatchesOfItsEpoch(t *testing.T) {
	for name, electors := range map[string]string{"it voted in that epoch": "ABC", "it missed that election": "AB"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			backupOfA, backupOfB := c.getVoter("A").disk.cloneDisk(), c.getVoter("B").disk.cloneDisk()
			c.partitionNetwork(electors)
			c.handOverInSequence("B")
			c.advanceTime(time.Second)
			c.inFlight = nil
			c.healNetwork()
			c.advanceTime(6 * time.Second)
			diverged := c.getMachine("C").self.report
			require.Equal(t, electors == "AB", diverged.Vote.IsZero())

			c.stopVoters("C")
			c.mayDiverge = true
			c.getVoter("A").disk, c.getVoter("B").disk = backupOfA, backupOfB
			c.startVoters("AB")
			require.NoError(t, c.requestForcedQuorum("A"))
			writer := c.waitForWriter("AB")
			require.Equal(t, diverged.Last.Epoch, writer.machine.state.Epoch)
			require.Greater(t, diverged.Watermark.Index, writer.machine.log.getLastIndex())

			c.startVoters("C")
			c.advanceTime(3 * time.Second)
			require.NoError(t, writer.halt)
			require.ErrorIs(t, c.getVoter("C").halt, ErrDiverged)
			c.waitForPublication("AB", c.saveBatch(writer.Name))
		})
	}
}

func TestEmptyVoterDelaysNoColdStart(t *testing.T) {
	for name, initialGroups := range map[string][]string{
		"first report from a current voter": {"ABCD", "ABCE"},
		"first report from an empty voter":  {"ABCD", "DE"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			c.handOverInSequence("BABABA")
			c.advanceTime(time.Second)
			// The power loss takes each store back to batch 1. The log has the later batches.
			for _, v := range c.getVoters("ABC") {
				disk := &v.disk
				disk.Base, disk.Batches = c.journal[0].GetPosition(), c.journal[1:]
				disk.store, disk.confirmedCount = c.journal[:1], len(disk.Batches)
				v.disk = disk.cloneDisk()
			}
			c.wipeDisks("DE")
			c.inFlight = nil
			c.partitionNetwork(initialGroups...)
			c.startVoters("ABCDE")
			c.advanceTime(2 * ReportInterval)
			c.healNetwork()
			c.advanceTime(3 * time.Second)
			require.NotNil(t, c.findWriter("ABC"))
		})
	}
}
