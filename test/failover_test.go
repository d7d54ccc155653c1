package test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

// outageDuration exceeds every timeout of the nodes, and the checker's call timeout.
const outageDuration = 3500 * time.Millisecond

func TestKilledWriterLosesNoSavedWrite(t *testing.T) {
	s := startScenario(t)
	for range selectSize(1, 5) {
		writer, _ := s.failWriterWithAction(devcluster.ActionKill, devcluster.ActionStart)
		s.expectStaleNotice(s.listNodes())
		s.waitForWrites()
		s.restartNodes(writer)
	}
	require.Positive(t, s.checkPromises().GetResult(checker.PromiseStaleNotices).CheckCount)
}

// The paused writer's clients keep sending to it, so it resumes with requests
// for its old epoch in its sockets, and with a clock that hides the pause.
func TestPausedWriterGetsNothingAccepted(t *testing.T) {
	s := startScenario(t)
	for range selectSize(1, 3) {
		writer, oldEpoch := s.failWriterWithAction(devcluster.ActionPause, devcluster.ActionResume)
		s.expectStaleNotice(s.listNodes(writer))
		outageEnd := s.injectionEnd.Add(outageDuration)
		s.injectFault(devcluster.Fault{Action: devcluster.ActionSkewClock, Targets: []string{writer}, Skew: -5 * time.Second})
		s.waitForWrites()
		time.Sleep(time.Until(outageEnd))
		s.injectAction(devcluster.ActionResume, writer)
		s.waitForStatus([]string{writer}, func(status *api.NodeStatus) bool { return status.Epoch > oldEpoch })
		s.healFaults()
	}
	s.checkPromises()
}

func TestPartitionedWriterIsReplaced(t *testing.T) {
	s := startScenario(t)
	for _, action := range []devcluster.Action{devcluster.ActionIsolate, devcluster.ActionBlockOutbound} {
		// The writer keeps a minority that spans two regions.
		s.failWriterWithAction(action, devcluster.ActionHeal, "eu-west-voter-1")
		s.expectStaleNotice(s.listNodes())
		outageEnd := s.injectionEnd.Add(outageDuration)
		s.waitForWrites()
		time.Sleep(time.Until(outageEnd))
		s.healFaults()
	}
	// A writer that can send but not receive still sends heartbeats, and must yield anyway.
	s.injectAction(devcluster.ActionBlockInbound, devcluster.TargetWriter)
	s.waitForWrites()
	s.healFaults()
	s.checkPromises()
}

func TestIsolatedRegionServesItsSavedPrefixMarkedStale(t *testing.T) {
	s := startScenario(t)
	isolated := s.injectAction(devcluster.ActionIsolate, "ap-south", "eu-west")
	s.expectStaleNotice(isolated)
	time.Sleep(outageDuration)
	for _, name := range isolated {
		var result readResult
		runJSON(t, exitNotFound, &result, "get", "absent", "--endpoint", s.getNode(name).Address, "--min-cursor", "2")
		require.True(t, result.Stale, name)
	}
	s.waitForWrites()
	s.healFaults()
	s.checkPromises()
}

func TestEveryMinorityOfVotersCanCrash(t *testing.T) {
	s := startScenario(t)
	voters := s.listVoters()
	var minorities [][]string
	for index, voter := range voters {
		minorities = append(minorities, []string{voter})
		for _, other := range voters[:index] {
			minorities = append(minorities, []string{other, voter})
		}
	}
	require.Len(t, minorities, 21)
	for index := 0; index < len(minorities); index += selectSize(4, 1) {
		s.injectAction(devcluster.ActionPowerLoss, minorities[index]...)
		s.waitForWrites()
		s.restartNodes(minorities[index]...)
	}
	s.checkPromises()
}

func TestEachRegionCanBeLostWithItsDisks(t *testing.T) {
	s := startScenario(t)
	regions := s.cluster.GetTopology().Regions
	// The first three regions hold the voters.
	for _, region := range selectSize(regions[:3], regions) {
		s.injectAction(devcluster.ActionWipe, region)
		s.waitForWrites()
		s.restartNodes(region)
	}
	s.checkPromises()
}

func TestPowerLossOnAllNodesKeepsEverySavedWrite(t *testing.T) {
	s := startScenario(t)
	for range selectSize(1, 3) {
		s.restartNodes(s.injectAction(devcluster.ActionPowerLoss, s.listNodes()...)...)
		s.waitForWrites()
	}
	s.checkPromises()
}

func TestPlannedHandoverRefusesNoWrite(t *testing.T) {
	s := startScenario(t)
	for range selectSize(2, 6) {
		writer := s.findWriter()
		oldEpoch := s.getStatus(writer).Epoch
		runCommand(t, exitSuccess, "admin", "handover", "--endpoint", s.getNode(writer).Address)
		s.waitForStatus(s.listNodes(), func(status *api.NodeStatus) bool { return status.Epoch > oldEpoch })
		s.waitForWrites()
	}
	outcomes := slices.Collect(maps.Keys(s.checkPromises().Writes))
	require.ElementsMatch(t, []string{"saved", "refused: condition_failed"}, outcomes)
}

// F2. The checker compares each counter with its saved increments, and replays
// every version.
func TestRacingIncrementsLoseNoUpdate(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	skewClocks := func(skew time.Duration) {
		for _, name := range s.listNodes() {
			s.injectFault(devcluster.Fault{Action: devcluster.ActionSkewClock, Targets: []string{name}, Skew: skew})
			skew = -skew
		}
	}
	skewClocks(5 * time.Second)
	workload := getDefaultWorkload()
	workload.WriterCount, workload.CounterClientCount = 22, selectSize(200, 5000)
	s.startWorkload(workload)
	for round := range selectSize(1, 4) {
		for _, actions := range [][2]devcluster.Action{{devcluster.ActionKill, devcluster.ActionStart}, {devcluster.ActionPause, devcluster.ActionResume}} {
			writer := s.injectAction(actions[0], devcluster.TargetWriter)
			s.waitForWrites()
			s.waitUntilServing(s.injectAction(actions[1], writer...)...)
		}
		skewClocks(time.Duration(round%2*10-5) * time.Second)
		s.waitForWrites()
	}
	report := s.checkPromises()
	require.Positive(t, report.GetResult(checker.PromiseCounters).CheckCount)
	require.Greater(t, report.Writes["refused: condition_failed"], workload.CounterClientCount)
}
