package sim

import (
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// runLateReplicas makes replicas late, one of each region at a time, and starts another replica for each.
func runLateReplicas(seed uint64) (err error) {
	const replicaCount, roundCount = 30, 3
	s := newTreeSimulation(seed, treeBatchInterval)
	defer func() {
		if cause := recover(); cause != nil {
			err = describeFailure(seed, s.now, cause)
		}
	}()
	for index := range replicaCount {
		s.scheduleWithin(10*time.Second, func() { s.addReplica(s.topology.Regions[index%len(s.topology.Regions)]) })
	}
	s.runFor(10*time.Second + maxJoinTime)
	s.hasSingleFaults = true
	for range roundCount {
		for _, region := range s.topology.Regions {
			late := s.drawReplica(region)
			late.hasFault, late.applyDelay = true, 400*time.Millisecond
			s.addReplica(region)
		}
		s.runFor(repairDuration)
	}
	return nil
}

// About a quarter of the seeds fail, so the test does not depend on one schedule.
func TestSeveralLateReplicasDelayNoHealthyOne(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < 60 && err == nil; seed++ {
		err = runLateReplicas(seed)
	}
	knownbug.ExpectFailure(t, "K1292", err, "over the floor")
}
