package bench

import (
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

func executeSmallRun(t *testing.T, scenarioName string, defect defect) (*report.Report, error) {
	scenario := Scenarios[slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == scenarioName })]
	settings := Settings{
		Dataset: workload.Dataset{Seed: 1, KeyCount: 500, ValueSize: 200, Edits: scenario.Dataset.Edits}, Rate: 1000,
		Duration: time.Second, JoinInterval: 400 * time.Millisecond, SettleTimeout: 100 * time.Millisecond, Topology: topology.GetDefault(), Directory: t.TempDir(),
	}
	result, err := Execute(t.Context(), scenario, newMemorySystem(defect), settings)
	entries, listErr := os.ReadDir(settings.Directory)
	require.NoError(t, listErr)
	require.Empty(t, entries, "the run's data is deleted")
	return result, err
}

// The subtests mostly sleep, so they run concurrently whatever the number of CPUs.
func runConcurrently(t *testing.T, group *sync.WaitGroup, name string, test func(*testing.T)) {
	group.Go(func() { t.Run(name, test) })
}

func TestCorrectStoreGetsFigures(t *testing.T) {
	var group sync.WaitGroup
	defer group.Wait()
	for scenarioName, figureName := range map[string]string{
		"main": "joins", "main-edits": "generator_cores", "throughput": "saved_per_s", "replica": "reads_per_s", "region-pause": "first_saved_s",
		"contention": "successes_per_s", "overload": "best_saved_per_s", "watch-behind": "events_behind",
	} {
		runConcurrently(t, &group, scenarioName, func(t *testing.T) {
			result, err := executeSmallRun(t, scenarioName, noDefect)
			require.NoError(t, err)
			require.Positive(t, result.GetFigure(figureName))
			require.Zero(t, result.GetFigure("refused_writes"))
		})
	}
}

func TestDefectiveStoreGetsNoFigures(t *testing.T) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, test := range []struct {
		scenarioName string
		defect       defect
		expected     string
	}{
		{"main", dropsEvent, "events for the"},
		{"watch-behind", dropsEvent, "events for the"},
		{"main", appliesRefusedWrite, "was refused"},
		{"throughput", losesSavedWrite, "missed version"},
		{"contention", ignoresCondition, "lost update"},
	} {
		runConcurrently(t, &group, test.expected, func(t *testing.T) {
			result, err := executeSmallRun(t, test.scenarioName, test.defect)
			require.ErrorContains(t, err, test.expected)
			require.Nil(t, result)
		})
	}
}

// BenchmarkHarnessLatency runs the main job at peak against a store without delay, disk or network.
// What it reports is the share of the generator and the observers in every write-to-visible time.
func BenchmarkHarnessLatency(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(GeneratorGCPercent))
	settings := Settings{Dataset: smallDataset, Rate: peakRates[0], Duration: 10 * time.Second, Topology: topology.GetDefault(), Directory: b.TempDir()}
	settings.KeyCount, settings.Topology.RoundTripMS = 100_000, nil
	for b.Loop() {
		result, err := Execute(b.Context(), Scenarios[0], newMemorySystem(noDefect), settings)
		require.NoError(b, err)
		for _, unit := range []string{"p50_ms", "p99_ms", "p99.9_ms"} {
			b.ReportMetric(result.GetFigure("worst_over_floor_"+unit), unit)
		}
	}
}
