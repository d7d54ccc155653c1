package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
)

func getEditsWorkload() checker.Workload {
	workload := getDefaultWorkload()
	workload.WriterCount, workload.ValueSize, workload.HasEdits = selectSize(22, 100), 15<<10, true
	workload.CounterClientCount, workload.ReadInterval = 11, 100*time.Millisecond
	return workload
}

// waitForPatchedValue proves that deltas reach the named node.
func (s *scenario) waitForPatchedValue(name string) {
	require.Eventually(s.t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(s.getNode(name).DataDirectory, node.StoreDirectoryName, "*.log"))
		return slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)       // A checkpoint may have removed the file.
			batches, _ := batch.ParseAll(content) // The file's trailer is no batch.
			return slices.ContainsFunc(batches, func(b batch.Batch) bool {
				return slices.ContainsFunc(b.GetChangeSet().Changes, func(c batch.SavedChange) bool { return c.Value.IsPatched() })
			})
		})
	}, progressTimeout, 200*time.Millisecond, "%s has stored no patched value", name)
}

// F1. The joiners lack bases, and the restart of every node replays patched values.
func TestWriterSyncFailsDuringBootstrapWithEdits(t *testing.T) {
	s := startBootstrapWorkload(t, getEditsWorkload())
	s.waitForPatchedValue("ap-south-replica-1")
	s.checkFailedSyncsOfTheWriter()
}

// F3. Bases are trimmed within a second.
func TestSnapshotTailAndTrimLineUpWithEdits(t *testing.T) {
	s := startCluster(t, getShortRetentionOptions())
	s.startWorkload(getEditsWorkload())
	s.joinDuringTrimming()
	s.waitForPatchedValue("ap-northeast-replica-1")
	s.checkPromises()
	runCommand(t, exitSuccess, "verify", "--values", "--endpoint", s.cluster.GetNodes()[0].Address)
}
