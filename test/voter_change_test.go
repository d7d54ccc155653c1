package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const exitUnknown = 4

// changingScenario is a scenario whose added voters run outside the cluster's supervision.
type changingScenario struct {
	*scenario
	// settings has the intended voters.
	settings config.Voter
	added    map[string]unsupervisedVoter
	// endpoint is a replica's address.
	endpoint string
}

func startChangingScenario(t *testing.T) *changingScenario {
	layout := topology.GetDefault()
	layout.Voters = slices.Compact(layout.Voters)
	s := &changingScenario{scenario: startCluster(t, devcluster.Options{Topology: layout}), added: map[string]unsupervisedVoter{}}
	require.Len(t, s.listVoters(), 3)
	settings, err := config.LoadVoter(s.cluster.GetConfigPath(s.listVoters()[0]))
	require.NoError(t, err)
	replicas := s.listNodes(s.listVoters()...)
	s.settings, s.endpoint = *settings, s.getNode(replicas[0]).Address
	s.runCLI(exitSuccess, "put", "audited", "first value")
	s.runCLI(exitSuccess, "put", "audited", "second value")
	s.startWorkloadOn(replicas, getDefaultWorkload())
	return s
}

// editVoters changes the intended voters, starts the added ones, and returns the file for set-voters.
func (s *changingScenario) editVoters(addedNames, removedNames []string) (path string) {
	s.settings.Voters = slices.DeleteFunc(s.settings.Voters, func(slot config.Slot) bool { return slices.Contains(removedNames, slot.Name) })
	for _, name := range addedNames {
		region, _, _ := strings.Cut(name, "-voter-")
		s.settings.Voters = append(s.settings.Voters, config.Slot{Name: name, Region: region, Address: testnode.ReserveAddress(s.t)})
	}
	for _, name := range addedNames {
		settings := s.settings
		settings.Name, settings.DataDirectory = name, filepath.Join(s.t.TempDir(), "data")
		settings.Listen, settings.HTTPListen = settings.Voters[settings.GetSlotIndex()].Address, ""
		s.added[name] = s.startUnsupervisedVoter(&settings)
	}
	content, err := toml.Marshal(s.settings)
	require.NoError(s.t, err)
	return writeFile(s.t, string(content))
}

func (s *changingScenario) runCLI(expectedStatus int, arguments ...string) string {
	s.t.Helper()
	stdout, stderr := runCommand(s.t, expectedStatus, append(arguments, "--endpoint", s.endpoint)...)
	return stdout + stderr
}

// waitForRemovals requires that the named voters say why they exit, and leave the roster.
func (s *changingScenario) waitForRemovals(names ...string) {
	for _, name := range names {
		v, isAdded := s.added[name]
		if isAdded {
			<-v.exited
			require.Equal(s.t, exitRetired, v.command.ProcessState.ExitCode())
		} else {
			v.NodeSpec, s.removed = s.getNode(name), append(s.removed, name)
			testnode.WaitUntil(s.t, name+" has exited", func() bool { return slices.Contains(s.cluster.GetExitedNodes(), name) })
		}
		log, err := os.ReadFile(v.LogFile)
		require.NoError(s.t, err)
		require.Contains(s.t, string(log), "this voter was replaced or removed")
		require.NotContains(s.t, string(log), "stays in the roster")
	}
	s.runCLI(exitSuccess, "fleet", "wait")
	s.waitForWrites()
}

func TestThreeVotersBecomeSixOneMovesAndSixBecomeFour(t *testing.T) {
	s := startChangingScenario(t)

	// The change waits for a paused learner, and meanwhile loses its writer.
	six := s.editVoters([]string{"us-east-voter-2", "us-west-voter-2", "eu-west-voter-2"}, nil)
	paused := s.added["eu-west-voter-2"].command.Process
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	require.Contains(t, s.runCLI(exitUnknown, "admin", "set-voters", six, "--timeout", "4s"), "eu-west-voter-2: missing, learner")
	writer := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	s.runCLI(exitSuccess, "admin", "set-voters", six, "--timeout", "1m")
	s.waitForWrites()
	s.restartNodes(writer...)
	s.waitForStatus(writer, func(status *api.NodeStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, ""), "the file lacks eu-west-voter-2")
	})

	require.Contains(t, s.runCLI(exitRefused, "admin", "remove-voter", "us-west-voter-2"), "--rollback-tolerance 0")
	s.runCLI(exitSuccess, "admin", "set-voters", s.editVoters([]string{"sa-east-voter-1"}, []string{"eu-west-voter-2"}), "--timeout", "1m")
	s.waitForRemovals("eu-west-voter-2")

	// The writer is among the removed voters.
	removed := []string{"us-east-voter-1", "us-west-voter-1"}
	s.runCLI(exitSuccess, "admin", "handover", removed[0])
	s.runCLI(exitSuccess, "admin", "set-voters", s.editVoters(nil, removed), "--timeout", "1m")
	s.waitForRemovals(removed...)
	s.runCLI(exitSuccess, "admin", "remove-voter", removed[0])

	s.runCLI(exitSuccess, "admin", "handover", "us-east-voter-2")
	require.NoError(t, s.added["us-east-voter-2"].command.Process.Kill())
	s.waitForWrites()
	require.Contains(t, s.runCLI(exitSuccess, "history", "audited"), "first value")
	s.checkPromises()
}

func TestAllVotersAreExchangedWithTLS(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark put audited 'first value'; tidemark put audited 'second value'")
	missing := "tidemark admin add-voter --timeout 3s missing ap-south " + testnode.ReserveAddress(t)
	require.Contains(t, c.runScript(exitUnknown, missing), "missing: missing, learner")
	require.NotContains(t, c.runScript(exitSuccess, "tidemark admin remove-voter missing"), "missing")

	oldSlots, oldVoters := c.slots, c.voters
	c.slots, c.voters = nil, nil
	for _, old := range oldSlots {
		name := old.Region + "-2"
		host := c.newHost(auth.RoleVoter, name, name)
		c.voters, c.slots = append(c.voters, host), append(c.slots, config.Slot{Name: name, Region: old.Region, Address: host.settings.Listen})
	}
	for index, host := range c.voters {
		c.startNode(host)
		oldVoters[index].expectedError = consensus.ErrRetired
	}
	content, err := toml.Marshal(c.getVoterSettings(c.voters[0]))
	require.NoError(t, err)
	c.runScript(exitSuccess, "tidemark admin set-voters --timeout 1m --endpoint "+oldSlots[0].Address+" "+writeFile(t, string(content)))

	c.waitUntilLive(c.listHosts()...)
	c.connectEditor(c.replica).requireAllowed(editorKey)
	c.connectAPIs(c.replica, oldVoters[0].settings.TLS).requireDenied(editorKey, "not in the cluster's membership")
	c.runScript(exitSuccess, "tidemark put confirmed 1 --wait-fleet")
	require.Contains(t, c.runScript(exitSuccess, "tidemark history audited"), "first value")
}
