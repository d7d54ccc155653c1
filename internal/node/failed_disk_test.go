package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestVoterWithAFailedDiskIsNotReportedAsAdmitted(t *testing.T) {
	t.Parallel()
	c, disk := startRestartableCluster(t, 3), faultfs.NewOS(1)
	require.NoError(t, c.stops[2]())
	c.environment.FS = disk
	c.startVoter(2)
	isAdmitted := func() bool { return c.nodes[2].GetService().GetStatus().IsAdmitted }
	testnode.WaitUntil(t, "the voter is admitted", isAdmitted)

	disk.SetFull(true)
	defer disk.Heal()
	c.waitForSlot(2, consensus.StateFailed, nil)
	require.False(t, isAdmitted())
}
