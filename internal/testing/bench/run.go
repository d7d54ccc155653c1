package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// pollInterval is the resolution of every time that is measured by polling.
const pollInterval = 10 * time.Millisecond

// GeneratorGCPercent trades the load generator's memory for fewer collections during a measurement.
const GeneratorGCPercent = 400

// Settings are the inputs of one run.
type Settings struct {
	workload.Dataset
	// Rate is the offered load in writes per second, over all regions.
	Rate int
	// Duration is the length of each measured interval.
	Duration time.Duration
	// JoinInterval is the time between joins in the main job. 0 disables them.
	JoinInterval time.Duration
	// SettleTimeout bounds each wait for a quiet disk before a measurement. 0 disables the waits.
	SettleTimeout time.Duration
	// WatcherCount is the number of watchers that the fleet scenario opens on each replica.
	WatcherCount int `json:",omitempty"`
	// ReplicaCounts holds the number of replicas that the confirm scenario adds to each region.
	ReplicaCounts map[string]int `json:",omitempty"`
	// CaseNames selects cases of the fairness scenario, and Scale, if not 0, multiplies their sizes.
	CaseNames []string `json:",omitempty"`
	Scale     float64  `json:",omitempty"`
	// HeavyCertificates is own, shared or many. Empty means own.
	HeavyCertificates string `json:",omitempty"`
	FleetOptions
	MirrorOptions
	// NetworkOptions describes the emulated network. It is nil for nodes that are already running.
	NetworkOptions *packetnet.Options `json:",omitempty"`
	// DarkPath holds the two regions whose path the scenario main-dark interrupts.
	DarkPath []string `json:",omitempty"`
	// StartTime, if set, is when the measured load begins. It aligns a run with joins and faults on other machines.
	StartTime time.Time `json:",omitzero"`
	// FailedNodeNames, if set, are the nodes that something else fails in a fault scenario, faultDelay after StartTime.
	FailedNodeNames []string `json:",omitempty"`
	// IsPlaintext turns off TLS.
	IsPlaintext bool `json:",omitempty"`
	// ArtifactDirectory, if set, receives the nodes' logs and metrics and, if SavesProfiles is set, their profiles.
	ArtifactDirectory string            `json:"-"`
	SavesProfiles     bool              `json:",omitempty"`
	Topology          topology.Topology `json:"-"`
	// Directory is the parent of the run's temporary directory.
	Directory string `json:"-"`
}

// NewReport returns the report, still without figures, of a run with these settings.
func (s Settings) NewReport(scenario Scenario, system System) *report.Report {
	result := &report.Report{Scenario: scenario.Name, System: system.Name, Rate: s.Rate, Settings: s}
	if s.NetworkOptions != nil {
		result.Network, result.LossPercent = s.NetworkOptions.String(), s.NetworkOptions.LossPercent
	}
	return result
}

// Gateway is a node with a client connected to it.
type Gateway struct {
	Endpoint
	Client Client
	// RegionIndex is the index of the node's region in the topology.
	RegionIndex int
}

// Run is the state of one scenario on one fresh cluster.
type Run struct {
	Settings
	System  System
	Cluster Cluster
	// Network is nil unless NetworkOptions is set.
	Network *packetnet.Network
	Ledger  *workload.Ledger
	Zipf    *workload.Zipf
	Report  *report.Report
	// Gateways holds, for each region that has a node, the node that the region's clients use.
	Gateways []Gateway

	randomStreamCount atomic.Uint64
	// runDirectory is the temporary directory under Directory, which is deleted after the run.
	runDirectory string
	// settleTime is the total of the waits for a quiet disk.
	settleTime time.Duration
	floors     floorTable
	// outage is the latest one that has started, or nil.
	outage atomic.Pointer[outage]
}

// Execute runs scenario on a fresh cluster of system. A wrong answer ends the run at once, with
// an error and no report.
func Execute(ctx context.Context, scenario Scenario, system System, settings Settings) (_ *report.Report, err error) {
	if scenario.RequiresTidemark && system.IsPeer {
		return nil, fmt.Errorf("%w: %s cannot run the scenario %s", errors.ErrUnsupported, system.Name, scenario.Name)
	}
	directory, err := os.MkdirTemp(settings.Directory, "tidemark-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if settings.ArtifactDirectory != "" {
		if err := os.MkdirAll(settings.ArtifactDirectory, 0o755); err != nil {
			return nil, err
		}
		defer saveLogs(directory, settings.ArtifactDirectory)
	}

	slog.Info("starting cluster", "scenario", scenario.Name, "system", system.Name, "rate", settings.Rate, "directory", directory)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ledger := workload.NewLedger(settings.Dataset, cancel)
	options := ClusterOptions{
		Directory: directory, Topology: settings.Topology, IsPlaintext: settings.IsPlaintext, FleetOptions: settings.FleetOptions,
		HasReplicas: !scenario.HasOnlyVoters, HasFaultLayer: scenario.HasFaultLayer,
	}
	if settings.NetworkOptions != nil {
		if options.Network, err = packetnet.New(settings.Topology, *settings.NetworkOptions, settings.Seed); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, options.Network.Close()) }()
	}
	if scenario.IsPreloaded {
		options.Preload = generatePreload(ledger, settings.KeyCount)
	}
	cluster, err := system.Start(ctx, options)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", system.Name, err)
	}
	defer cluster.Close()

	run := &Run{
		Settings: settings,
		System:   system,
		Cluster:  cluster,
		Network:  options.Network,
		Ledger:   ledger,
		Zipf:     workload.NewZipf(settings.KeyCount),
		Report:   settings.NewReport(scenario, system),

		runDirectory: directory,
		floors:       newFloorTable(settings.Topology),
	}
	err = run.measureAndVerify(ctx, scenario)
	if ctx.Err() != nil {
		err = errors.Join(context.Cause(ctx), err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s on %s with seed %d: %w", scenario.Name, system.Name, settings.Seed, err)
	}
	return run.Report, nil
}

func (r *Run) measureAndVerify(ctx context.Context, scenario Scenario) error {
	defer func() {
		for _, gateway := range r.Gateways {
			_ = gateway.Client.Close()
		}
	}()
	if err := r.connectGateways(ctx); err != nil {
		return err
	}
	if err := r.waitForQuietDisk(ctx); err != nil {
		return err
	}
	if err := scenario.Measure(ctx, r); err != nil {
		return err
	}
	r.saveResponses(ctx, r.Cluster.GetNodes(), "/metrics", ".metrics")
	r.Report.AddFigure("settle_s", r.settleTime.Seconds())
	if err := r.ReadBack(ctx, r.Gateways); err != nil {
		return err
	}
	r.Ledger.Verify()
	return nil
}

// connectGateways selects one node in each region: a replica if there is one, and otherwise a
// voter other than the writer, which fault scenarios stop.
func (r *Run) connectGateways(ctx context.Context) error {
	writer, err := r.Cluster.GetWriter(ctx)
	if err != nil {
		return err
	}
	for regionIndex, region := range r.Topology.Regions {
		var selected Endpoint
		for _, node := range r.Cluster.GetNodes() {
			isBetter := selected.Name == "" || selected.Name == writer.Name || selected.IsVoter && !node.IsVoter
			if node.Region == region && isBetter && !slices.Contains(r.FailedNodeNames, node.Name) {
				selected = node
			}
		}
		if selected.Name == "" {
			continue
		}
		client, err := r.Cluster.Connect(selected)
		if err != nil {
			return err
		}
		r.Gateways = append(r.Gateways, Gateway{Endpoint: selected, Client: client, RegionIndex: regionIndex})
	}
	return nil
}

func (r *Run) isGateway(node Endpoint) bool {
	return slices.ContainsFunc(r.Gateways, func(gateway Gateway) bool { return gateway.Name == node.Name })
}

// removeGateway leaves region without clients, and returns the node that they used.
func (r *Run) removeGateway(region string) (node Endpoint, isFound bool) {
	index := slices.IndexFunc(r.Gateways, func(gateway Gateway) bool { return gateway.Region == region })
	if index < 0 {
		return Endpoint{}, false
	}
	gateway := r.Gateways[index]
	_ = gateway.Client.Close()
	r.Gateways = slices.Delete(r.Gateways, index, index+1)
	return gateway.Endpoint, true
}

// countElections runs measure, and reports the epochs that began meanwhile.
func (r *Run) countElections(ctx context.Context, measure func() error) error {
	before, err := r.Gateways[0].Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := measure(); err != nil {
		return err
	}
	after, err := r.Gateways[0].Client.GetStatus(ctx)
	r.Report.AddFigure("new_epochs", float64(after.Epoch-before.Epoch))
	return err
}

// NewRandom returns a generator for one goroutine, derived from the run's seed.
func (r *Run) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, r.randomStreamCount.Add(1)))
}

// WaitUntil polls check until it returns nil. If timeout or ctx ends first, the error includes the
// last result of check.
func WaitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if sleepErr := waitForDuration(ctx, pollInterval); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

// waitForDuration returns the error of ctx if that ends first.
func waitForDuration(ctx context.Context, duration time.Duration) error {
	clock.Sleep(ctx, duration)
	return ctx.Err()
}
