package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter"
)

const exitRetired = 7

// unsupervisedVoter is a voter's process that the cluster does not know of.
type unsupervisedVoter struct {
	devcluster.NodeSpec
	command *exec.Cmd
	exited  chan struct{}
}

func (s *scenario) startUnsupervisedVoter(settings *config.Voter, flags ...string) unsupervisedVoter {
	content, err := toml.Marshal(settings)
	require.NoError(s.t, err)
	logFile, err := os.CreateTemp(s.t.ArtifactDir(), settings.Name+"-*.log")
	require.NoError(s.t, err)
	defer logFile.Close()
	v := unsupervisedVoter{
		NodeSpec: devcluster.NodeSpec{Name: settings.Name, Address: settings.Listen, LogFile: logFile.Name()},
		command:  newCommand(s.t.Context(), s.t, append([]string{"voter", "--config", writeFile(s.t, string(content))}, flags...)...),
		exited:   make(chan struct{}),
	}
	v.command.Stderr = logFile
	require.NoError(s.t, v.command.Start())
	go func() {
		_ = v.command.Wait() // Callers check ProcessState.
		close(v.exited)
	}()
	s.t.Cleanup(func() {
		<-v.exited
		removeResumeFile(s.t, settings.Name, settings.DataDirectory)
	})
	return v
}

// removeResumeFile is for a voter that no devcluster.Cluster stops, since the file lies outside the test's directories.
func removeResumeFile(t *testing.T, name, dataDirectory string) {
	require.NoError(t, os.RemoveAll(voter.GetResumePath(voter.DefaultResumeDirectory, name, dataDirectory)))
}

// moveVoter follows "Replace a disk or a machine" in the manual, and updates the voter's address in slots.
func (s *scenario) moveVoter(settings config.Voter, slots []config.Slot) unsupervisedVoter {
	s.injectAction(devcluster.ActionStop, settings.Name)
	settings.Voters, settings.DataDirectory = slots, filepath.Join(s.t.TempDir(), "data")
	settings.Listen, settings.HTTPListen = testnode.ReserveAddress(s.t), ""
	slots[settings.GetSlotIndex()].Address = settings.Listen
	moved := s.startUnsupervisedVoter(&settings)
	s.waitForAdmission(moved.NodeSpec)
	return moved
}

func (s *scenario) waitForAdmission(node devcluster.NodeSpec) {
	require.Eventually(s.t, func() bool {
		status, _ := node.GetStatus(s.t.Context())
		return status.GetAdmitted()
	}, progressTimeout, 50*time.Millisecond, "%s was not admitted", node.Name)
}

func TestReplacedMachinesThatBootAgainLoseNoWrite(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	s.startWorkloadOn(s.listNodes(s.listVoters()...), getDefaultWorkload())
	var originals []*config.Voter
	for _, name := range s.listVoters() {
		settings, err := config.LoadVoter(s.cluster.GetConfigPath(name))
		require.NoError(t, err)
		originals = append(originals, settings)
	}
	var current, old []unsupervisedVoter
	slots := slices.Clone(originals[0].Voters)
	for _, settings := range originals {
		current = append(current, s.moveVoter(*settings, slots))
		s.waitForWrites()
	}

	// The old machines first hear only each other, for longer than a cold start takes.
	signalCurrent := func(signal syscall.Signal) {
		for _, v := range current {
			require.NoError(t, v.command.Process.Signal(signal))
		}
	}
	signalCurrent(syscall.SIGSTOP)
	for _, settings := range originals {
		old = append(old, s.startUnsupervisedVoter(settings))
	}
	time.Sleep(outageDuration)
	signalCurrent(syscall.SIGCONT)
	s.waitForWrites()
	s.checkPromises()
	for _, v := range old {
		select {
		case <-v.exited:
		case <-time.After(progressTimeout):
			require.FailNow(t, "the old machine of "+v.Name+" is still running")
		}
		require.Equal(t, exitRetired, v.command.ProcessState.ExitCode())
		output, err := os.ReadFile(v.LogFile)
		require.NoError(t, err)
		require.Contains(t, string(output), "this voter was replaced")
	}

	idle := s.startUnsupervisedVoter(originals[0], "--idle-if-retired")
	testnode.WaitUntil(t, "the voter has found its disk retired", func() bool {
		output, _ := os.ReadFile(idle.LogFile)
		return strings.Contains(string(output), "this voter was replaced")
	})
	select {
	case <-idle.exited:
		require.FailNow(t, "a retired voter with --idle-if-retired exited without a signal")
	case <-time.After(time.Second):
	}
	require.NoError(t, idle.command.Process.Signal(syscall.SIGTERM))
	<-idle.exited
	require.Equal(t, exitRetired, idle.command.ProcessState.ExitCode())
}
