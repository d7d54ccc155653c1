package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
)

func TestChangesAfterAPurgeCanBeUndoneIfFilesEndedWhileItWasSaved(t *testing.T) {
	for endedFileCount := 1; endedFileCount <= 2; endedFileCount++ {
		f := newFixture(t, 1, Options{})
		purgeCursor := f.put("policy", "allow")
		for range endedFileCount {
			f.put("other", "in a finished file")
			require.NoError(t, f.archive.Close())
		}
		f.put("other", "in the unfinished file")
		f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
		f.put("policy", "bad push")
		require.NoError(t, f.archive.Close())
		f.trimUnarchivedChanges()

		state, err := f.undoChanges(purgeCursor)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"policy": "allow"}, state)
	}
}
