package voter_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestPassingReadErrorInTheLogsOfAMajorityLosesNothing(t *testing.T) {
	for _, name := range []string{"identity", "00000000.wal"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, smallLimits)
			keys := c.nodes[0].saveKeys("before", 10)
			for _, n := range c.nodes {
				n.crashNode()
				require.NoError(t, n.fs.CutPower(faultfs.OutcomeVanish))
			}
			for _, n := range c.nodes[:2] {
				n.fs.SetUnreadable("/data/wal/"+name, 0, syscall.EIO)
				n.startNode()
				testnode.WaitUntil(t, "the voter reports the error", func() bool { return strings.Contains(n.voter.GetStatus().StaleReason, name) })
				n.fs.Heal()
			}
			c.nodes[2].startNode()
			c.waitForAdmission(c.nodes...)
			c.waitForKeys(keys, c.nodes...)
		})
	}
}

func TestUnreadableIdentityOfOneVoterBlocksNoColdStart(t *testing.T) {
	c := startCluster(t, smallLimits)
	keys := c.nodes[0].saveKeys("before", 10)
	c.nodes[2].fs.SetUnreadable("/data/wal/identity", 0, syscall.EIO)
	c.restartAllAfterPowerLoss()
	c.waitForAdmission(c.nodes...)
	c.waitForKeys(keys, c.nodes...)
}

func TestFullDiskWithoutALogBlocksNoColdStart(t *testing.T) {
	for name, loseLog := range map[string]func(*testing.T, *testNode){
		"blank disk":       func(_ *testing.T, n *testNode) { n.fs = faultfs.NewMemory(0) },
		"corrupt identity": func(t *testing.T, n *testNode) { require.NoError(t, n.fs.FlipBit("/data/wal/identity", 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, smallLimits)
			keys := c.nodes[0].saveKeys("before", 10)
			for _, n := range c.nodes {
				n.crashNode()
				require.NoError(t, n.fs.CutPower(faultfs.OutcomeVanish))
			}
			loseLog(t, c.nodes[2])
			c.nodes[2].fs.SetFull(true)
			for _, n := range c.nodes {
				n.startNode()
			}
			c.waitForAdmission(c.nodes[:2]...)
			keys = append(keys, c.nodes[0].saveKeys("after", 10)...)
			require.False(t, c.nodes[2].voter.GetStatus().Intact)

			c.nodes[2].fs.SetFull(false)
			c.waitForAdmission(c.nodes...)
			c.waitForKeys(keys, c.nodes...)
		})
	}
}
