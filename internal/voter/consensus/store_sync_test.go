package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncOfTheStoreAfterACatchUpHasItsOwnTimeout(t *testing.T) {
	c := newCluster(t, 3)
	v := c.getVoter("C")
	for !v.machine.IsDiskIdle() {
		c.runStep()
	}
	v.isDiskStalled = true
	v.machine.CompleteCatchUp(v.disk.getHead())
	c.advanceTime(hungStoreTimeout - time.Second)
	require.False(t, v.machine.GetStatus().Failed)
	c.advanceTime(2 * time.Second)
	require.Contains(t, v.machine.GetStaleReason(), "a sync of the store has not completed")

	v.isDiskStalled = false
	c.waitForAdmission("ABC")
}
