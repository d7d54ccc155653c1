package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// The defaults are those of T21: 10,000 mirrors, 500 agents and 50 OPAs.
	defaultAgentMirrorCount, mirrorsPerAgent, agentsPerOPA = 10_000, 20, 10
	// One of sharedRevocationPeriod revocations is of the prefix that every mirror and agent holds.
	sharedRevocationPeriod = 10
	agentStartConcurrency  = 8
	// costServiceCount is 1% of the services.
	costServiceCount = 400
)

func listAgentScenarios() []Scenario {
	newScenario := func(name, summary string, measure func(context.Context, *Run) error) Scenario {
		return Scenario{
			Name: name, Summary: summary, RequiresTidemark: true, Dataset: smallDataset, Rates: peakRates, Duration: 20 * time.Second,
			Measure: func(ctx context.Context, run *Run) error {
				if _, err := exec.LookPath("opa"); err != nil {
					return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
				}
				return measure(ctx, run)
			},
		}
	}
	return []Scenario{
		newScenario("agents", "T21: ten revocations a second wait for --mirrors, an agent for each 20 of them, and an OPA for each 200; needs opa on PATH", measureRevocations),
		newScenario("agent-cost", "T20: agents with 1% of the keys, for local reads, for an OPA and for files; needs opa on PATH", measureAgentCosts),
	}
}

// revocationTarget is a key, and an agent that holds it.
type revocationTarget struct {
	keyIndex uint32
	host     *agentHost
	// group names the row of the results.
	group string
}

// revocationRun is the state of measureRevocations.
type revocationRun struct {
	*Run
	hosts               []*agentHost
	ownKeys, sharedKeys []revocationTarget

	mutex            sync.Mutex
	latencies        map[string]Histogram
	unconfirmedCount int
}

func measureRevocations(ctx context.Context, base *Run) error {
	base.MirrorCount = cmp.Or(base.MirrorCount, defaultAgentMirrorCount)
	run, mirrors := &revocationRun{Run: base, latencies: map[string]Histogram{}}, mirrorFleet{run: base}
	defer mirrors.stopWorkers()
	if err := run.Import(ctx); err != nil {
		return err
	}
	if err := run.planHosts(); err != nil {
		return err
	}
	if err := mirrors.startMirrors(ctx); err != nil {
		return err
	}
	var starts errgroup.Group
	starts.SetLimit(agentStartConcurrency)
	for _, host := range run.hosts {
		defer host.stopProcesses()
		starts.Go(func() error { return host.startProcesses(ctx, base) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	defer limitGenerator()()
	observers, err := run.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	agents, opas := run.getProcessGroups()
	err = run.trackUsage(ctx, func() error { return run.sendRevocations(ctx, load.MeasuredFrom) }, mirrors.getProcessGroup(), agents, opas)
	if err != nil {
		return err
	}
	load.Stop()
	if err := run.FinishObservers(ctx, observers); err != nil {
		return err
	}
	run.addRevocationFigures()
	run.AddVisibilityFigures(observers)
	load.AddFigures()
	return mirrors.finishMirrors(load.MeasuredFrom)
}

func (r *revocationRun) getProcessGroups() (agents, opas processGroup) {
	agents.name, opas.name = "agents", "OPAs"
	for _, host := range r.hosts {
		agents.pids = append(agents.pids, host.agent.process.Process.Pid)
		if host.hasOPA {
			opas.pids = append(opas.pids, host.opa.process.Process.Pid)
		}
	}
	return agents, opas
}

// planHosts gives the agents prefixes as those of the first mirrors, so each has the shared one and that of a service with mirrors.
func (r *revocationRun) planHosts() error {
	plans, err := r.planMirrors(0, max(r.MirrorCount/mirrorsPerAgent, 1))
	if err != nil {
		return err
	}
	keyIndexes := map[string]uint32{}
	for keyIndex := range uint32(r.KeyCount) {
		key := string(r.Ledger.GenerateKey(keyIndex))
		keyIndexes[key[:strings.LastIndexByte(key, '/')+1]] = keyIndex
	}
	for index, plan := range plans {
		host := &agentHost{name: fmt.Sprint("agent-", index), gateway: plan.gateway, hasOPA: index <= (len(plans)-1)/agentsPerOPA}
		for _, service := range plan.services {
			host.prefixes = append(host.prefixes, r.GetServicePrefix(service))
		}
		r.hosts = append(r.hosts, host)
		if !host.hasOPA {
			continue
		}
		r.sharedKeys = append(r.sharedKeys, revocationTarget{keyIndexes[host.prefixes[0]], host, "a prefix that all hold"})
		if keyIndex, exists := keyIndexes[host.prefixes[min(1, len(host.prefixes)-1)]]; exists {
			r.ownKeys = append(r.ownKeys, revocationTarget{keyIndex, host, "the prefix of one service"})
		}
	}
	if len(r.ownKeys) == 0 {
		return fmt.Errorf("none of the %d keys belongs to the service of an OPA", r.KeyCount)
	}
	return nil
}

// sendRevocations returns once each has ended, and one of its OPAs has been asked.
func (r *revocationRun) sendRevocations(ctx context.Context, measuredFrom time.Duration) error {
	gateway := r.Gateways[0]
	writer, err := client.New(client.Options{Endpoints: []string{gateway.Address}, TLS: gateway.TLS})
	if err != nil {
		return err
	}
	defer writer.Close()
	schedule, cancel := context.WithTimeout(ctx, measuredFrom+r.Duration-workload.GetTime())
	defer cancel()
	var revocations errgroup.Group
	random := r.NewRandom()
	for scheduledAt := range workload.ScheduleArrivals(schedule, revocationsPerSecond, r.NewRandom()) {
		targets := r.ownKeys
		if random.IntN(sharedRevocationPeriod) == 0 {
			targets = r.sharedKeys
		}
		target := targets[random.IntN(len(targets))]
		if scheduledAt >= measuredFrom {
			revocations.Go(func() error { return r.revokeKey(ctx, writer, target, scheduledAt) })
		}
	}
	return revocations.Wait()
}

func (r *revocationRun) revokeKey(ctx context.Context, writer *client.Client, target revocationTarget, scheduledAt time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	write, record := r.Ledger.Begin(target.keyIndex, r.Gateways[0].RegionIndex, scheduledAt)
	confirmation, err := writer.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{client.NewPut(string(record.Key), record.Value)}})
	if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
		return err
	}
	r.Ledger.Complete(write, workload.Saved, confirmation.Cursor)
	r.recordLatency(workload.GetTime()-scheduledAt, err == nil, "all", target.group)
	if err != nil {
		return nil
	}
	return target.host.checkCursor(ctx, confirmation.Cursor)
}

func (r *revocationRun) recordLatency(latency time.Duration, isConfirmed bool, groups ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isConfirmed {
		r.unconfirmedCount++
	}
	for _, group := range groups {
		ensureHistogram(r.latencies, group).Record(latency)
	}
}

func (r *revocationRun) addRevocationFigures() {
	table := r.Report.AddTable("revocations", "count", "p50_ms", "p99_ms", "max_ms")
	for _, group := range []string{r.ownKeys[0].group, r.sharedKeys[0].group, "all"} {
		if latencies, exists := r.latencies[group]; exists {
			table.AddRow(group, float64(latencies.GetCount()), latencies.GetPercentile(50), latencies.GetPercentile(99), latencies.GetPercentile(100))
		}
	}
	if latencies, exists := r.latencies["all"]; exists {
		r.Report.AddFigure("confirmed_p50_ms", latencies.GetPercentile(50))
		r.Report.AddFigure("confirmed_p99_ms", latencies.GetPercentile(99))
	}
	r.Report.AddFigure("confirmation_floor_ms", convertToMilliseconds(r.getConfirmationFloor()))
	r.Report.AddFigure("unconfirmed_writes", float64(r.unconfirmedCount))
}

// measureAgentCosts starts each agent under the load, and one at a time.
func measureAgentCosts(ctx context.Context, run *Run) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	if err := run.grantMirrorAccess(ctx); err != nil {
		return err
	}
	var prefixes []string
	for index := range uint64(costServiceCount) {
		prefixes = append(prefixes, run.GetServicePrefix(workload.GetService(index)))
	}
	hosts := []*agentHost{
		{name: "reads"}, {name: "opa", hasOPA: true},
		{name: "files", arguments: []string{"--output-dir", filepath.Join(run.runDirectory, "files")}},
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	for _, host := range hosts {
		host.gateway, host.prefixes = run.Gateways[0], prefixes
		defer host.stopProcesses()
		if err := host.startProcesses(ctx, run); err != nil {
			return err
		}
	}
	before, err := sampleAgents(ctx, hosts, warmUp)
	if err != nil {
		return err
	}
	after, err := sampleAgents(ctx, hosts, run.Duration)
	if err != nil {
		return err
	}
	load.Stop()
	table := run.Report.AddTable("agent", "start_ms", "cores", "anonymous_mb")
	for index, host := range hosts {
		table.AddRow(host.name, convertToMilliseconds(host.agent.startDuration), after[index].GetCoresSince(before[index]), after[index].AnonymousMB)
	}
	run.Report.AddFigure("agent_start_ms", convertToMilliseconds(hosts[0].agent.startDuration))
	run.Report.AddFigure("agent_cores", after[0].GetCoresSince(before[0]))
	run.Report.AddFigure("agent_anonymous_mb", after[0].AnonymousMB)
	load.AddFigures()
	return nil
}

func sampleAgents(ctx context.Context, hosts []*agentHost, delay time.Duration) ([]Usage, error) {
	err := waitForDuration(ctx, delay)
	samples := make([]Usage, len(hosts))
	for index := 0; index < len(hosts) && err == nil; index++ {
		samples[index], err = SampleUsage(hosts[index].agent.process.Process.Pid)
	}
	return samples, err
}
