package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The commits of the releases with format versions 1 to 4.
const (
	firstReleaseCommit    = "ad29ca4"
	releaseCommit         = "f9fbdff"
	previousReleaseCommit = "cfa861c"
	version4ReleaseCommit = "bde1430"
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

// startReleaseCluster starts five voters and their replicas with TLS, on the release at commit.
// After installThisRelease, each node that starts runs this release.
func startReleaseCluster(t *testing.T, commit string) (s *scenario, installThisRelease func()) {
	release, installed := buildRelease(t, commit), filepath.Join(t.TempDir(), "tidemark")
	require.NoError(t, os.Symlink(release, installed))
	s = startCluster(t, devcluster.Options{Executable: installed, UsesTLS: true, Topology: topology.GetDefault().KeepFirstVoters(5)})
	return s, func() {
		require.NoError(t, os.Remove(installed))
		require.NoError(t, os.Symlink(executable, installed))
	}
}

// listAdministratorArguments adds the administrator's certificate and an endpoint to commandLine.
func (s *scenario) listAdministratorArguments(commandLine string) []string {
	files, _ := s.cluster.GetCertificateFiles()
	return slices.Concat(strings.Fields(commandLine), listTLSFlags(files), []string{"--endpoint", s.cluster.GetNodes()[0].Address, "--timeout", progressTimeout.String()})
}

// upgradeFormat runs admin upgrade, and requires that every node then has the latest format version and confirms.
func (s *scenario) upgradeFormat() {
	runCommand(s.t, exitSuccess, s.listAdministratorArguments("admin upgrade")...)
	s.waitForStatus(s.listNodes(), func(status *api.NodeStatus) bool { return status.FormatVersion == batch.LatestFormatVersion })
	var confirmation fleetOutput
	runJSON(s.t, exitSuccess, &confirmation, s.listAdministratorArguments("fleet wait")...)
	require.Len(s.t, s.listNodes(), confirmation.ConfirmedCount)
}

func TestRollingUpgradeLosesNothingAndFailsNoCall(t *testing.T) {
	t.Parallel()
	for order, reorderNodes := range map[string]func([]string){"voters first": func([]string) {}, "replicas first": slices.Reverse[[]string]} {
		t.Run(order, func(t *testing.T) {
			s, installThisRelease := startReleaseCluster(t, previousReleaseCommit)
			workload := getDefaultWorkload()
			workload.IsExclusive, workload.TTLClientCount = false, 3
			s.startWorkload(workload)
			stopClients := s.startFailoverClients()
			names := s.listNodes()
			reorderNodes(names)

			installThisRelease()
			for i, name := range names {
				if i == len(names)-1 {
					_, stderr := runCommand(t, exitRefused, s.listAdministratorArguments("admin upgrade")...)
					require.Contains(t, stderr, name)
				}
				s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
			}
			s.waitUntilServing(s.addReplica("sa-east"))
			require.NotEmpty(t, s.getStatus(names[0]).Warnings)
			s.upgradeFormat()

			s.waitUntilServing(s.addReplica("sa-east"))
			s.restartNodes(s.injectAction(devcluster.ActionStop, s.findWriter())...)
			s.waitForWrites()
			require.NoError(t, stopClients())
			s.checkPromises()
		})
	}
}

func TestFormatVersion4RunsMixedAndRollsBackUntilItIsRaised(t *testing.T) {
	release, installed := buildRelease(t, version4ReleaseCommit), filepath.Join(t.TempDir(), "tidemark")
	require.NoError(t, os.Symlink(release, installed))
	s := startCluster(t, devcluster.Options{Executable: installed, UsesTLS: true, Topology: topology.GetDefault().KeepFirstVoters(5)})
	restartOn := func(binary string, names ...string) {
		require.NoError(t, os.Remove(installed))
		require.NoError(t, os.Symlink(binary, installed))
		for _, name := range names {
			s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
		}
	}
	s.startWorkload(getEditsWorkload())
	restartOn(executable, s.listNodes()...)

	// Release 0.4.0 reads this release's snapshots, checkpoints and backups, and blocks the upgrade.
	joiner := s.addReplica("sa-east")
	s.waitUntilServing(joiner)
	follower := s.listVoters(s.findWriter())[0]
	restartOn(release, joiner, follower)
	oldJoiner := s.addReplica("sa-east")
	s.waitUntilServing(oldJoiner)
	s.waitForWrites()
	s.requireReleaseRestoresBackup(release, follower)
	_, stderr := runCommand(t, exitRefused, s.listAdministratorArguments("admin upgrade")...)
	require.Contains(t, stderr, oldJoiner)

	restartOn(executable, joiner, oldJoiner, follower)
	s.upgradeFormat()
	s.waitUntilServing(s.addReplica("sa-east"))
	s.restartNodes(s.injectAction(devcluster.ActionKill, s.findWriter(), joiner)...)
	s.waitUntilServing(s.addReplica("sa-east"))
	s.waitForWrites()
	s.checkPromises()
}

// requireReleaseRestoresBackup takes a backup with this release, and restores it with release into an empty directory.
func (s *scenario) requireReleaseRestoresBackup(release, voter string) {
	directory := s.t.TempDir()
	backupPath, configPath := filepath.Join(directory, "backup"), s.cluster.GetConfigPath(voter)+".restored"
	runCommand(s.t, exitSuccess, s.listAdministratorArguments("backup "+backupPath)...)
	settings, err := os.ReadFile(s.cluster.GetConfigPath(voter))
	require.NoError(s.t, err)
	settings = regexp.MustCompile(`(?m)^data_dir *=.*$`).ReplaceAllLiteral(settings, fmt.Appendf(nil, "data_dir = %q", filepath.Join(directory, "data")))
	require.NoError(s.t, os.WriteFile(configPath, settings, 0o600))
	files, _ := s.cluster.GetCertificateFiles()
	output, err := exec.Command(release, "restore", backupPath, "--drill", "--config", configPath, "--reviewer", files.CertificateFile).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

func TestOldFormatIsRefusedWhileItRunsAndConvertsAfterAFullStop(t *testing.T) {
	t.Parallel()
	// A kill leaves batches of the old format in the logs only. In format version 2 it would also leave roster entries.
	for commit, stopAction := range map[string]devcluster.Action{firstReleaseCommit: devcluster.ActionKill, releaseCommit: devcluster.ActionStop} {
		t.Run(commit, func(t *testing.T) {
			s, installThisRelease := startReleaseCluster(t, commit)
			hasTTLs := commit != firstReleaseCommit
			if hasTTLs {
				runCommand(t, exitSuccess, s.listAdministratorArguments("put ban deny --ttl 1h")...)
			}
			s.startWorkload(getDefaultWorkload())

			follower := s.listVoters(s.findWriter())[0]
			s.injectAction(devcluster.ActionStop, follower)
			_, stderr := runCommand(t, exitFailure, "voter", "--config", s.cluster.GetConfigPath(follower))
			require.Contains(t, stderr, peerpb.ConversionStep)
			s.restartNodes(follower)

			installThisRelease()
			joiners, err := s.cluster.AddReplicas("sa-east", 1)
			require.NoError(t, err)
			testnode.WaitUntil(t, "the new replica names the upgrade step", func() bool { return s.countInLog(joiners[0].Name, peerpb.ConversionStep) > 0 })
			require.False(t, s.getStatus(joiners[0].Name).Serving)

			s.restartNodes(s.injectAction(stopAction, s.listNodes()...)...)
			s.waitForWrites()
			require.EqualValues(t, batch.MinRunningFormatVersion, s.getStatus(follower).FormatVersion)
			if hasTTLs {
				_, stderr = runCommand(t, exitFailure, s.listAdministratorArguments("get ban --linearizable")...)
				require.Contains(t, stderr, "admin resume-ttls")
				runCommand(t, exitSuccess, s.listAdministratorArguments("admin resume-ttls --outage 1m")...)
				runCommand(t, exitSuccess, s.listAdministratorArguments("get ban --linearizable")...)
			}
			s.upgradeFormat()
			s.waitForWrites()
			s.checkPromises()
		})
	}
}

// startFailoverClients runs a client with three endpoints on each node, until stop, which returns the first failure.
func (s *scenario) startFailoverClients() (stop func() error) {
	load := &clientLoad{t: s.t}
	addresses := devcluster.GetAddresses(s.cluster.GetNodes())
	for i, name := range s.listNodes() {
		c, err := client.New(client.Options{Endpoints: slices.Concat(addresses[i:], addresses)[:3], TLS: s.getNetwork().TLS})
		require.NoError(s.t, err)
		s.t.Cleanup(func() { c.Close() })
		load.startCaller(newGoRound(s.t.Context(), c, name+"/"))
	}
	return load.stopCallers
}
