package continuous

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreRefusesATimeWhoseStepMayBeInAnUnreadableObject(t *testing.T) {
	j, start := newScriptedJournal(t), time.Now().Add(time.Hour)
	baseCursor, target := j.GetCursor(), Target{Time: start.Add(time.Minute)}
	j.appendPut("a")
	j.storeBatches(j.sealBatch(start))
	j.storeBatches(j.sealBatch(start.Add(time.Hour)))
	j.appendPut("b")
	j.storeBatches(j.sealBatch(start.Add(time.Second)))
	j.storeBatches(j.sealBatch(start.Add(2 * time.Hour)))
	paths := j.listPaths("journal-*")
	crossingPath, steppedPath := paths[len(paths)-3], paths[len(paths)-2]
	for _, damage := range []func(string) error{func(path string) error { return os.Truncate(path, 20) }, os.Remove} {
		require.NoError(t, damage(steppedPath))
		require.NoError(t, os.Chtimes(crossingPath, start, start))
		_, err := j.replayBackup(target)
		require.ErrorContains(t, err, "may have stepped back")

		require.NoError(t, os.Chtimes(crossingPath, start.Add(time.Hour), start.Add(time.Hour)))
		j.requireRestored(target, baseCursor+1)
	}
}

func TestRestoreFindsAStepBeforeItsSnapshot(t *testing.T) {
	t.Parallel()
	start := time.Now()
	first := manifest{Time: start, UploadTime: start}
	behind := manifest{Time: start.Add(time.Minute), UploadTime: start.Add(time.Hour)}
	first.Position.Index, behind.Position.Index = 1, 5
	c := &catalog{snapshots: []manifest{first, behind}, journal: []journalObject{{firstIndex: 2, lastIndex: 9}}}
	for offset, expected := range map[time.Duration]manifest{2 * time.Minute: first, 2 * time.Hour: behind} {
		p, err := c.planRestore(Target{Time: start.Add(offset)}, -1, time.Hour)
		require.NoError(t, err)
		require.Equal(t, expected, p.snapshot)
	}
}

func TestRestoreFindsAStepInAGapBeforeItsSnapshot(t *testing.T) {
	j, start := newScriptedJournal(t), time.Now()
	j.appendPut("a")
	j.storeBatches(j.sealBatch(start.Add(2 * time.Second)))
	j.sealBatch(start.Add(-time.Minute)) // The backup lacks this batch.
	head := j.node.Store.GetHead()
	c, err := repository{j.objects}.loadCatalog(t.Context())
	require.NoError(t, err)
	afterGap := manifest{Position: head.Position, Time: start.Add(-time.Minute), UploadTime: start.Add(time.Minute)}
	require.ErrorContains(t, repository{j.objects}.checkTimeWasNotPassed(t.Context(), c, start.Add(time.Second), afterGap), "stepped back")
	require.NoError(t, repository{j.objects}.checkTimeWasNotPassed(t.Context(), c, start.Add(3*time.Second), afterGap))
}
