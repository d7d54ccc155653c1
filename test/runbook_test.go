package test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// These tests follow the runbooks of docs/operations.md under load.

func TestRollingRestartNeedsNoFailover(t *testing.T) {
	s := startScenario(t)
	for _, name := range selectSize([]string{"ap-south-replica-1", "us-west-voter-1"}, s.listNodes()) {
		s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
	}
	s.restartNodes(s.injectAction(devcluster.ActionStop, devcluster.TargetWriter)...)
	s.waitForWrites()
	require.Zero(t, s.checkPromises().Writes["refused: writer_changed"])
}

func TestRestartAndSyncErrorWithRegionDownNeedNoOperator(t *testing.T) {
	s := startScenario(t)
	missing := s.injectAction(devcluster.ActionKill, "us-west-voter-1", "us-west-voter-2")
	for _, target := range []string{"eu-west-voter-1", devcluster.TargetWriter} {
		s.restartNodes(s.injectAction(devcluster.ActionKill, target)...)
		s.waitForWrites()
	}
	failed := s.injectAction(devcluster.ActionFailSync, "eu-west-voter-1")[0]
	require.Eventually(t, func() bool { return s.countInLog(failed, "resumed=true") >= 2 }, progressTimeout, 50*time.Millisecond)
	s.waitForWrites()
	s.restartNodes(missing...)
	s.checkPromises()
}

// The documented price of I6, and the way out of it, also after a disk is lost as well.
func TestRebootWithTwoVotersDownStopsWritesUntilTheQuorumIsForced(t *testing.T) {
	s := startCluster(t, devcluster.Options{Topology: topology.GetDefault().KeepFirstVoters(5)})
	s.startWorkload(getDefaultWorkload())
	missing := s.injectAction(devcluster.ActionKill, "us-west-voter-1", "us-west-voter-2")
	s.waitForWrites()
	restarted := s.injectAction(devcluster.ActionPowerLoss, "eu-west-voter-1")
	s.expectStaleNotice(s.listNodes())
	s.injectAction(devcluster.ActionStart, restarted...)
	time.Sleep(outageDuration)

	survivor := s.getNode("us-east-voter-1")
	stopped := s.getStatus(survivor.Name)
	for _, name := range missing {
		require.Contains(t, stopped.Reason, name)
	}
	time.Sleep(time.Second)
	require.Equal(t, stopped.Cursor, s.getStatus(survivor.Name).Cursor)

	runCommand(t, exitSuccess, "admin", "force-quorum", "--endpoint", survivor.Address)
	s.waitForWrites()

	s.injectAction(devcluster.ActionStart, s.injectAction(devcluster.ActionWipe, restarted...)...)
	s.waitForStatus(s.listVoters(missing...), func(status *api.NodeStatus) bool {
		return strings.HasSuffix(status.Reason, "missing voters "+strings.Join(missing, ", "))
	})
	runCommand(t, exitSuccess, "admin", "force-quorum", "--endpoint", survivor.Address)
	s.waitForWrites()
	s.restartNodes(missing...)
	s.checkPromises()
}

func TestVoterOfALostRegionMovesToAnother(t *testing.T) {
	s := startScenario(t)
	lost := s.injectAction(devcluster.ActionWipe, "us-west-voter-1", "us-west-voter-2")
	s.waitForWrites()

	replacement := s.startReplacementVoter(lost[0], "sa-east")
	runCommand(t, exitSuccess, "admin", "replace-voter", lost[0], replacement.Name, replacement.Region, replacement.Address,
		"--endpoint", s.getNode("us-east-voter-1").Address)
	s.waitForAdmission(replacement)

	// The quorum now depends on the new voter.
	writer := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
	s.waitForWrites()
	s.restartNodes(append(writer, lost[1])...)
	s.checkPromises()
}

// startReplacementVoter starts a blank voter outside the cluster's supervision.
func (s *scenario) startReplacementVoter(oldName, region string) devcluster.NodeSpec {
	settings, err := config.LoadVoter(s.cluster.GetConfigPath(oldName))
	require.NoError(s.t, err)
	// It takes over the old voter's address, which the workload already calls.
	slot := &settings.Voters[settings.GetSlotIndex()]
	slot.Name, slot.Region = region+"-voter-1", region
	settings.Name, settings.DataDirectory = slot.Name, filepath.Join(s.t.TempDir(), "data")
	s.startUnsupervisedVoter(settings)
	return devcluster.NodeSpec{Name: slot.Name, Region: region, Address: slot.Address}
}

// listInlineCommands returns the arguments of each fleet command in the part of a page that partPattern matches. memberName replaces NAME.
func listInlineCommands(t *testing.T, pagePath, partPattern, memberName string) (commandLines []string) {
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	part := regexp.MustCompile(partPattern).FindString(string(page))
	require.NotEmpty(t, part, "%s has no match of %s", pagePath, partPattern)
	for _, match := range regexp.MustCompile("`(?:tidemark )?(fleet [^`]*)`").FindAllStringSubmatch(part, -1) {
		commandLines = append(commandLines, strings.ReplaceAll(match[1], "NAME", memberName))
	}
	return commandLines
}

// K1256.
func TestConfirmationsSucceedAfterTheRunbooksThatEraseAVoter(t *testing.T) {
	const erased = "eu-west-voter-1"
	for name, runbook := range map[string]struct {
		partPattern    string
		killsAllVoters bool
	}{
		"Lost majority": {`\| All voters can run again.*`, true},
		"Diverged node": {`(?s)### Diverged node\n.*?\n#`, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, devcluster.Options{})
			s.runFleetCommand(exitSuccess, "put a allow --wait-fleet")
			s.injectAction(devcluster.ActionWipe, erased)
			if runbook.killsAllVoters {
				s.injectAction(devcluster.ActionStart, s.injectAction(devcluster.ActionKill, s.listVoters(erased)...)...)
			}
			settings, err := config.LoadVoter(s.cluster.GetConfigPath(erased))
			require.NoError(t, err)
			// Like a reboot, another path keeps the voter from removing its earlier entry itself.
			settings.DataDirectory = filepath.Join(t.TempDir(), "data")
			s.startUnsupervisedVoter(settings)
			s.waitForAdmission(s.getNode(erased))
			s.waitUntilServing(s.listNodes(erased)...)
			testnode.WaitUntil(t, "the erased voter is ready", func() bool { return s.callHTTP(erased, "/readyz?strict", "") == http.StatusOK })
			for _, commandLine := range listInlineCommands(t, "../docs/operations.md", runbook.partPattern, erased) {
				s.runFleetCommand(exitSuccess, commandLine)
			}
			require.Equal(t, 12, s.runFleetCommand(exitSuccess, "put a deny --wait-fleet").ConfirmedCount)
		})
	}
}
