package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// Clients offer 1 MiB in each millisecond, and the writer learns the backlog once a second.
func TestWriterSettlesAtTheRateOfTheArchives(t *testing.T) {
	const limitSize, submissionSize, duration = 4 << 30, 64 << 10, 2 * time.Minute
	for _, archiveRate := range []float64{20 << 20, 200 << 20} {
		for _, isBulk := range []bool{false, true} {
			flow := newFlowController()
			queue := &flow.live
			if isBulk {
				queue = &flow.bulk
			}
			var backlogSize, reportedBacklog, maxBacklog float64
			for now := time.Duration(0); now < duration; now += time.Millisecond {
				if now%time.Second == 0 {
					reportedBacklog = backlogSize / limitSize
				}
				flow.throttle.observeBacklog(reportedBacklog, now)
				for queue.GetLength() < 16 {
					queue.PushItem(identity.Client{}, &Submission{Size: submissionSize, IsBulk: isBulk}, submissionSize)
				}
				for flow.takeSubmission(now) != nil {
					backlogSize += submissionSize
				}
				flow.appliedSize = flow.orderedSize
				backlogSize = max(backlogSize-archiveRate/1000, 0)
				maxBacklog = max(maxBacklog, backlogSize/limitSize)
			}
			require.Less(t, maxBacklog, 0.5)
			require.GreaterOrEqual(t, float64(flow.orderedSize), archiveRate*duration.Seconds(), "the archives are never idle")
		}
	}
}

func TestControlRequestsPassTheThrottleAndTakeTurnsWithWrites(t *testing.T) {
	flow := newFlowController()
	submit := func(size int, write *peerpb.ForwardedWrite) *Submission {
		submission := &Submission{Size: size, Request: sequencer.Request{ForwardRequest: &peerpb.ForwardRequest{Writes: []*peerpb.ForwardedWrite{write}}}}
		flow.enqueueSubmission(submission, 0)
		return submission
	}
	barrier, put := &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_Barrier{Barrier: true}}, &peerpb.ForwardedWrite{}
	flow.throttle.observeBacklog(1, 0)
	firstPut, secondPut := submit(256<<10, put), submit(1, put)
	barriers := []*Submission{submit(1, barrier), submit(1, barrier), submit(1, barrier)}
	for _, expected := range []*Submission{barriers[0], firstPut, barriers[1], barriers[2], nil} {
		require.Same(t, expected, flow.takeSubmission(0))
	}
	require.Same(t, secondPut, flow.takeSubmission(5*time.Second))
}
