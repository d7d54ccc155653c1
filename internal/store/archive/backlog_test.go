package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
)

// One request can delete millions of keys, so no throttle could keep deletes within a limit of their number.
func TestBacklogCountsPutsButOnlyTheBytesOfDeletes(t *testing.T) {
	f := newFixture(t, 1, Options{})
	getBacklogOfWrites := func(value []byte) float64 {
		require.NoError(t, f.runArchive())
		require.Zero(t, f.archive.GetStats().Backlog)
		var writes []batchtest.Write
		for index := range 1000 {
			writes = append(writes, batchtest.Write{Key: fmt.Sprint(index), Value: value})
		}
		f.appendTransaction("publisher", writes...)
		f.sealBatch()
		return f.archive.GetStats().Backlog
	}
	putBacklog := getBacklogOfWrites([]byte("value"))
	require.InEpsilon(t, 1000.0/(2<<20), putBacklog, 0.01)
	require.Less(t, getBacklogOfWrites(nil), putBacklog/100)
}

func TestFailedArchiveWarnsAndThrottlesNoWrite(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "value")
	f.fs.FailNextSync(faultfs.OutcomeVanish, nil)
	f.advanceTime(maxFileDuration)
	f.sealBatch()
	require.Error(t, f.runArchive())
	require.Equal(t, 1, f.archive.GetStats().FailureCount)
	require.Contains(t, f.archive.GetStats().ListWarnings()[0], "cannot archive")

	f.fs.Heal()
	_, err := f.archive.Maintain()
	require.NoError(t, err)
	_, isArchiving := f.archive.GetBacklog()
	require.False(t, isArchiving, "the next sync may fail again")
	require.NoError(t, f.archive.flushFile())
	_, isArchiving = f.archive.GetBacklog()
	require.True(t, isArchiving)
}
