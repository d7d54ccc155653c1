package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersThatPreferEachOthersRegionSettleOnOneWriter(t *testing.T) {
	c := newWideAreaCluster(t)
	c.preferredRegion = "west"
	for _, name := range []string{"A", "B"} {
		c.restartProcesses(name)
		c.advanceTime(5 * time.Second)
	}
	epochCount := len(c.writers)
	c.advanceTime(30 * time.Second)
	require.LessOrEqual(t, len(c.writers)-epochCount, 1, "changes of the writer in 30 s")
}
