package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const heartbeatInterval = 100 * time.Millisecond

// testReplica drives a Tracker and a LagMonitor as a replica does.
type testReplica struct {
	*Tracker
	clock   *clock.Manual
	journal *batchtest.Journal
	monitor LagMonitor
}

func newTestReplica() *testReplica {
	manual := &clock.Manual{}
	manual.Advance(time.Hour)
	return &testReplica{Tracker: NewTracker(manual), clock: manual, journal: batchtest.NewJournal()}
}

func (r *testReplica) getIndex() uint64 { return r.journal.GetPrevious().Index }

// applyHeartbeats applies one batch in each heartbeatInterval for duration, and calls afterEach unless it is nil.
func (r *testReplica) applyHeartbeats(duration time.Duration, afterEach func()) {
	for range duration / heartbeatInterval {
		r.clock.Advance(heartbeatInterval)
		r.ObserveBatch(r.journal.BuildBatch())
		if afterEach != nil {
			afterEach()
		}
	}
}

// receiveReport dates report now, unless it has a date.
func (r *testReplica) receiveReport(report Report) {
	now := r.clock.GetElapsed()
	if report.CreatedAt == 0 {
		report.CreatedAt = now
	}
	r.monitor.ObserveReport(report)
	r.ObserveLag(r.monitor.MeasureLag(r.getIndex(), now))
}

func newLiveReplica(t *testing.T) *testReplica {
	r := newTestReplica()
	r.applyHeartbeats(time.Second, func() { r.receiveReport(Report{HeadIndex: r.getIndex()}) })
	require.True(t, r.GetState().Live)
	return r
}

func TestSilenceMakesNodeStaleWithoutAnyCall(t *testing.T) {
	r := newTestReplica()
	require.Equal(t, &State{Reason: startingReason}, r.GetState())
	r.applyHeartbeats(time.Second, nil)
	changed := r.GetChangeChannel()
	r.clock.Advance(SilenceTimeout - 1)
	require.True(t, r.GetState().Live)
	r.clock.Advance(1)
	require.Equal(t, &State{Reason: silenceReason, StaleCount: 1, LastStaleReason: silenceReason, LastLiveTime: time.Hour + time.Second}, r.GetState())
	<-changed

	r.applyHeartbeats(recoveryDelay, nil)
	require.False(t, r.GetState().Live)
	r.applyHeartbeats(heartbeatInterval, nil)
	require.True(t, r.GetState().Live)
}

func TestOnlyAnUnplannedEpochCountsAsStale(t *testing.T) {
	r := newLiveReplica(t)
	for _, cause := range []batch.EpochCause{{Planned: true}, {Reason: "sync failed"}} {
		r.ObserveBatch(r.journal.StartEpoch(&batch.Membership{Voters: []batch.Voter{{}}, EpochCause: &cause}))
	}
	require.Equal(t, &State{Live: true, StaleCount: 1, LastStaleReason: "the writer failed: sync failed", LastLiveTime: time.Hour + time.Second}, r.GetState())
}

func TestReportedFailoverPrecedesTheBacklog(t *testing.T) {
	r := newLiveReplica(t)
	failover := Failover{Index: r.getIndex() + 6, Reason: "the writer failed: sync failed"}
	r.receiveReport(Report{HeadIndex: failover.Index, Failover: failover})
	r.applyHeartbeats(5*heartbeatInterval, func() { require.Equal(t, failover.Reason, r.GetState().Reason) })
	r.ObserveBatch(r.journal.StartEpoch(&batch.Membership{Voters: []batch.Voter{{}}, EpochCause: &batch.EpochCause{Reason: "sync failed"}}))
	require.Equal(t, failover, r.GetFailover())
	require.True(t, r.GetState().Live)
	require.EqualValues(t, 1, r.GetState().StaleCount)
}

func TestCheckIsDueWhenTheNodeBecomesStale(t *testing.T) {
	r := newLiveReplica(t)
	r.clock.Advance(SilenceTimeout - time.Millisecond)
	require.Equal(t, time.Millisecond, r.getCheckDelay())
	r.clock.Advance(time.Millisecond)
	r.CheckTimeouts()
	require.Equal(t, checkInterval, r.getCheckDelay())
}

func TestNodeIsStaleUntilEveryFaultIsCleared(t *testing.T) {
	r := newLiveReplica(t)
	r.SetFault("b", "second")
	r.SetFault("a", "first")
	require.Equal(t, "first", r.GetState().Reason)
	r.ClearFault("a")
	require.Equal(t, "second", r.GetState().Reason)
	r.ClearFault("b")
	require.Equal(t, &State{Live: true, StaleCount: 1, LastStaleReason: "second", LastLiveTime: time.Hour + time.Second}, r.GetState())
}

// Schedule 10: a 14 MB/s link carries a 20 MB/s stream.
func TestSchedule10GrowingLagMakesReplicaStale(t *testing.T) {
	r := newLiveReplica(t)
	start := r.getIndex()
	r.applyHeartbeats(10*time.Second, func() {
		appliedCount := r.getIndex() - start
		headCount := appliedCount * 20 / 14
		r.receiveReport(Report{HeadIndex: start + headCount})
		// The upstream had the newest applied batch this long ago.
		lag := time.Duration(appliedCount-appliedCount*14/20) * heartbeatInterval
		require.False(t, lag > 2*time.Second && r.GetState().Live, "live at a lag of %v", lag)
		require.False(t, lag < time.Second && !r.GetState().Live, "stale at a lag of %v", lag)
	})
	require.Equal(t, behindReason, r.GetState().Reason)
}

func TestLagAddsUpAlongAPath(t *testing.T) {
	r := newLiveReplica(t)
	r.applyHeartbeats(MaxLag, func() { r.receiveReport(Report{HeadIndex: r.getIndex(), Lag: MaxLag}) })
	require.Equal(t, behindReason, r.GetState().Reason)
}

func TestBufferedBatchesAndReportsDoNotMakePausedReplicaLive(t *testing.T) {
	r := newLiveReplica(t)
	pausedAt := r.clock.GetElapsed()
	r.clock.Advance(4 * time.Second)
	r.applyHeartbeats(time.Second, func() { require.False(t, r.GetState().Live) })
	r.receiveReport(Report{HeadIndex: r.getIndex(), CreatedAt: pausedAt})
	require.False(t, r.GetState().Live)
	r.receiveReport(Report{HeadIndex: r.getIndex()})
	require.True(t, r.GetState().Live)
}

func TestHeadOfStaleUpstreamEarnsNoLiveness(t *testing.T) {
	r := newLiveReplica(t)
	r.applyHeartbeats(4*time.Second, func() { r.receiveReport(Report{HeadIndex: r.getIndex(), StaleReason: "isolated"}) })
	require.Equal(t, "isolated", r.GetState().Reason)
	head := r.getIndex() + 2
	r.receiveReport(Report{HeadIndex: head})
	require.Equal(t, behindReason, r.GetState().Reason)
	r.applyHeartbeats(2*heartbeatInterval, func() { r.receiveReport(Report{HeadIndex: head}) })
	require.True(t, r.GetState().Live)
}

func TestAllowancesAlongPathDoNotAddUp(t *testing.T) {
	const createdAt = time.Minute
	var monitor LagMonitor
	monitor.ObserveReport(Report{CreatedAt: createdAt, HeadIndex: 1, ProofAge: 1500 * time.Millisecond})
	require.Empty(t, monitor.MeasureLag(1, createdAt+300*time.Millisecond).StaleReason)
	require.Equal(t, behindReason, monitor.MeasureLag(1, createdAt+500*time.Millisecond).StaleReason)
}

func TestOutageIsDatedFromTheLastEvidenceOfBeingCurrent(t *testing.T) {
	unanswered := newLiveReplica(t)
	startTime := unanswered.clock.GetElapsed()
	unanswered.applyHeartbeats(2*time.Second, nil)
	require.False(t, unanswered.GetState().Live)
	require.LessOrEqual(t, unanswered.GetState().LastLiveTime, startTime+checkInterval)

	paused := newTestReplica()
	paused.applyHeartbeats(time.Second, nil)
	paused.clock.Advance(4 * time.Second)
	paused.ObserveBatch(paused.journal.BuildBatch())
	require.False(t, paused.GetState().Live)
	require.Equal(t, startTime, paused.GetState().LastLiveTime)
}

func TestOutageIsDatedFromTheStartOfItsFault(t *testing.T) {
	voter := newTestReplica()
	voter.applyHeartbeats(2*time.Second, nil)
	faultTime := voter.clock.GetElapsed() - time.Second
	voter.SetFaultWithAge("voter", "behind the writer", time.Second)
	require.Equal(t, faultTime, voter.GetState().LastLiveTime)

	voter.ClearFault("voter")
	voter.applyHeartbeats(time.Second, nil)
	voter.SetFault("voter", "no writer")
	require.Equal(t, voter.clock.GetElapsed(), voter.GetState().LastLiveTime)
}

func TestLiveDurationEndsAtTheFirstTimeout(t *testing.T) {
	r := newLiveReplica(t)
	r.clock.Advance(300 * time.Millisecond)
	require.Equal(t, SilenceTimeout-300*time.Millisecond, r.GetLiveDuration())
	r.ObserveProofLifetime(200 * time.Millisecond)
	require.Equal(t, 200*time.Millisecond, r.GetLiveDuration())
	r.clock.Advance(time.Second)
	require.Zero(t, r.GetLiveDuration())
}

func TestNoticeTimeoutEndsWithinTwoSecondsOfTheProof(t *testing.T) {
	r := newLiveReplica(t)
	r.ObserveSafeTime(0)
	require.Zero(t, r.GetNoticeTimeout())
	r.clock.Advance(time.Second)
	r.ObserveSafeTime(r.clock.GetElapsed())
	r.clock.Advance(1800 * time.Millisecond)
	require.Equal(t, 150*time.Millisecond, r.GetNoticeTimeout())
	r.clock.Advance(time.Second)
	require.Equal(t, minNoticeTimeout, r.GetNoticeTimeout())
}

func TestReturnToAnOlderReportDoesNotShortenTheOutage(t *testing.T) {
	r := newLiveReplica(t)
	lossTime := r.clock.GetElapsed()
	r.applyHeartbeats(MaxLag-heartbeatInterval, nil)
	r.receiveReport(Report{CreatedAt: lossTime - heartbeatInterval}) // That is the last report of another upstream.
	require.False(t, r.GetState().Live)
	require.Equal(t, lossTime+checkInterval, r.GetState().LastLiveTime)
}

func TestOutageOfAnUpstreamCountsFromItsLastProof(t *testing.T) {
	r := newLiveReplica(t)
	lossTime := r.clock.GetElapsed()
	r.applyHeartbeats(time.Second, func() { r.receiveReport(Report{HeadIndex: r.getIndex(), ProofAge: r.clock.GetElapsed() - lossTime}) })
	r.receiveReport(Report{HeadIndex: r.getIndex(), ProofAge: time.Second, StaleReason: "no writer"})
	require.LessOrEqual(t, r.GetState().LastLiveTime-lossTime, 2*checkInterval)
}
