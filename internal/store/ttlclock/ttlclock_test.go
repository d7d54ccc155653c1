package ttlclock

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

// newHead returns a head of epoch 2, whose index is its uptime in seconds.
func newHead(uptime time.Duration, downtime lease.Downtime) *store.Head {
	state := new(clusterstate.State).ApplyChanges(downtime.EncodeRow())
	return &store.Head{
		ClusterID: batchtest.ClusterID, Position: batch.Position{Epoch: 2, Index: uint64(uptime.Seconds())},
		Cluster: batch.Cluster{FormatVersion: batch.FormatVersion3, Uptime: uptime, State: state},
	}
}

func TestEstimateRunsOnFromTheTightestSample(t *testing.T) {
	var estimator Estimator
	head := newHead(10*time.Second, lease.Downtime{Total: 500, Epoch: 2})
	for _, provenAt := range []time.Duration{time.Second, 2 * time.Second, 1500 * time.Millisecond} {
		estimator.ObserveProof(provenAt, head)
	}
	require.Equal(t, lease.TTLTimestamp{Time: 10_000 + 500 + 100_100}, estimator.Estimate(102*time.Second, head))
	later := newHead(20*time.Second, lease.Downtime{Total: 900, Epoch: 2})
	require.Equal(t, lease.TTLTimestamp{Time: 10_000 + 900 + 100_100}, estimator.Estimate(102*time.Second, later))
}

func TestSampleFromBeforeALongAbsenceIsUnusable(t *testing.T) {
	var estimator Estimator
	downtime := lease.Downtime{Epoch: 2}
	estimator.ObserveProof(time.Second, newHead(time.Second, downtime))
	require.False(t, estimator.Estimate(10*time.Minute, newHead(10*time.Minute, downtime)).IsLowerBound)
	const absence = 24 * time.Hour
	require.Equal(t, lease.TTLTimestamp{Time: lease.RoundDown(absence), IsLowerBound: true}, estimator.Estimate(absence, newHead(absence, downtime)))
}

func TestOnlyALowerBoundIsKnownWithoutAUsableProof(t *testing.T) {
	head, otherCluster := newHead(time.Second, lease.Downtime{Epoch: 2}), newHead(time.Second, lease.Downtime{Epoch: 2})
	otherCluster.ClusterID[0]++
	for name, observe := range map[string]func(*Estimator){
		"no proof":                func(e *Estimator) { e.ObserveProof(0, head) },
		"first batch of an epoch": func(e *Estimator) { e.ObserveProof(time.Second, newHead(time.Second, lease.Downtime{Epoch: 1})) },
		"another cluster":         func(e *Estimator) { e.ObserveProof(time.Second, otherCluster) },
	} {
		var estimator Estimator
		observe(&estimator)
		require.Equal(t, lease.TTLTimestamp{Time: 1000, IsLowerBound: true}, estimator.Estimate(time.Hour, head), name)
	}
}

func TestNewClusterHasASampleBeforeItsUptimeAdvances(t *testing.T) {
	var estimator Estimator
	head := newHead(0, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(time.Second, head)
	require.Equal(t, lease.TTLTimestamp{Time: 1001}, estimator.Estimate(2*time.Second, head))
}

func TestHeadThatIsOlderThanTheSampleGetsItsDowntime(t *testing.T) {
	var estimator Estimator
	estimator.ObserveProof(time.Second, newHead(5*time.Second, lease.Downtime{Total: 60_000, Epoch: 2, HasGap: true}))
	older := newHead(4*time.Second, lease.Downtime{Epoch: 1})
	require.Equal(t, lease.TTLTimestamp{Time: 65_000, IsLowerBound: true}, estimator.Estimate(time.Second, older))
}

func TestFileKeepsTheAgeOfASample(t *testing.T) {
	const age = time.Minute
	path, firstClock := filepath.Join(t.TempDir(), "ttl-clock"), new(clock.Manual)
	firstClock.Advance(time.Hour)
	written := Sample{ClusterID: batchtest.ClusterID, Index: 3, ProvenAt: time.Hour - age, Uptime: 4, Downtime: lease.Downtime{Total: 5, Epoch: 6, HasGap: true}}
	start := clock.System{}.GetElapsed()
	require.NoError(t, File{path, firstClock}.WriteSample(written))

	file := File{path, new(clock.Manual)}
	read, err := file.ReadSample()
	require.NoError(t, err)
	require.LessOrEqual(t, read.ProvenAt, -age)
	require.GreaterOrEqual(t, read.ProvenAt, -age-(clock.System{}.GetElapsed()-start))
	written.ProvenAt = read.ProvenAt
	require.Equal(t, written, *read)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range data {
		data[index] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
		_, err = file.ReadSample()
		require.Error(t, err, "byte %d", index)
		data[index] ^= 1
	}
	require.NotEqual(t, computeChecksum(data, clock.Boot{ID: "a"}), computeChecksum(data, clock.Boot{ID: "b"}))
}

func TestRestoredSampleCountsOnceTheStoreHasReachedIt(t *testing.T) {
	var previous, restarted Estimator
	head := newHead(5*time.Second, lease.Downtime{Epoch: 2})
	previous.ObserveProof(time.Second, head)
	restarted.RestoreSample(previous.GetSample())
	require.Equal(t, lease.TTLTimestamp{Time: 4000, IsLowerBound: true}, restarted.Estimate(time.Second, newHead(4*time.Second, lease.Downtime{Epoch: 1})))
	require.Equal(t, lease.TTLTimestamp{Time: 5000}, restarted.Estimate(time.Second, head))
}

func TestLongOutageIsNotCountedTwice(t *testing.T) {
	const outage = time.Hour
	var estimator Estimator
	estimator.ObserveProof(time.Second, newHead(5*time.Second, lease.Downtime{Epoch: 2}))
	now, resumed := 2*time.Second+outage, newHead(6*time.Second, lease.Downtime{Total: lease.RoundUp(outage), Epoch: 2})
	require.Equal(t, lease.TTLTimestamp{Time: 3_606_000, IsLowerBound: true}, estimator.Estimate(now, resumed))
	estimator.ObserveProof(now, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 3_606_000}, estimator.Estimate(now, resumed))
}

func TestSampleFromAGapCountsAfterTheGapIsFilled(t *testing.T) {
	var estimator Estimator
	gap := lease.Downtime{Epoch: 2, HasGap: true}
	estimator.ObserveProof(time.Second, newHead(5*time.Second, gap))
	require.Equal(t, lease.TTLTimestamp{Time: 3_605_000}, estimator.Estimate(time.Second, newHead(5*time.Second, gap.FillGap(time.Hour))))
}

func TestSampleFromAGapDoesNotCountALaterOutageTwice(t *testing.T) {
	const outage = time.Minute
	var estimator Estimator
	gap := lease.Downtime{Epoch: 2, HasGap: true}
	estimator.ObserveProof(time.Second, newHead(5*time.Second, gap))
	later := gap.FillGap(time.Second)
	later.Total += lease.RoundUp(outage)
	require.Equal(t, lease.TTLTimestamp{Time: 67_000, IsLowerBound: true}, estimator.Estimate(2*time.Second+outage, newHead(6*time.Second, later)))
}

// Every local read of a key with a TTL calls ObserveProof.
func TestRepeatedProofAllocatesNothing(t *testing.T) {
	var estimator Estimator
	head := newHead(time.Second, lease.Downtime{Epoch: 2})
	require.Zero(t, testing.AllocsPerRun(100, func() { estimator.ObserveProof(time.Second, head) }))
	require.True(t, estimator.HasSample(head))
}

func TestKeyThatFollowsAnOutageIsNeverEndedEarly(t *testing.T) {
	const outage = 20 * time.Second
	var estimator Estimator
	before := newHead(5*time.Second, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(time.Second, before)
	estimator.ObserveHead(time.Second, before)
	now, resumed := 2*time.Second+outage, newHead(6*time.Second, lease.Downtime{Total: lease.RoundUp(outage), Epoch: 2})

	bounds := estimator.EstimateBounds(now, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 26_000, Uncertainty: 20_021}, bounds)
	require.True(t, bounds.IsUndecided(lease.EncodeTTLDeadline(41_000)))
	require.False(t, bounds.IsUndecided(lease.EncodeTTLDeadline(47_000)))
	require.Equal(t, lease.TTLTimestamp{Time: 26_000, IsLowerBound: true}, estimator.Estimate(now, resumed), "a new writer")

	estimator.ObserveProof(now-200*time.Millisecond, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 26_000, Uncertainty: 200}, estimator.EstimateBounds(now, resumed))
	estimator.ObserveHead(now, resumed)
	estimator.ObserveProof(now, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 26_000}, estimator.EstimateBounds(now, resumed))
}

func TestShortOutageEndsNoKeyEarly(t *testing.T) {
	const outage = 700 * time.Millisecond
	var estimator Estimator
	before := newHead(5*time.Second, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(time.Second, before)
	estimator.ObserveHead(time.Second, before)
	now, resumed := 2*time.Second+outage, newHead(6*time.Second, lease.Downtime{Total: lease.RoundUp(outage), Epoch: 2})
	estimator.ObserveHead(now, resumed)

	require.Equal(t, lease.TTLTimestamp{Time: 6700, Uncertainty: 701}, estimator.EstimateBounds(now, resumed))
	interval := estimator.GetInterval(now, resumed)
	require.EqualValues(t, 7401, interval.GetUpperBound())
	require.Greater(t, interval.Uncertainty, maxEarlyExpiry, "a mirror would end keys by the upper bound")

	estimator.ObserveProof(now-500*time.Millisecond, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 6700, Uncertainty: 500}, estimator.EstimateBounds(now, resumed), "a proof from within the outage")

	estimator.ObserveProof(now, resumed)
	require.Equal(t, lease.TTLTimestamp{Time: 6700}, estimator.EstimateBounds(now, resumed))
	require.Equal(t, lease.TTLTimestamp{Time: 6700}, estimator.GetInterval(now, resumed))
}

func TestDelayedFirstProofEndsNoKeyEarly(t *testing.T) {
	const delay, roundTrip = 500 * time.Millisecond, 50 * time.Millisecond
	for _, hasOutage := range []bool{false, true} {
		var estimator Estimator
		downtime, now := lease.Downtime{Total: 700, Epoch: 2}, 4*time.Second
		if hasOutage {
			before := newHead(5*time.Second, lease.Downtime{Epoch: 2})
			estimator.ObserveProof(time.Second, before)
			estimator.ObserveHead(time.Second, before)
			estimator.ObserveHead(now-time.Second, newHead(6300*time.Millisecond, downtime))
		}
		head := newHead(7300*time.Millisecond, downtime)
		estimator.ObserveProof(now-delay, head)
		estimator.ObserveHead(now, head)
		require.Equal(t, lease.TTLTimestamp{Time: 8000, Uncertainty: 500}, estimator.EstimateBounds(now, head))

		head = newHead(7300*time.Millisecond+roundTrip, downtime)
		estimator.ObserveProof(now, head)
		estimator.ObserveHead(now+roundTrip, head)
		require.Equal(t, lease.TTLTimestamp{Time: 8100}, estimator.EstimateBounds(now+roundTrip, head))
	}
}

func TestBothBoundsAdvanceOnACutOffNode(t *testing.T) {
	var estimator Estimator
	head := newHead(5*time.Second, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(time.Second, head)
	for _, observedAt := range []time.Duration{time.Second, time.Minute} {
		estimator.ObserveHead(observedAt, head)
	}
	require.Equal(t, lease.TTLTimestamp{Time: 105_100}, estimator.EstimateBounds(101*time.Second, head))
	require.Equal(t, lease.TTLTimestamp{Time: 1_004_000, Uncertainty: 2000}, estimator.EstimateBounds(1001*time.Second, head))
}

func TestProofFromLongBeforeItsBatchEndsNoKeyEarly(t *testing.T) {
	var estimator Estimator
	head := newHead(5*time.Second, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(time.Second, head)
	estimator.ObserveHead(11*time.Second, head)
	require.Equal(t, lease.TTLTimestamp{Time: 5000, Uncertainty: 10_010}, estimator.EstimateBounds(11*time.Second, head))

	head = newHead(15*time.Second, lease.Downtime{Epoch: 2})
	estimator.ObserveProof(11*time.Second, head)
	estimator.ObserveHead(21*time.Second, head)
	require.Equal(t, lease.TTLTimestamp{Time: 15_000, Uncertainty: 10_010}, estimator.EstimateBounds(21*time.Second, head), "a second such proof")
}
