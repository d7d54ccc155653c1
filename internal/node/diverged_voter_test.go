package node_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestDivergedVoterServesNoStaleReadAfterARestart(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	c.environment.ResumeDirectory = ""
	stopVoters := func() { require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]())) }
	startVoters := func() {
		for index := range c.voters {
			c.startVoter(index)
		}
		for index, n := range c.nodes {
			c.waitForSlot(index, consensus.StateAdmitted, nil)
			waitUntilServing(t, n)
		}
	}
	stopVoters()
	for _, settings := range c.voters {
		require.NoError(t, os.CopyFS(settings.DataDirectory+"-copy", os.DirFS(settings.DataDirectory)))
	}
	diverged := *c.voters[2]
	startVoters()
	stopVoters()
	for index, settings := range c.voters[:2] {
		settings.DataDirectory += "-copy"
		c.startVoter(index)
	}
	c.waitForSlot(0, consensus.StateAdmitted, func(ctx context.Context, client peerpb.AdminClient) error {
		_, err := client.ForceQuorum(ctx, &peerpb.ForceQuorumRequest{})
		return err
	})

	n, err := voternode.OpenVoter(&diverged, c.environment)
	require.NoError(t, err)
	require.ErrorIs(t, n.Run(testnode.NewContext(t)), consensus.ErrDiverged)
	stopVoters()
	n, _ = c.startOpenedNode(voternode.OpenVoter(&diverged, c.environment))
	require.ErrorIs(t, n.GetService().CheckServing(), service.ErrUnavailable)
}
