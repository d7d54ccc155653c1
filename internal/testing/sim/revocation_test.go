package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// The third voter acknowledges batches until the writer has applied the revocation, which may be that of another certificate.
func TestReplacementWaitsUntilAnEarlierRevocationIsApplied(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("isRevoked=", isRevoked), func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			writer, row := c.voters[0], clusterstate.Change{Table: clusterstate.Settings, Key: sequencer.VoterChangeSetting, Value: "1"}
			writer.applyDelay, c.voters[1].isReplaced = 300*time.Millisecond, true
			c.gateways[0].session.Submit(forward.Request{StateUpdate: peerpb.NewStateUpdate(row)}, func(result forward.Result) {
				require.NoError(t, result.Err)
				c.voters[2].isRevoked = isRevoked
			}, c.now)
			c.runSession(c.gateways[0])
			c.runFor(10 * time.Millisecond)
			require.NoError(t, writer.core.ReplaceVoter(regions[1], config.Slot{Name: "new", Region: regions[1], Address: "new:1"}))
			c.runFor(3 * time.Second)
			require.True(t, writer.core.CanPropose(), writer.core.GetStaleReason())
			require.Equal(t, !isRevoked, writer.store.GetHead().Membership.HasVoter("new"))
		})
	}
}
