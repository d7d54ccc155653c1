package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

func newRandomPuts(valueSize int) func(int) client.Operation {
	return func(index int) client.Operation {
		return client.NewPut(fmt.Sprint("random/", index%5000), drawBytes(valueSize))
	}
}

// newEdits saves documentCount documents, and returns puts that each change editSize bytes of the previous put of their key.
func (r *run) newEdits(documentCount, documentSize, editSize int) func(int) client.Operation {
	documents, writer := make([][]byte, documentCount), r.connectTo(localReplica)
	defer writer.Close()
	var puts errgroup.Group
	puts.SetLimit(50)
	for index := range documents {
		documents[index] = drawBytes(documentSize)
		puts.Go(func() error {
			_, err := writer.Put(r.ctx, fmt.Sprint("document/", index), documents[index])
			return err
		})
	}
	requireSuccess(puts.Wait())
	time.Sleep(time.Second)
	return func(index int) client.Operation {
		document := documents[index%documentCount]
		copy(document[rand.N(documentSize-editSize):], drawBytes(editSize))
		return client.NewPut(fmt.Sprint("document/", index%documentCount), bytes.Clone(document))
	}
}

func (r *run) printSummaries(counts *writeCounts, summaryCount int) {
	for index := range summaryCount {
		time.Sleep(15 * time.Second)
		fmt.Printf("until %d s: %s; cursor %d of %d\n", 15*(index+1), counts.takeSummary(), r.getCursor(remoteReplica), r.getCursor(localReplica))
	}
}

func (r *run) getCursor(name string) uint64 {
	status, _ := r.getNode(name).GetStatus(r.ctx) // A node that does not answer shows as cursor 0.
	return status.GetCursor()
}

func (r *run) exceedLinkBesideEdits() {
	r.startCluster(threeVoters, 1)
	edits := r.newEdits(50, 50_000, 20)
	r.limitRemoteBandwidth(16)
	if !r.isControl {
		r.startLoad(localReplica, 300, edits)
	}
	r.startLoad(localReplica, 200, newRandomPuts(4000))
	r.printSummaries(r.startLoad(remoteReplica, 450, newRandomPuts(4000)), 3)
}

func (r *run) setAndDeleteSchema() {
	r.startCluster(threeVoters, 1)
	r.limitRemoteBandwidth(16)
	r.startLoad(localReplica, 300, newRandomPuts(4000))
	document := []byte(`"` + string(bytes.Repeat([]byte("a"), 20_000)) + `"`)
	counts := r.startLoad(remoteReplica, 50, func(index int) client.Operation { return client.NewPut(fmt.Sprint("policy/", index), document) })
	time.Sleep(3 * time.Second)
	r.writeKeys(r.connectTo(localReplica), "burst/", 2500, 10, 4000)
	time.Sleep(2 * time.Second)
	path := filepath.Join(r.options.Directory, "schema.json")
	requireSuccess(os.WriteFile(path, []byte("{}"), 0o600))
	for _, arguments := range [][]string{{"set", "policy/", path}, {"delete", "policy/"}} {
		if !r.isControl {
			arguments = append([]string{"admin", "schema"}, arguments...)
			if output, err := exec.CommandContext(r.ctx, r.options.Executable, append(arguments, "--endpoint", r.getNode("a-voter-1").Address)...).CombinedOutput(); err != nil {
				panic(string(output))
			}
		}
		time.Sleep(time.Second)
	}
	r.printSummaries(counts, 1)
}

func (r *run) editHotKeysAfterBurst() {
	r.startCluster(threeVoters, 1)
	edits := r.newEdits(50, 15_000, 100)
	r.limitRemoteBandwidth(16)
	r.startLoad(localReplica, 100, newRandomPuts(4000))
	counts := r.startLoad(remoteReplica, 400, edits)
	time.Sleep(5 * time.Second)
	if !r.isControl {
		r.writeKeys(r.connectTo(localReplica), "burst/", 5000, 10, 4000)
	}
	r.printSummaries(counts, 3)
}

func (r *run) joinBeyondRetention() {
	if !r.isControl {
		r.options.VoterRetention.Bytes = 5 << 20
	}
	r.startCluster(threeVoters, 0)
	_, err := r.cluster.AddReplicas("a", 1)
	requireSuccess(err)
	r.startLoad(localReplica, 200, r.newEdits(1200, 15_000, 100))
	r.limitRemoteBandwidth(8)
	startTime := time.Now()
	_, err = r.cluster.AddReplicas(remoteRegion, 1)
	requireSuccess(err)
	ctx, cancel := context.WithTimeout(r.ctx, 80*time.Second)
	defer cancel()
	err = r.cluster.WaitForStatus(ctx, []string{remoteReplica}, func(status *api.NodeStatus) bool { return status.State == "live" && status.Complete })
	content, _ := os.ReadFile(r.getNode(remoteReplica).LogFile) // Without a log, the count is 0.
	fmt.Printf("complete and live: %t after %v, with %d snapshots\n", err == nil, time.Since(startTime).Round(time.Second), bytes.Count(content, []byte("installed the index")))
}

func (r *run) deleteLargePrefixes() {
	const roundCount, deleteCount, keyCount = 3, 8, 200_000
	r.startCluster(fiveVoters, 0)
	writer := r.connectTo("a-voter-1")
	counts := r.startLoad("b-voter-1", 5000, newRandomPuts(200))
	for round := range roundCount {
		for index := range deleteCount {
			r.writeKeys(writer, fmt.Sprintf("large/%d/", index), keyCount, 1000, 8)
		}
		time.Sleep(3 * time.Second)
		earlierCount, startTime := len(r.listWriterChanges()), time.Now()
		counts.takeSummary()
		var deletes sync.WaitGroup
		for index := 0; index < deleteCount && !r.isControl; index++ {
			deletes.Go(func() {
				if _, err := writer.DeletePrefix(r.ctx, fmt.Sprintf("large/%d/", index)); err != nil {
					fmt.Println(err)
				}
			})
		}
		deletes.Wait()
		duration := time.Since(startTime).Round(time.Millisecond)
		time.Sleep(2 * time.Second)
		fmt.Printf("round %d: deletes took %v; other writes: %s; writer changes: %s\n", round, duration, counts.takeSummary(), r.listWriterChanges()[earlierCount:])
	}
}

func (r *run) listWriterChanges() [][]byte {
	content, err := os.ReadFile(r.getNode("c-voter-1").LogFile)
	requireSuccess(err)
	return regexp.MustCompile(`writer changed.*`).FindAll(content, -1)
}

func (r *run) stopReplicaWithMirrors() {
	const mirrorCount, keyCount = 12, 600_000
	r.startCluster(threeVoters, 0)
	replicas, err := r.cluster.AddReplicas("a", 2)
	requireSuccess(err)
	requireSuccess(r.cluster.WaitUntilServing(r.ctx, devcluster.GetNames(replicas)...))
	r.writeKeys(r.connectTo(localReplica), "large/", keyCount, 1000, 8)
	mirrors := make([]*client.Mirror, mirrorCount)
	for index := range mirrors {
		mirrors[index], err = client.OpenMirror(r.ctx, client.MirrorOptions{Endpoints: devcluster.GetAddresses(replicas), Prefixes: []string{"large/"}})
		requireSuccess(err)
		defer mirrors[index].Close()
	}
	time.Sleep(3 * time.Second)
	r.workers.Go(func() {
		if startTime := time.Now(); !r.isControl {
			r.injectFault(devcluster.Fault{Action: devcluster.ActionStop, Targets: []string{localReplica}})
			fmt.Println("the replica exited after", time.Since(startTime).Round(100*time.Millisecond))
		}
	})
	const pollInterval = 50 * time.Millisecond
	var staleDuration, refusalDuration time.Duration
	for startTime := time.Now(); time.Since(startTime) < 25*time.Second; time.Sleep(pollInterval) {
		for _, mirror := range mirrors {
			if view, err := mirror.GetView(); err != nil {
				refusalDuration += pollInterval
			} else if view.Stale {
				staleDuration += pollInterval
			}
		}
	}
	fmt.Printf("on average a mirror was stale for %v and refused reads for %v\n", staleDuration/mirrorCount, refusalDuration/mirrorCount)
}
