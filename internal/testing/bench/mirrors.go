package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/mirrorload"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// maxWorkerMirrorCount limits the mirrors that share the four threads of a worker.
	maxWorkerMirrorCount                       = 2500
	minMirrorPrefixCount, maxMirrorPrefixCount = 2, 10
	// sharedWriteShare gives the prefix that all mirrors hold one write per second at peak, twice the mean of a service.
	sharedWriteShare = 1.0 / 20_000
	// mirrorStartInterval starts 1,000 mirrors per second.
	mirrorStartInterval = time.Millisecond
	etcdSystemName      = "etcd"
)

// MirrorOptions adds mirrors to the main job.
type MirrorOptions struct {
	MirrorCount int `json:",omitempty"`
	// MirrorPrefixCount, if not 0, replaces the random number of prefixes of each mirror.
	MirrorPrefixCount int `json:",omitempty"`
	// MirrorRegions, if set, limits the mirrors to these regions.
	MirrorRegions []string `json:",omitempty"`
}

// plannedMirror holds the keys of services, and connects to gateway.
type plannedMirror struct {
	gateway  Gateway
	services []workload.Service
}

// mirrorWorker is one child process.
type mirrorWorker struct {
	mirrors []plannedMirror
	process *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// mirrorFleet holds the mirrors of a run. It has no worker if the run has no mirrors.
type mirrorFleet struct {
	run *Run
	// hasAgents makes every mirror an agent.
	hasAgents bool
	// firstIndex is the number of the first mirror, which selects its name and its own service.
	firstIndex int
	workers    []*mirrorWorker
}

// startMirrors returns once every mirror is current. The caller must call stopWorkers, also after an error.
func (f *mirrorFleet) startMirrors(ctx context.Context) error {
	run := f.run
	if run.MirrorCount == 0 {
		return nil
	}
	err := run.grantMirrorAccess(ctx)
	if err == nil {
		err = f.startWorkers(ctx, run.MirrorCount)
	}
	if err != nil {
		return err
	}
	durations, err := f.openMirrors()
	run.Report.AddFigure("mirror_start_p99_ms", durations.GetPercentile(99))
	return err
}

// startWorkers returns once each of mirrorCount mirrors has a certificate.
func (f *mirrorFleet) startWorkers(ctx context.Context, mirrorCount int) error {
	mirrors, err := f.run.planMirrors(f.firstIndex, mirrorCount)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(mirrors, maxWorkerMirrorCount) {
		if err := f.startWorker(ctx, part); err != nil {
			return err
		}
	}
	for _, worker := range f.workers {
		err = errors.Join(err, worker.decoder.Decode(new(mirrorload.Signal)))
	}
	return err
}

// openMirrors returns the time that each mirror needed to become current.
func (f *mirrorFleet) openMirrors() (durations Histogram, err error) {
	slog.Info("starting mirrors", "workers", len(f.workers))
	durations = NewHistogram()
	for _, worker := range f.workers {
		err = errors.Join(err, worker.encoder.Encode(mirrorload.Signal(true)))
	}
	if err != nil {
		return durations, err
	}
	for _, worker := range f.workers {
		var readiness mirrorload.Readiness
		if err := worker.decoder.Decode(&readiness); err != nil {
			return durations, fmt.Errorf("wait for the mirrors to start: %w", err)
		}
		for _, duration := range readiness.StartDurations {
			durations.Record(duration)
		}
	}
	return durations, nil
}

// planMirrors gives each mirror the shared prefix, that of its own service, and those of random other services.
func (r *Run) planMirrors(firstIndex, mirrorCount int) ([]plannedMirror, error) {
	gateways := slices.DeleteFunc(slices.Clone(r.Gateways), func(gateway Gateway) bool {
		return r.MirrorRegions != nil && !slices.Contains(r.MirrorRegions, gateway.Region)
	})
	if len(gateways) == 0 {
		return nil, fmt.Errorf("none of the regions %q has a node", r.MirrorRegions)
	}
	shared, random := r.FindServiceWithShare(r.Zipf, sharedWriteShare), r.NewRandom()
	mirrors := make([]plannedMirror, mirrorCount)
	for index := range mirrors {
		prefixCount := r.MirrorPrefixCount
		if prefixCount == 0 {
			prefixCount = minMirrorPrefixCount + random.IntN(maxMirrorPrefixCount-minMirrorPrefixCount+1)
		}
		services := []workload.Service{shared}
		for next := workload.GetService(uint64(firstIndex + index)); len(services) < prefixCount; next = workload.GetService(random.Uint64()) {
			if !slices.Contains(services, next) {
				services = append(services, next)
			}
		}
		mirrors[index] = plannedMirror{gateways[index%len(gateways)], services}
	}
	return mirrors, nil
}

func (r *Run) grantMirrorAccess(ctx context.Context) error {
	node := r.GetHomeGateway().Endpoint
	if r.System.Name == etcdSystemName || node.TLS == nil {
		return nil
	}
	cluster, isLocal := r.Cluster.(InterfaceCluster)
	if !isLocal {
		return fmt.Errorf("%w: mirrors need etcd, or a Tidemark cluster that the benchmark starts", errors.ErrUnsupported)
	}
	program := commandLine{executable: cluster.GetExecutable(), node: node}
	return program.runCommand(ctx, io.Discard, "admin", "permissions", "grant", "--client", "*", "--read", workload.KeyPrefix)
}

func (f *mirrorFleet) startWorker(ctx context.Context, mirrors []plannedMirror) error {
	task := mirrorload.Task{UsesEtcd: f.run.System.Name == etcdSystemName}
	if caFile := mirrors[0].gateway.AdministratorFiles.CAFile; caFile != "" {
		task.AuthorityDirectory = filepath.Dir(caFile)
	}
	for offset, mirror := range mirrors {
		index := len(f.workers)*maxWorkerMirrorCount + offset
		subscriber := mirrorload.Subscriber{Name: fmt.Sprint("mirror-", f.firstIndex+index), Address: mirror.gateway.Address, StartDelay: time.Duration(index) * mirrorStartInterval}
		subscriber.IsAgent = f.hasAgents
		for _, service := range mirror.services {
			subscriber.Prefixes = append(subscriber.Prefixes, f.run.GetServicePrefix(service))
		}
		task.Subscribers = append(task.Subscribers, subscriber)
	}
	process := exec.CommandContext(ctx, "/proc/self/exe", mirrorload.Command)
	// Real mirrors have machines of their own, so these must leave the cluster its cores.
	process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
	input, inputError := process.StdinPipe()
	output, outputError := process.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	worker := &mirrorWorker{mirrors: mirrors, process: process, encoder: gob.NewEncoder(input), decoder: gob.NewDecoder(output)}
	f.workers = append(f.workers, worker)
	return worker.encoder.Encode(task)
}

func (f *mirrorFleet) stopWorkers() {
	for _, worker := range f.workers {
		_ = worker.process.Process.Kill() // It may have exited.
		_ = worker.process.Wait()
	}
}

func (f *mirrorFleet) getProcessGroup() processGroup {
	group := processGroup{name: "mirrors"}
	for _, worker := range f.workers {
		group.pids = append(group.pids, worker.process.Process.Pid)
	}
	return group
}
