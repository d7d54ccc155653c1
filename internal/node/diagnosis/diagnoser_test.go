package diagnosis

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/model/stage"
)

const ms = time.Millisecond

// testCluster is a writer, a follower, and a replica that the follower feeds. Its fields are the measurements of each interval.
type testCluster struct {
	writer, follower, replica *Diagnoser
	log                       bytes.Buffer
	state                     NodeState

	followerSync, followerDelay, delivery, quorum, write time.Duration
	isFollowerSilent                                     bool
}

func newTestCluster() *testCluster {
	c := &testCluster{state: NodeState{Writer: "writer", Epoch: 1}, followerSync: ms, delivery: 80 * ms, quorum: 82 * ms, write: 200 * ms}
	logger := slog.New(slog.NewTextHandler(&c.log, nil))
	c.writer, c.follower, c.replica = New("writer", logger), New("follower", logger), New("replica", logger)
	c.runIntervals(2 * windowLength)
	return c
}

func (c *testCluster) runIntervals(count int) {
	for range count {
		c.writer.RecordStage(stage.Quorum, c.quorum)
		c.writer.RecordDelivery("follower", c.delivery)
		c.follower.RecordStage(stage.Sync, c.followerSync)
		c.follower.scheduling.recordDuration(c.followerDelay)
		c.replica.RecordWrite(c.write, true)

		writerState, replicaState := c.state, c.state
		writerState.IsWriter = true
		c.writer.updateReport(writerState)
		c.follower.ObserveDiagnosis("writer", c.writer.GetReport().Own)
		c.follower.updateReport(c.state)
		if !c.isFollowerSilent {
			c.writer.ObserveDiagnosis("follower", c.follower.GetReport().Own)
		}
		replicaState.Upstream = c.follower.GetReport().Diagnosis
		c.replica.updateReport(replicaState)
	}
}

func TestReplicaNamesEachBottleneckAndNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*testCluster)
		expected    string
	}{
		"healthy": {func(*testCluster) {}, ""},
		"disk": {
			func(c *testCluster) { c.followerSync, c.quorum, c.write = 400*ms, 900*ms, 1020*ms },
			"slow disk: follower takes 400ms for a sync of its log, and up to 400ms",
		},
		"path between voters": {
			func(c *testCluster) { c.delivery, c.quorum, c.write = 200*ms, 202*ms, 320*ms },
			"slow path: between writer and follower, a batch and its receipt take 200ms instead of 80ms",
		},
		"path to the writer": {
			func(c *testCluster) { c.write = 682 * ms },
			"slow path: between replica and writer, a write waits 600ms to reach the writer and for its result instead of 118ms",
		},
		"loss": {
			func(c *testCluster) { c.state.LossRates = map[string]float64{"follower": 0.1} },
			"slow path: between writer and follower, a batch and its receipt take 80ms, and 10.0% of the datagrams are lost",
		},
		"CPU, which also delays syncs and deliveries": {
			func(c *testCluster) { c.followerDelay, c.followerSync, c.delivery = 100*ms, 200*ms, 400*ms },
			"starved CPU: follower runs 100ms late on average, and up to 100ms",
		},
		"missing voter": {
			func(c *testCluster) { c.state.MissingVoters, c.delivery = []string{"follower"}, time.Second },
			"missing voter: writer writer gets no acknowledgements from follower, which is down, cut off or short of CPU time",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster()
			test.injectFault(c)
			c.runIntervals(2 * windowLength)
			require.Equal(t, test.expected, c.replica.GetReport().DescribeBottlenecks())
		})
	}
}

func TestFlowControlIsNotReportedAsAPath(t *testing.T) {
	c := newTestCluster()
	c.write = time.Second
	for range 2 * windowLength {
		c.state.Flow.WaitDurations[flowlimit.Archive] += 900 * ms
		c.runIntervals(1)
	}
	require.Equal(t, "flow control: writer writer holds back writes 90% of the time, because the voters' archives are behind (archive)",
		c.replica.GetReport().DescribeBottlenecks())
}

func TestBottleneckEndsWithItsCauseOrItsReports(t *testing.T) {
	for _, endFault := range []func(*testCluster){
		func(c *testCluster) { c.followerSync = ms },
		func(c *testCluster) { c.isFollowerSilent = true },
	} {
		c := newTestCluster()
		c.followerSync = time.Second
		c.runIntervals(2)
		require.Len(t, c.writer.GetReport().Bottlenecks, 1)
		endFault(c)
		c.runIntervals(windowLength + 1)
		require.Empty(t, c.writer.GetReport().Bottlenecks)
	}
}

// The writer's stages and a node's writes rise and fall in different intervals, and need not concern the same writes.
func TestSlowQuorumIsNeverReportedAsThePathToTheWriter(t *testing.T) {
	c := newTestCluster()
	for _, durations := range [][2]time.Duration{{190 * ms, 200 * ms}, {82 * ms, 200 * ms}} {
		c.quorum, c.write = durations[0], durations[1]
		c.runIntervals(2 * windowLength)
		require.Empty(t, c.replica.GetReport().Bottlenecks)
	}
	c.write = time.Second
	for range windowLength {
		c.writer.RecordStage(stage.Quorum, 880*ms)
		for range 20 {
			c.writer.RecordStage(stage.Quorum, 82*ms)
		}
		c.runIntervals(1)
		require.Empty(t, c.replica.GetReport().Bottlenecks)
	}
}

func TestLastingChangeOfARouteBecomesTheBaseline(t *testing.T) {
	c := newTestCluster()
	c.delivery = 180 * ms
	c.runIntervals(baselineLength)
	require.Len(t, c.writer.GetReport().Bottlenecks, 1)
	c.runIntervals(baselineLength)
	require.Empty(t, c.writer.GetReport().Bottlenecks)
}

func TestSlowWriteLogNamesTheStageOfOneStall(t *testing.T) {
	c := newTestCluster()
	require.Empty(t, c.log.String())
	c.replica.RecordWrite(time.Second, true)
	c.runIntervals(1)
	c.writer.RecordStage(stage.Sync, 800*ms) // The writer's measurement arrives after the result.
	c.runIntervals(3 * logPause)
	require.Equal(t, 1, strings.Count(c.log.String(), "\n"))
	require.Contains(t, c.log.String(), `msg="slow writes" count=1 slowest=1s stage=sync `)
}

func TestSlowWriteLogNamesAChangeOfTheWriter(t *testing.T) {
	c := newTestCluster()
	c.state.Epoch++
	c.replica.RecordWrite(time.Second, false)
	c.runIntervals(logPause)
	require.Contains(t, c.log.String(), "stage=writer_change ")
	require.Empty(t, c.replica.GetReport().Bottlenecks)
}

func TestSlowWriteLogIsRateLimitedAndCountsEveryWrite(t *testing.T) {
	c := newTestCluster()
	c.quorum, c.write = 900*ms, time.Second
	c.runIntervals(1 + logDelay + 2*logPause)
	require.Regexp(t, `^.* count=3 .* stage=quorum .*\n(.* count=10 .* stage=quorum .*\n){2}$`, c.log.String())
}

func BenchmarkRecordWrite(b *testing.B) {
	diagnoser := New("replica", slog.Default())
	for b.Loop() {
		diagnoser.RecordWrite(80*ms, true)
	}
}
