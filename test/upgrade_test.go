package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const (
	// releaseCommit is that of the previous release, which has format version 2.
	releaseCommit = "f9fbdff"
	// firstReleaseCommit is that of the release with format version 1.
	firstReleaseCommit = "ad29ca4"
)

func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the git history does not have commit %s", commit)
	}
	directory := t.TempDir()
	output, err := exec.Command("sh", "-c", `git -C .. archive "$1" | tar -x -C "$2" && go -C "$2" build -trimpath ./cmd/tidemark`,
		"sh", commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "tidemark")
}

func TestRollingUpgradeLosesNothingAndFailsNoCall(t *testing.T) {
	release := buildRelease(t, releaseCommit)
	for order, reorderNodes := range map[string]func([]string){"voters first": func([]string) {}, "replicas first": slices.Reverse[[]string]} {
		t.Run(order, func(t *testing.T) {
			installed := filepath.Join(t.TempDir(), "tidemark")
			require.NoError(t, os.Symlink(release, installed))
			s := startCluster(t, devcluster.Options{Executable: installed})
			workload := getDefaultWorkload()
			workload.IsExclusive = false
			s.startWorkload(workload)
			stopClients := s.startFailoverClients()
			names := s.listNodes()
			reorderNodes(names)
			upgradeArguments := []string{"admin", "upgrade", "--endpoint", s.getNode(names[0]).Address}

			require.NoError(t, os.Remove(installed))
			require.NoError(t, os.Symlink(executable, installed))
			for i, name := range names {
				if i == len(names)-1 {
					_, stderr := runCommand(t, exitRefused, upgradeArguments...)
					require.Contains(t, stderr, name)
				}
				s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
			}
			s.waitUntilServing(s.addReplica("sa-east"))
			require.NotEmpty(t, s.getStatus(names[0]).Warnings)
			var result struct {
				FormatVersion int `json:"format_version"`
			}
			runJSON(t, exitSuccess, &result, upgradeArguments...)
			require.Equal(t, 3, result.FormatVersion)
			require.Len(t, s.listNodes(), s.runFleetCommand(0, "fleet wait").ConfirmedCount)

			s.waitUntilServing(s.addReplica("sa-east"))
			s.restartNodes(s.injectAction(devcluster.ActionStop, s.findWriter())...)
			s.waitForWrites()
			require.NoError(t, stopClients())
			s.checkPromises()
		})
	}
}

func TestFirstReleaseIsRefusedByNameAndUpgradesAfterAFullStop(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "tidemark")
	require.NoError(t, os.Symlink(buildRelease(t, firstReleaseCommit), installed))
	s := startCluster(t, devcluster.Options{Executable: installed})
	s.startWorkload(getDefaultWorkload())

	require.NoError(t, os.Remove(installed))
	require.NoError(t, os.Symlink(executable, installed))
	joiners, err := s.cluster.AddReplicas("sa-east", 1)
	require.NoError(t, err)
	testnode.WaitUntil(t, "the new replica names the old release", func() bool { return s.countInLog(joiners[0].Name, "runs release 0.1.0") > 0 })
	require.False(t, s.getStatus(joiners[0].Name).Serving)

	s.restartNodes(s.injectAction(devcluster.ActionStop, s.listNodes()...)...)
	s.waitForWrites()
	runCommand(t, exitSuccess, "admin", "upgrade", "--endpoint", s.getNode(s.findWriter()).Address)
	require.Len(t, s.listNodes(), s.runFleetCommand(0, "fleet wait").ConfirmedCount)
	s.waitForWrites()
	s.checkPromises()
}

// startFailoverClients runs a client with three endpoints on each node, until stop, which returns the first failure.
func (s *scenario) startFailoverClients() (stop func() error) {
	load := &clientLoad{t: s.t}
	addresses := devcluster.GetAddresses(s.cluster.GetNodes())
	for i, name := range s.listNodes() {
		c, err := client.New(client.Options{Endpoints: slices.Concat(addresses[i:], addresses)[:3]})
		require.NoError(s.t, err)
		s.t.Cleanup(func() { c.Close() })
		load.startCaller(newGoRound(s.t.Context(), c, name+"/"))
	}
	return load.stopCallers
}
