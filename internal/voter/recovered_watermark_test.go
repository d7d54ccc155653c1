package voter_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// K1141.
func TestVoterWithoutAMajorityAppliesOnlyTheSavedBatchesOfItsLogAfterAPowerLoss(t *testing.T) {
	c := startCluster(t, consensus.Limits{})
	writer, followers := c.splitRoles()
	keys := writer.saveKeys("saved", 20)
	c.waitForKeys(keys, c.nodes...)
	for _, n := range c.nodes {
		// Only a frame that is written after n has applied the keys records them as saved.
		laterIndex := n.store.GetHead().Index + 5
		testnode.WaitUntil(t, "later batches are saved", func() bool { return n.store.GetHead().Index >= laterIndex })
	}
	for _, n := range followers {
		n.crashNode()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	unsaved := txn.New(txn.NewPut([]byte("unsaved"), []byte("value of unsaved")))
	require.NotEqual(t, forward.Saved, writer.forwarder.Write(ctx, forward.Request{Transaction: unsaved}).Outcome)
	writer.crashNode()

	for _, n := range []*testNode{writer, followers[0]} {
		for range 2 {
			require.NoError(t, n.fs.CutPower(faultfs.OutcomeVanish))
			n.startNode()
			c.waitForKeys(keys, n)
			testnode.WaitUntil(t, "the store reaches the watermark", func() bool { return n.store.GetHead().Position == n.voter.GetStatus().Watermark })
			require.False(t, n.hasKey("unsaved"))
			n.crashNode()
		}
	}
}
