package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestUnappliedBatchesAreCompleteOnlyBesideAQuorumThatHasNoOthers(t *testing.T) {
	c := newQuietCluster(t, 4)
	unsaved := c.shipBranch("B")
	c.stopVoters("A")
	c.startVoters("BCD")
	c.healNetwork()
	c.advanceTime(time.Second)
	batches, isComplete := c.getMachine("B").ListUnappliedBatches("D")
	require.True(t, isComplete)
	require.Equal(t, []batch.Batch{unsaved}, batches)
	_, isComplete = c.getMachine("C").ListUnappliedBatches("D")
	require.False(t, isComplete, "B has another batch")

	c.stopVoters("C")
	c.advanceTime(time.Second)
	_, isComplete = c.getMachine("B").ListUnappliedBatches("D")
	require.False(t, isComplete, "without a quorum")
}
