package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/voter/wal"
)

func (s *scenario) waitForReason(names []string, suffix string) {
	s.waitForStatus(names, func(status *api.NodeStatus) bool { return strings.HasSuffix(status.Reason, suffix) })
}

// I16. Writes are saved by voters 0, 1, 2 and 3. Voter 2 returns on an older disk, so among voters 2 to 5 only voter 3 has them.
func TestForcedQuorumOfSixVotersToleratesOneOlderDisk(t *testing.T) {
	s := startScenario(t)
	voters := s.listVoters()
	require.Len(t, voters, 6)
	restored, backup := s.getNode(voters[2]), filepath.Join(t.TempDir(), "backup")
	s.injectAction(devcluster.ActionKill, restored.Name)
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.DataDirectory)))
	s.restartNodes(restored.Name)
	s.injectAction(devcluster.ActionKill, voters[4:]...)
	s.waitForWrites()

	s.injectAction(devcluster.ActionPowerLoss, voters[:4]...)
	s.injectAction(devcluster.ActionWipe, restored.Name)
	require.NoError(t, os.Rename(backup, restored.DataDirectory))
	s.injectAction(devcluster.ActionStart, voters[2], voters[4], voters[5])
	s.waitForReason(voters[2:3], "missing voters "+strings.Join([]string{voters[0], voters[1], voters[3]}, ", "))
	runCommand(t, exitRefused, "admin", "force-quorum", "--endpoint", restored.Address)

	s.injectAction(devcluster.ActionStart, voters[3])
	s.waitForReason(voters[2:], "missing voters "+strings.Join(voters[:2], ", "))
	_, stderr := runCommand(t, exitRefused, "admin", "force-quorum", "--keep-log-of", restored.Name, "--endpoint", restored.Address)
	require.Contains(t, stderr, "omit --keep-log-of")
	runCommand(t, exitSuccess, "admin", "force-quorum", "--endpoint", restored.Address)
	s.waitForWrites()
	s.restartNodes(voters[:2]...)
	s.checkPromises()
}

func TestOperatorChoosesALogAfterAFork(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	writer := s.findWriter()
	followers := s.listVoters(writer)
	absent, running := []string{writer, followers[0]}, followers[1:]
	s.injectAction(devcluster.ActionKill, s.listVoters()...)
	s.forkLogs(running, []string{"first", "first", "second", "second"})

	s.injectAction(devcluster.ActionStart, running...)
	s.waitForReason(running, "--keep-log-of VOTER")
	endpoint := s.getNode(running[0]).Address
	_, stderr := runCommand(t, exitRefused, "admin", "force-quorum", "--endpoint", endpoint)
	require.Contains(t, stderr, "writer "+writer+" was restored from a snapshot")
	_, stderr = runCommand(t, exitRefused, "admin", "force-quorum", "--keep-log-of", absent[1], "--endpoint", endpoint)
	require.Contains(t, stderr, "is not running")
	runCommand(t, exitSuccess, "admin", "force-quorum", "--keep-log-of", running[3], "--endpoint", endpoint)

	s.waitUntilServing(running...)
	s.restartNodes(absent...)
	for _, address := range s.getAddresses(s.listNodes()) {
		value, _ := runCommand(t, exitSuccess, "get", "branch", "--linearizable", "--timeout", "1m", "--endpoint", address)
		require.Equal(t, "second", strings.TrimSpace(value))
	}
}

// forkLogs leaves the logs of the stopped voters in names as a reverted writer would. Each continues
// the longest of them with one batch, which puts the voter's element of values at the key "branch".
func (s *scenario) forkLogs(names, values []string) {
	var logs []*wal.Log
	var longest []batch.Batch
	for _, name := range names {
		settings, err := config.LoadVoter(s.cluster.GetConfigPath(name))
		require.NoError(s.t, err)
		identity := wal.Identity{Cluster: settings.Cluster, Voter: name}
		log, recovered, err := wal.Open(wal.Options{FS: vfs.OS{}, Directory: filepath.Join(settings.DataDirectory, config.LogDirectoryName), Identity: identity})
		require.NoError(s.t, err)
		require.Zero(s.t, recovered.Base.Index)
		if logs = append(logs, log); len(recovered.Batches) > len(longest) {
			longest = recovered.Batches
		}
	}
	var cluster batch.Cluster
	for _, b := range longest {
		cluster = cluster.ApplyBatch(b)
	}
	last := longest[len(longest)-1]
	for index, log := range logs {
		journal := batchtest.Journal{Builder: cluster.NewBuilder(last.GetClusterID(), last.GetPosition(), last.GetEpoch()), Records: map[string]kv.Record{}}
		branch := journal.BuildBatch(batchtest.Write{Key: "branch", Value: []byte(values[index])})
		require.NoError(s.t, log.AppendShipped(slices.Concat(longest[log.GetSynced().Index:], []batch.Batch{branch})))
		require.NoError(s.t, log.Close())
	}
}
