package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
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

// newArchiveState describes an archive of up to 1,000 bytes and a day, which holds size bytes after afterCursor.
func newArchiveState(afterCursor uint64, size int64) ArchiveState {
	return ArchiveState{HistoryCoverage: &coverage.Summary{
		Runs:    []coverage.Run{{Span: coverage.Span{AfterCursor: afterCursor, LastCursor: coverage.MaxCursor}, NewerSize: size}},
		MaxSize: 1000, MaxAge: 24 * time.Hour, PurgeCursor: batch.Genesis.Cursor,
	}}
}

func TestRemovalWaitsUntilOneNewVoterHasSpaceForTheHistory(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	c.getMachine("B").SetArchiveState(newArchiveState(10, 900))
	c.getMachine("C").SetArchiveState(newArchiveState(10, 900))
	require.NoError(t, c.setVoters("DEF"))
	for _, state := range []ArchiveState{{LacksHistorySpace: true}, {}, newArchiveState(11, 899)} {
		for _, name := range []string{"D", "E", "F"} {
			c.getMachine(name).SetArchiveState(state)
		}
		c.advanceTime(10 * time.Second)
		require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))
		require.Equal(t, []string{"B", "C"}, c.getMachine("A").ListUniqueHistoryHolders()[:2])
	}
	c.getMachine("E").SetArchiveState(newArchiveState(10, 800))
	c.waitForVoters("DEF")
}

func TestVoterWithUniqueHistoryIsNotReplacedAfterItStops(t *testing.T) {
	c := newGrowingCluster(t, "")
	writer := c.getMachine("A")
	c.getMachine("B").SetArchiveState(newArchiveState(20, 500))
	c.getMachine("C").SetArchiveState(newArchiveState(10, 900))
	c.advanceTime(time.Second)
	require.Equal(t, []string{"C"}, writer.ListUniqueHistoryHolders())
	require.NoError(t, writer.CheckReplacement("B"))
	require.ErrorContains(t, writer.CheckReplacement("C"), "none reaches as far back as C")

	c.crashVoter("C")
	c.advanceTime(5 * time.Second)
	require.ErrorIs(t, writer.CheckReplacement("C"), ErrHistoryNotCopied)
	require.ErrorIs(t, writer.CheckReplacement("B"), ErrHistoryNotCopied, "a stopped voter covers nothing")
	c.getMachine("B").SetArchiveState(newArchiveState(5000, 1000)) // C would have dropped its changes by now.
	c.advanceTime(time.Second)
	require.NoError(t, writer.CheckReplacement("C"))
}

// setArchiveStates sets state on each of names, and waits for their reports.
func (c *testCluster) setArchiveStates(names string, state ArchiveState) {
	for _, v := range c.getVoters(names) {
		v.machine.SetArchiveState(state)
	}
	c.advanceTime(time.Second)
}

func TestVoterThatStoppedBeforeTheWriterStartedIsReplacedOnlyBesideAWholeArchive(t *testing.T) {
	c := newCluster(t, 5)
	c.crashVoter("E")
	for _, name := range []string{"B", "C", "D", "A"} {
		c.restartProcesses(name)
		c.advanceTime(5 * time.Second)
	}
	writer := c.waitForWriter("ABCD").machine
	c.setArchiveStates("ABCD", newArchiveState(20, 1000))
	require.ErrorContains(t, writer.CheckReplacement("E"), "no report of the archive of E")
	require.Equal(t, []string{"E"}, writer.ListUniqueHistoryHolders())

	c.setArchiveStates("B", newArchiveState(1, 1000))
	require.NoError(t, writer.CheckReplacement("E"))
}

var previousReleaseArchiveState = ArchiveState{LacksCoverage: true}

func TestVoterOfThePreviousReleaseIsReplacedOnlyBesideAWholeArchive(t *testing.T) {
	c := newCluster(t, 3)
	c.setArchiveStates("BC", previousReleaseArchiveState)
	c.setArchiveStates("A", newArchiveState(20, 1000))
	require.ErrorContains(t, c.getMachine("A").CheckReplacement("C"), "no report of the archive of C")
	c.setArchiveStates("A", newArchiveState(1, 1000))
	require.NoError(t, c.getMachine("A").CheckReplacement("C"))
}

func TestFirstUpgradedVoterIsCoveredByVotersOfThePreviousRelease(t *testing.T) {
	c := newCluster(t, 3)
	c.setArchiveStates("BC", previousReleaseArchiveState)
	c.setArchiveStates("A", newArchiveState(1, 500))
	writer := c.getMachine("A")
	incarnations := writer.ListVotersWithoutCoverage()
	require.Len(t, incarnations, 2)
	writer.SetListedCoverage("B", incarnations["B"], newArchiveState(2, 400).HistoryCoverage)
	require.ErrorContains(t, writer.CheckReplacement("A"), "none reaches as far back as A")
	writer.SetListedCoverage("C", incarnations["C"], newArchiveState(1, 500).HistoryCoverage)
	require.NoError(t, writer.CheckReplacement("A"))

	c.crashVoter("C")
	c.advanceTime(5 * time.Second)
	require.ErrorIs(t, writer.CheckReplacement("A"), ErrHistoryNotCopied)
}

func TestNewVoterCoversAStoppedOneThroughALeavingOneThatHasSeenItsChangesExpire(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	c.setArchiveStates("ABC", newArchiveState(1, 500))
	c.crashVoter("C")
	expired := newArchiveState(20, 100)
	expired.HistoryCoverage.ExpiredCursor = 20
	c.setArchiveStates("AB", expired)
	c.setArchiveStates("DEF", newArchiveState(21, 100))
	require.NoError(t, c.setVoters("DEF"))
	c.advanceTime(10 * time.Second)
	require.Contains(t, c.getMachine("A").ListUniqueHistoryHolders(), "C")
	c.setArchiveStates("D", newArchiveState(20, 100))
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

func TestAbandonsHistoryGivesUpOnlyThatOfAStoppedVoterBesideRunningOnes(t *testing.T) {
	c := newGrowingCluster(t, "DEF")
	c.setArchiveStates("C", newArchiveState(1, 900))
	c.setArchiveStates("AB", newArchiveState(10, 800))
	c.crashVoter("C")
	copying := newArchiveState(11, 700)
	copying.CopiesHistory = true
	c.setArchiveStates("DEF", copying)
	require.NoError(t, c.setVoters("DEF"))
	c.advanceTime(10 * time.Second)
	slots := convertToSlots(listNewSlots(c.getSavedMembership().Voters))
	_, err := c.getMachine("A").ChangeVoters(VoterChange{Slots: slots, RemovesOthers: true, AbandonsHistory: true})
	require.NoError(t, err)
	c.advanceTime(10 * time.Second)
	require.True(t, hasTransition(c.getSavedMembership().Voters, batch.TransitionLeaving))

	c.setArchiveStates("D", newArchiveState(10, 800))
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

// K1259: the copy of a voter whose storage has failed never ends.
func TestFailedVoterIsNotCopyingTheHistory(t *testing.T) {
	c := newCluster(t, 5)
	writer := c.getMachine("A")
	c.setArchiveStates("ABCD", newArchiveState(1, 500))
	c.setArchiveStates("E", ArchiveState{CopiesHistory: true, LacksHistorySpace: true})
	require.ErrorContains(t, writer.CheckReplacement("D"), "it is incomplete on E")

	c.setFailed("E", true)
	c.advanceTime(time.Second)
	assert.NoError(t, writer.CheckReplacement("D"))
	failed := writer.GetStatus().Voters[4]
	require.Equal(t, StateFailed, failed.State)
	assert.Zero(t, failed.ArchiveState)
	require.Equal(t, []string{"E"}, writer.GetStatus().ListUnreadyVoters())

	c.setArchiveStates("ABC", newArchiveState(20, 400))
	c.setArchiveStates("E", newArchiveState(1, 500))
	require.ErrorContains(t, writer.CheckReplacement("D"), "none reaches as far back as D", "a failed voter covers nothing")
}

func TestFailedVoterIsNoCompleteCopyOfTheHistory(t *testing.T) {
	c := newCluster(t, 6)
	c.crashVoter("F")
	c.setFailed("E", true)
	c.setArchiveStates("CD", ArchiveState{CopiesHistory: true})
	c.advanceTime(5 * time.Second)
	require.ErrorContains(t, c.getMachine("A").CheckReplacement("F"), "it is incomplete on C, D")
}
