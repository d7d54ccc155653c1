package voter_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/wal"
)

// smallLimits retains so little that a voter that misses a few batches must catch up from its peers' stores.
var smallLimits = consensus.Limits{WindowSize: 64 << 10, RetainedSize: 16 << 10}

func (n *testNode) failNextWriteSync() {
	n.fs.FailNextSync(faultfs.OutcomePersist, func(_ string, data []byte) bool { return wal.HasDataChange(data) })
}

func (c *testCluster) restartAllAfterPowerLoss() {
	for _, n := range c.nodes {
		n.crashNode()
		require.NoError(c.t, n.fs.CutPower(faultfs.OutcomeVanish))
	}
	for _, n := range c.nodes {
		n.startNode()
	}
	c.waitForAdmission(c.nodes...)
}

// requireOutcomes checks that every node has exactly the saved keys.
func (c *testCluster) requireOutcomes(keys map[forward.Outcome][]string) {
	require.Empty(c.t, keys[forward.Unknown])
	c.waitForKeys(slices.Concat(keys[forward.Saved], c.nodes[0].saveKeys("last", 1)), c.nodes...)
	for _, n := range c.nodes {
		require.False(c.t, slices.ContainsFunc(keys[forward.Refused], n.hasKey), "%s has a refused key", n.config.Name)
	}
}

func TestSavedWritesSurvivePowerLossOnAllVoters(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	var keys []string
	for _, n := range c.nodes {
		keys = append(keys, n.saveKeys(n.config.Name, 100)...)
	}
	c.restartAllAfterPowerLoss()
	c.waitForKeys(keys, c.nodes...)
}

func TestWriterCrashUnderLoadLosesNoSavedWrite(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	stopLoad := followers[0].startLoad()
	writer.crashNode()
	c.waitForAdmission(followers...)
	writer.startNode()
	c.waitForAdmission(c.nodes...)
	c.requireOutcomes(stopLoad())
}

func TestWriteWhoseSyncFailedIsRefusedAndNeverAppears(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	staleCount := followers[0].liveness.GetState().StaleCount
	writer.failNextWriteSync()
	result := followers[0].putKey("refused")
	require.Equal(t, forward.Refused, result.Outcome)
	require.ErrorContains(t, result.Err, "storage failure on voter "+writer.config.Name)

	c.waitForAdmission(c.nodes...)
	state := followers[0].liveness.GetState()
	require.Greater(t, state.StaleCount, staleCount)
	require.Contains(t, state.LastStaleReason, "storage failure on voter "+writer.config.Name)
	c.restartAllAfterPowerLoss()
	c.requireOutcomes(map[forward.Outcome][]string{forward.Refused: {"refused"}})
}

func TestSyncFailureOnMajorityRecoversWithoutOperator(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	stopLoad, epoch := writer.startLoad(), writer.store.GetHead().Epoch
	for _, n := range followers {
		n.failNextWriteSync()
	}
	testnode.WaitUntil(c.t, "a cold start has succeeded", func() bool { return writer.store.GetHead().Epoch > epoch })
	c.waitForAdmission(c.nodes...)
	c.requireOutcomes(stopLoad())
}

func TestVoterWithFullDiskRejoinsWhenSpaceReturns(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	full := followers[0]
	full.fs.SetFull(true)
	stopLoad := writer.startLoad()
	testnode.WaitUntil(c.t, "the voter reports its failure", func() bool { return strings.Contains(full.liveness.GetState().Reason, "storage failure") })
	keys := stopLoad()
	require.Empty(t, keys[forward.Refused])
	c.waitForKeys(full.saveKeys("while-full", 10), full)

	full.crashNode()
	full.startNode()
	testnode.WaitUntil(c.t, "the voter still reports its failure", func() bool { return strings.Contains(full.liveness.GetState().Reason, "storage failure") })
	full.fs.Heal()
	c.waitForAdmission(c.nodes...)
	c.requireOutcomes(keys)
}

func TestVoterRepairsItsDiskFromPeers(t *testing.T) {
	for name, damage := range map[string]func(n *testNode, backup *faultfs.Memory){
		"empty":      func(n *testNode, _ *faultfs.Memory) { n.fs = faultfs.NewMemory(0) },
		"old":        func(n *testNode, backup *faultfs.Memory) { n.fs = backup },
		"bad sector": func(n *testNode, _ *faultfs.Memory) { n.fs.SetUnreadable("/data/wal/00000000.wal", 0, syscall.ENODATA) },
		"corrupt": func(n *testNode, _ *faultfs.Memory) {
			for _, path := range n.fs.ListFiles() {
				for offset := uint64(1100); offset < 1<<16; offset += 4096 {
					require.NoError(n.cluster.t, n.fs.FlipBit(path, 8*offset))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, smallLimits)
			writer, followers := c.splitRoles()
			damaged, backup := followers[0], followers[0].fs.Clone(0)
			stopLoad := writer.startLoad()
			damaged.crashNode()
			damage(damaged, backup)
			damaged.startNode()
			c.waitForAdmission(c.nodes...)
			keys := stopLoad()

			// The repaired voter is now needed for every quorum.
			writer.crashNode()
			c.waitForAdmission(followers...)
			c.waitForKeys(slices.Concat(keys[forward.Saved], damaged.saveKeys("after", 10)), followers...)
		})
	}
}

func TestGracefulShutdownRefusesNoWrite(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	stopLoad := followers[0].startLoad()
	writer.voter.Leave(t.Context())
	writer.crashNode()
	c.waitForAdmission(followers...)
	keys := stopLoad()
	require.Len(t, keys, 1)
	c.waitForKeys(keys[forward.Saved], followers...)
}

func TestRestoredVoterIsNotAdmitted(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	c.waitForKeys(c.nodes[0].saveKeys("key", 1), c.nodes...)
	restored := c.nodes[0]
	_, err := restored.store.Sync()
	require.NoError(t, err)
	for _, n := range c.nodes {
		n.crashNode()
	}
	restored.startNode()
	testnode.WaitUntil(c.t, "the voter seeks a writer", func() bool { return strings.HasPrefix(restored.voter.GetStatus().StaleReason, "no writer") })
	require.False(t, restored.voter.GetStatus().Admitted)
}

func TestClusterStartsAfterPowerLossWithOneFullDisk(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	full, others := c.splitRoles()
	keys := full.saveKeys("before", 100)
	for _, n := range slices.Concat(others, []*testNode{full}) {
		n.crashNode()
		require.NoError(t, n.fs.CutPower(faultfs.OutcomeVanish))
	}
	full.fs.SetFull(true)
	for _, n := range c.nodes {
		n.startNode()
	}
	c.waitForAdmission(others...)
	c.waitForKeys(slices.Concat(keys, others[0].saveKeys("after", 10)), others...)
	full.fs.Heal()
	c.waitForAdmission(c.nodes...)
}
