package bench

import (
	"context"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// Scenario is one measurement with its default settings.
type Scenario struct {
	Name, Summary string
	// RequiresTidemark is set if the scenario uses a feature that the peers lack.
	RequiresTidemark bool
	// HasOnlyVoters starts the cluster without replicas.
	HasOnlyVoters bool
	// HasFaultLayer starts Tidemark with --fault-control.
	HasFaultLayer bool
	// IsPreloaded starts the voters with the data set, as if from a backup. They share its files.
	IsPreloaded bool
	Dataset     workload.Dataset
	// Rates are the offered loads. Each is a separate run, up to the first that saturates the system.
	Rates    []int
	Duration time.Duration
	// Measure adds figures to the run's report. No write may be in flight when it returns nil.
	Measure func(context.Context, *Run) error
}

var (
	smallDataset  = workload.Dataset{KeyCount: 2_000_000, ValueSize: 1 << 10}
	largeDataset  = workload.Dataset{KeyCount: 2_000_000, ValueSize: 15 << 10, IsIncompressible: true}
	randomDataset = workload.Dataset{KeyCount: 2_000_000, ValueSize: 1 << 10, IsIncompressible: true}
	risingRates   = []int{1_000, 2_000, 5_000, 10_000, 20_000, 40_000, 60_000, 100_000, 160_000, 250_000}
	peakRates     = []int{20_000}
)

// Scenarios lists every scenario.
var Scenarios = append([]Scenario{
	{
		Name: "main", Summary: "import, then peak writes while fresh replicas replace earlier ones",
		Dataset: smallDataset, Rates: peakRates, Duration: time.Minute, Measure: measureMainJob,
	},
	{
		Name: "main-step", Summary: "main, with a step from 100 writes/s to the peak every 20 s",
		Dataset: smallDataset, Rates: peakRates, Duration: time.Minute, Measure: measureSteps,
	},
	{
		Name: "main-random", Summary: "main, with incompressible values",
		Dataset: randomDataset, Rates: peakRates, Duration: time.Minute, Measure: measureMainJob,
	},
	{
		Name: "main-edits", Summary: "main, with 400,000 JSON policies of 15 KiB, of which 95% of writes change 1 to 20 fields",
		Dataset: workload.Dataset{KeyCount: 400_000, ValueSize: 15 << 10, Edits: workload.JSONPolicies},
		Rates:   peakRates, Duration: time.Minute, Measure: measureMainJob,
	},
	{
		Name: "main-edits-yaml", Summary: "main-edits, with YAML documents whose edits also insert, delete and move routes",
		Dataset: workload.Dataset{KeyCount: 400_000, ValueSize: 15 << 10, Edits: workload.YAMLRoutes},
		Rates:   peakRates, Duration: time.Minute, Measure: measureMainJob,
	},
	{
		Name: "edits-phase", Summary: "T23: main-edits on a --cluster that an earlier run has filled; see experiments/full-size",
		Dataset: workload.Dataset{KeyCount: 2_000_000, ValueSize: 15 << 10, Edits: workload.JSONPolicies},
		Rates:   peakRates, Duration: time.Minute, Measure: measurePhase,
	},
	{
		Name: "main-dark", Summary: "main, with one path between regions down for 50 ms every 2 s",
		Dataset: smallDataset, Rates: peakRates, Duration: time.Minute, Measure: measureDarkPath,
	},
	{
		Name: "throughput", Summary: "saved 1 KiB writes per second from all regions, at rising rates",
		Dataset: smallDataset, Rates: risingRates, Duration: 15 * time.Second, Measure: measureThroughput,
	},
	{
		Name: "throughput-voters", Summary: "the same without replicas, from the regions that have voters",
		HasOnlyVoters: true, Dataset: smallDataset, Rates: risingRates, Duration: 15 * time.Second, Measure: measureThroughput,
	},
	{
		Name: "overload", Summary: "T18: rewrites of 15 KiB at 1, 1.5, 2 and 3 times a third of --rate, each for --duration",
		Dataset: workload.Dataset{KeyCount: 400_000, ValueSize: 15 << 10}, Rates: []int{3 * peakRates[0]}, Duration: 15 * time.Second, Measure: measureOverload,
	},
	{
		Name: "counter", Summary: "increments of one key from all regions",
		RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 1000, ValueSize: 1 << 10}, Rates: peakRates, Duration: 30 * time.Second, Measure: measureCounter,
	},
	{
		Name: "leases", Summary: "the time of etcd's lease calls, its lock and RangeStream",
		Dataset: workload.Dataset{KeyCount: 20_000, ValueSize: 1 << 10}, Rates: []int{1}, Duration: 10 * time.Second, Measure: measureLeaseCalls,
	},
	{
		Name: "transfer", Summary: "an import, then a copy to a region without replicas, beside other writes; use --bandwidth",
		RequiresTidemark: true, Dataset: smallDataset, Rates: []int{2_000}, Duration: 5 * time.Second, Measure: measureTransfers,
	},
	{
		Name: "shared-link", Summary: "a TCP flow competes with peak writes on links of 1.5 times the journal's rate",
		Dataset: smallDataset, Rates: peakRates, Duration: 30 * time.Second, Measure: measureSharedLink,
	},
	{
		Name: "narrow-link", Summary: "peak writes on links of half the journal's rate, and the recovery afterwards",
		Dataset: smallDataset, Rates: peakRates, Duration: 15 * time.Second, Measure: measureNarrowLink,
	},
	{
		Name: "quorum-stall", Summary: "T15: the voters outside the writer's region pause for 1 s at twice the peak, and the recovery afterwards",
		Dataset: smallDataset, Rates: []int{2 * peakRates[0]}, Duration: 10 * time.Second, RequiresTidemark: true, Measure: measureQuorumStall,
	},
	{
		Name: "throughput-large", Summary: "saved 15 KiB incompressible writes per second, at rising rates",
		HasOnlyVoters: true, Dataset: largeDataset, Duration: 30 * time.Second, Measure: measureThroughput,
		Rates: []int{3_000, 6_000, 9_000, 12_000, 15_000},
	},
	{
		Name: "replica", Summary: "join time, cost and local reads of one fresh replica under peak writes",
		Dataset: smallDataset, Rates: peakRates, Duration: 5 * time.Second, Measure: measureReplica,
	},
	{
		Name: "contention", Summary: "5,000 clients race conditional writes on 10 keys, beside other writes",
		Dataset: smallDataset, Rates: []int{2_000}, Duration: 10 * time.Second, Measure: measureContention,
	},
	{
		Name: "watch-behind", Summary: "a watch starts a million entries behind, beside live watches",
		Dataset: smallDataset, Rates: peakRates, Duration: 46 * time.Second, Measure: measureWatchCatchUp,
	},
	{
		Name: "watch-fanout", Summary: "the delay from a node's apply to the last of 40,000 etcd watchers of one prefix",
		Dataset: smallDataset, Rates: []int{1}, Duration: 10 * time.Second, Measure: measureWatchFanout,
	},
	{
		Name: "fairness", Summary: "one client sends each kind of expensive request beside peak writes, with replicas capped at 2 GiB",
		Dataset: smallDataset, Rates: peakRates, Duration: 5 * time.Second, Measure: measureFairness,
	},
	{
		Name: "join-large", Summary: "one replica joins 30 GB of live data under peak writes",
		RequiresTidemark: true, HasOnlyVoters: true, IsPreloaded: true, Rates: peakRates, Duration: time.Minute, Measure: measureJoin,
		Dataset: workload.Dataset{KeyCount: 2_000_000, InitialValueSize: 15 << 10, ValueSize: 1 << 10, IsIncompressible: true},
	},
	{
		Name: "join-history", Summary: "one replica joins 2 GB of live data behind a 30 GB journal",
		RequiresTidemark: true, HasOnlyVoters: true, Dataset: smallDataset, Rates: peakRates, Duration: 10 * time.Second, Measure: measureJoinAfterOverwrites,
	},
	{
		Name: "embedded", Summary: "local reads of a replica inside this process, under peak writes",
		RequiresTidemark: true, HasOnlyVoters: true, Dataset: smallDataset, Rates: peakRates, Duration: 10 * time.Second, Measure: measureEmbedded,
	},
	{
		Name: "churn", Summary: "replicas join and terminate beside a stalled joiner and watchers that never read",
		RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 50_000, ValueSize: 1 << 10}, Rates: []int{1_000}, Duration: time.Minute, Measure: measureChurn,
	},
	{
		Name: "fleet", Summary: "latency and the relay tree every 10 s, while you add replicas to a --cluster",
		RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 10_000, ValueSize: 1 << 10}, Rates: []int{200}, Duration: time.Minute, Measure: measureFleet,
	},
	idleWatchScenario,
	requirementsScenario,
	newConfirmationScenario("confirm", "T13, T7: 100 writes a second wait for the whole fleet; enlarge it with --replicas, or use a --cluster", false),
	newConfirmationScenario("confirm-churn", "the same while you add and stop replicas of a --cluster", true),
	newReplacementScenario("confirm-kill", "T16: writes wait for the whole fleet while a replica is killed and replaced every --join-interval on average", 0),
	newReplacementScenario("confirm-replace", "the same, but about half of the replicas are stopped with SIGTERM", 0.5),
	newInterfaceScenario("100b", 2_000_000, 100),
	newInterfaceScenario("1kib", 1_000_000, 1<<10),
	newInterfaceScenario("15kib", 40_000, 15<<10),
	newInterfaceScenario("1mib", 600, 1<<20),
	newInterfaceScenario("1k-keys", 1_000, 100),
	newInterfaceScenario("20m-keys", 20_000_000, 100),
}, slices.Concat(listMirrorScenarios(), listAgentScenarios(), listNetworkScenarios(), listFaultScenarios())...)
