package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

const (
	// remoteRegion has no voter.
	remoteRegion, remoteReplica, localReplica = "far", "far-replica-1", "a-replica-1"
	topologyFormat                            = `{"regions": ["a", "b", "c", "far"], "voters": %s, "preferred_writer_region": "a",
		"round_trip_ms": {"a": {"b": 20, "c": 20, "far": 60}, "b": {"c": 20, "far": 60}, "c": {"far": 60}}}`
	threeVoters, fiveVoters = `["a", "b", "c"]`, `["a", "a", "b", "b", "c"]`
	writeTimeout            = 15 * time.Second
)

type run struct {
	ctx       context.Context
	options   devcluster.Options
	cluster   *devcluster.Cluster
	isControl bool
	workers   *sync.WaitGroup
}

func (r *run) startCluster(voters string, replicasPerRegion int) {
	path := filepath.Join(r.options.Directory, "regions.json")
	requireSuccess(os.WriteFile(path, fmt.Appendf(nil, topologyFormat, voters), 0o600))
	var err error
	r.options.Topology, err = topology.Load(path)
	requireSuccess(err)
	r.options.ReplicasPerRegion = replicasPerRegion
	r.cluster, err = devcluster.Start(r.ctx, r.options)
	requireSuccess(err)
}

func (r *run) getNode(name string) devcluster.NodeSpec {
	node, err := r.cluster.GetNode(name)
	requireSuccess(err)
	return node
}

func (r *run) connectTo(name string) *client.Client {
	connected, err := client.New(client.Options{Endpoints: []string{r.getNode(name).Address}})
	requireSuccess(err)
	return connected
}

func (r *run) injectFault(fault devcluster.Fault) {
	_, err := r.cluster.Inject(r.ctx, fault)
	requireSuccess(err)
}

func (r *run) limitRemoteBandwidth(mbit float64) {
	r.injectFault(devcluster.Fault{Action: devcluster.ActionLimitBandwidth, Targets: []string{remoteRegion}, BandwidthMbit: mbit})
}

// writeCounts counts outcomes since the last call of takeSummary.
type writeCounts struct {
	mutex      sync.Mutex
	byOutcome  map[string]int
	maxLatency time.Duration
}

func (c *writeCounts) recordResult(err error, latency time.Duration) {
	outcome := "saved"
	if failure, isFailure := errors.AsType[*client.WriteError](err); isFailure {
		outcome = fmt.Sprint(failure.Outcome, "/", failure.Code)
	} else if err != nil {
		outcome = err.Error()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byOutcome[outcome]++
	c.maxLatency = max(c.maxLatency, latency)
}

func (c *writeCounts) takeSummary() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary := fmt.Sprintf("%v, slowest %v", c.byOutcome, c.maxLatency.Round(time.Millisecond))
	c.byOutcome, c.maxLatency = map[string]int{}, 0
	return summary
}

// startLoad writes at a fixed rate through the named node, whatever the results are.
func (r *run) startLoad(name string, ratePerSecond float64, newPut func(index int) client.Operation) *writeCounts {
	writer, counts := r.connectTo(name), &writeCounts{byOutcome: map[string]int{}}
	r.workers.Go(func() {
		defer writer.Close()
		for index, startTime := 0, time.Now(); r.ctx.Err() == nil; index++ {
			dueTime := startTime.Add(time.Duration(float64(index) / ratePerSecond * float64(time.Second)))
			time.Sleep(time.Until(dueTime))
			ctx, cancel := context.WithDeadline(r.ctx, dueTime.Add(writeTimeout))
			writer.TransactAsync(ctx, client.Transaction{Operations: []client.Operation{newPut(index)}}, func(_ uint64, err error) {
				cancel()
				counts.recordResult(err, time.Since(dueTime))
			})
		}
	})
	return counts
}

// writeKeys saves keyCount keys under prefix.
func (r *run) writeKeys(writer *client.Client, prefix string, keyCount, keysPerWrite, valueSize int) {
	var writes sync.WaitGroup
	slots := make(chan struct{}, 100)
	for first := 0; first < keyCount; first += keysPerWrite {
		var transaction client.Transaction
		for index := first; index < first+keysPerWrite; index++ {
			transaction.Operations = append(transaction.Operations, client.NewPut(fmt.Sprintf("%s%07d", prefix, index), drawBytes(valueSize)))
		}
		slots <- struct{}{}
		writes.Go(func() {
			defer func() { <-slots }()
			for r.ctx.Err() == nil {
				if _, err := writer.Transact(r.ctx, transaction); err == nil {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	writes.Wait()
}

func drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}
