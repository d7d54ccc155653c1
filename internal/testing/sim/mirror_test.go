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
	mirrorSeedCount  = flag.Uint64("mirror-seeds", 30, "number of seeds to simulate with mirrors")
	largeMirrorCount = flag.Int("mirrors", 1000, "number of mirrors in TestLargeMirrorFleet; the size to design for is 500000")
)

// TestSeeds replays a failed seed.
func TestMirrorSeeds(t *testing.T) {
	var mutex sync.Mutex
	var total MirrorCoverage
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*mirrorSeedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result, err := Run(seed|FleetSeedBit|MirrorSeedBit, nil)
			mutex.Lock()
			defer mutex.Unlock()
			total.StateCount += result.Mirrors.StateCount
			total.CatchUpCount += result.Mirrors.CatchUpCount
			total.SurrenderCount += result.Mirrors.SurrenderCount
			total.OutdatedRefusalCount += result.Mirrors.OutdatedRefusalCount
			total.SkippedMirrorCount += result.Mirrors.SkippedMirrorCount
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%+v", total)
	require.Positive(t, min(total.CatchUpCount, total.SurrenderCount, total.OutdatedRefusalCount))
	const rarePathSeedCount = 300
	if *mirrorSeedCount >= rarePathSeedCount {
		require.Positive(t, total.SkippedMirrorCount)
	}
}

// A replica and 1% of the mirrors are killed. Every state of every mirror is checked, and so is every confirmation.
func TestLargeMirrorFleet(t *testing.T) {
	s := newSimulation(*firstSeed|FleetSeedBit|MirrorSeedBit, nil)
	result, err := s.run(func() { s.runLargeMirrorFleet(*largeMirrorCount) })
	require.NoError(t, err)
	t.Logf("%v, %d events, %d confirmations: %+v", result.SimulatedTime, result.EventCount, result.Fleet.ConfirmationCount, result.Mirrors)
	require.Positive(t, result.Mirrors.CatchUpCount)
}

func (s *simulation) runLargeMirrorFleet(mirrorCount int) {
	const mirrorsPerReplica, killedDivisor = 10_000, 100
	const startDuration, outageDuration = 5 * time.Second, 12 * time.Second
	s.scenario.configureLargeFleet(2 + mirrorCount/mirrorsPerReplica)
	s.hasFaults, s.fleet = false, newFleetChecker()
	s.mirrors = mirrorChecker{isEnabled: true, isLarge: true, processes: make([]*mirrorProcess, mirrorCount), confirmedCursors: map[string]uint64{}}
	s.startCluster()
	s.scheduleRequests()
	s.scheduleFleetRequests(0, 0)
	s.runUntil(5 * time.Second)
	for index := range mirrorCount {
		s.scheduleEvent(s.drawDuration(0, startDuration), func() { s.startMirror(index) })
	}
	s.runUntil(s.now + startDuration + time.Second)
	for index := range mirrorCount / killedDivisor {
		s.mirrors.processes[index].isKilled = true
		s.startMirror(index)
	}
	s.killProcess(s.machines[len(s.machines)-1])
	confirmationCount := s.result.Fleet.ConfirmationCount
	s.runUntil(s.now + outageDuration)
	if s.result.Fleet.ConfirmationCount == confirmationCount {
		s.reportViolation("no confirmation has succeeded for %v after the kills", outageDuration)
	}
	s.checkMirrorRecovery()
}

// configureLargeFleet selects a healthy cluster with limits of realistic size.
func (s *scenario) configureLargeFleet(replicaCount int) {
	s.reduceToVoters()
	s.voterCount, s.replicaCount, s.keyCount = 3, replicaCount, 100
	s.regionDelay, s.syncDuration, s.store.CheckpointInterval = 40*time.Millisecond, time.Millisecond, 64<<20
	s.limits.WindowSize, s.limits.RetainedSize = 32<<20, 64<<20
	s.store.Retention.MaxBytes, s.store.Retention.MaxAge = 64<<20, time.Minute
}
