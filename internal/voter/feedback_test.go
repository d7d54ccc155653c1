package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func newSample(appliedIndex uint64) *Submission {
	return &Submission{Request: sequencer.Request{ForwardRequest: &peerpb.ForwardRequest{AppliedIndex: appliedIndex}}}
}

func TestOnlyFrequentWritesOfAnotherClientAreMeasured(t *testing.T) {
	for _, test := range []struct {
		clientName string
		interval   time.Duration
		isMeasured bool
	}{
		{"other", 100 * time.Millisecond, true},
		{"other", 200 * time.Millisecond, false},
		{"importer", 100 * time.Millisecond, false},
	} {
		history, feedback, bulk := new(batchHistory), feedbackSet{}, newSample(0)
		bulk.IsBulk = true
		for index := uint64(1); index <= minSampleCount; index++ {
			now := time.Duration(index) * test.interval
			history.appendRecord(index, batchRecord{sealTime: now})
			feedback.observeSubmission(bulk, identity.Client{Name: "importer"}, history, now)
			feedback.observeSubmission(newSample(index), identity.Client{Name: test.clientName}, history, now)
		}
		require.Equal(t, test.isMeasured, feedback.selectMeasurement(minSampleCount*test.interval) != nil, test)
	}
}

func TestQueueDelayIsTheLoopTimeOverItsMinimum(t *testing.T) {
	const byteRate = 1e6
	for _, batchInterval := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		history, feedback, now := new(batchHistory), feedbackSet{}, batchInterval
		measurePath := func(loopTime, duration time.Duration) *pathMeasurement {
			for endTime := now + duration; now < endTime; now += time.Millisecond {
				if now%batchInterval == 0 {
					history.appendRecord(uint64(now/batchInterval), batchRecord{sealTime: now, orderedSize: int(now.Seconds() * byteRate)})
				}
				feedback.observeSubmission(newSample(uint64(max(now-loopTime, 0)/batchInterval)), identity.Client{}, history, now)
			}
			return feedback.selectMeasurement(now)
		}
		require.Zero(t, measurePath(230*time.Millisecond, 2*time.Second).queueDelay, "sparse batches must not look like a queue")
		path := measurePath(280*time.Millisecond, 3*drainTimeout/2)
		require.InDelta(t, max(50*time.Millisecond-batchInterval, 0), path.queueDelay, float64(2*time.Millisecond))
		require.InEpsilon(t, byteRate, path.deliveryRate, 0.01)
		require.Zero(t, measurePath(280*time.Millisecond, 2*drainTimeout).queueDelay, "a delay that never falls is a longer route")
		require.Nil(t, feedback.selectMeasurement(now+idleTimeout))
		feedback.selectMeasurement(now + sessionTimeout)
		require.Empty(t, feedback)
	}
}

func TestOneSlowNodeDoesNotSetTheQueueDelay(t *testing.T) {
	feedback := feedbackSet{}
	for session, delay := range []time.Duration{0, time.Second, 0, time.Millisecond, 0, time.Millisecond} {
		feedback[uint64(session)] = &sessionFeedback{pathEstimator: &pathEstimator{latest: pathMeasurement{queueDelay: delay, endTime: 1}}}
	}
	require.Equal(t, time.Millisecond, feedback.selectMeasurement(1).queueDelay)
}
