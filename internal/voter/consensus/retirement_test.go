package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestRemovalWaitsUntilEveryNewVoterHasTheHistory(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	c.getMachine("D").SetArchiveState(ArchiveState{CopiesHistory: true})
	c.getMachine("E").SetArchiveState(ArchiveState{CopiesHistory: true})
	require.NoError(t, c.setVoters("DEF"))
	for _, name := range []string{"D", "E"} {
		c.advanceTime(10 * time.Second)
		require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))
		c.getMachine(name).SetArchiveState(ArchiveState{})
	}
	c.waitForVoters("DEF")
}

func TestRemovalWaitsUntilOneNewVoterHasSpaceForTheHistory(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	for _, name := range []string{"D", "E", "F"} {
		c.getMachine(name).SetArchiveState(ArchiveState{LacksHistorySpace: true})
	}
	require.NoError(t, c.setVoters("DEF"))
	c.advanceTime(10 * time.Second)
	require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))
	c.getMachine("E").SetArchiveState(ArchiveState{}) // Its archive is disabled.
	c.advanceTime(10 * time.Second)
	require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))
	for _, name := range []string{"D", "F"} {
		c.getMachine(name).SetArchiveState(ArchiveState{AwaitsHistoryListing: true})
	}
	c.advanceTime(10 * time.Second)
	require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))
	c.getMachine("D").SetArchiveState(ArchiveState{LacksHistorySpace: true})
	c.getMachine("E").SetArchiveState(ArchiveState{HasAllHistory: true})
	c.waitForVoters("DEF")
}

func TestRepeatWithAbandonsHistoryCompletesTheRemoval(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	c.getMachine("D").SetArchiveState(ArchiveState{CopiesHistory: true})
	require.NoError(t, c.setVoters("DEF"))
	c.advanceTime(10 * time.Second)
	slots := convertToSlots(listNewSlots(c.getSavedMembership().Voters))
	_, err := c.getMachine("A").ChangeVoters(VoterChange{Slots: slots, RemovesOthers: true, AbandonsHistory: true})
	require.NoError(t, err)
	c.waitForVoters("DEF")
}

func TestReplacementWaitsForTheHistoryOfARunningVoterOrOfTheLastCompleteOne(t *testing.T) {
	c := newGrowingCluster(t, "")
	writer := c.getMachine("A")
	c.getMachine("B").SetArchiveState(ArchiveState{CopiesHistory: true})
	c.advanceTime(time.Second)
	require.ErrorIs(t, writer.CheckReplacement("C"), ErrHistoryNotCopied)
	require.NoError(t, writer.CheckReplacement("B"))
	require.Equal(t, []string{"B"}, writer.GetStatus().ListUnreadyVoters())

	c.crashVoter("C")
	c.advanceTime(5 * time.Second)
	require.NoError(t, writer.CheckReplacement("C"))
	writer.SetArchiveState(ArchiveState{CopiesHistory: true})
	c.advanceTime(time.Second)
	require.ErrorContains(t, writer.CheckReplacement("C"), "it is incomplete on A, B")
}

func TestRunningVoterThatIsNotAdmittedIsUnready(t *testing.T) {
	status := Status{Voters: []VoterStatus{
		{Voter: batch.Voter{Name: "A"}, State: StateAdmitted},
		{Voter: batch.Voter{Name: "B"}, State: StateJoining},
		{Voter: batch.Voter{Name: "C"}, State: StateCatchingUp},
		{Voter: batch.Voter{Name: "D", Transition: batch.TransitionLearner}, State: StateMissing},
	}}
	require.Equal(t, []string{"B", "C"}, status.ListUnreadyVoters())
}
