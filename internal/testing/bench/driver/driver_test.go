package driver

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

var errIsolation error

func TestMain(m *testing.M) {
	errIsolation = packetnet.IsolateProcess()
	os.Exit(m.Run())
}

func getNetworkOptions(t *testing.T) *packetnet.Options {
	if errIsolation != nil && os.Getenv("TIDEMARK_REQUIRE_PROGRAMS") == "" {
		t.Skip(errIsolation)
	}
	return &packetnet.Options{}
}

// checkMainJob runs a small main job, which passes only if every answer is right.
func checkMainJob(t *testing.T, system bench.System) {
	settings := bench.Settings{
		Dataset: workload.Dataset{Seed: 1, KeyCount: 2000, ValueSize: 1 << 10}, Rate: 200,
		Duration: time.Second, JoinInterval: time.Minute, Topology: topology.GetDefault(), Directory: t.TempDir(),
		NetworkOptions: getNetworkOptions(t),
	}
	result, err := bench.Execute(t.Context(), bench.Scenarios[0], system, settings)
	require.NoError(t, err)
	require.Positive(t, result.GetFigure("saved_per_s"))
	// The lowest floor is 80 ms, so a faster reply would mean that a delay is missing.
	require.GreaterOrEqual(t, result.GetFigure("ack_p50_ms"), 80.0)
	require.Equal(t, !system.CannotWatchJoiners, slices.ContainsFunc(result.Figures, func(figure report.Figure) bool { return figure.Name == "joins" }))
}

func findScenario(name string) bench.Scenario {
	return bench.Scenarios[slices.IndexFunc(bench.Scenarios, func(scenario bench.Scenario) bool { return scenario.Name == name })]
}

// checkRequirements shows that each side load of the scenario runs, and that the failed sync replaces the writer.
func checkRequirements(t *testing.T, system bench.System) {
	scenario := findScenario("requirements")
	settings := bench.Settings{
		Dataset: workload.Dataset{Seed: 1, KeyCount: 500, ValueSize: 15 << 10, Edits: scenario.Dataset.Edits}, Rate: 100, Scale: 0.002,
		Duration: 2 * time.Second, JoinInterval: time.Minute, Topology: topology.GetDefault(), Directory: t.TempDir(),
		NetworkOptions: getNetworkOptions(t),
	}
	result, err := bench.Execute(t.Context(), scenario, system, settings)
	require.NoError(t, err)
	for _, name := range []string{"saved_per_s", "reads_per_s", "successful_swaps", "simultaneous_joins", "keys_checked"} {
		require.Positive(t, result.GetFigure(name), name)
	}
}

// checkInterfaces uses enough data for several pages of a list.
func checkInterfaces(t *testing.T, system bench.System) {
	scenario := findScenario("interfaces-15kib")
	zones, err := topology.Load("../../../dev/topology/three-zones.json")
	require.NoError(t, err)
	settings := bench.Settings{
		Dataset: workload.Dataset{Seed: 1, KeyCount: 500, ValueSize: 15 << 10}, Duration: 50 * time.Millisecond, Topology: zones, Directory: t.TempDir(),
		NetworkOptions: getNetworkOptions(t),
	}
	result, err := bench.Execute(t.Context(), scenario, system, settings)
	require.NoError(t, err)
	for _, name := range []string{"cli_export", "go_list", "etcd_list", "http_list", "embedded_list"} {
		require.Positive(t, result.GetFigure(name+"_mb_per_s"), name)
	}
}

func TestTidemarkRunsScenarios(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "tidemark")
	output, err := exec.Command("go", "build", "-o", executable, "../../../../cmd/tidemark").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for name, usesEtcdAPI := range map[string]bool{"native": false, "etcd-api": true} {
		t.Run(name, func(t *testing.T) {
			checkMainJob(t, NewTidemark(name, TidemarkOptions{Executable: executable, UsesEtcdAPI: usesEtcdAPI}))
		})
	}
	t.Run("requirements", func(t *testing.T) {
		checkRequirements(t, NewTidemark("native", TidemarkOptions{Executable: executable}))
	})
	t.Run("interfaces", func(t *testing.T) { checkInterfaces(t, NewTidemark("native", TidemarkOptions{Executable: executable})) })
}

func TestPeersRunMainJob(t *testing.T) {
	for program, newSystem := range map[string]func(string) bench.System{"etcd": NewEtcd, "nats-server": NewNATS} {
		t.Run(program, func(t *testing.T) {
			executable, err := exec.LookPath(filepath.Join("../../../../bin", program))
			if err != nil {
				t.Skipf("run scripts/build-peers first: %v", err)
			}
			checkMainJob(t, newSystem(executable))
		})
	}
}
