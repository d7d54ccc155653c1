package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

func TestRandomFaults(t *testing.T) {
	startScenario(t).runRandomFaults(selectSize(15*time.Second, 2*time.Minute))
}

// TestSoak runs random faults against the configurations that other tests leave out.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("needs -soak")
	}
	threeVoters := topology.GetDefault()
	threeVoters.Voters = []string{"us-east", "us-west", "eu-west"}
	// Restarted nodes need snapshots, and joiners fetch values that are being trimmed.
	shortHistory := getShortRetentionOptions()
	shortHistory.ReplicaFlags = append(shortHistory.ReplicaFlags, "--copy-rate-limit", "1000000")
	for _, variant := range []struct {
		name                   string
		options                devcluster.Options
		writerCount, valueSize int
	}{
		{"three voters with TLS", devcluster.Options{Topology: threeVoters, UsesTLS: true}, 54, 100},
		{"relay trees", devcluster.Options{ReplicasPerRegion: 4}, 87, 100},
		{"short history", shortHistory, 99, 4 << 10},
		{"large values", shortHistory, 6, 200 << 10},
	} {
		t.Run(variant.name, func(t *testing.T) {
			s := startCluster(t, variant.options)
			workload := getDefaultWorkload()
			workload.WriterCount, workload.CounterClientCount, workload.ValueSize = variant.writerCount, 3, variant.valueSize
			s.startWorkload(workload)
			s.runRandomFaults(*soakDuration)
		})
	}
}

func (s *scenario) runRandomFaults(duration time.Duration) *checker.Report {
	schedule := devcluster.Schedule{Injector: s.cluster, Nodes: s.cluster.GetNodes(), Seed: *faultSeed, OnFault: s.logFault}
	require.NoError(s.t, schedule.Run(s.t.Context(), duration))
	return s.checkPromises()
}
