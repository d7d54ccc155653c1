package test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

// I6 and I7. The restored voters have forgotten writes that they acknowledged.
// With the other voters of that quorum down, only they could overrule those writes.
func TestOldDisksCatchUpBeforeTheyCount(t *testing.T) {
	s := startScenario(t)
	voters := s.listVoters()
	restored, holders, lagging := []string{voters[0], voters[2], "ap-south-replica-1"}, voters[4:], []string{voters[1], voters[3]}
	backups := t.TempDir()
	for _, name := range s.injectAction(devcluster.ActionKill, restored...) {
		require.NoError(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(s.getNode(name).DataDirectory)))
	}
	s.restartNodes(restored...)
	s.injectAction(devcluster.ActionIsolate, lagging...)
	s.waitForWrites()

	s.injectAction(devcluster.ActionPause, holders...)
	for _, name := range s.injectAction(devcluster.ActionWipe, restored...) {
		require.NoError(t, os.Rename(filepath.Join(backups, name), s.getNode(name).DataDirectory))
	}
	s.injectAction(devcluster.ActionStart, restored...)
	s.injectAction(devcluster.ActionHeal)
	time.Sleep(outageDuration)
	for _, name := range restored {
		require.False(t, s.getStatus(name).Serving, "%s serves without a quorum", name)
	}
	s.injectAction(devcluster.ActionResume, holders...)
	s.healFaults()
	s.waitForWrites()
	s.checkPromises()
}

func TestCorruptDisksAreRepaired(t *testing.T) {
	s := startScenario(t)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range selectSize(1, 3) {
		damaged := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter, "eu-west-voter-1", "sa-east")
		for _, name := range damaged {
			require.Positive(t, flipBitInEachFile(t, s.getNode(name).DataDirectory, random))
		}
		s.damaged = append(s.damaged, damaged...)
		s.restartNodes(damaged...)
		s.waitForWrites()
	}
	s.checkPromises()
}

// flipBitInEachFile damages a random nonzero byte, so it skips unused space.
func flipBitInEachFile(t *testing.T, directory string, random *rand.Rand) (fileCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || !slices.ContainsFunc(content, func(b byte) bool { return b != 0 }) {
			return err
		}
		offset := random.IntN(len(content))
		for content[offset] == 0 {
			offset = random.IntN(len(content))
		}
		content[offset] ^= 1 << random.IntN(8)
		fileCount++
		return os.WriteFile(path, content, 0o600)
	}))
	return fileCount
}

// F3. The journal is trimmed continuously while replicas join, and past the
// position of a paused replica, which then needs a new snapshot.
func TestSnapshotTailAndTrimLineUp(t *testing.T) {
	s := startCluster(t, getShortRetentionOptions())
	s.startWorkload(getDefaultWorkload())
	s.joinDuringTrimming()
	s.checkPromises()
}

func (s *scenario) joinDuringTrimming() {
	const region = "ap-northeast"
	relays := []string{region + "-replica-1", s.addReplica(region)}
	s.waitUntilServing(relays...)
	for range selectSize(1, 4) {
		leaf := s.addReplica(region)
		s.waitUntilServing(leaf)
		s.injectAction(devcluster.ActionPause, leaf)
		pausedCursor := s.getStatus(s.findWriter()).Cursor
		s.waitForStatus(s.listReplicas(region, leaf), func(status *api.NodeStatus) bool { return status.TrimCursor > pausedCursor })
		s.addReplica(region)
		s.injectAction(devcluster.ActionResume, leaf)
		s.waitUntilServing(leaf)
	}
}

func getShortRetentionOptions() devcluster.Options {
	return devcluster.Options{
		VoterRetention: config.Retention{Duration: config.Duration{Duration: time.Second}},
		ReplicaFlags:   []string{"--retention-duration", "1s"},
	}
}

func (s *scenario) listReplicas(region string, excluded ...string) []string {
	return slices.DeleteFunc(s.listNodes(excluded...), func(name string) bool {
		return s.getNode(name).Role != devcluster.RoleReplica || s.getNode(name).Region != region
	})
}
