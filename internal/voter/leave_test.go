package voter_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestVoterStaysUntilARebootedOneIsAdmitted(t *testing.T) {
	limits := consensus.DefaultLimits
	limits.ReservationDuration = time.Hour
	c := startCluster(t, limits)
	rebooted, leaving := c.nodes[0], c.nodes[1]
	rebooted.crashNode()
	rebooted.address = testnode.ReserveAddress(t) // The reservation of the earlier address delays the admission.
	rebooted.config.Voters = append(rebooted.config.Voters[1:3:3], rebooted.getSlot())
	rebooted.startNode()
	testnode.WaitUntil(t, "the voter awaits its admission", func() bool { return leaving.voter.GetStatus().Voters[0].State == consensus.StateJoining })

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	leaving.voter.Leave(ctx)
	require.False(t, leaving.voter.GetStatus().Stopping, "a stopping voter admits no other")

	rebooted.crashNode()
	testnode.WaitUntil(t, "the voter is missing", func() bool { return leaving.voter.GetStatus().Voters[0].State == consensus.StateMissing })
	leaving.voter.Leave(t.Context())
	require.True(t, leaving.voter.GetStatus().Stopping)
}
