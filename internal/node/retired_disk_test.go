package node_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestVoterRetiredOnAFullDiskServesNoStaleReadAfterARestart(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, c.stops[2]())
	replaced := c.voters[2]
	c.replaceSlot(2)

	disk, environment := faultfs.NewOS(1), c.environment
	disk.SetFull(true)
	environment.FS = disk
	returned, err := voternode.OpenVoter(replaced, environment)
	require.NoError(t, err)
	require.ErrorIs(t, returned.Run(testnode.NewContext(t)), consensus.ErrRetired)

	require.NoError(t, errors.Join(c.stops[0](), c.stops[1]()))
	isolated, _ := c.startOpenedNode(voternode.OpenVoter(replaced, c.environment))
	require.ErrorIs(t, isolated.GetService().CheckServing(), service.ErrUnavailable)
}
