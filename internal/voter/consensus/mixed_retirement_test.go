package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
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

// K1372. AbandonsHistory applies only to D, so the change would still have to wait for the history of F.
func TestAbandonsHistoryStartsNoWaitBesideAVoterOfThePreviousRelease(t *testing.T) {
	c := newCluster(t, 6)
	c.setArchiveStates("C", previousReleaseArchiveState)
	c.setArchiveStates("ABDE", newArchiveState(10, 100))
	c.setArchiveStates("F", newArchiveState(1, 500))
	c.crashVoter("D")
	c.advanceTime(5 * time.Second)
	saved := c.getSavedMembership()
	slots := []config.Slot{convertToSlot(saved.Voters[0]), convertToSlot(saved.Voters[2]), convertToSlot(saved.Voters[4])}
	change := VoterChange{Slots: slots, RemovesOthers: true, WaivesRollbackTolerance: true, AbandonsHistory: true, ExpectedChangeCount: saved.ChangeCount}
	_, err := c.getMachine("A").ChangeVoters(change)
	require.ErrorIs(t, err, ErrHistoryNotCopied)

	c.setArchiveStates("E", newArchiveState(1, 500))
	_, err = c.getMachine("A").ChangeVoters(change)
	require.NoError(t, err)
	c.waitForVoters("ACE")
}
