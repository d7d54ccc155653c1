package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// K1320. B could become the writer, and would complete a removal that has begun.
func TestRemovalThatMustWaitIsRefusedBesideAVoterOfThePreviousRelease(t *testing.T) {
	for _, abandonsHistory := range []bool{false, true} {
		c := newCluster(t, 4)
		c.setArchiveStates("B", previousReleaseArchiveState)
		c.setArchiveStates("AC", newArchiveState(10, 100))
		c.setArchiveStates("D", newArchiveState(1, 500))
		change := VoterChange{RemovedName: "D", WaivesRollbackTolerance: true, ExpectedChangeCount: c.getSavedMembership().ChangeCount}
		_, err := c.getMachine("A").ChangeVoters(change)
		require.ErrorIs(t, err, ErrHistoryNotCopied)
		if change.AbandonsHistory = abandonsHistory; !abandonsHistory {
			c.setArchiveStates("C", newArchiveState(1, 500))
		}
		_, err = c.getMachine("A").ChangeVoters(change)
		require.NoError(t, err)
		c.waitForVoters("ABC")
	}
}
