package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	agentSeedCount     = flag.Uint64("agent-seeds", 20, "number of seeds to simulate with agents")
	largeAgentCount    = flag.Int("agents", 200, "number of agents in TestAgentChurn; the size to design for is 30000")
	agentChurnDuration = flag.Duration("agent-churn-duration", 20*time.Second, "simulated time of TestAgentChurn")
)

// TestSeeds replays a failed seed.
func TestAgentSeeds(t *testing.T) {
	var mutex sync.Mutex
	var total AgentCoverage
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*agentSeedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result, err := Run(seed|FleetSeedBit|MirrorSeedBit|AgentSeedBit, nil)
			mutex.Lock()
			defer mutex.Unlock()
			total.ActivationCount += result.Agents.ActivationCount
			total.UpdateCount += result.Agents.UpdateCount
			total.DeregistrationCount += result.Agents.DeregistrationCount
			total.ConfirmationCount += result.Agents.ConfirmationCount
			total.ExpiredCount += result.Agents.ExpiredCount
			total.RejectionCount += result.Agents.RejectionCount
			total.SkippedCount += result.Agents.SkippedCount
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%+v", total)
	require.Positive(t, min(total.DeregistrationCount, total.ConfirmationCount, total.ExpiredCount, total.RejectionCount, total.SkippedCount))
}

// 1,200 agents are replaced each hour, a quarter of them silently.
func TestAgentChurn(t *testing.T) {
	s := newSimulation(*firstSeed|FleetSeedBit|MirrorSeedBit|AgentSeedBit, nil)
	result, err := s.run(func() { s.runAgentChurn(*largeAgentCount, *agentChurnDuration) })
	require.NoError(t, err)
	t.Logf("%v, %d events: %+v", result.SimulatedTime, result.EventCount, result.Agents)
	require.Positive(t, min(result.Agents.ConfirmationCount, result.Agents.DeregistrationCount))
}

func (s *simulation) runAgentChurn(agentCount int, duration time.Duration) {
	const replacementInterval, startDuration = time.Hour / 1200, 10 * time.Second
	s.scenario.configureLargeFleet(2 + agentCount/1500)
	s.hasFaults = false
	s.fleet = newFleetChecker()
	s.mirrors = mirrorChecker{isEnabled: true, processes: make([]*mirrorProcess, agentCount), confirmedCursors: map[string]uint64{}}
	s.agents = agentChecker{isEnabled: true, isLarge: true, confirmedCursors: map[string]uint64{}}
	s.startCluster()
	s.scheduleRequests()
	s.scheduleFleetRequests(0, 0)
	s.scheduleAgentRemovals()
	s.runUntil(5 * time.Second)
	for index := range agentCount {
		s.scheduleEvent(s.drawDuration(0, startDuration), func() { s.startMirror(index) })
	}
	s.runUntil(s.now + startDuration)
	for count := range int(duration / replacementInterval) {
		s.replaceAgent(s.random.IntN(agentCount), count%4 == 0)
		s.runUntil(s.now + replacementInterval)
	}
	s.checkAgentRecovery()
}
