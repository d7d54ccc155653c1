package bench

import (
	"context"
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
	smallDataset = workload.Dataset{KeyCount: 2_000_000, ValueSize: 1 << 10}
	largeDataset = workload.Dataset{KeyCount: 2_000_000, ValueSize: 15 << 10, IsIncompressible: true}
	peakRates    = []int{20_000}
)

// Scenarios lists every scenario. docs/performance.md defines the targets T1 to T11.
var Scenarios = []Scenario{
	{
		Name: "main", Summary: "T1, T4: import, then peak writes while fresh replicas replace earlier ones",
		Dataset: smallDataset, Rates: peakRates, Duration: time.Minute, Measure: measureMainJob,
	},
	{
		Name: "throughput", Summary: "T2: saved 1 KiB writes per second, at rising rates",
		HasOnlyVoters: true, Dataset: smallDataset, Duration: 30 * time.Second, Measure: measureThroughput,
		Rates: []int{5_000, 10_000, 20_000, 30_000, 50_000, 100_000, 150_000, 200_000, 250_000},
	},
	{
		Name: "throughput-large", Summary: "T3: saved 15 KiB incompressible writes per second, at rising rates",
		HasOnlyVoters: true, Dataset: largeDataset, Duration: 30 * time.Second, Measure: measureThroughput,
		Rates: []int{3_000, 6_000, 9_000, 12_000, 15_000},
	},
	{
		Name: "replica", Summary: "T4, T8, T9: join time, cost and local reads of one fresh replica under peak writes",
		Dataset: smallDataset, Rates: peakRates, Duration: 5 * time.Second, Measure: measureReplica,
	},
	requireTidemark(newFaultScenario("failover-sync", "T10: a sync fails on the writer", FailSync, selectWriter)),
	newFaultScenario("failover-kill", "T10: the writer is killed", Kill, selectWriter),
	newFaultScenario("failover-pause", "T10: the writer is paused", Pause, selectWriter),
	newFaultScenario("failover-region", "T10: every node in the writer's region is paused", Pause, selectWriterRegion),
	{
		Name: "contention", Summary: "T11: 5,000 clients race conditional writes on 10 keys, beside other writes",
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
		Name: "fairness", Summary: "T12: one client sends each kind of expensive request beside peak writes, with replicas capped at 2 GiB",
		Dataset: smallDataset, Rates: peakRates, Duration: 5 * time.Second, Measure: measureFairness,
	},
	newFaultScenario("voter-pause", "a voter outside the writer's region is paused", Pause, selectRemoteVoter),
	requireTidemark(newFaultScenario("relay-kill", "the relay above a region's gateway is killed", Kill, selectRelay)),
	requireTidemark(newFaultScenario("relay-pause", "the relay above a region's gateway is paused", Pause, selectRelay)),
	requireTidemark(newFaultScenario("slow-disk-writer", "each write and sync takes 100 ms longer on the writer", SlowDisk, selectWriter)),
	requireTidemark(newFaultScenario("slow-disk-voter", "the same on a voter outside the writer's region", SlowDisk, selectRemoteVoter)),
	requireTidemark(newFaultScenario("slow-disk-relay", "the same on the relay above a region's gateway", SlowDisk, selectRelay)),
	{
		Name: "join-large", Summary: "T5, F3: one replica joins 30 GB of live data under peak writes",
		RequiresTidemark: true, HasOnlyVoters: true, IsPreloaded: true, Rates: peakRates, Duration: time.Minute, Measure: measureJoin,
		Dataset: workload.Dataset{KeyCount: 2_000_000, InitialValueSize: 15 << 10, ValueSize: 1 << 10, IsIncompressible: true},
	},
	{
		Name: "join-history", Summary: "F3: one replica joins 2 GB of live data behind a 30 GB journal",
		RequiresTidemark: true, HasOnlyVoters: true, Dataset: smallDataset, Rates: peakRates, Duration: 10 * time.Second, Measure: measureJoinAfterOverwrites,
	},
	{
		Name: "embedded", Summary: "T8: local reads of a replica inside this process, under peak writes",
		RequiresTidemark: true, HasOnlyVoters: true, Dataset: smallDataset, Rates: peakRates, Duration: 10 * time.Second, Measure: measureEmbedded,
	},
	{
		Name: "churn", Summary: "replicas join and terminate beside a stalled joiner and watchers that never read",
		RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 50_000, ValueSize: 1 << 10}, Rates: []int{1_000}, Duration: time.Minute, Measure: measureChurn,
	},
	{
		Name: "fleet", Summary: "T6, T7: latency and the relay tree every 10 s, while you add replicas to a --cluster",
		RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 10_000, ValueSize: 1 << 10}, Rates: []int{200}, Duration: time.Minute, Measure: measureFleet,
	},
	newInterfaceScenario("100b", 2_000_000, 100),
	newInterfaceScenario("1kib", 1_000_000, 1<<10),
	newInterfaceScenario("15kib", 40_000, 15<<10),
	newInterfaceScenario("1mib", 600, 1<<20),
	newInterfaceScenario("1k-keys", 1_000, 100),
	newInterfaceScenario("20m-keys", 20_000_000, 100),
}

func requireTidemark(scenario Scenario) Scenario {
	scenario.RequiresTidemark = true
	return scenario
}
