package test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

const (
	// memoryCap bounds the private memory of the flooded node. An allocation beyond it crashes the node.
	memoryCap = 2 << 30
	// floodWriteRate is ten times the peak load, in writes per second.
	floodWriteRate   = 200_000
	floodStreamCount = 16
	floodCallerCount = 100_000
)

var (
	floodKey = []byte("flood/0")
	// smallWindow leaves the unread responses of a client on the node.
	smallWindow = grpc.WithStaticStreamWindowSize(64 << 10)
)

// overload is a flood of one node whose memory is capped.
type overload struct {
	*flood
	scenario *scenario
	target   devcluster.NodeSpec
}

func startOverload(s *scenario, name string) overload {
	target := s.getNode(name)
	require.NoError(s.t, unix.Prlimit(target.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCap, Max: memoryCap}, nil))
	return overload{flood: newFlood(s.t, target.Address), scenario: s, target: target}
}

// runPhase waits for minDuration, and until each of patterns matches an outcome since the last phase.
func (o overload) runPhase(minDuration time.Duration, patterns ...string) (outcomes, time.Duration) {
	o.t.Helper()
	start, seen, peakMemory := time.Now(), outcomes{}, 0.0
	isMissing := func(pattern string) bool { return seen.sumMatches(pattern) == 0 }
	for time.Since(start) < minDuration || slices.ContainsFunc(patterns, isMissing) {
		time.Sleep(50 * time.Millisecond)
		for outcome, count := range o.counts.takeCounts() {
			seen[outcome] += count
		}
		usage, _ := bench.SampleUsage(o.target.PID) // It fails only if the node has exited.
		peakMemory = max(peakMemory, usage.AnonymousMB)
		require.Empty(o.t, o.scenario.cluster.GetExitedNodes(), "after %.0f MB of anonymous memory", peakMemory)
		require.Less(o.t, time.Since(start), progressTimeout, "expected %q, saw:\n%v", patterns, seen)
	}
	o.t.Logf("in %v, with at most %.0f MB of anonymous memory:\n%v", time.Since(start).Round(time.Millisecond), peakMemory, seen)
	return seen, time.Since(start)
}

// checkRecovery ends the flood, and runs a checked workload.
func (o overload) checkRecovery() {
	o.stopClients()
	o.scenario.waitUntilServing(o.scenario.listNodes()...)
	workload := getDefaultWorkload()
	workload.IsExclusive = false // Writes of the flood may still be in flight.
	o.scenario.startWorkload(workload)
	o.scenario.checkPromises()
}

// TestOverloadIsRefusedWithinAMemoryCap floods one replica through both gRPC APIs,
// while the cluster commits, while it cannot and every queue fills, and while it recovers.
func TestOverloadIsRefusedWithinAMemoryCap(t *testing.T) {
	s := startSerialCluster(t, devcluster.Options{})
	o := startOverload(s, "us-east-replica-1")
	// A machine that cannot offer the load fails the test at full size, instead of passing it unearned.
	runLoadedPhase := func(minDuration time.Duration, loadPattern string, minRate float64, patterns ...string) outcomes {
		seen, duration := o.runPhase(selectSize(0, minDuration), append(patterns, loadPattern)...)
		require.GreaterOrEqual(t, float64(seen.sumMatches(loadPattern))/duration.Seconds(), selectSize(0, minRate), "rate of %q", loadPattern)
		return seen
	}
	const (
		streamLoad, minWriteRate = "offered stream writes", 0.9 * floodWriteRate
		callLoad, minCallRate    = "etcd put|linearizable get", 0.9 * floodCallerCount / float64(floodCallTimeout/time.Second)
		savedWrite               = "stream write: WRITE_CODE_UNSPECIFIED"
	)
	o.startStreams()
	o.startMixedCallers(1)
	runLoadedPhase(8*time.Second, streamLoad, minWriteRate, savedWrite, "oversized put: ResourceExhausted", "tiny fields: ResourceExhausted")
	s.injectAction(devcluster.ActionPause, s.listVoters()...)
	// On a small machine, writes can time out as fast as they arrive, so that the queue never fills.
	runLoadedPhase(3*time.Second, streamLoad, minWriteRate, "local get: OK",
		selectSize("stream write: WRITE_CODE_(OVERLOADED|UNAVAILABLE)", "stream write: WRITE_CODE_OVERLOADED"))

	// These start last, because the node then has too little CPU time left to read floodWriteRate.
	callerCount := selectSize(100, floodCallerCount/2)
	o.startCallers(newCallerGroup("etcd put", pb.KV_Put_FullMethodName, callerCount, selectSize(1, 10)), &pb.PutRequest{Key: floodKey, Value: newFloodValue()})
	o.startCallers(newCallerGroup("linearizable get", pb.KV_Range_FullMethodName, callerCount, selectSize(1, 10)), &pb.RangeRequest{Key: floodKey})
	o.startMixedCallers(selectSize(1, 9))
	o.runPhase(0, "etcd put", "linearizable get")
	runLoadedPhase(6*time.Second, callLoad, minCallRate, "local get: OK", selectSize("etcd put: [^O]", "etcd put: ResourceExhausted"))
	s.injectAction(devcluster.ActionResume, s.listVoters()...)
	o.runPhase(0, "linearizable get: OK")
	seen := runLoadedPhase(10*time.Second, callLoad, minCallRate, savedWrite, "linearizable get: OK")
	if *isFullSize {
		require.Greater(t, seen.sumMatches("("+callLoad+"): OK"), seen.sumMatches("("+callLoad+"): DeadlineExceeded"), "most admitted calls must succeed")
	}
	o.checkRecovery()
}

// newFloodValue returns a value that does not compress.
func newFloodValue() []byte {
	value := make([]byte, selectSize(10, 1024))
	_, _ = rand.Read(value) // It never fails.
	return value
}

func newCallerGroup(name, method string, callerCount, callsPerSecond int) callerGroup {
	return callerGroup{Name: name, Method: method, CallerCount: callerCount, CallsPerSecond: callsPerSecond}
}

func (o overload) startStreams() {
	for range floodStreamCount {
		o.startStreamWrites(floodWriteRate / floodStreamCount)
	}
	watchClient := o.connectClient(smallWindow)
	for range selectSize(10, 1000) {
		_, err := watchClient.Watch(o.ctx, &api.WatchRequest{})
		require.NoError(o.t, err)
	}
}

func (o overload) startMixedCallers(callsPerSecond int) {
	o.startCallers(newCallerGroup("local get", api.Tidemark_Get_FullMethodName, selectSize(10, 1000), callsPerSecond), &api.GetRequest{Key: floodKey})
	o.startCallers(newCallerGroup("unpaged range", pb.KV_Range_FullMethodName, selectSize(1, 100), callsPerSecond), &pb.RangeRequest{Key: floodKey, RangeEnd: []byte{0}, Serializable: true})
	o.startCallers(newCallerGroup("oversized put", api.Tidemark_Put_FullMethodName, selectSize(1, 20), callsPerSecond), &api.PutRequest{Key: floodKey, Value: make([]byte, 64<<20)})
	o.startCallers(newCallerGroup("tiny fields", api.Tidemark_MultiGet_FullMethodName, selectSize(1, 20), callsPerSecond), &api.MultiGetRequest{Keys: make([][]byte, 2<<20)})
}

// TestDataInTransitStaysWithinAMemoryCap offers a node more than its memory, first
// in concurrent large puts and then in streams whose responses nobody reads.
func TestDataInTransitStaysWithinAMemoryCap(t *testing.T) {
	const streamCount = 3 * memoryCap / 2 / kv.MaxValueSize
	value := bytes.Repeat([]byte("v"), kv.MaxValueSize)
	for _, name := range []string{"us-east-replica-1", "us-west-voter-1"} {
		t.Run(name, func(t *testing.T) {
			s := startSerialCluster(t, devcluster.Options{})
			o := startOverload(s, name)
			saved, err := o.connectClient().Put(s.newContext(), &api.PutRequest{Key: floodKey, Value: value})
			require.NoError(t, err)
			require.Equal(t, api.Outcome_OUTCOME_SAVED, saved.Outcome, saved.Reason)

			// The conditions fail, which keeps these values off the disks.
			o.startCallers(newCallerGroup("native put", api.Tidemark_Put_FullMethodName, streamCount, 1),
				&api.PutRequest{Key: floodKey, Value: value, IfVersion: new(uint64(1))})
			o.startCallers(newCallerGroup("etcd put", pb.KV_Txn_FullMethodName, streamCount, 1),
				&pb.TxnRequest{Compare: []*pb.Compare{{Key: floodKey}}, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: floodKey, Value: value}}}}})
			o.runPhase(selectSize(0, 10*time.Second), "native put: ResourceExhausted", "etcd put: ResourceExhausted", "put: OK")
			o.stopClients()

			o.flood = newFlood(t, o.target.Address)
			o.startUnreadStreams(streamCount)
			o.runPhase(selectSize(0, 10*time.Second), "unread stream: disconnected")
			o.checkRecovery()
		})
	}
}

// startUnreadStreams asks for floodKey on streamCount streams, each until the node disconnects it.
func (o overload) startUnreadStreams(streamCount int) {
	const keyCount = 1000
	request := &api.GetBatch{Keys: bytes.Repeat(floodKey, keyCount), KeySizes: slices.Repeat([]uint32{uint32(len(floodKey))}, keyCount)}
	client := o.connectClient(smallWindow)
	for range streamCount {
		o.clients.Go(func() {
			stream, err := client.StreamGets(o.ctx)
			for err == nil {
				err = stream.Send(request)
			}
			o.counts.addCount("unread stream: disconnected", 1)
		})
	}
}
