package archive

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func checkCondition(isMet bool, message string) error {
	if isMet {
		return nil
	}
	return errors.New(message)
}

func TestArchiveWithADamagedFileCoversNoStoppedVoter(t *testing.T) {
	f := newFixture(t, 1, Options{})
	stopped, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(stopped.archive))
	partial := f.newEmptyPeer()
	require.NoError(t, partial.copyFiles(f.newEmptyPeer().archive))
	f.archive.files[1].isDamaged.Store(true)
	require.NoError(t, f.copyFiles(partial.archive, unreachableSource{}))
	knownbug.ExpectFailure(t, "K1074", checkCondition(!f.coversArchive(stopped), "a damaged file covers an intact one"), "a damaged file covers")
}

func TestLastReportOfAnEmptyArchiveRequiresItsLaterChanges(t *testing.T) {
	f := newFixture(t, 1, Options{})
	require.NoError(t, f.runArchive())
	required := f.archive.GetStats().Coverage.Required
	knownbug.ExpectFailure(t, "K1075", checkCondition(required.Size > 0, "the report requires nothing"), "requires nothing")
}

func TestNewArchiveCoversAStoppedVoterWithTheSameGap(t *testing.T) {
	f := newFixture(t, 1, Options{})
	stopped, _ := f.writeFilesInGap(3)
	require.NoError(t, errors.Join(stopped.archive.removeFile(stopped.archive.files[1]), stopped.runArchive()))
	require.NoError(t, f.copyFiles(stopped.archive))
	joiner := f.newEmptyPeer()
	require.NoError(t, joiner.copyFiles(f.archive, unreachableSource{}))
	knownbug.ExpectFailure(t, "K1076", checkCondition(joiner.coversArchive(stopped), "the same files do not cover"), "do not cover")
}
