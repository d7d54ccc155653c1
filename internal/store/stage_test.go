package store_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
)

// newStagingFixture returns a store that is behind source, and has staged source's index.
func newStagingFixture(t *testing.T) (lagging, source *fixture, install *store.Install) {
	source = newLoadedFixture(t)
	lagging = newFixture(t, source.model)
	lagging.applyAll()
	lagging.syncStore()
	source.runRandomLoad(20)
	return lagging, source, lagging.stageFrom(source)
}

func (f *fixture) stageFrom(source *fixture) *store.Install {
	export := source.startExport()
	defer export.Close()
	install := f.receiveSnapshot(export)
	cut, err := install.Stage()
	require.NoError(f.t, err)
	require.Equal(f.t, source.GetHead().Position, cut)
	return install
}

// runPurges gives maintenance every reason to compact and remove files.
func (f *fixture) runPurges() {
	for range 3 {
		f.syncStore()
		f.clock.Advance(time.Minute)
		f.maintainUntilIdle()
	}
}

func TestStagedIndexIsInvisibleUntilItIsCommittedWithAllValues(t *testing.T) {
	lagging, source, install := newStagingFixture(t)
	oldPosition := lagging.GetHead().Position
	require.Positive(t, lagging.GetHead().CopyTarget.MissingCount)
	for lagging.GetHead().CopyTarget.MissingCount > 0 {
		lagging.fillFrom(source, 5)
		lagging.runPurges()
		require.Equal(t, oldPosition, lagging.GetHead().Position)
		lagging.verifyStore()
	}
	require.NoError(t, install.Commit())
	require.Equal(t, source.GetHead().Position, lagging.GetHead().Position)
	require.Equal(t, store.CopyTarget{}, lagging.GetHead().CopyTarget)
	lagging.verifyStore()
	lagging.runPurges()
	lagging.cutPower()
	require.Equal(t, source.GetHead().Position, lagging.GetHead().Position)
	lagging.verifyStore()
}

func TestRequiredCheckpointKeepsTheValuesOfAStagedIndex(t *testing.T) {
	source := newLoadedFixture(t)
	lagging := newJoiner(source) // Its checkpoint is not written yet.
	lagging.fillFrom(source, math.MaxInt)
	source.runRandomLoad(200)
	install := lagging.stageFrom(source)
	lagging.fillFrom(source, math.MaxInt)
	lagging.runPurges()
	require.NoError(t, install.Commit())
	lagging.syncStore()
	lagging.cutPower()
	lagging.verifyStore()
}

func TestCrashDuringStagingRecoversTheOldState(t *testing.T) {
	lagging, source, _ := newStagingFixture(t)
	oldPosition := lagging.GetHead().Position
	lagging.fillFrom(source, math.MaxInt)
	lagging.syncStore()
	lagging.cutPower()
	require.Equal(t, oldPosition, lagging.GetHead().Position)
	lagging.verifyStore()
}

func TestNewerStagedIndexKeepsTheValuesOfTheEarlierOne(t *testing.T) {
	lagging, source, earlier := newStagingFixture(t)
	lagging.fillFrom(source, math.MaxInt)
	require.NoError(t, source.Apply(source.model.appendPut("key/0", "changed")))
	install := lagging.stageFrom(source)
	require.EqualValues(t, 1, lagging.GetHead().CopyTarget.MissingCount)
	require.ErrorContains(t, earlier.Commit(), "no longer staged")
	lagging.fillFrom(source, 1)
	require.NoError(t, install.Commit())
	lagging.verifyStore()
}

func TestStagedValuesAreSharedWithPeers(t *testing.T) {
	lagging, source, _ := newStagingFixture(t)
	lagging.fillFrom(source, math.MaxInt)
	joiner := newJoiner(source)
	joiner.fillFrom(lagging, math.MaxInt)
	joiner.verifyStore()
}

func TestValuesOfADiscardedIndexLeaveEveryFile(t *testing.T) {
	lagging, source, _ := newStagingFixture(t)
	require.NoError(t, source.Apply(source.model.appendPut("key/0", secret)))
	lagging.stageFrom(source)
	lagging.fillFrom(source, math.MaxInt)
	lagging.syncStore()
	require.NotEmpty(t, lagging.disk.FindText(secret))
	lagging.DiscardStagedIndex()
	for range 10 {
		lagging.runPurges()
	}
	require.Empty(t, lagging.disk.FindText(secret))
	lagging.verifyStore()
}
